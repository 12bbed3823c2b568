package api

import (
	"context"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file decides whose fault it is that a body came too late. The time that a client has for it also runs while the
// process is paused or behind, and the body may then have been waiting to be read.

const toleratedStall = time.Second // during one upload, before the client is no longer blamed

// A stallClock measures for how long the process has been unable to read from its clients. It is safe for concurrent use.
type stallClock struct {
	mu      sync.Mutex
	looked  time.Time // zero until run begins
	stalled time.Duration
}

// run keeps the clock until ctx ends.
func (c *stallClock) run(ctx context.Context, readers *crew) {
	for c.look(false); sleep.Beat(ctx, sleep.Tick); {
		_, lag := readers.lag()
		c.look(lag > tolerableLag)
	}
}

// look notes that the process is running, and whether clients' work is being held back.
func (c *stallClock) look(behind bool) {
	stalled := c.read()
	if behind {
		stalled += sleep.Tick
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.stalled, c.looked = stalled, time.Now()
}

// read returns the sum of all the stalls so far. That includes the time for which the next look has been plainly late.
func (c *stallClock) read() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.looked.IsZero() {
		return c.stalled
	}
	return c.stalled + max(time.Since(c.looked)-2*sleep.Tick, 0)
}

// timedOut returns the error for a body that had not arrived by its deadline. before is what the stall clock read when it began.
func (s *server) timedOut(deadline time.Time, before time.Duration) *openai.Error {
	if max(time.Since(deadline), s.stalls.read()-before) > toleratedStall {
		return errWeStalled
	}
	return errStalled
}
