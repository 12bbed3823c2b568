package verify

import (
	"maps"
	"slices"
)

// held is what a head report says of one lane.
type held struct {
	size   uint64
	fenced bool
}

// reasons reads a seal's reports and forks, and checks that they call for the seal. It accepts no fork, since no run of
// the soak gives grounds for one.
func (a *Accord) reasons(r *reader, s *Seal) {
	reports, signers := []map[Lane]held{}, map[string]bool{}
	var lengths, times []uint64
	r.each(func() {
		body, lanes := r.at, map[Lane]held{}
		r.require(r.u64() == s.Epoch && r.hash() == s.Previous, "a report is for another epoch")
		lengths, times = append(lengths, r.u64()), append(times, r.u64())
		r.each(func() {
			lane := r.lane()
			size, flags := r.u64(), r.u8()
			r.require(flags <= 1 || flags <= 3 && a.at(s.Epoch).levelRaised > 0, "a reported lane has an unknown flag")
			lanes[lane] = held{size, flags&1 != 0}
			r.require(lanes[lane].size == 0 || lane.Number <= latest(s.Latest)[lane.Tap], "a reported lane is left out")
			if lanes[lane].size > 0 {
				s.reported = append(s.reported, lane)
			}
		})
		reports, signers[a.signed(r, body, s.Epoch, "head-report", "replica")] = append(reports, lanes), true
	})
	r.require(r.u32() == 0, "a lane is forked")
	r.require(a.isMajority(signers) && len(signers) == len(reports), "the reports are not a majority's")
	if r.err != nil {
		return
	}
	slices.Sort(lengths)
	slices.Sort(times)
	r.require(s.Length == lengths[len(lengths)/2] && s.time == times[len(times)/2], "the time is not the median")
	for _, e := range s.Entries {
		highest := e.FromSize
		for _, lanes := range reports {
			highest = max(highest, lanes[e.Lane].size)
			r.require(!e.Closed || lanes[e.Lane].fenced, "a lane is closed without a fence")
		}
		r.require(e.Size == highest, "a lane is not cut at its highest report")
	}
}

func latest(lanes []Lane) map[string]uint64 {
	numbers := map[string]uint64{}
	for _, l := range lanes {
		numbers[l.Tap] = l.Number
	}
	return numbers
}

// numbersLanesOn reports whether the lanes that are new in s are their taps' next ones or have dated numbers, whether none that
// has records is skipped, and whether s.Latest has the last of each.
func (s Seal) numbersLanesOn(previous Seal) bool {
	numbers := latest(previous.Latest)
	for _, e := range s.Entries {
		if !slices.ContainsFunc(previous.Entries, func(p Entry) bool { return p.Lane == e.Lane }) {
			n, last := e.Lane.Number, numbers[e.Lane.Tap]
			if dated := n > last && n >= 1e12 && n <= 9e12 && n%1000 == 0; n != last+1 && !dated {
				return false
			}
			numbers[e.Lane.Tap] = n
		}
	}
	for _, lane := range s.reported {
		if lane.Number > latest(previous.Latest)[lane.Tap] && !slices.ContainsFunc(s.Entries, func(e Entry) bool { return e.Lane == lane }) {
			return false
		}
	}
	return len(s.Latest) == len(numbers) && maps.Equal(numbers, latest(s.Latest))
}
