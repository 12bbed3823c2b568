package relay

import (
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file passes verdicts inward, so that vaults know which samples they may forget. An epoch's verdicts are one byte
// for each challenge, which is 0 until it has one. As with all else, the tap asks on its own schedule.

const (
	// The tap keeps the verdicts of the latest verdictsKept settled epochs. It keeps an older epoch until verdictsLinger after it has
	// learned them all, since vaults ask every second.
	verdictsKept   = 256
	verdictsLinger = time.Minute

	// recallEvery is how often the tap fetches the verdicts of one more old epoch.
	recallEvery = time.Second
)

// verdicts are what a majority has said of one epoch. The zero value means that it has said nothing yet.
type verdicts struct {
	proof    []byte // encoded [wire.VerdictLists]
	complete bool
	fetched  time.Time
}

// followVerdicts asks about one epoch at a time, among those that may still gain a verdict. Every other turn goes to
// the latest of them, and the rest go round the others. A turn lasts for as long as it completes epochs, so that a backlog is soon done.
func (r *Relay) followVerdicts(ctx context.Context) {
	for turn := 0; sleep.Beat(ctx, sleep.Tick*time.Duration(r.crowding())); turn++ {
		for open := r.unjudged(); len(open) > 0; open = r.unjudged() {
			if !r.fetchVerdicts(ctx, open[turn%2*(turn/2%len(open))]) {
				break
			}
		}
	}
}

// recallVerdicts goes slowly round all the older epochs, the latest first. A vault that was away for long may still keep
// samples of any of them, and the tap must not ask on its behalf. In a large accord each tap takes a share of the
// epochs, since a vault asks one tap after another.
func (r *Relay) recallVerdicts(ctx context.Context) {
	for epoch := uint64(0); sleep.Beat(ctx, recallEvery); {
		if epoch == 0 {
			r.mu.Lock()
			epoch = r.status.Settled - min(r.status.Settled, verdictsKept)
			r.mu.Unlock()
		}
		if epoch > 0 {
			if own := slices.Index(r.self.Accord().Directory().StayingNames(wire.Tap), r.self.Name); (epoch+uint64(own))%r.crowding() == 0 {
				r.fetchVerdicts(ctx, epoch)
			}
			epoch--
		}
	}
}

// unjudged returns the epochs that may still gain a verdict, the latest first. It forgets the old ones that cannot.
func (r *Relay) unjudged() (open []uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := r.status
	// Only a frozen epoch is sure to have all its verdicts.
	for epoch := max(r.followed, min(s.Frozen, s.Settled-min(s.Settled, verdictsKept))) + 1; epoch <= s.Settled; epoch++ {
		known := r.verdicts[epoch] // the zero value, if the epoch is new
		r.verdicts[epoch], r.followed = known, epoch
	}
	for epoch, v := range r.verdicts {
		if !v.complete {
			open = append(open, epoch)
		} else if epoch+verdictsKept <= s.Settled && time.Since(v.fetched) > verdictsLinger {
			delete(r.verdicts, epoch)
		}
	}
	slices.Sort(open)
	slices.Reverse(open)
	return open
}

// noteJudged raises r.judged, which the operator's nodes are told in place of the last frozen epoch. That would show when one
// checker is away, since an epoch then waits out its grace. So it is used only for epochs that would be frozen either way.
// The caller holds r.mu.
func (r *Relay) noteJudged() {
	s, p := r.status, r.self.Policy()
	if s.Frozen > s.Settled { // Replicas that have just started may give too low a Settled, and vaults then go by Frozen.
		r.judged = max(r.judged, s.Frozen)
	}
	r.judged = max(r.judged, min(s.Frozen, s.Settled-min(s.Settled, 1+uint64(p.Grace.Duration/p.Epoch.Duration))))
	for r.verdicts[r.judged+1].complete {
		r.judged++
	}
}

// fetchVerdicts asks every replica for an epoch's verdicts, and believes an answer that a majority gives. It reports
// whether it now has them all.
func (r *Relay) fetchVerdicts(ctx context.Context, epoch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, wire.StandbyWithin)
	defer cancel()
	replicas := r.self.Accord().Replicas()
	answers := make(chan *wire.VerdictList, len(replicas))
	for _, replica := range replicas {
		go func() {
			answer, _ := pb.NewReplicaClient(r.self.RPC.Dial(replica)).Verdicts(ctx, &pb.Epoch{Epoch: epoch})
			l := new(wire.VerdictList)
			err := wire.Unmarshal(answer.GetData(), l)
			if err != nil || l.Signer != replica || l.Epoch != epoch || l.Verify(r.self.Accord()) != nil {
				l = nil
			}
			answers <- l
		}()
	}
	given := map[string]wire.VerdictLists{}
	for range replicas {
		if l := <-answers; l != nil {
			same := append(given[string(l.Reasons)], *l)
			given[string(l.Reasons)] = same
			if len(same) == r.self.Accord().Majority() {
				known := verdicts{canon.Encode(same.Code), !slices.Contains(l.Reasons, 0), time.Now()}
				r.update(func() { r.verdicts[epoch] = known; r.noteJudged() })
				return known.complete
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
		if known := s.verdicts[epoch]; !known.fetched.IsZero() {
			reply.Verdicts[epoch] = known.proof
		}
	}
	for _, o := range s.lost {
		if _, asked := slices.BinarySearch(req.Epochs, o.Epoch); asked && o.blob == nil && s.restoring < maxHeld {
			reply.Lost = append(reply.Lost, o.OpeningRequest)
		}
	}
	return reply, nil
}
