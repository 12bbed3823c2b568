package evidence

import (
	"slices"
	"strings"
	"time"
)

// Honest replicas can put an epoch's cut at different moments, such as before and after an outage. The timesheet picks
// one. This file moves the ends of each watch to the agreed cuts, so that every moment is in exactly one timesheet.

// startingAt returns the watch with its start moved to a reading of its replica's [Watch.Odometer], or as near as
// [Watch.Earlier] reaches.
func (w Watch) startingAt(reading uint64) Watch {
	back := min(max(time.Duration(w.Odometer-reading), w.Began-w.Earlier.Length), w.Began, LongestEpoch-w.Length)
	all, start := w.Whole(), w.Began-back
	end := max(start, w.Began+w.Length)
	w.Odometer, w.Gaps, w.Later = w.Odometer-uint64(back), all.Within(start, end), all.Within(end, max(end, all.Length))
	return w
}

// Whole returns all the time that the watch tells of, from the start of Earlier to the end of Later.
func (w *Watch) Whole() Gaps { return joined(joined(w.Earlier.Within(0, w.Began), w.Gaps), w.Later) }

// endAfter moves the watches' ends to give them a length, as far as doubt about the cut allows. What is left of a
// difference comes from a clock, as does any that a sleep explains, and is not carried into the next epoch.
func endAfter(length time.Duration, watches []Watch) {
	var apart time.Duration // how far two honest replicas' cuts can be
	for _, w := range watches {
		apart = max(apart, 2*w.Doubt)
	}
	for i, w := range watches {
		later := length - w.Length
		later = min(max(later-min(max(later, 0), w.Slept), -apart), apart)
		all := joined(w.Gaps, w.Later)
		watches[i].Gaps = all.Within(0, w.Length+later)
	}
}

// joined returns the gaps of two stretches of time, one after the other.
func joined(first, second Gaps) Gaps {
	second = second.moved(func(at time.Duration) time.Duration { return first.Length + at })
	all := Gaps{Length: second.Length, Down: inAtLeast(1, first.Down, second.Down)}
	for _, l := range slices.Concat(first.Links, second.Links) {
		x, y := first.Link(l.Tap), second.Link(l.Tap)
		all.Links = append(all.Links, LinkGaps{l.Tap, inAtLeast(1, x.Silent, y.Silent), inAtLeast(1, x.Away, y.Away)})
	}
	slices.SortFunc(all.Links, func(x, y LinkGaps) int { return strings.Compare(x.Tap, y.Tap) })
	all.Links = slices.CompactFunc(all.Links, func(x, y LinkGaps) bool { return x.Tap == y.Tap })
	return all
}
