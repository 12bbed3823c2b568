package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file passes verdicts inward, so that vaults know which samples they may forget. An epoch's verdicts are one byte
// for each challenge, which is 0 until it has one. As with all else, the tap asks on its own schedule.

const (
	verdictsKept  = 256 // for how many settled epochs
	verdictsEvery = 250 * time.Millisecond
)

// followVerdicts asks about one epoch at a time, among those that may still gain a verdict. Every other turn goes to
// the latest of them, and the rest go round the others. A turn lasts for as long as it completes epochs, so that those of
// a backlog are not forgotten before they are asked about: the vaults would keep their samples.
func (r *Relay) followVerdicts(ctx context.Context) {
	for turn := 0; sleep.For(ctx, verdictsEvery); turn++ {
		for open := r.unjudged(); len(open) > 0; open = r.unjudged() {
			if !r.fetchVerdicts(ctx, open[turn%2*(turn/2%len(open))]) {
				break
			}
		}
	}
}

// unjudged returns the epochs that may still gain a verdict, the latest first. It forgets those that are too old.
func (r *Relay) unjudged() (open []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	forgotten := r.status.Settled - min(r.status.Settled, verdictsKept)
	maps.DeleteFunc(r.verdicts, func(epoch uint64, _ []byte) bool { return epoch <= forgotten })
	for epoch := r.status.Settled; epoch > forgotten; epoch-- {
		if known, ok := r.verdicts[epoch]; !ok || slices.Contains(known, 0) {
			open = append(open, epoch)
		}
	}
	return open
}

// fetchVerdicts asks every replica for an epoch's verdicts, and believes an answer that a majority gives. It reports
// whether it now has them all.
func (r *Relay) fetchVerdicts(ctx context.Context, epoch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, wire.StandbyWithin)
	defer cancel()
	replicas := r.self.Accord().Names(wire.Replica)
	answers := make(chan *pb.Data, len(replicas))
	for _, replica := range replicas {
		go func() {
			answer, _ := pb.NewReplicaClient(r.self.RPC.Dial(replica)).Verdicts(ctx, &pb.Epoch{Epoch: epoch})
			answers <- answer
		}()
	}
	given := map[string]int{}
	for range replicas {
		if answer := <-answers; answer != nil {
			given[string(answer.Data)]++
			if given[string(answer.Data)] == r.self.Accord().Majority() {
				r.update(func() { r.verdicts[epoch] = answer.Data })
				return !slices.Contains(answer.Data, 0)
			}
		}
	}
	return false
}

func (s service) Judged(_ context.Context, req *pb.JudgedRequest) (*pb.JudgedReply, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reply := &pb.JudgedReply{Verdicts: map[uint64][]byte{}}
	for _, epoch := range req.Epochs {
		if known, ok := s.verdicts[epoch]; ok {
			reply.Verdicts[epoch] = known
		}
	}
	return reply, nil
}
