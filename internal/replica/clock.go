package replica

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file advances ledger time, the clock that deadlines use, in steps called ticks. The replica that wrote the last
// tick is the coordinator. rules/clock.go explains both.

func (r *replica) isCoordinator(state rules.State) bool { return state.Coordinator() == r.self.Name }

// keepTime returns the task that advances ledger time. Each round waits until this replica's
// tick is due, and writes the tick unless another replica has written one first.
func (r *replica) keepTime() task {
	var committing time.Duration // how long the last tick took to commit
	return func(ctx context.Context, state rules.State) error {
		seen := time.Now()
		wait := state.TickWait(r.self.Name)
		if r.options.Hurry {
			wait = rules.TickEvery / 2
		}
		waiting, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		if _, overtaken := r.await(waiting, state, func(later rules.State) bool { return later.Now() != state.Now() }); overtaken {
			return nil
		}
		// Finding out who has room makes a majority sync a write. The time that takes, together with the last
		// commit's, shows how slow the replicas are. The slower they are, the less ledger time passes.
		asked := time.Now()
		refused, err := r.firstWithoutRoom(ctx, state)
		if err != nil {
			return err
		}
		synced := time.Now()
		elapsed := rules.TickLength(synced.Sub(seen), synced.Sub(asked)+committing)
		var txns []kv.Txn
		if refused > 0 {
			txns = state.RecordNoRoom(refused, state.Now()+elapsed) // These go first, so that time cannot pass without them.
		}
		err = r.commit(ctx, append(txns, state.NextTick(r.self.Name, elapsed))...)
		committing = time.Since(synced)
		return err
	}
}
