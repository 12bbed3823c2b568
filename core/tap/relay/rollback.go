package relay

import (
	"cmp"
	"context"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// If every disk of the inspection goes back to an old copy, only the vaults know better. Their permit tells the tap so, and so does a
// seal that the replicas lack, or one under an amendment that they lack. The tap then stops serving, and passes one of their seals to the replicas.
// A majority has cosigned that, so it is proof, and they stop for good.
//
// The operator chooses the seal, but can have one sent only once the replicas have lost it.

// maxShown is the most bytes of a seal and its amendments that the tap decodes.
const maxShown = 4 * wire.MaxSeal

// A rollback is what the tap knows of replicas that have gone back.
type rollback struct {
	published uint64 // the last epoch that they then had
	seal      []byte // a [wire.AmendedSeal] that they had lost, once a vault has shown it
}

// A strangeSeal is a sound one under amendments that the tap lacked when a vault showed it. Usually the tap is just about to hear of them.
type strangeSeal struct {
	version wire.Hash
	epoch   uint64
	seal    []byte
	shown   time.Time
}

// noteRollback notes if a majority lacks something that the tap had seen before it asked: a vault's seal or its amendments, or a
// permit's seal. The caller holds r.mu.
func (r *Relay) noteRollback() {
	if r.strange != nil && r.self.Accord().Includes(r.strange.version) {
		r.strange = nil
	}
	if r.ahead != nil && r.ahead.epoch <= r.status.Published {
		r.ahead = nil
	}
	switch {
	case r.ahead != nil && r.majority(func(a reply) bool { return a.asked.After(r.ahead.shown) && a.Progress.GetPublished() < r.ahead.epoch }):
		r.rollback, r.ahead = &rollback{seal: r.ahead.seal}, nil
	case r.strange != nil && r.majority(func(a reply) bool { return a.asked.After(r.strange.shown) }): // None has more amendments than the tap.
		r.rollback, r.strange = &rollback{seal: r.strange.seal}, nil
	case r.rollback == nil && r.majority(func(a reply) bool { return a.asked.After(r.shown) && a.Progress.GetPublished() < r.pruned }):
		r.rollback = &rollback{published: r.status.Published}
	}
}

// noteSeal keeps what a vault shows, if it is a seal that the replicas had lost, or a strange one. It reports whether the tap still wants one.
func (r *Relay) noteSeal(data []byte) (wanted bool) {
	var p wire.AmendedSeal
	a := r.self.Accord()
	if len(data) > maxShown || wire.Unmarshal(data, &p) != nil || !r.wantsSeal() && !r.isAhead(p.Seal.Epoch) && a.Includes(p.Seal.Version) {
		return r.wantsSeal()
	}
	if terms, err := p.Terms(a); err == nil {
		p.Amendments = terms.Amendments() // The operator may have added others.
		seal := wire.Marshal(&p)
		r.mu.Lock()
		if r.rollback != nil && r.rollback.seal == nil && p.Seal.Epoch > r.rollback.published {
			r.rollback.seal = seal
		} else if r.strange == nil && terms != a {
			r.strange = &strangeSeal{p.Seal.Version, p.Seal.Epoch, seal, time.Now()}
		} else if r.ahead == nil && r.rollback == nil && p.Seal.Epoch > r.status.Published {
			r.ahead = &strangeSeal{p.Seal.Version, p.Seal.Epoch, seal, time.Now()}
		}
		r.mu.Unlock()
	}
	return r.wantsSeal()
}

// isAhead reports whether a seal of an epoch would be news. Usually the tap is just about to hear of it.
func (r *Relay) isAhead(epoch uint64) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.ahead == nil && r.rollback == nil && epoch > r.status.Published
}

// fetchLatest fetches and verifies each seal once it is published. The vaults get it without its draw.
func (r *Relay) fetchLatest(ctx context.Context) {
	var fetched, epoch uint64
	for client := quorum.New(r.self); r.await(ctx, func() bool { epoch = r.status.Published; return epoch > fetched && r.rollback == nil }); {
		_, published, err := client.SealReply(ctx, epoch)
		if err != nil {
			client.AskAnother()
			sleep.For(ctx, wire.StandbyEvery)
			continue
		}
		fetched = epoch
		r.update(func() { r.latest = wire.Marshal(published) })
	}
}

func (r *Relay) wantsSeal() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.rollback != nil && r.rollback.seal == nil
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
