package replica

import (
	"context"
	"maps"
	"time"

	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// slowCall is how long, in ledger time, a replica may keep a vault waiting before it extends the deadlines.
const slowCall = time.Second

// watchReveals is the task that decides whether overdue reveals must stop service, so that a tap's append
// need only read the result. It also extends the deadlines while this replica is what holds the vaults up.
func (r *replica) watchReveals(ctx context.Context, state rules.State) error {
	r.stalled.Store(state.StalledEpoch(r.progress(state).Settled))
	recently := state.Now() - slowCall
	vaultIsWaiting := r.queue.vaultWaits(recently)
	proofsAreFailing := time.Duration(r.proofsFailedAt.Load()) >= recently
	if !vaultIsWaiting && !proofsAreFailing {
		return nil
	}
	return r.commit(ctx, state.ExtendDeadlines()...)
}

// judge returns the coordinator's task that enforces deadlines, makes findings from votes, and freezes finished epochs.
func (r *replica) judge() task {
	// decidedAt holds the ledger time at which each epoch was first seen to have all its verdicts.
	// It is not stored, so a new coordinator starts the grace period again, which only costs time.
	decidedAt := map[uint64]time.Duration{}
	return func(ctx context.Context, state rules.State) error {
		txns := append(state.EnforceDeadlines(), state.ReportOverdueDraw()...)
		next := state.LastFrozen() + 1
		maps.DeleteFunc(decidedAt, func(epoch uint64, _ time.Duration) bool { return epoch < next })
		for epoch, drawn := next, state.LastDrawn(); epoch <= drawn; epoch++ {
			c := r.counts.Get(state, epoch)
			txns = append(txns, state.JudgeVotes(epoch, c)...)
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
