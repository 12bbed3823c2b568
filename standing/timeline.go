package standing

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file turns the replicas' watches into a timeline in real time, for the coverage claim
// (coverage.go). An [evidence.Watch] is one replica's statement of which taps it heard from during a stretch of
// ledger time. Start at the method spans.
//
// Ledger time stops while the replicas cannot write, so it does not show how long an outage of the
// inspection lasted. Each watch therefore also has its replica's own clock readings. For example,
// suppose that a majority's watches end at ledger time 100 s and resume at 101 s, and that one
// replica's clock reads 12:00 and 12:05 at those moments. By that replica, the outage lasted five
// minutes.
//
// Watches are lined up by ledger time, so the replicas' clocks need not agree. A length is measured on
// each replica's own clock, and the median of those lengths is used, so that one wrong clock changes
// nothing. With an even number of lengths, the less favourable middle value is used: the longer for an
// outage, and the shorter for recorded time. A wrong clock may then exaggerate an outage, but it cannot
// hide one.

const (
	// maxWatchDistance is how close, in ledger time, a replica's watches must come to both ends of an
	// outage for its clock to be used to time the outage. A replica that was away for longer may have
	// missed other outages too.
	maxWatchDistance = 5 * time.Second

	// longestSpan caps each length, so that absurd clocks cannot overflow a sum.
	longestSpan = 10 * 365 * 24 * time.Hour
)

// A span is a part of the timeline in which neither the epoch nor the state of any link was seen to change.
type span struct {
	length  time.Duration // in real time
	terms   *wire.Accord  // the terms in force, which say which taps had to be recording
	watched bool          // whether a majority of replicas was watching; if not, no link counts as recording
	silent  []string      // if watched, the taps that no majority saw recording

	// charged has those of them that two replicas say were away, with the time for which both do.
	charged map[string]time.Duration

	first, last uint64        // the epochs that may have been open; they differ only near a seal, or if nobody watched
	doubtful    time.Duration // the part of length that no more than half of the clocks show
	byWall      bool          // length rests on wall clocks
	to          time.Duration // if watched, the ledger time at which it ends
	broken      bool          // if watched, some replica began or ceased to watch during it, or at its start
}

// replicaWatches has one list for each replica: its watches, in order of ledger time and without
// overlaps.
type replicaWatches [][]*evidence.Watch

// groupWatches sorts watches by replica. It drops a watch that overlaps an earlier one of the same
// replica, so that no replica can count twice towards a majority.
func groupWatches(watches []*evidence.Watch) (all replicaWatches) {
	bySigner := map[string][]*evidence.Watch{}
	for _, w := range watches {
		bySigner[w.Signer] = append(bySigner[w.Signer], w)
	}
	for _, signer := range slices.Sorted(maps.Keys(bySigner)) {
		own := bySigner[signer]
		slices.SortFunc(own, func(x, y *evidence.Watch) int { return cmp.Compare(x.From, y.From) })
		var kept []*evidence.Watch
		for _, w := range own {
			if len(kept) == 0 || w.From >= kept[len(kept)-1].To {
				kept = append(kept, w)
			}
		}
		all = append(all, kept)
	}
	return all
}

// around searches one replica's watches. It returns the last watch that starts before ledger time t, and
// the first that ends after t. They are the same watch if t is inside one, and either may be nil.
func around(own []*evidence.Watch, t time.Duration) (before, after *evidence.Watch) {
	i, _ := slices.BinarySearchFunc(own, t, func(w *evidence.Watch, t time.Duration) int { return cmp.Compare(w.From, t) })
	if i > 0 {
		before = own[i-1]
	}
	if before != nil && before.To > t {
		return before, before
	}
	if i < len(own) {
		after = own[i]
	}
	return before, after
}

// covering returns the watches that cover the moment just before a ledger time, at most one from each
// replica.
func (all replicaWatches) covering(t time.Duration) (watches []*evidence.Watch) {
	for _, own := range all {
		if w, _ := around(own, t); w != nil && w.To >= t {
			watches = append(watches, w)
		}
	}
	return watches
}

// edges returns, in order, every ledger time at which a watch starts or ends.
func (all replicaWatches) edges() (edges []time.Duration) {
	for _, own := range all {
		for _, w := range own {
			edges = append(edges, w.From, w.To)
		}
	}
	slices.Sort(edges)
	return slices.Compact(edges)
}

// watchedLength converts a length of ledger time inside the watch to real time. It scales by the ratio of
// the watch's length on the replica's monotonic clock to its length in ledger time.
func watchedLength(w *evidence.Watch, ledger time.Duration) time.Duration {
	return time.Duration(min(float64(ledger)/float64(w.To-w.From)*float64(w.Length), float64(longestSpan)))
}

// wallBefore returns the replica's wall clock at ledger time t, working from the watch's end. It is for
// a watch that began before t: t must be inside the watch, or shortly after its end.
func wallBefore(w *evidence.Watch, t time.Duration) time.Time {
	if t > w.To {
		return w.End.Add(t - w.To)
	}
	return w.End.Add(-watchedLength(w, w.To-t))
}

// wallAfter returns the replica's wall clock at ledger time t, working from the watch's start. It is for
// a watch that ends after t: t must be inside the watch, or shortly before its start.
func wallAfter(w *evidence.Watch, t time.Duration) time.Time {
	if t < w.From {
		return w.Start.Add(t - w.From)
	}
	return w.Start.Add(watchedLength(w, t-w.From))
}

// lowerMedian is like upperMedian, but returns the smaller of two middle values.
func lowerMedian[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// elapsed returns the real time that one replica measured from ledger time from, which is in or just after its watch own[0],
// until to, which is in or just before its last. It believes the wall clock only between watches. ok is false if that went back.
func elapsed(own []*evidence.Watch, from, to time.Duration) (length time.Duration, ok bool) {
	first, last := own[0], own[len(own)-1]
	length, ok = first.End.Sub(wallBefore(first, from))+wallAfter(last, to).Sub(last.Start), true
	for i, w := range own[1:] {
		pause := min(max(w.Start.Sub(own[i].End), -longestSpan), longestSpan)
		length, ok = length+pause, ok && pause > -lengthTolerance
		if w != last {
			length += min(w.Length, longestSpan)
		}
		length = min(max(length, -longestSpan), longestSpan)
	}
	return length, ok
}

// between returns those of one replica's watches from first to last.
func between(own []*evidence.Watch, first, last *evidence.Watch) []*evidence.Watch {
	index := func(w *evidence.Watch) int {
		i, _ := slices.BinarySearchFunc(own, w.From, func(w *evidence.Watch, t time.Duration) int { return cmp.Compare(w.From, t) })
		return i
	}
	return own[index(first) : index(last)+1]
}

// outage returns the real time that passed between two ledger times. A majority's watches must end at
// from, and a majority's must resume at to. doubtful is the part of that time which no more than half of the clocks show.
// byWall is false if monotonic clocks measured it all.
func (all replicaWatches) outage(from, to time.Duration) (length, doubtful time.Duration, byWall bool) {
	var lengths, unbroken, setBack []time.Duration
	var stopped, resumed []time.Time // by replicas that saw only one end
	for _, own := range all {
		before, _ := around(own, from)
		_, after := around(own, to)
		sawStart := before != nil && from-before.To <= maxWatchDistance
		sawEnd := after != nil && after.From-to <= maxWatchDistance
		switch {
		case sawStart && before == after: // It watched throughout, and its wall clock may have been set meanwhile.
			lengths, unbroken = append(lengths, watchedLength(before, to-from)), append(unbroken, watchedLength(before, to-from))
		case sawStart && sawEnd:
			watches := between(own, before, after)
			length, ok := elapsed(watches, from, to)
			if ok {
				lengths = append(lengths, length)
			} else {
				setBack = append(setBack, length)
			}
			if isUnbroken(watches, from, to) {
				unbroken = append(unbroken, length)
			}
		case sawStart:
			stopped = append(stopped, wallBefore(before, from))
		case sawEnd:
			resumed = append(resumed, wallAfter(after, to))
		}
	}
	switch {
	case len(unbroken) >= 2: // One of them is honest, and saw ledger time run throughout. The others' clocks jumped.
		lengths = unbroken
	case len(lengths) == 0:
		lengths = setBack
	}
	// Any two majorities share a replica, so there is at least one length. If there is only one, that
	// replica could shorten the outage by itself. Get a second opinion by comparing the clocks of two
	// other replicas that each saw one end.
	if len(lengths) == 1 && len(stopped) > 0 && len(resumed) > 0 {
		lengths = append(lengths, resumed[0].Sub(stopped[0]))
	}
	bounded := func(d time.Duration) time.Duration { return min(max(d, to-from), longestSpan) } // ledger time never runs faster than real time
	length = bounded(wire.UpperMedian(lengths))
	return length, length - bounded(lowerMedian(lengths)), len(unbroken) < 2
}

// isUnbroken reports whether some of one replica's watches cover all the ledger time between from and to. After an
// interruption, an honest replica's watches never meet.
func isUnbroken(own []*evidence.Watch, from, to time.Duration) bool {
	for i, w := range own[1:] {
		if w.From != own[i].To {
			return false
		}
	}
	return own[0].To >= from && own[len(own)-1].From <= to
}

// surplus has, for each replica, how much more time it has measured than the timeline has, since it began to watch without a break.
//
// Replicas agree on how long a stall of ledger time lasted, but not on exactly where it fell. A median of each short stretch
// would lose part of every stall, and so shrink the timeline. With the surplus, the median is of their running totals.
type surplus map[string]time.Duration

// maxSurplus bounds a surplus either way. A clock's error over weeks could otherwise be added to one short stretch.
const maxSurplus = 10 * time.Second

// after returns the surplus once the timeline has given a length to a stretch of ledger time that the watches cover.
func (before surplus) after(length, ledger time.Duration, watches []*evidence.Watch) surplus {
	now := surplus{}
	for _, w := range watches {
		now[w.Signer] = min(max(before[w.Signer]+watchedLength(w, ledger)-length, -maxSurplus), maxSurplus)
	}
	return now
}

// watchedSpan returns the span for a length of ledger time that a majority's watches all cover.
func watchedSpan(a *wire.Accord, ledger time.Duration, watches []*evidence.Watch, owed surplus) span {
	var totals []time.Duration
	var epochs []uint64
	for _, w := range watches {
		totals, epochs = append(totals, watchedLength(w, ledger)+owed[w.Signer]), append(epochs, w.Epoch)
	}
	// Take the lower median for recorded time. Overstating it would raise every link's recorded share,
	// and would push earlier outages out of the period. If some link was silent, the span is a gap, and
	// the loop below takes the upper median instead. Both are of running totals, so that neither can drift.
	s := span{length: max(lowerMedian(totals), 0), first: lowerMedian(epochs), last: wire.UpperMedian(epochs), watched: true}
	s.terms = a.At(s.last)
	if !slices.ContainsFunc(watches, func(w *evidence.Watch) bool { return len(w.Silent) > 0 || a.At(w.Epoch) != s.terms }) {
		return s
	}
	majority, gap := a.Majority(), max(wire.UpperMedian(totals), 0)
	s.charged = map[string]time.Duration{}
	for _, tap := range s.terms.Names(wire.Tap) {
		var saw int
		var away []time.Duration
		for _, w := range watches {
			if n, _ := a.At(w.Epoch).Node(tap); n.Role == wire.Tap && !slices.Contains(w.Silent, tap) {
				saw++
			} else if !slices.Contains(w.Heard, tap) {
				away = append(away, watchedLength(w, ledger))
			}
		}
		if saw < majority {
			s.silent, s.length = append(s.silent, tap), gap
		}
		if saw < majority && len(away) >= 2 {
			slices.Sort(away)
			s.charged[tap] = away[len(away)-2]
		}
	}
	return s
}

// spans returns the timeline up to the last moment that a majority watched. If the watches are those of the inspection's
// whole life, it starts at ledger time 0. Otherwise it starts where they do.
func (all replicaWatches) spans(a *wire.Accord, wholeLife bool) (spans []span) {
	var previous, watchedTo time.Duration
	var owed surplus
	majority := a.Majority()
	for _, edge := range all.edges() {
		from, watches := previous, all.covering(edge)
		previous = edge
		if len(watches) < majority {
			owed = nil
			continue
		}
		s := watchedSpan(a, edge-from, watches, owed)
		s.broken = len(watches) != len(owed) || slices.ContainsFunc(watches, func(w *evidence.Watch) bool { _, was := owed[w.Signer]; return !was })
		s.to, owed = edge, owed.after(s.length, edge-from, watches)
		if len(spans) == 0 && from > 0 && wholeLife {
			spans = append(spans, span{length: from, terms: a.At(1), first: 1, last: s.last})
		} else if len(spans) > 0 && from > watchedTo {
			down := span{terms: s.terms, first: spans[len(spans)-1].first, last: s.last}
			down.length, down.doubtful, down.byWall = all.outage(watchedTo, from)
			spans = append(spans, down)
		}
		watchedTo = edge
		if len(spans) == 0 || !spans[len(spans)-1].extend(s) {
			spans = append(spans, s)
		}
	}
	all.removeDrift(a, spans)
	return spans
}

// mostDrift is the most that breaks in the watches are taken to explain within one span. A clock that is further out was set.
const mostDrift = 2 * time.Second

// removeDrift adjusts the spans that follow breaks in the watches. Each break is timed only to about a tick, and the errors would
// add up, until a past period lay on other epochs. Wall clocks have no such drift. So the timeline is made to keep its distance
// from them, by their median. Gaps and outages keep their lengths.
func (all replicaWatches) removeDrift(a *wire.Accord, spans []span) {
	presents := map[string]time.Time{} // by each replica's clock, the end of the timeline
	var age time.Duration              // of the end of the span at hand
	var recorded *span                 // the next that has no gap, unless it has been adjusted
	broken := true
	for i := len(spans) - 1; i >= 0 && age < longestSpan; i-- {
		s := &spans[i]
		if s.watched && broken {
			watches := all.covering(s.to)
			var drifts []time.Duration
			for _, w := range watches {
				if drift := wallBefore(w, s.to).Add(age).Sub(presents[w.Signer]); drift.Abs() <= mostDrift {
					drifts = append(drifts, drift)
				} else {
					presents[w.Signer] = wallBefore(w, s.to).Add(age)
				}
			}
			broken = len(drifts) < a.Majority() || recorded == nil
			if !broken {
				drift := min(lowerMedian(drifts), recorded.length)
				recorded.length, age = recorded.length-drift, age-drift
				recorded = nil
			}
		}
		if s.watched && len(s.silent) == 0 {
			recorded = s
		}
		age, broken = evidence.SaturatingAdd(age, s.length), broken || s.broken
	}
}

// extend adds the next watched span to s, and reports true, unless anything changed between the two.
func (s *span) extend(next span) bool {
	sameTaps := maps.EqualFunc(s.charged, next.charged, func(_, _ time.Duration) bool { return true })
	if !s.watched || s.first != next.first || s.last != next.last || !slices.Equal(s.silent, next.silent) || !sameTaps {
		return false
	}
	s.length, s.to, s.broken = evidence.SaturatingAdd(s.length, next.length), next.to, s.broken || next.broken
	for tap, length := range next.charged {
		s.charged[tap] = evidence.SaturatingAdd(s.charged[tap], length)
	}
	return true
}

// LastWatched returns the last moment that a majority of replicas watched, both in ledger time and by
// the median of their wall clocks. Both results are zero if there is no such moment.
func LastWatched(a *wire.Accord, watches []*evidence.Watch) (ledger time.Duration, wall time.Time) {
	return groupWatches(watches).last(a)
}

func (all replicaWatches) last(a *wire.Accord) (time.Duration, time.Time) {
	for _, edge := range slices.Backward(all.edges()) {
		if len(all.covering(edge)) < a.Majority() {
			continue
		}
		var walls []time.Time
		for _, own := range all {
			if w, _ := around(own, edge); w != nil && edge-w.To <= maxWatchDistance {
				walls = append(walls, wallBefore(w, edge))
			}
		}
		slices.SortFunc(walls, time.Time.Compare)
		return edge, walls[(len(walls)-1)/2] // of two middle values take the earlier, so as never to shorten an ongoing outage
	}
	return 0, time.Time{}
}
