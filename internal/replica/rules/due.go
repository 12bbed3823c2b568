package rules

import (
	"time"

	"github.com/tapseal/tapseal/audit"
)

// The ledger's rules work out when a step is due from the ledger's own notes, which a liar can rewrite. So an observer also
// works it out from the times at which it saw each stage begin. Each function here returns an unsigned finding, or nil.
//
// These times are never earlier than an honest ledger's, and dueMargin is added. So with an honest ledger they add no finding.
// The one note that they respect is that the replicas have no room, because honest replicas then refuse draws and openings.

// dueMargin is how much later than an honest ledger an observer takes a step to be due.
const dueMargin = 2 * time.Second

// countsFrom returns when the time allowed for a stage began.
func (e *observedEpoch) countsFrom(st stage) time.Duration { return max(e.began[st], e.excusedAt) }

// unexcused returns how much of the wait in a stage counts against the party that was waited for.
func (e *observedEpoch) unexcused(st stage) time.Duration {
	return e.began[st] + e.waited[st] - e.countsFrom(st)
}

// window is like [State.window], but does not believe the draw's own times.
func (e *observedEpoch) window(s State, epoch uint64) time.Duration {
	if e.count == nil {
		return s.policy(epoch).Deadline.Duration
	}
	return s.policy(epoch).Window(int(e.count.Challenges))
}

// ownOverdueDraw is the observer's counterpart of [State.overdueDraw].
func (o *Observer) ownOverdueDraw(s State, epoch uint64, e *observedEpoch) *audit.Finding {
	if e.stage != awaitingDraw {
		return nil
	}
	freeSince := max(e.countsFrom(awaitingDraw), o.heldDrawsUntil(s, epoch-1))
	if epoch > inFlight {
		freeSince = max(freeSince, o.heldDrawsUntil(s, epoch-inFlight))
	}
	late := o.now - freeSince
	if late <= s.policy(epoch).Overdue.Duration+dueMargin {
		return nil
	}
	return &audit.Finding{Cause: audit.DrawOverdue, Subject: s.Accord.Names(audit.Office)[0], Epoch: epoch, Length: late}
}

// heldDrawsUntil returns the latest time until which an epoch may have kept a later one from being drawn.
func (o *Observer) heldDrawsUntil(s State, epoch uint64) time.Duration {
	e := o.epochs[epoch]
	switch {
	case e == nil:
		return 0
	case e.stage == awaitingDraw:
		return o.now
	}
	latest := e.countsFrom(awaitingReveals) + e.window(s, epoch) + s.policy(epoch).Epoch.Duration/2
	if e.stage > awaitingReveals {
		return min(latest, e.began[awaitingVerdicts])
	}
	return latest
}

// ownSlowReveals is the observer's counterpart of [State.slowReveals]. It goes by the wait as of the last look, which
// was before the latest opening came.
func (e *observedEpoch) ownSlowReveals(s State, epoch uint64) *audit.Finding {
	taken := e.unexcused(awaitingReveals)
	tooSlow := func(excused time.Duration) bool { return taken-excused > e.window(s, epoch)+LongestTick }
	if e.stage != awaitingReveals || !tooSlow(dueMargin) {
		return nil
	}
	return &audit.Finding{Cause: audit.RevealsOverdue, Subject: s.slowParty(epoch, tooSlow), Epoch: epoch, Length: taken, Count: uint64(e.awaited)}
}

// ownOverdueVerdicts is the observer's counterpart of [State.overdueVerdicts].
func (e *observedEpoch) ownOverdueVerdicts(s State, epoch uint64) *audit.Finding {
	late := e.waited[awaitingVerdicts] - e.window(s, epoch)
	if e.stage != awaitingVerdicts || e.count.Pending() == 0 || late <= s.policy(epoch).Overdue.Duration+dueMargin {
		return nil
	}
	return &audit.Finding{Cause: audit.VerdictOverdue, Subject: "checkers", Epoch: epoch, Length: late, Count: uint64(e.count.Pending())}
}
