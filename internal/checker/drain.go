package checker

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file judges probes that find a link's port closed while its tap runs. A tap that is stopping closes it, and lets
// its answers end. The probes go on, and would reach whatever else took that address. So one that gets no output
// is excused, provided that the tap has signed that it is draining. How it failed does not matter, since a proxy turns
// a closed port into any kind of error.

// drainsInARow is how many of the longest drains may follow each other, as when an upgrade is rolled back. Beyond that
// a link must have been open for as long as it is closed, or drains would be gaps with no budget.
const drainsInARow = 3

// A drain is what a checker has seen of a link's latest one.
type drain struct {
	began time.Time // when a probe first found the port closed
	lane  uint64    // or 0 once a probe has found anything else

	owed     time.Duration // for how long earlier drains closed the link, less the time for which it was then open
	reckoned time.Time     // when that was last worked out
}

// afterReceipt returns what is left of d once a probe has got a receipt.
func (d drain) afterReceipt(now time.Time) drain {
	if d.began.IsZero() {
		return drain{owed: max(0, d.owed-now.Sub(d.reckoned)), reckoned: now}
	}
	return drain{owed: d.owed + min(now.Sub(d.began), d.allowed()), reckoned: now}
}

// allowed returns how long the drain may last.
func (d drain) allowed() time.Duration {
	return min(wire.LongestDrain, drainsInARow*wire.LongestDrain-d.owed)
}

func (d drain) goesOn(link quorum.Link, now time.Time) bool {
	return d.lane == link.Lane && now.Sub(d.began) < d.allowed()
}

// isDraining reports whether a drain explains a closed port, and if so counts the probe that found it.
func (p *prober) isDraining(ctx context.Context, link quorum.Link) bool {
	head, err := p.ledger.Head(ctx, wire.LaneID{Tap: link.Tap, Number: link.Lane})
	return err == nil && head.Counters.Draining && p.counters.foundDraining(link, time.Now())
}

// foundDraining counts such a probe, unless the link has been closed for too long. Only a receipt starts that time
// again. Nor does the probe make up for any failure, as a receipt would.
func (c *probeCounters) foundDraining(link quorum.Link, now time.Time) (excused bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	l := c.link(link.Tap)
	if l.drain.began.IsZero() {
		l.drain.began = now
	}
	l.drain.lane = link.Lane
	if !l.drain.goesOn(link, now) || c.open == nil {
		return false
	}
	c.addProbe(link.Tap, evidence.LinkProbes{Sent: 1, Excused: 1}, now)
	return true
}
