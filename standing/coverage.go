package standing

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file computes the coverage claim, one of the four claims in a [Standing]: for what share of real
// time was each link's tap recording? It draws on three kinds of evidence:
//
//   - Each [evidence.Timesheet] says which parts of an epoch were not recorded. gaps.go judges those.
//   - Each [evidence.ProbeReport] counts a checker's test requests to the links. probing.go and sightings.go judge those.
//   - An [evidence.Finding] may explain a gap, or prove that traffic was concealed. See findings.go.
//
// A doubt is a sentence for inspectors that gives one reason why the claim is unconfirmed. The reader is
// whoever assesses the evidence, such as the office's console. Start at [AssessCoverage].

// reportLag is how old a checker's newest report may be while all is well.
const reportLag = 5 * time.Second

// restartGrace is how long a link's ongoing gap may be before the gap makes the claim unconfirmed. The
// grace is needed because a tap's quick restart shows up in the watches only after it is over, when the
// tap is already recording again. A shorter gap still counts as time that was not recorded.
const restartGrace = 2500 * time.Millisecond

// CoverageEvidence is the input to [AssessCoverage]. The caller must have verified every signature in
// it. The lists need not go back to the start of the inspection: see [Timeline.Needs].
type CoverageEvidence struct {
	Period   Period
	Timeline Timeline
	Reports  []*evidence.ProbeReport // in the order in which they were last written
	Findings []*evidence.Finding
	Undated  []*evidence.Finding // see [evidence.Incidents.Undated]
	Epochs   []*evidence.Summary // consecutive
}

// CoverageClaim is the claim that all of the operator's traffic was recorded: that each link's tap was
// running, and that probes found no way around the tap. Its durations are in real time. Ledger time would
// not do, because it stands still during an outage of the inspection.
type CoverageClaim struct {
	Claim
	UnrecordedSeconds float64 `json:"unrecorded_seconds"` // of the worst link

	// The figures cover the time from the start of the period's first epoch to the end of its last, or to the present.
	From    time.Time      `json:"from,omitzero"`
	Through time.Time      `json:"through,omitzero"`
	Links   []LinkCoverage `json:"links"`

	length time.Duration // of the period, in real time
	unread uint64        // the last epoch that was not read, if the period needs it; otherwise 0
	doubt  string        // why no claim can hold for the period, or ""
}

// LinkCoverage is one link's part in the coverage claim.
type LinkCoverage struct {
	Tap               string  `json:"tap"`
	Share             float64 `json:"recorded_share"` // of the time for which the accord declared the link
	UnrecordedSeconds float64 `json:"unrecorded_seconds"`

	// These three are the medians of Reported, so that none rests on one checker's word.
	Probes   uint64           `json:"probes"`
	Receipts uint64           `json:"receipts"`
	Excused  uint64           `json:"excused"`
	Reported []ReportedProbes `json:"reported"` // in the accord's order of checkers

	Gaps []CoverageGap `json:"-"` // oldest first; a gap that began before the period has its full length

	declared, unrecorded time.Duration // how long in the period the accord had the link, and how much of that was not recorded
	expected             float64       // how many probes each checker should have sent while it was recorded, by the terms of that time
	before               []CoverageGap // the link's silences within a [wire.Policy.BudgetWindow] before the period
}

// ReportedProbes is one checker's own statement about its probes of one link. Nobody else has confirmed it.
type ReportedProbes struct {
	Checker  string `json:"checker"`
	Probes   uint64 `json:"probes"`   // counted as in [evidence.LinkProbes]
	Receipts uint64 `json:"receipts"` // how many got a valid receipt
	Excused  uint64 `json:"excused"`  // how many got none because of a drain or a quota that the tap bore out
}

// A CoverageGap is a stretch of real time that does not count as recorded.
type CoverageGap struct {
	From, To time.Time
	Cause    GapCause
	Ongoing  bool

	policy *wire.Policy     // in force at the end of the gap
	at     evidence.Stretch // in real time since the period began, which no wrong clock can change
}

// A GapCause says why a stretch of time does not count as recorded.
type GapCause uint8

const (
	LinkSilent     GapCause = iota // no majority got records from the tap, and two replicas say that it was away
	InspectionDown                 // no majority of replicas was watching
	LinkHeldUp                     // no majority got records from the tap, but it was not away, so this time is the inspection's
)

// AssessCoverage computes the coverage claim. A link counts as recording only while a majority of
// replicas says that it was, so any time about which nothing is known counts against the claim.
//
// Only concealment violates the claim. A wrong clock or an outage of the inspection is not
// the operator's fault, so the worst that either can do is to leave the claim unconfirmed.
func AssessCoverage(a *wire.Accord, e CoverageEvidence) CoverageClaim {
	waiting := waitingProbes(a, e) // Nothing else needs the time after the period.
	if e.Period.Ended {
		e.Timeline = e.Timeline.runOf(e.Period.Last)
	} else {
		e.Timeline = e.Timeline.runOf(e.Timeline.last())
	}
	c, p := CoverageClaim{Links: []LinkCoverage{}, unread: e.unread(a), doubt: e.periodDoubt(a)}, e.Period
	sheets := slices.DeleteFunc(slices.Clone(e.Timeline), func(t *evidence.Timesheet) bool { return !p.Includes(t.Epoch) })
	doubts := slices.Concat([]string{c.doubt}, c.measure(a, sheets, e), waiting)
	reports := slices.DeleteFunc(slices.Clone(e.Reports), func(r *evidence.ProbeReport) bool { return p.isAfter(r.Epoch) })
	own := slices.DeleteFunc(slices.Clone(reports), func(r *evidence.ProbeReport) bool { return r.Epoch < p.First })
	c.countProbes(a, own)

	concealed, found := p.coverageFindings(a, e.Findings)
	goingOn, seen := p.sightings(a, own, e.Findings)
	concealed = append(concealed, goingOn...)
	overspent, crashed := judgeWindows(a, e)
	doubts = slices.Concat(doubts, c.gapDoubts(), earlySealDoubts(a, p.Of(e.Epochs)), found, p.undatedDoubts(e.Undated),
		seen, overspent,
		c.earlierBypassDoubts(p, e.Findings), p.repeatedReceiptDoubts(e.Findings), c.laterReceiptDoubts(a, p, e.Findings))
	if len(sheets) > 0 {
		doubts = slices.Concat(doubts, c.probeDoubts(a, reports, p.First), unprobedStretches(a, own, sheets),
			lostTime(a, e, own, sheets), plainLinks(a, sheets, e.Epochs))
	}
	switch doubt := strings.TrimSpace(strings.Join(doubts, " ")); {
	case len(concealed) > 0:
		c.Claim = Claim{Violated, "In this period, traffic was concealed on " + evidence.ListNames(concealed) + "."}
	case c.unread > 0:
		c.Claim = Claim{Unconfirmed, c.doubt}
	case doubt != "":
		c.Claim = Claim{Unconfirmed, doubt}
	default:
		worst := 1.0
		for _, l := range c.Links {
			worst = min(worst, l.Share)
		}
		c.Claim = Claim{Holds, "The checkers' test requests found no way around the recording."}
		if worst < 1 {
			c.Because += fmt.Sprintf(
				" Every link was recording for at least %g%% of the time that was inspected, and its gaps were within budget.",
				math.Floor(worst*1e4)/100)
		}
		if len(crashed) > 0 {
			c.Because += " What " + evidence.ListNames(crashed) + " left unanswered needed the accord's allowance " +
				"for a crash. Nothing shows whether there was one."
		}
		if longest := c.longestOutage(func(CoverageGap) bool { return true }); longest > 0 {
			c.Because += fmt.Sprintf(" Long before its end, the inspection itself was down for %s, and nothing is known about traffic meanwhile.", spell(longest))
		}
	}
	return c
}

// measure fills in the claim's times, and each link's gaps and share, given the period's timesheets. It returns a
// sentence if there are none.
func (c *CoverageClaim) measure(a *wire.Accord, sheets Timeline, e CoverageEvidence) (doubts []string) {
	taps := map[string]bool{}
	for i, t := range sheets {
		c.length = evidence.SaturatingAdd(c.length, t.Length)
		if i > 0 && a.At(t.Epoch) == a.At(t.Epoch-1) {
			continue
		}
		for _, tap := range a.InForce(t.Epoch).Names(wire.Tap) {
			taps[tap] = true
		}
	}
	for _, tap := range inAccordOrder(a, taps) {
		l := measureLink(a, tap, e.Timeline, e.Period)
		c.Links, c.UnrecordedSeconds = append(c.Links, l), max(c.UnrecordedSeconds, l.UnrecordedSeconds)
	}
	if len(sheets) > 0 {
		c.From, c.Through = sheets[0].Start, sheets[len(sheets)-1].End
	}
	if len(e.Timeline) == 0 {
		for _, tap := range a.Own().Names(wire.Tap) {
			c.Links = append(c.Links, LinkCoverage{Tap: tap})
		}
		return []string{"The replicas have not yet reported any time in which a link was recording."}
	}
	return nil
}

// inAccordOrder lists taps as the accord does, followed by those that it no longer has.
func inAccordOrder(a *wire.Accord, taps map[string]bool) []string {
	ordered := slices.DeleteFunc(a.Own().Names(wire.Tap), func(tap string) bool { return !taps[tap] })
	for _, tap := range slices.Sorted(maps.Keys(taps)) {
		if !slices.Contains(ordered, tap) {
			ordered = append(ordered, tap)
		}
	}
	return ordered
}

// measureLink computes one link's coverage in a period.
func measureLink(a *wire.Accord, tap string, timeline Timeline, p Period) LinkCoverage {
	l := LinkCoverage{Tap: tap}
	first, _ := timeline.Needs(a, p)
	first = max(first, timeline[0].Epoch)
	var began time.Duration // of each epoch in turn, since the period did
	for epoch := first; epoch < p.First; epoch++ {
		began -= timeline.At(epoch).Length
	}
	var (
		terms  *wire.Accord
		policy *wire.Policy
		listed bool
	)
	for _, t := range timeline[first-timeline[0].Epoch:] {
		if p.isAfter(t.Epoch) {
			break
		}
		if now := a.At(t.Epoch); now != terms {
			n, _ := now.Own().Node(tap)
			terms, policy, listed = now, &now.Own().Policy, n.Role == wire.Tap
		}
		if listed {
			l.addGaps(t, began, policy)
			if unrecorded := t.Down.Total() + t.Link(tap).Silent.Total(); t.Epoch >= p.First {
				l.declared, l.unrecorded = l.declared+t.Length, l.unrecorded+unrecorded
				l.expected += float64(t.Length-unrecorded) / float64(policy.Probe.Duration)
			}
		}
		began += t.Length
	}

	// Of the gaps before the period, keep only the parts of one that reaches into it.
	keep := sort.Search(len(l.Gaps), func(i int) bool { return l.Gaps[i].at.To > 0 })
	for 0 < keep && keep < len(l.Gaps) && l.Gaps[keep-1].goesOnAs(l.Gaps[keep]) {
		keep--
	}
	for _, g := range l.Gaps[:keep] {
		if g.Cause != InspectionDown && -g.at.To < g.policy.BudgetWindow.Duration {
			l.before = append(l.before, g)
		}
	}
	l.Gaps = l.Gaps[keep:]
	if n := len(l.Gaps); n > 0 && !p.Ended { // The replicas last looked a moment before they answered.
		l.Gaps[n-1].Ongoing = began-l.Gaps[n-1].at.To < time.Second
	}
	l.UnrecordedSeconds = l.unrecorded.Round(time.Millisecond).Seconds()
	if l.declared > 0 {
		l.Share = 1 - float64(l.unrecorded)/float64(l.declared)
	}
	return l
}

// addGaps appends the link's gaps in the next epoch, which began so long after the period did.
func (l *LinkCoverage) addGaps(t *evidence.Timesheet, began time.Duration, policy *wire.Policy) {
	var gaps []CoverageGap
	own := t.Link(l.Tap)
	for cause, stretches := range [...]evidence.Stretches{LinkSilent: own.Away, InspectionDown: t.Down,
		LinkHeldUp: own.Silent.Less(own.Away)} {
		for _, s := range stretches {
			gaps = append(gaps, CoverageGap{
				From: t.Start.Add(s.From), To: t.Start.Add(s.To), Cause: GapCause(cause),
				policy: policy, at: evidence.Stretch{From: began + s.From, To: began + s.To},
			})
		}
	}
	slices.SortFunc(gaps, func(x, y CoverageGap) int { return cmp.Compare(x.at.From, y.at.From) })
	for _, g := range gaps {
		if last := len(l.Gaps) - 1; last >= 0 && l.Gaps[last].Cause == g.Cause && l.Gaps[last].goesOnAs(g) {
			g.From, g.at.From, l.Gaps = l.Gaps[last].From, l.Gaps[last].at.From, l.Gaps[:last]
		}
		l.Gaps = append(l.Gaps, g)
	}
}

// spell writes a length of time for a sentence, to the second or, from an hour, to the minute.
func spell(d time.Duration) string {
	switch seconds := int64(d.Round(time.Second) / time.Second); {
	case seconds <= 1:
		return "a second"
	case seconds < 120:
		return fmt.Sprint(seconds, " seconds")
	case seconds < 3600 && seconds%60 == 1:
		return fmt.Sprint(seconds/60, " minutes and a second")
	case seconds < 3600 && seconds%60 > 1:
		return fmt.Sprint(seconds/60, " minutes and ", seconds%60, " seconds")
	default:
		return fmt.Sprint((seconds+30)/60, " minutes")
	}
}
