package replica

import (
	"cmp"
	"context"
	"time"

	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Readers are answered from the saved evidence. A replica first asks Raft for a barrier, so that it has all that any replica has
// shown before, even a moment ago. But a liar can stop Raft for good, and that must not take the evidence with it.
//
// A replica is stranded if it is in service, and has long failed to get a barrier. A majority of stranded replicas answers
// without one. Nothing has been committed for seconds by then, and any barrier that was granted had told a majority all that
// was, so between them they have saved all that was ever shown.

// strandedAfter is longer than an election takes.
const strandedAfter = readLimit + 2*time.Second

// barrier returns a view of the ledger that holds everything committed before the call. It needs a quorum.
func (r *replica) barrier(ctx context.Context) (*kv.View, error) {
	asked, limit := time.Now(), readLimit
	if r.isStranded() {
		limit = 2 * rules.TickEvery
	}
	waiting, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	v, err := r.ledger.Read(waiting)
	if err == nil || r.lanes.Err() != nil {
		r.unreadSince.Store(nil)
	} else if ctx.Err() == nil {
		r.unreadSince.CompareAndSwap(nil, &asked)
	}
	return v, err
}

func (r *replica) isStranded() bool {
	since := r.unreadSince.Load()
	return since != nil && time.Since(*since) > strandedAfter && r.lanes.Err() == nil
}

// readSaved returns a state whose saved evidence has all that the ledger held before the call. With fromPeers set, it also has
// all that a majority had saved. It works on a replica that has halted.
func (r *replica) readSaved(ctx context.Context, fromPeers bool) (rules.State, error) {
	if err := cmp.Or(r.lost(), r.lanes.Err()); err != nil {
		return rules.State{}, err
	}
	_, err := r.barrier(ctx)
	stranded := err != nil
	if stranded && !r.isStranded() {
		return rules.State{}, err
	}
	if err := cmp.Or(r.lost(), r.copyLedger()); err != nil {
		return rules.State{}, err
	}
	if fromPeers || stranded {
		if err := r.copyPeers(ctx, stranded); err != nil {
			return rules.State{}, err
		}
	}
	return r.forListing(), nil
}

// answerFromEvidence is like answerQueued, for a call whose answer must have all the evidence that was saved.
func answerFromEvidence[T any](ctx context.Context, s service, do func(rules.State) (*T, error)) (*T, error) {
	reply, err := inQueue(ctx, &s.queue, rules.State{}, func(rules.State) (*T, error) {
		state, err := s.readSaved(ctx, true)
		if err != nil {
			return nil, err
		}
		_ = s.saveFailures(ctx) // A full disk must not hide a verdict. The task safeguard logs the failure, and tries again.
		return do(state)
	})
	return reply, toStatus(err)
}

// forListing returns the state from which saved evidence is listed. After a halt it leaves out the ledger, which may be garbage.
func (r *replica) forListing() rules.State {
	state := r.local()
	if r.halted() != nil {
		state.View = kv.Empty()
	}
	return state
}
