package replica

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file has the two tasks that follow an epoch from its draw until it is frozen, while the vaults reveal the
// samples and the checkers vote on them. rules/deadline.go explains the deadlines, and rules/verdict.go the votes.

// askPeersLimit is how long a replica that is about to sign lapses waits for the others to say which reveals they have seen.
const askPeersLimit = 2 * time.Second

// watchReveals returns the task that follows the reveals, signs this replica's lapses, and decides whether overdue reveals must stop service. It
// leaves that answer in r.stalled, so that a tap's append need only read that.
func (r *replica) watchReveals() task {
	peers := ledger.New(r.self)
	return func(ctx context.Context, state rules.State) error {
		if state.LastDrawn() > state.LastSealed() {
			panic("the ledger has a draw of an epoch that is not sealed") // This halts the replica: see halt.go.
		}
		r.stalled.Store(state.StalledEpoch(r.progress(state).Settled))
		if err := errors.Join(r.copyLedger(), r.changeEvidence(r.stopwatch.SaveUnfetched)); err != nil {
			return err
		}
		state.Saved = r.evidence.view()
		err := r.stopwatch.Follow(state, r.proved.Load().Archived)
		if revealed := r.stopwatch.Revealed(); !reflect.DeepEqual(&revealed, r.revealed.Load()) {
			// A full disk must not stop the audit, which frees room. It counts as a lost disk, which is safe unless another
			// replica lies at the same time. The task safeguard logs the failure.
			_ = r.syncEvidence()
			r.revealed.Store(&revealed)
		}
		if err != nil {
			return err
		}
		asking, cancel := context.WithTimeout(ctx, askPeersLimit)
		defer cancel()
		return r.commit(ctx, r.stopwatch.Lapses(state, r.self.Name, peers.WatchReveals(asking))...)
	}
}

// judge returns the coordinator's task that enforces deadlines and freezes finished epochs.
func (r *replica) judge() task {
	// decidedAt holds the ledger time at which each epoch was first seen to have all its verdicts. From then on, the
	// third checker has the policy's grace period to finish voting. The map is not stored, so a new coordinator starts
	// the grace period again, which only costs time.
	decidedAt := map[uint64]time.Duration{}
	return func(ctx context.Context, state rules.State) error {
		txns := state.EnforceDeadlines()
		next := state.LastFrozen() + 1
		maps.DeleteFunc(decidedAt, func(epoch uint64, _ time.Duration) bool { return epoch < next })
		for epoch, drawn := next, state.LastDrawn(); epoch <= drawn; epoch++ {
			c := r.counts.Get(state, epoch)
			if _, ok := decidedAt[epoch]; !ok && c.Pending() == 0 {
				decidedAt[epoch] = state.Now()
			}
			if epoch == next && state.MayFreeze(epoch, c, state.Now()-decidedAt[epoch]) {
				failpoint.At("freeze")
				txns = append(txns, rules.Freeze(epoch))
				next++
			}
		}
		return r.commit(ctx, txns...)
	}
}
