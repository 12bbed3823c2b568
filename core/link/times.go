package link

import (
	"math"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// Times tells a gateway where its exchanges' time went in the tap. It says nothing of who a client is, or of where: not how
// long its handshake or its upload took. Those could tell a probe from a customer. See journal/request-log.md.
type Times struct {
	Commits []Commit
	Endings []Ending
}

// A Commit says that a majority of the replicas has synced a frame's records.
type Commit struct {
	Frame uint64
	Took  Delay
	Late  uint64 // if it was slow, bit i says that the accord's replica i was
}

// An Ending says that an exchange has its record, and that the last of its response has left the tap.
type Ending struct {
	Exchange uint64
	Finish   wire.FinishReason
	Moved    bool // it began on another connection

	// These follow each other. Waited is from the end of the upload to the admission, Away is until the tap took
	// the last piece, and After is the rest. Reader is the part of After for which the client had no room.
	Waited, Away, After, Reader Delay
}

// A Delay is a time in units of 100 µs.
type Delay uint32

const delayUnit = 100 * time.Microsecond

// DelayOf rounds a time to the nearest Delay.
func DelayOf(d time.Duration) Delay {
	return Delay(min(max(d+delayUnit/2, 0)/delayUnit, math.MaxUint32))
}

// Duration reverses [DelayOf].
func (d Delay) Duration() time.Duration { return time.Duration(d) * delayUnit }

// Code describes the encoding on the link.
func (t *Times) Code(c *canon.Coder) {
	canon.List(c, &t.Commits, func(m *Commit, c *canon.Coder) {
		c.U64(&m.Frame)
		c.U32((*uint32)(&m.Took))
		c.U64(&m.Late)
	})
	canon.List(c, &t.Endings, func(e *Ending, c *canon.Coder) {
		c.U64(&e.Exchange)
		canon.Enum(c, &e.Finish, wire.Worked)
		c.Bool(&e.Moved)
		for _, d := range [...]*Delay{&e.Waited, &e.Away, &e.After, &e.Reader} {
			c.U32((*uint32)(d))
		}
	})
}
