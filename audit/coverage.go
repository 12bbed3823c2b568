package audit

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"
)

// CoverageLag is how old the last watched moment may be while all is well. Replicas rewrite their
// watches every second, and readers poll. Anything older counts as an outage that is still going on.
const CoverageLag = 5 * time.Second

// restartGrace is how long a link's silence may have lasted before it withholds the claim. Watches show a
// quick restart only once it is over, when the tap is recording again. The time still counts as not recorded.
const restartGrace = 2 * time.Second

// CoverageEvidence is what [AssessCoverage] works from. The caller has verified every signature.
// The lists are for the inspection's whole life, whatever the period.
type CoverageEvidence struct {
	// The period runs from From, which is zero for the whole life, until Now. Both are by the reader's clock.
	From, Now time.Time

	// Skew is how far the reader's clock is known to be ahead of the replicas' clocks.
	Skew time.Duration

	Watches  []*Watch
	Reports  []*ProbeReport // in the order in which they were last written
	Findings []*Finding
	Epochs   []*Summary
}

// CoverageClaim says for how much real time the links were recording.
type CoverageClaim struct {
	Claim
	UnrecordedSeconds float64 `json:"unrecorded_seconds"` // of the worst link

	// The figures are for the time between these, by the reader's clock. Through is at most [CoverageLag] ago.
	From    time.Time      `json:"from,omitzero"`
	Through time.Time      `json:"through,omitzero"`
	Links   []LinkCoverage `json:"links"`

	firstEpoch uint64 // that of the period's start, by the replicas' watches, or 0
}

// LinkCoverage is one link's part in the coverage claim.
type LinkCoverage struct {
	Tap               string  `json:"tap"`
	Share             float64 `json:"recorded_share"` // of the time for which the accord declared the link
	UnrecordedSeconds float64 `json:"unrecorded_seconds"`
	Probes            uint64  `json:"probes"` // as in [LinkProbes], by all checkers
	Receipts          uint64  `json:"receipts"`

	Gaps []CoverageGap `json:"-"` // oldest first, each whole even if it began before the period

	declared, unrecorded time.Duration
	receipts             map[string]uint64 // by checker
}

// A CoverageGap is a stretch of real time that does not count as recorded.
type CoverageGap struct {
	From, To time.Time
	Cause    GapCause
	Ongoing  bool

	policy *Policy
}

// A GapCause says why a stretch of time does not count as recorded.
type GapCause uint8

const (
	LinkSilent     GapCause = iota // the replicas were watching, and no majority got records from the tap
	InspectionDown                 // no majority of replicas was watching
	LinkUndeclared                 // the accord did not have the link, so this time counts neither way
)

func (g CoverageGap) length() time.Duration { return g.To.Sub(g.From) }

// AssessCoverage computes the coverage claim. A link counts as recording only while a majority of
// replicas says that it was, so time about which nothing is known counts against the claim.
//
// Only a concealment finding violates the claim. Nothing that depends on a clock, or that an
// outage of the inspection can cause, makes it worse than unconfirmed.
func AssessCoverage(a *Accord, e CoverageEvidence) CoverageClaim {
	all := newWitnesses(e.Watches)
	c := CoverageClaim{Links: []LinkCoverage{}, firstEpoch: all.openEpoch(a, e.From.Add(-e.Skew))}
	doubts := c.measure(a, all, e)
	period := c.EpochsSince(e.Epochs, e.From)
	firstEpoch := uint64(len(e.Epochs)-len(period)) + 1
	c.countProbes(a, e.Reports, firstEpoch)

	concealed, found := coverageFindings(a, e, firstEpoch)
	doubts = slices.Concat(doubts, c.gapDoubts(a), found)
	if !c.Through.IsZero() {
		doubts = append(doubts, c.probeDoubts(a, e.Reports, firstEpoch)...)
		doubts = append(doubts, unprobedStretches(a, e.Reports, period)...)
	}
	switch {
	case len(concealed) > 0:
		c.Claim = Claim{Violated, "In this period, traffic was concealed on " + listNames(concealed) + "."}
	case len(doubts) > 0:
		c.Claim = Claim{Unconfirmed, strings.Join(doubts, " ")}
	default:
		worst := 1.0
		for _, l := range c.Links {
			worst = min(worst, l.Share)
		}
		c.Claim = Claim{Holds, fmt.Sprintf("Every link was recording for at least %g%% of this period, its gaps were within budget, and probes found no way around a tap.", math.Floor(worst*1e4)/100)}
	}
	return c
}

// EpochsSince returns the epochs of the claim's period, which starts at t, given all the published epochs.
//
// It starts with the first epoch that ended after t. A seal's date is the word of one replica, which could
// backdate it to hide an epoch. So it starts earlier if a majority's watches say that an earlier epoch was still open.
func (c *CoverageClaim) EpochsSince(epochs []*Summary, t time.Time) []*Summary {
	i := slices.IndexFunc(epochs, func(e *Summary) bool { return e.Time.After(t) || e.Epoch == c.firstEpoch })
	if i < 0 {
		return nil
	}
	return epochs[i:]
}

// measure lays the timeline out on the reader's clock, and fills in each link's gaps and share.
// It returns a sentence if that cannot be done reliably.
func (c *CoverageClaim) measure(a *Accord, all witnesses, e CoverageEvidence) (doubts []string) {
	spans := all.spans(a)
	if len(spans) == 0 {
		for _, tap := range a.Names(Tap) {
			c.Links = append(c.Links, LinkCoverage{Tap: tap})
		}
		return []string{"The replicas have not yet reported any time in which a link was recording."}
	}
	_, wall := all.last(a)
	c.Through = wall.Add(e.Skew).UTC()
	if ahead := c.Through.Sub(e.Now); ahead > CoverageLag {
		doubts = append(doubts, fmt.Sprintf("The replicas' clocks are %s ahead of this one, so it is not known how recent their reports are.", roundSpan(ahead)))
	}
	if behind := e.Now.Sub(c.Through); behind > CoverageLag {
		spans = append(spans, span{length: min(behind, longestSpan), terms: spans[len(spans)-1].terms})
		c.Through = e.Now.UTC()
	} else if behind < 0 {
		c.Through = e.Now.UTC()
	}

	taps := map[string]bool{}
	end, first := c.Through, len(spans)
	for ; first > 0 && (first == len(spans) || end.After(e.From)); first-- {
		end = end.Add(-spans[first-1].length)
		for _, tap := range spans[first-1].terms.Names(Tap) {
			taps[tap] = true
		}
	}
	c.From = later(end, e.From).UTC()
	for _, tap := range inAccordOrder(a, taps) {
		l := measureLink(tap, spans, c.From, c.Through)
		c.Links, c.UnrecordedSeconds = append(c.Links, l), max(c.UnrecordedSeconds, l.UnrecordedSeconds)
	}
	return doubts
}

// inAccordOrder lists taps as the accord does, followed by those that it no longer has.
func inAccordOrder(a *Accord, taps map[string]bool) []string {
	ordered := slices.DeleteFunc(a.Names(Tap), func(tap string) bool { return !taps[tap] })
	for _, tap := range slices.Sorted(maps.Keys(taps)) {
		if !slices.Contains(ordered, tap) {
			ordered = append(ordered, tap)
		}
	}
	return ordered
}

func later(x, y time.Time) time.Time {
	if x.After(y) {
		return x
	}
	return y
}

// measureLink walks back from the end of the timeline, until it has left the period and any gap that reaches into it.
func measureLink(tap string, spans []span, from, through time.Time) LinkCoverage {
	l, end := LinkCoverage{Tap: tap}, through
	for i, s := range slices.Backward(spans) {
		g := CoverageGap{From: end.Add(-s.length), To: end, Ongoing: i == len(spans)-1, policy: &s.terms.Policy}
		end = g.From
		recorded := false
		switch n, _ := s.terms.Node(tap); {
		case n.Role != Tap:
			g.Cause = LinkUndeclared
		case !s.watched:
			g.Cause = InspectionDown
		default:
			g.Cause, recorded = LinkSilent, !slices.Contains(s.silent, tap)
		}
		if inPeriod := max(0, g.To.Sub(later(g.From, from))); g.Cause != LinkUndeclared {
			l.declared = saturatingAdd(l.declared, inPeriod)
			if !recorded {
				l.unrecorded = saturatingAdd(l.unrecorded, inPeriod)
			}
		}
		last := len(l.Gaps) - 1
		if !recorded && last >= 0 && l.Gaps[last].Cause == g.Cause && l.Gaps[last].From.Equal(g.To) {
			l.Gaps[last].From = g.From
		} else if !g.To.After(from) && !g.Ongoing {
			break
		} else if !recorded {
			l.Gaps = append(l.Gaps, g)
		}
	}
	slices.Reverse(l.Gaps)
	l.UnrecordedSeconds = l.unrecorded.Round(time.Millisecond).Seconds()
	if l.declared > 0 {
		l.Share = 1 - float64(l.unrecorded)/float64(l.declared)
	}
	return l
}

// toleratedOutage is the longest that the inspection may be down at once. It allows
// for the election after a replica's crash, but not for the loss of a majority.
func toleratedOutage(p *Policy) time.Duration { return min(2*p.Silence.Duration, p.GapBudget.Duration) }

// overBudget reports whether the link's gaps of the given causes come to more than the gap budget within
// the length of one epoch. As in the replicas' findings, each gap counts whole.
//
// With epochs shorter than the budget, that alone would let a link be dark for most of the time.
// So gaps are also over budget if they add up to more than it, and to over a quarter of the period.
func (l *LinkCoverage) overBudget(causes ...GapCause) bool {
	var counted []CoverageGap
	var recent, total, budget time.Duration
	for _, g := range l.Gaps {
		if !slices.Contains(causes, g.Cause) {
			continue
		}
		counted, budget = append(counted, g), g.policy.GapBudget.Duration
		recent, total = saturatingAdd(recent, g.length()), saturatingAdd(total, g.length())
		for g.From.Sub(counted[0].To) > g.policy.Epoch.Duration {
			counted, recent = counted[1:], recent-counted[0].length()
		}
		if recent > budget {
			return true
		}
	}
	return total > budget && total > l.declared/4
}

// gapDoubts returns a sentence for each way in which the links' gaps leave the claim unconfirmed.
func (c *CoverageClaim) gapDoubts(a *Accord) (doubts []string) {
	var silent, over []string
	var downNow, longest time.Duration
	oftenDown := false
	for _, l := range c.Links {
		for _, g := range l.Gaps {
			switch {
			case g.Cause == LinkSilent && g.Ongoing && g.length() > restartGrace:
				silent = append(silent, l.Tap)
			case g.Cause == InspectionDown && g.Ongoing:
				downNow = g.length()
			case g.Cause == InspectionDown && g.length() > toleratedOutage(g.policy):
				longest = max(longest, g.length())
			}
		}
		if l.overBudget(LinkSilent) {
			over = append(over, l.Tap)
		} else if l.overBudget(LinkSilent, InspectionDown) {
			oftenDown = true
		}
	}
	if downNow > 0 {
		doubts = append(doubts, fmt.Sprintf("No majority of replicas has been seen watching the links for %s, so no link counts as recording.", roundSpan(downNow)))
	}
	if longest > 0 {
		doubts = append(doubts, fmt.Sprintf("The inspection itself was down for %s. That is not held against the operator, but nothing is known about traffic meanwhile.", roundSpan(longest)))
	} else if oftenDown && downNow == 0 {
		doubts = append(doubts, "Counting short outages of the inspection itself, more time went unrecorded than the gap budget allows.")
	}
	if len(silent) > 0 {
		doubts = append(doubts, "Nothing is being heard from "+listNames(silent)+". Any traffic there is not being recorded.")
	}
	if len(over) > 0 {
		doubts = append(doubts, fmt.Sprintf("The gaps of %s lasted longer than the budget allows, which is %s.", listNames(over), a.Policy.GapBudget.Duration))
	}
	return doubts
}

// coverageFindings returns the taps with proven concealment in the period,
// and a sentence for each kind of finding that leaves the claim unconfirmed.
func coverageFindings(a *Accord, e CoverageEvidence, firstEpoch uint64) (concealed, doubts []string) {
	explained := map[LaneID]bool{}
	for _, f := range e.Findings {
		if f.Kind() == "outage" || f.Kind() == "concealment" {
			explained[LaneID{f.Subject, f.Lane}] = true
		}
	}
	subjects := map[Cause][]string{}
	for _, f := range e.Findings {
		n, _ := a.At(f.Epoch).Node(f.Subject)
		switch {
		case max(f.Epoch, 1) < firstEpoch && !f.Time.After(e.From): // a replica may put any epoch on a finding, even 0
		case f.Kind() == "concealment":
			concealed = append(concealed, f.Subject)
		case n.Role != Tap: // a link that an amendment retired is silent from then on
		case f.Cause != TapSilent || !explained[LaneID{f.Subject, f.Lane}]:
			subjects[f.Cause] = append(subjects[f.Cause], f.Subject)
		}
	}
	for _, kind := range []struct {
		cause  Cause
		format string
	}{
		{BypassUnproven, "Two checkers got answers without a receipt from %s, but over plain HTTP, so it is not proved who is to blame."},
		{TapSilent, "Nothing yet shows whether traffic went around %s during a gap."},
		{GapsOverBudget, "The replicas found %s over the budget for gaps."},
		{RestartsOverBudget, "The replicas found %s over the budget for restarts."},
	} {
		if taps := subjects[kind.cause]; len(taps) > 0 {
			doubts = append(doubts, fmt.Sprintf(kind.format, listNames(taps)))
		}
	}
	return concealed, doubts
}

// listNames names the first few distinct nodes, for a sentence.
func listNames(names []string) string {
	const shown = 3
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	switch n := len(names); {
	case n == 1:
		return names[0]
	case n <= shown+1:
		return strings.Join(names[:n-1], ", ") + " and " + names[n-1]
	default:
		return fmt.Sprintf("%s and %d others", strings.Join(names[:shown], ", "), n-shown)
	}
}

func roundSpan(d time.Duration) time.Duration {
	if d < 10*time.Second {
		return d.Round(100 * time.Millisecond)
	}
	return d.Round(time.Second)
}
