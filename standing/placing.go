package standing

import (
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file says where a period lies on the timeline, if the clocks leave that in doubt.
//
// The timeline is counted back from the present, and wall clocks time its outages. An outage that they timed wrongly moves all
// that came before it. So before an outage there are two answers: the timeline's, and that of the replicas' clocks at the time.
// If they differ, either the clocks were wrong then, or the outage was timed wrongly, and the evidence is the same in both cases.
//
// The period is then judged in both places. Its figures are those of the timeline. A claim is violated only if it is in
// both places. It holds only if it does in both, and for the whole stretch that they span. Otherwise it is unconfirmed.
//
// One case is no doubt. If the replicas all agreed, and an outage is just as long as the difference, their clocks jumped, and the earlier dates are right.
//
// A date also has two places if the reader's clock differs from the replicas', both now and at that date. Either may be wrong.

// A mark is one end of a period. It is zero if that end is open.
type mark struct {
	at   time.Time     // on the timeline, by the reader's clock
	skew time.Duration // how far the reader's clock is ahead of the replicas' dates there
}

// A placing is one place in which a period may lie.
type placing struct{ from, to mark }

// A timeline is the spans of some watches, with their places by the reader's clock.
type timeline struct {
	all   replicaWatches
	spans []span
	wall  time.Time   // the end of the spans, by the replicas' clocks
	ends  []time.Time // of each span

	lastOutage int             // the last span that wall clocks timed, or 0
	outages    []time.Duration // for each span, a bound on the length of such spans after it
}

func newTimeline(a *wire.Accord, e CoverageEvidence) *timeline {
	t := &timeline{all: groupWatches(e.Watches)}
	t.spans = t.all.spans(a, e.Skipped == 0)
	_, t.wall = t.all.last(a)
	t.ends, t.outages = make([]time.Time, len(t.spans)), make([]time.Duration, len(t.spans))
	end, total := t.wall.Add(e.Skew), time.Duration(0)
	for i, s := range slices.Backward(t.spans) {
		t.ends[i], t.outages[i], end = end, total, end.Add(-s.length)
		if s.byWall {
			t.lastOutage, total = max(t.lastOutage, i), evidence.SaturatingAdd(total, s.length+sealLag)
		}
	}
	return t
}

// placings returns the one place in which the evidence's period lies, or else three: the timeline's, that of the dates, and
// the stretch that has both.
func (t *timeline) placings(e CoverageEvidence) []placing {
	counted, dated := t.places(e)
	both := spanning(counted, dated)
	disputed := func(m mark) bool { return !m.at.IsZero() && min(m.skew.Abs(), e.Skew.Abs()) > lengthTolerance }
	if e.Dated && (disputed(counted.from) || disputed(counted.to)) {
		theirCounted, theirDated := t.placesByReplicas(e)
		dated, both = theirDated, spanning(both, spanning(theirCounted, theirDated))
	}
	if dated == counted {
		return []placing{counted}
	}
	return []placing{counted, dated, both}
}

// places returns where the period lies by the timeline, and by the replicas' clocks at the time, if the reader's clock is right.
func (t *timeline) places(e CoverageEvidence) (counted, dated placing) {
	counted = placing{t.mark(e.From, e.Skew), t.mark(e.To, e.Skew)}
	dated = counted
	find := func(counted, dated *mark, isEnd bool) {
		date := counted.at
		if date.IsZero() || len(t.spans) == 0 {
			return
		}
		before, jumped := t.datedEarlier(date)
		after := t.datedLater(date)
		switch {
		case after.After(date) && (isEnd || before.Equal(date)):
			*dated = mark{at: after}
		case before.Before(date) && jumped:
			*counted, *dated = mark{at: before}, mark{at: before}
		case before.Before(date):
			*dated = mark{at: before}
		}
	}
	find(&counted.from, &dated.from, false)
	find(&counted.to, &dated.to, true)
	return counted, dated
}

// placesByReplicas is like places, if it is the replicas' clocks that are right now.
func (t *timeline) placesByReplicas(e CoverageEvidence) (counted, dated placing) {
	theirs, skew := *t, e.Skew
	theirs.ends, e.Skew = slices.Clone(t.ends), 0
	for i := range theirs.ends {
		theirs.ends[i] = theirs.ends[i].Add(-skew)
	}
	counted, dated = theirs.places(e)
	for _, m := range []*mark{&counted.from, &counted.to, &dated.from, &dated.to} {
		if !m.at.IsZero() {
			m.at = m.at.Add(skew)
		}
	}
	return counted, dated
}

// spanning returns the stretch that has both placings.
func spanning(x, y placing) placing {
	if y.from.at.Before(x.from.at) {
		x.from = y.from
	}
	if y.to.at.After(x.to.at) {
		x.to = y.to
	}
	return x
}

// mark returns the mark of a moment. skew is that of the present, which will not do if the replicas' clocks have been set since.
func (t *timeline) mark(moment time.Time, skew time.Duration) mark {
	if i := t.spanAt(moment); !moment.IsZero() && i < len(t.spans) && t.spans[i].watched {
		if lower, upper := t.ahead(i); lower+skew > CoverageLag {
			skew = -lower
		} else if upper+skew < -CoverageLag {
			skew = -upper
		}
	}
	return mark{moment, skew}
}

// spanAt returns the index of the span that has a moment, or their number if it is after them all.
func (t *timeline) spanAt(moment time.Time) int {
	i, _ := slices.BinarySearchFunc(t.ends, moment, time.Time.Compare)
	return i
}

// aheads returns how far each replica's clock was ahead of the timeline, at the end of a watched span.
func (t *timeline) aheads(i int) (figures []time.Duration) {
	for _, w := range t.all.covering(t.spans[i].to) {
		figures = append(figures, min(max(wallBefore(w, t.spans[i].to).Sub(t.ends[i]), -2*longestSpan), 2*longestSpan))
	}
	return figures
}

// ahead returns the two middle figures of aheads.
func (t *timeline) ahead(i int) (lower, upper time.Duration) {
	figures := t.aheads(i)
	return lowerMedian(figures), wire.UpperMedian(figures)
}

// allAhead reports whether every figure of aheads is close to the given one.
func (t *timeline) allAhead(i int, by time.Duration) bool {
	return !slices.ContainsFunc(t.aheads(i), func(d time.Duration) bool { return (d - by).Abs() > lengthTolerance })
}

// datedEarlier returns the moment at which the replicas' clocks showed a date, if later outages that were timed too long
// would explain why that is earlier on the timeline. Otherwise it returns the date. jumped says that one outage is all of the difference.
func (t *timeline) datedEarlier(date time.Time) (moment time.Time, jumped bool) {
	moment = date
	for i := t.spanAt(date); i >= 0 && i <= t.lastOutage; i-- {
		if !t.spans[i].watched {
			continue
		}
		// Outages cannot have been overstated by more than their whole length. Clocks that say so were wrong.
		off, _ := t.ahead(i)
		if off <= lengthTolerance || off > t.outages[i] {
			break
		}
		start := t.ends[i].Add(-t.spans[i].length)
		moment = earlier(moment, later(date.Add(-off), start))
		if moment.After(start) || i == 0 {
			isJump := func(s span) bool { return s.byWall && (s.length-off).Abs() <= lengthTolerance }
			return moment, off > FindingLag && t.allAhead(i, off) && slices.ContainsFunc(t.spans[i+1:], isJump)
		}
	}
	return moment, false
}

// datedLater is like datedEarlier, for outages that were timed too short.
func (t *timeline) datedLater(date time.Time) (moment time.Time) {
	moment = date
	if !date.After(t.ends[0].Add(-t.spans[0].length)) {
		return moment
	}
	for i := t.spanAt(date); i < t.lastOutage; i++ {
		if !t.spans[i].watched {
			continue
		}
		_, off := t.ahead(i)
		if off >= -lengthTolerance {
			break
		}
		moment = later(moment, earlier(date.Add(-off), t.ends[i]))
		if moment.Before(t.ends[i]) {
			break
		}
	}
	return moment
}

// uncertainty returns by how much two placings differ.
func uncertainty(x, y placing) time.Duration {
	return max(x.from.at.Sub(y.from.at).Abs(), x.to.at.Sub(y.to.at).Abs())
}

// settle returns what can be claimed of a period with three placings, given the claim in each.
func settle(uncertainty time.Duration, counted, dated, both Claim) Claim {
	if counted.State == dated.State && (counted.State == Violated || counted.State == both.State) {
		return counted
	}
	worst := counted
	for _, c := range []Claim{dated, both} {
		if worst.State != Violated && (c.State == Violated || worst.State != Unconfirmed && c.State != Holds) {
			worst = c
		}
	}
	return Claim{Unconfirmed, perhapsBeside(uncertainty, worst.Because)}
}

// perhapsBeside gives a reason that was found in only one of a period's placings.
func perhapsBeside(uncertainty time.Duration, reason string) string {
	return fmt.Sprintf("Some clock was wrong during or after this period, so its dates are uncertain by %s. This may be true of it, or of a time beside it: %s",
		spell(uncertainty), reason)
}
