package rules

import (
	"math"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// A retired vault stays until every exchange that it stored has ended and been audited. That is a time, and epochs can be of any
// length. So the replicas add up the lengths in the seals, and keep those seals until the stay is over.

// Released returns [wire.Progress.Released].
func (s State) Released() uint64 {
	released, _ := s.stays()
	return released
}

// stays returns the epoch of the last retirement of a vault whose stay is over, as are all earlier ones. It also returns that of
// the next, or the highest number if there is none.
func (s State) stays() (released, staying uint64) {
	for _, r := range s.Accord.Retirements() {
		if r.Role != wire.Vault {
			continue
		}
		if r.From > s.LastForgotten() && !s.outlasted(r.From) {
			return released, r.From
		}
		released = r.From
	}
	return released, math.MaxUint64
}

// outlasted reports whether every exchange that was admitted before an epoch has ended in one that is settled, and
// no longer held.
func (s State) outlasted(from uint64) bool {
	var since, longest time.Duration
	for epoch, settled := from, s.droppable(s.LastSettled()); epoch <= settled; epoch++ {
		policy := s.policy(epoch)
		since, longest = since+s.length(epoch), max(longest, LongestExchange(policy))
		if since > longest {
			return true
		}
	}
	return false
}

// length returns the length in an epoch's seal, or 0 if this replica does not know it yet. One that has lost its disk, or was long
// away, never gets the seals that the others have forgotten, but gets their archives.
func (s State) length(epoch uint64) time.Duration {
	if length, ok := lengths.at(epoch).lookup(s); ok {
		return length
	}
	if archive := s.Archive(epoch); archive != nil {
		return archive.Summary.Length
	}
	return 0
}

// LongestExchange returns the most time from an exchange's admission to its record.
func LongestExchange(p wire.Policy) time.Duration {
	return p.MaxAge.Duration + wire.CancelTime + p.Silence.Duration
}
