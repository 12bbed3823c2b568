package relay

import (
	"cmp"
	"context"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// If every disk of the inspection goes back to an old copy, only the vaults know better. Their permit tells the tap so. It then stops
// serving, and passes one of their seals to the replicas. A majority has cosigned that, so it is proof, and they stop for good.
//
// The operator chooses the seal, but can have one sent only once the replicas have lost it.

// A rollback is what the tap knows of replicas that have gone back.
type rollback struct {
	published uint64 // the last epoch that they then had
	seal      []byte // the [wire.Published] of a later one, once a vault has shown it
}

// noteRollback notes if a majority lacks the seal of a permit that the tap had seen before it asked. The caller holds r.mu.
func (r *Relay) noteRollback() {
	if r.rollback == nil && r.majority(func(a reply) bool { return a.asked.After(r.shown) && a.Progress.GetPublished() < r.pruned }) {
		r.rollback = &rollback{published: r.status.Published}
	}
}

// noteSeal keeps what a vault shows, if it is a seal that the replicas had lost. It reports whether the tap still wants one.
func (r *Relay) noteSeal(data []byte) (wanted bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.rollback == nil || r.rollback.seal != nil {
		return false
	}
	var p wire.Published
	if wire.Unmarshal(data, &p) == nil && p.Seal.Epoch > r.rollback.published && p.Verify(r.self.Accord()) == nil {
		r.rollback.seal = wire.Marshal(&p)
	}
	return r.rollback.seal == nil
}

// remindOfSeal keeps sending that seal to every replica, until ctx ends. If a majority finds nothing wrong, the tap was mistaken.
func (r *Relay) remindOfSeal(ctx context.Context) {
	for sleep.For(ctx, wire.StandbyEvery) {
		r.mu.Lock()
		seal := cmp.Or(r.rollback, new(rollback)).seal
		r.mu.Unlock()
		if seal == nil {
			continue
		}
		lacking := r.self.Accord().Majority()
		for _, replica := range r.self.Accord().Names(wire.Replica) {
			call, cancel := context.WithTimeout(ctx, wire.StandbyWithin)
			if _, err := pb.NewReplicaClient(r.self.RPC.Dial(replica)).Remind(call, &pb.Reminder{Data: seal}); err == nil {
				lacking--
			}
			cancel()
		}
		if lacking <= 0 {
			r.update(func() { r.rollback, r.shown = nil, time.Now() })
		}
	}
}
