package rules

import (
	"time"

	"github.com/tapseal/tapseal/audit"
)

// A draft that [Observer.Confirms] is true, but may tell only part of the truth: a liar that drafts first could make a
// long gap look short. So a replica at first signs only drafts that are also fair, which means close to what it saw.
//
// It cannot insist on that for ever. A replica that has restarted saw only part of a gap, and one with a wrong clock has
// another date for it. So if no fair draft has been seconded after relentAfter, any true one will do (see drafts.go).

// shortfallSlack is how far a fair draft's duration may fall short of the observer's.
const shortfallSlack = 2 * time.Second

// IsFair reports whether f's figures and date need no correction by what this replica has seen.
func (o *Observer) IsFair(s State, f *audit.Finding) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	own := o.corrected(s, f)
	return own.Length == f.Length && own.Count == f.Count && own.Time.Equal(f.Time)
}

// corrected returns a copy of f that has the observer's own figures and date wherever f's are unfair.
//
// A delay is reported while it is still going on, as soon as it has passed its limit. So that limit is its least fair length.
func (o *Observer) corrected(s State, f *audit.Finding) *audit.Finding {
	own := *f
	atLeastAbout := func(measured time.Duration) {
		if f.Length < measured-shortfallSlack {
			own.Length = measured
		}
	}
	l, e := o.lanes[audit.LaneID{Tap: f.Subject, Number: f.Lane}], o.epochs[f.Epoch]
	switch {
	case isGap(f.Cause) && l != nil:
		if l.whole && f.Time.Sub(l.heardWall).Abs() > dateSlack {
			own.Time = l.heardWall
		}
		if f.Cause == audit.TapReturned {
			atLeastAbout(l.silent)
		}
	case f.Cause == audit.SealOverdue:
		atLeastAbout(ServiceLimit(s.policy(f.Epoch)))
	case e == nil:
	case f.Cause == audit.GapsOverBudget:
		atLeastAbout(o.gapsIn(f.Epoch, f.Subject, 0).total)
	case f.Cause == audit.DrawOverdue, f.Cause == audit.VerdictOverdue:
		atLeastAbout(s.policy(f.Epoch).Overdue.Duration)
	case f.Cause == audit.RevealsOverdue:
		policy := s.policy(f.Epoch)
		atLeastAbout(min(policy.Deadline.Duration, inFlight*policy.Epoch.Duration))
	case f.Cause == audit.CheckerAbsent && e.count != nil:
		for _, p := range e.count.Participation {
			if p.Checker == f.Subject {
				own.Count = max(f.Count, uint64(e.count.Challenges-p.Votes))
			}
		}
	}
	return &own
}
