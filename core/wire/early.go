package wire

import "time"

// Each time that a tap restarts or is fenced, it opens a new lane. Only a seal closes the old one, and a seal can list only
// so many. This file lets an epoch end early to make room, so that a link which flaps need not wait for the epoch's end.

const (
	// CrowdedLanes is how many lanes a seal must close if it is to come early.
	CrowdedLanes = 256
	// MaxTaps leaves a seal room for that many, and for a live lane of each tap.
	MaxTaps = 256
	// ShortestEpoch bounds the rate of early seals, whatever the taps do.
	ShortestEpoch = 4 * time.Second
)

// Closes returns how many lanes the seal closes.
func (s *Seal) Closes() (n int) {
	for i := range s.Cut {
		if s.Cut[i].Closed {
			n++
		}
	}
	return n
}

// baseSamples returns how many samples an epoch gets for its length alone.
//
// An epoch that ended early gets its share of the policy's number, so that a flapping link adds almost nothing to the
// audit's work. But that needs a declared volume. With none, nothing would add samples if the operator crowded its
// traffic into that epoch, so it gets them all.
func (s *Seal) baseSamples(p Policy) uint64 {
	if p.DeclaresVolume() && s.Length < p.Epoch.Duration && s.Closes() >= CrowdedLanes {
		const slack = 2 // so that rounding takes nothing away, and each basis has a sample
		return min(Scale(p.Samples, uint64(s.Length), uint64(p.Epoch.Duration))+slack, uint64(p.Samples))
	}
	return p.ForLength(p.Samples, s.Length)
}
