package rules

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file says, for every cause, what a replica must have seen for itself before it signs a draft or seconds one (see drafts.go).
// It refuses any cause that it does not name.
//
// A figure that comes from a seal must be exact. Any other may be no larger than the observer's own. It may be smaller,
// because a replica that has restarted has seen only part of a gap or a delay, and must still be able to agree with one
// that saw all of it. fair.go keeps a liar from taking advantage of that.
const (
	// lengthSlack is how far a draft's duration may exceed the observer's, which looks only once a tick.
	lengthSlack = time.Second
	// dateSlack is how far a draft's date may be from the observer's.
	dateSlack = audit.FindingLag
)

// Confirms reports whether this replica has seen all that a verified draft says, and at that date.
func (o *Observer) Confirms(s State, draft *audit.Finding) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	own := o.version(s, draft, lengthSlack)
	return own != nil && own.Length == draft.Length && own.Count == draft.Count && own.Unanswered == draft.Unanswered &&
		own.Head == draft.Head && o.isWellDated(s, draft)
}

// Version returns an unsigned draft of f, with a date that this replica can vouch for, and with no figure that is larger than it
// has seen, or unfairly smaller. It returns nil if the replica has not seen what f reports.
func (o *Observer) Version(s State, f *audit.Finding) *audit.Finding {
	o.mu.Lock()
	defer o.mu.Unlock()
	f = o.corrected(s, f)
	own := o.version(s, f, lengthSlack)
	if own == nil {
		return nil
	}
	if exact := o.version(s, f, 0); exact != nil {
		own = exact
	}
	own.Seen = true
	if isDatedByOpenEpoch(f.Cause) {
		own.Epoch = o.published + 1
	}
	if own.Time.IsZero() || !isGap(f.Cause) || own.Time.After(s.Wall) {
		own.Time = s.Wall
	}
	if sealed, ok := o.lastSealTime(s); ok && !isGap(f.Cause) && own.Time.Before(sealed) { // This replica's clock is behind.
		own.Time = sealed
	}
	return own
}

func isGap(cause audit.Cause) bool {
	return cause == audit.TapReturned || cause == audit.TapSilent || cause == audit.TapRetired
}

// isDatedByOpenEpoch reports whether a cause's findings are about a lane, so that their epoch is only a date.
func isDatedByOpenEpoch(cause audit.Cause) bool {
	return (&audit.Finding{Cause: cause, Lane: 1}).Number() == 1
}

// isWellDated reports whether a draft belongs to the present. The date of a gap is its start, so that may be any earlier time.
func (o *Observer) isWellDated(s State, draft *audit.Finding) bool {
	if isDatedByOpenEpoch(draft.Cause) && draft.Epoch != o.published+1 {
		if e := o.epochs[draft.Epoch]; e == nil || o.realTime-e.publishedReal > dateSlack {
			return false
		}
	}
	earliest, latest := s.Wall, s.Wall
	if sealed, ok := o.lastSealTime(s); ok && sealed.Before(s.Wall) {
		earliest = sealed
	} else if ok {
		latest = sealed
	}
	return !draft.Time.After(latest.Add(dateSlack)) && (isGap(draft.Cause) || !draft.Time.Before(earliest.Add(-dateSlack)))
}

// lastSealTime returns the time of the last published seal, on which replicas agree whatever their clocks say.
func (o *Observer) lastSealTime(s State) (time.Time, bool) {
	seal, err := o.verifiedSeal(s, o.published)
	if err != nil {
		return time.Time{}, false
	}
	return time.UnixMilli(int64(seal.UnixMilli)), true
}

// version is like [Observer.Version], but leaves the date alone. It takes each of its own durations to be longer by up to slack.
func (o *Observer) version(s State, f *audit.Finding, slack time.Duration) *audit.Finding {
	own := *f
	own.Signed = audit.Signed{}
	if f.Kind() == "concealment" || f.Kind() == "unexplained-gap" || f.Cause == audit.TapRetired {
		own.Length = 0 // They have none, but the console would draw a gap with it.
	}
	var seen bool
	switch f.Cause {
	case audit.ReceiptMissing, audit.ReceiptUnproven, audit.LaneForked, audit.Dissented, audit.SkippedReplay, audit.FalseSeal, audit.Miscounted:
		seen = true // The evidence proves it, and can be used under no other key.
	case audit.HistoryLost:
		seen = f.Epoch == 1
	case audit.Bypassed, audit.BypassUnproven:
		// Probes that a finding has used must not make another, with a later date.
		last, made := s.saved().lastFinding(f.Cause, f.Subject)
		seen = !made || !slices.ContainsFunc(f.Probes, func(p audit.Probe) bool { return p.Lane.Number <= last.Lane })
	case audit.RestartsOverBudget, audit.InputOverBudget, audit.AbortsOverBudget, audit.SignallingOverBudget:
		return o.provenBySeal(s, f)
	case audit.TapSilent, audit.TapReturned:
		seen = o.sawGap(s, &own, slack)
	case audit.TapRetired:
		id := audit.LaneID{Tap: f.Subject, Number: f.Lane}
		seen = s.Accord.RetiredBy(id.Tap, o.published+1) && s.HasSavedFinding(id, audit.TapSilent) && !o.sawClaim(s, successor(id)) &&
			!s.isDoubted(id) && !s.isConcealed(id)
	case audit.GapsOverBudget:
		gaps, budget := o.gapsIn(f.Epoch, f.Subject, slack), s.policy(f.Epoch).GapBudget.Duration
		own.Length = min(f.Length, gaps.total)
		seen = own.Length > budget && gaps.counted <= budget+slack && !s.Accord.RetiredBy(f.Subject, f.Epoch)
	case audit.SealOverdue:
		lasted, limit := o.lasted(s, f.Epoch), ServiceLimit(s.policy(f.Epoch))
		own.Length, seen = min(f.Length, lasted+slack), f.Subject == "replicas" && reached(lasted, limit, slack)
	case audit.DrawOverdue, audit.RevealsOverdue, audit.VerdictOverdue, audit.CheckerAbsent:
		e := o.epochs[f.Epoch]
		seen = e != nil && e.sawDelay(s, &own, slack)
	}
	if !seen {
		return nil
	}
	return &own
}

// reached reports whether a duration that the observer measured may have been as long as limit.
func reached(measured, limit, slack time.Duration) bool { return measured >= limit-min(slack, limit/2) }

// provenBySeal returns the finding with f's key that follows from the counters in two published seals, or nil.
func (o *Observer) provenBySeal(s State, f *audit.Finding) *audit.Finding {
	seal, err := o.verifiedSeal(s, f.Epoch)
	if err != nil {
		return nil
	}
	if previous := s.Seal(f.Epoch - 1); f.Epoch > 1 && (previous == nil || previous.Root() != seal.Previous) || f.Epoch == 1 && previous != nil {
		return nil
	}
	for _, proven := range s.BudgetFindings(seal) {
		if proven.Key() == f.Key() {
			return proven
		}
	}
	return nil
}

// isDoubted reports whether checkers have signed something that keeps the gap after a lane from counting as a mere outage.
func (s State) isDoubted(id audit.LaneID) bool {
	failing := map[string]bool{}
	for _, report := range s.LatestProbeReports() {
		if report.Failure(id.Tap).Ongoing && report.Verify(s.Accord) == nil {
			failing[report.Signer] = true
		}
	}
	return len(failing) >= 2 || probes(audit.ProbeBypass).below(id).count(s.saved())+probes(audit.ProbeUnproven).below(id).count(s.saved()) > 0
}

// sawGap reports whether the observer saw the gap that f reports, and lowers f's figures to its own.
func (o *Observer) sawGap(s State, f *audit.Finding, slack time.Duration) bool {
	id := audit.LaneID{Tap: f.Subject, Number: f.Lane}
	if s.HasSavedFinding(id, audit.TapReturned, audit.Bypassed, audit.ReceiptMissing, audit.LaneForked) && f.Cause == audit.TapSilent {
		return false
	}
	l := o.lanes[id]
	if l != nil && l.head != nil && l.head.Size > f.Head.Size {
		f.Head = l.head
	}
	if f.Cause == audit.TapSilent {
		if l != nil && l.next == nil && s.Accord.RetiredBy(id.Tap, o.published+1) {
			return false
		}
		return l != nil && l.head != nil && (reached(l.silent, s.OpenPolicy().Silence.Duration, slack) || l.next != nil && s.isDoubted(id))
	}
	if l == nil {
		l = &observedLane{endedAt: -probeWait} // It ended before the observer began. The next lane's claim proves that much.
	} else if l.next == nil {
		return false
	}
	f.Length, f.Count = min(f.Length, l.silent+slack), min(f.Count, l.dark)
	return reached(o.now-l.endedAt, probeWait, slack) && !s.isDoubted(id) && !s.isConcealed(id)
}

// isConcealed reports whether the saved evidence has a finding of concealment on a lane, or a complaint that will become one.
func (s State) isConcealed(id audit.LaneID) bool {
	return s.HasSavedFinding(id, audit.Bypassed, audit.ReceiptMissing, audit.LaneForked) || complaints.at(id).exists(s.saved())
}

// observedGaps sums up a link's gaps that overlap one epoch, as [State.overBudget] does.
type observedGaps struct {
	total   time.Duration
	counted time.Duration // the part of total that an earlier seal has counted too
	whole   bool          // the observer saw each of them begin
}

func (o *Observer) gapsIn(epoch uint64, tap string, slack time.Duration) observedGaps {
	sum, e := observedGaps{whole: true}, o.epochs[epoch]
	if e == nil {
		return observedGaps{}
	}
	var began time.Duration
	if previous := o.epochs[epoch-1]; previous != nil {
		began = previous.publishedAt
	}
	for id, l := range o.lanes {
		end := l.heardAt + l.silent
		ended := l.next != nil || l.closedBy > 0 || l.head != nil && l.silent >= silentAfter
		if id.Tap != tap || !ended || end+slack <= began || l.heardAt > e.publishedAt {
			continue
		}
		sum.total += min(end, e.publishedAt) - l.heardAt + slack
		sum.whole = sum.whole && l.whole
		if l.closedBy > 0 && l.closedBy < epoch {
			sum.counted += max(0, began-l.heardAt)
		} else if slack == 0 && l.closedBy == 0 && l.heardAt < began {
			sum.whole = false
		}
	}
	return sum
}

// lasted returns how long a published epoch was open. No seal's date is used, since wall clocks can jump.
//
// The time between two seals' arrivals is not enough either: this replica may only have been cut off from the others.
// So that time counts only as far as the lengths in the seals, which a majority measured, bear it out.
func (o *Observer) lasted(s State, epoch uint64) time.Duration {
	seal, err := o.verifiedSeal(s, epoch)
	if err != nil {
		return 0
	}
	e, previous := o.epochs[epoch], o.epochs[epoch-1]
	if epoch == 1 {
		previous = &observedEpoch{publishedReal: o.beganReal}
	}
	if e == nil || previous == nil {
		return seal.Length
	}
	seen := max(seal.Length, e.publishedReal-previous.publishedReal)
	if seal.Length >= ServiceLimit(s.policy(epoch)) { // A seal's length stops rising there.
		return seen
	}
	// A seal may also have been cut on time, and been slow to reach the ledger. The next epoch's length then includes that
	// delay (see [State.servedAfterCut]).
	if next, err := o.verifiedSeal(s, epoch+1); err == nil {
		return min(seen, seal.Length+next.Length)
	}
	return seal.Length
}

// sawDelay reports whether the epoch waited for as long as f says was too long, and lowers f's figures to the observer's.
func (e *observedEpoch) sawDelay(s State, f *audit.Finding, slack time.Duration) bool {
	policy := s.policy(f.Epoch)
	if f.Cause == audit.DrawOverdue {
		f.Length = min(f.Length, e.waited[awaitingDraw]+slack)
		return f.Subject == s.Accord.Names(audit.Office)[0] && reached(e.waited[awaitingDraw], policy.Overdue.Duration, slack)
	}
	if e.count == nil {
		return false
	}
	f.Count = min(f.Count, uint64(e.count.Challenges))
	switch f.Cause {
	case audit.RevealsOverdue:
		// Openings that are within their deadline are too slow only if draws pile up behind them.
		waited, limit := e.waited[awaitingReveals], policy.Deadline.Duration
		limit = min(limit, max(inFlight*policy.Epoch.Duration, policy.Overdue.Duration))
		f.Length = min(f.Length, waited+slack)
		switch f.Subject {
		case "vaults":
			return reached(waited-e.unrecorded-e.unattended, limit, slack)
		case "taps":
			return e.unattended > 0 && reached(waited-e.unrecorded, limit, slack)
		}
		return f.Subject == "replicas" && e.unrecorded > 0 && reached(waited, limit, slack)
	case audit.VerdictOverdue:
		f.Length = min(f.Length, e.waited[awaitingVerdicts]+slack)
		return f.Subject == "checkers" && reached(e.waited[awaitingVerdicts], policy.Overdue.Duration, slack)
	}
	at := slices.IndexFunc(e.count.Participation, func(p audit.Participation) bool { return p.Checker == f.Subject })
	if at < 0 || e.stage != frozen {
		return false
	}
	f.Count = min(f.Count, uint64(e.count.Challenges-e.count.Participation[at].Votes))
	return f.Count > 0 && reached(e.waited[awaitingThirdVotes], policy.Grace.Duration, slack)
}
