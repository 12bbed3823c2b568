package wire

import "github.com/tapseal/tapseal/core/canon"

// Extra has those of a lane's [Counters] that only long prompts, faults and changes of rate add to.
type Extra struct {
	// BegunWork is the [Record.Work] of the exchanges that [Counters.Begun] counts.
	BegunWork uint64
	// Crash adds up what the worst loss of a connection in each hour has cost.
	Crash Crash
	// Withheld is the credit that work did not get, because its record might have fallen under a higher rate.
	Withheld Withheld
	// Undrawn is the microseconds for which a gateway took no seeds, while a late inspection kept the vaults full.
	Undrawn uint64
}

// A Crash is the part of the operator's refusals and aborted answers that were open on a connection when it was lost.
type Crash struct{ Refused, Aborted, AbortedBytes uint64 }

// Withheld is some credit, by what earned it.
type Withheld struct{ Idle, Served uint64 }

// code describes the encoding: a byte with a bit for each count that is not 0, and then those counts.
func (e *Extra) code(c *canon.Coder) {
	counts := [...]*uint64{
		&e.BegunWork, &e.Crash.Refused, &e.Crash.Aborted, &e.Crash.AbortedBytes, &e.Withheld.Idle, &e.Withheld.Served,
		&e.Undrawn,
	}
	var follow uint8
	for i, n := range counts {
		follow |= uint8(min(*n, 1)) << i
	}
	canon.Enum(c, &follow, 1<<len(counts)-1)
	c.Require(follow > 0, "empty counts")
	for i, n := range counts {
		if follow>>i&1 != 0 {
			c.U64(n)
			c.Require(*n > 0, "empty count")
		}
	}
}
