package replica

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/sleep"
)

// This file has the tasks that end an epoch. One replica takes the cut, which is the highest head of every open lane,
// and writes it to the ledger as the epoch's seal. Every replica then cosigns the seal, and a majority's cosignatures
// publish it. rules/seal.go has the rules.

// An epochStart says when this process first saw the open epoch, by its monotonic clock.
type epochStart struct {
	sealed      uint64 // the epoch before the open one
	at          time.Time
	previousAge time.Duration // how long that earlier epoch was open, or 0 if this process did not see it begin
}

// epochAge returns how long the open epoch has lasted. It also updates r.epochStart, if the state has a new seal.
//
// It has two clocks, and either can fall short. This process's monotonic clock misses the time before a restart, and
// ledger time stands still while the ledger cannot be written. So it takes the larger reading.
func (r *replica) epochAge(state rules.State) time.Duration {
	if state.Now() == 0 && len(state.OpenLanes()) == 0 {
		return 0 // the first epoch has not begun: parties may first start their replicas days apart
	}
	if r.epochStart.Load() == nil {
		r.epochStart.CompareAndSwap(nil, &epochStart{sealed: state.LastSealed(), at: time.Now()})
	}
	sealed, seen := state.LastSealed(), r.epochStart.Load()
	for seen.sealed < sealed {
		next := &epochStart{sealed: sealed, at: time.Now()}
		if seen.sealed+1 == sealed {
			next.previousAge = next.at.Sub(seen.at)
		}
		r.epochStart.CompareAndSwap(seen, next)
		seen = r.epochStart.Load()
	}
	return max(time.Since(seen.at), state.Now()-state.SealedAt(sealed))
}

// seal is the task that seals the open epoch once it is due. Every replica runs it,
// but the others leave the coordinator a head start.
func (r *replica) seal(ctx context.Context, state rules.State) error {
	wait := state.OpenPolicy().Epoch.Duration - r.epochAge(state)
	if !r.isCoordinator(state) {
		wait += rules.SealTakeOver
	}
	if wait > 0 {
		sleep.For(ctx, min(wait, rules.TickEvery))
		return nil
	}
	age, edges := r.epochAge(state), state.Edges()
	heads, err := r.cut(ctx, edges)
	if err != nil {
		return err
	}
	failpoint.At("seal")
	// Taps went on serving while the cut was taken. If that was slow, count it in the epoch's length.
	if later := r.epochAge(state); later-age > rules.SealSlack {
		age = later
	}
	t, err := state.NextSeal(edges, heads, age, r.epochStart.Load().previousAge)
	if err != nil {
		return err
	}
	return r.commit(ctx, t)
}

// cosign is the task that cosigns the seals which this replica has not, and then waits for another seal.
func (r *replica) cosign(ctx context.Context, state rules.State) error {
	r.epochAge(state) // This task wakes as soon as a seal arrives, so it is the one to note when the new epoch began.
	select {
	// After a start, the office first gets a chance to show that the ledger is an old copy (see loss.go).
	case <-r.mayCosign:
	case <-state.View.Changed():
		return nil
	case <-ctx.Done():
		return nil
	}
	txns, refusal := state.Cosign(r.self.Name)
	if len(txns) > 0 {
		failpoint.At("cosign")
	}
	if err := r.commit(ctx, txns...); err != nil {
		return err
	}
	if refusal == nil {
		r.await(ctx, state, func(later rules.State) bool { return later.LastSealed() != state.LastSealed() })
	}
	return refusal
}

// cut returns the highest head of each edge's lane. By the time it returns, a majority holds the records up to those
// heads. It first fences each lane whose edge asks for that, so that the lane can grow no further.
func (r *replica) cut(ctx context.Context, edges []rules.Edge) ([]audit.Head, error) {
	asked := make([]lanes.Edge, len(edges))
	for i, edge := range edges {
		asked[i] = lanes.Edge(edge)
	}
	return r.lanes.Cut(ctx, asked)
}
