package replica

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A task does one round of some background work, and is called again and again. Each round gets the latest state that
// this replica has applied, which may be out of date. A round can be abandoned at any point, because the next starts
// again from the ledger.
type task func(context.Context, rules.State) error

// runTasks waits until the ledger is loaded, and then repeats each background task until ctx ends.
func (r *replica) runTasks(ctx context.Context) error {
	state, ok := r.await(ctx, r.local(), func(state rules.State) bool {
		_, loaded := state.Format()
		return loaded
	})
	if !ok {
		return nil
	}
	if format, _ := state.Format(); format != rules.Format {
		return fmt.Errorf("the ledger has format %s and this program knows %s: run a later one", format, rules.Format)
	}
	var wg sync.WaitGroup
	repeat := func(name string, pause time.Duration, do task) {
		wg.Go(func() { r.repeat(ctx, name, pause, r.untilHalted(do)) })
	}
	wg.Go(func() { r.repeat(ctx, "saving evidence after a halt", safeguardEvery, r.saveAfterHalt) }) // safeguard.go
	wg.Go(func() { r.repeat(ctx, "saving the ledger's evidence", 0, r.followLedger) })               // saved.go
	// A task whose pause is 0 does its own waiting. A task that is built by a call, such as r.keepTime(), keeps
	// something in memory from one round to the next.
	repeat("keeping time", 0, r.keepTime())                          // clock.go
	repeat("sealing", 0, r.seal)                                     // seal.go
	repeat("cosigning", 0, r.cosign())                               // cosign.go
	repeat("watching lanes", rules.TickEvery, r.watchLanes())        // gaps.go
	repeat("recording coverage", snapshotEvery, r.recordCoverage())  // coverage.go
	repeat("watching reveals", rules.TickEvery, r.watchReveals())    // judge.go
	repeat("saving forks", rules.TickEvery, r.saveForks)             // receipts.go
	repeat("cleaning the disk", rules.TickEvery, r.cleanDisk())      // clean.go
	repeat("safeguarding evidence", safeguardEvery, r.safeguard())   // safeguard.go
	repeat("measuring", rules.TickEvery, r.measure)                  // facts.go
	repeat("sweeping", 0, r.sweep)                                   // sweep.go
	repeat("judging", rules.TickEvery, r.asCoordinator(r.judge()))   // judge.go
	repeat("archiving", rules.TickEvery, r.asCoordinator(r.archive)) // archive.go
	if tamper := r.options.Tamper; tamper != nil {
		repeat("tampering", rules.TickEvery, func(ctx context.Context, state rules.State) error {
			txns := tamper(state)
			if len(txns) > 0 {
				r.self.Log.Warn("tampering with the ledger", "transactions", len(txns))
			}
			return r.commit(ctx, txns...)
		})
	}
	wg.Wait()
	return nil
}

// roundLimit bounds one round of a task, so that no task waits for ever on a peer.
const roundLimit = time.Minute

// repeat runs a task until ctx ends, with a pause after each round.
// It logs when the task starts to fail and when it recovers, and not each failure.
func (r *replica) repeat(ctx context.Context, name string, pause time.Duration, do task) {
	for failing := false; ctx.Err() == nil; {
		round, cancel := context.WithTimeout(ctx, roundLimit)
		err := r.guard(func() error { return do(round, r.local()) })
		cancel()
		switch {
		case ctx.Err() != nil:
		case err != nil && !failing:
			r.self.Log.Warn(name+" is held up", "reason", err)
		case err == nil && failing:
			r.self.Log.Info(name + " goes on")
		}
		failing = err != nil
		if failing {
			sleep.For(ctx, rules.TickEvery/2)
		}
		sleep.For(ctx, pause)
	}
}

// untilHalted makes a task do nothing once this replica has halted.
func (r *replica) untilHalted(do task) task {
	return func(ctx context.Context, state rules.State) error {
		if err := r.halted(); err != nil {
			return err
		}
		return do(ctx, state)
	}
}

// asCoordinator makes a task run only while this replica is the coordinator, which is the replica that last advanced
// ledger time (see rules/clock.go).
func (r *replica) asCoordinator(do task) task {
	return func(ctx context.Context, state rules.State) error {
		if !r.isCoordinator(state) {
			return nil
		}
		return do(ctx, state)
	}
}
