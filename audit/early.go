package audit

import "time"

// Each time that a tap restarts or is fenced, it opens a new lane. Only a seal closes the old one, and a seal can list only
// so many. This file lets an epoch end early to make room, so that a link which flaps need not wait for the epoch's end.

const (
	// CrowdedLanes is how many lanes a seal must close if it is to come early.
	CrowdedLanes = 256
	// shortestEpoch bounds the rate of early seals, whatever the taps do.
	shortestEpoch = 4 * time.Second
)

// LeastLength returns how long an epoch must last, if its seal names these terms and closes so many lanes.
func (a *Accord) LeastLength(epoch uint64, closes int) time.Duration {
	usual := a.At(epoch).Policy.Epoch.Duration
	if closes < CrowdedLanes {
		return usual
	}
	// A retired vault stays for some epochs, which give the answers that it holds time to end.
	for _, r := range a.retirements {
		if r.Role == Vault && r.From <= epoch && epoch <= r.lastHeld {
			return usual
		}
	}
	// The last epochs before a model is withdrawn give its answers time to end (see [Accord.Earliest]).
	for ; a.amendment != nil; a = a.previous {
		if m := a.amendment; m.From > epoch && m.From < a.previous.Earliest(&m.Terms, epoch-1) {
			return usual
		}
	}
	return min(usual, shortestEpoch)
}

// Premature reports whether the seal ends its epoch before its [Accord.LeastLength].
func (s *Seal) Premature(a *Accord) bool {
	for a.version != s.Version && a.previous != nil {
		a = a.previous
	}
	return s.Length < a.LeastLength(s.Epoch, s.closes())
}

// closes returns how many lanes the seal closes.
func (s *Seal) closes() (n int) {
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
	if p.DeclaresVolume() && s.Length < p.Epoch.Duration && s.closes() >= CrowdedLanes {
		const spare = 2 // so that rounding takes nothing away, and each basis has a sample
		return min(scale(p.Samples, uint64(s.Length), uint64(p.Epoch.Duration))+spare, uint64(p.Samples))
	}
	return p.forLength(p.Samples, s.Length)
}
