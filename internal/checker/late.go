package checker

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// An epoch begins when the last one is cut, but a checker hears of it only once that is sealed, which an outage can put off
// for any time. What it saw meanwhile is in the last epoch's report. This file puts it in the new one's too.

// sightingReach is in how many later epochs a sighting can lie, of those that two replicas have since said were open.
// Only one epoch can be cut and not sealed, and one more allows for a sighting made while they were asked. Without a
// limit, a replica that overstated every epoch's age would leave all of them in doubt.
const sightingReach = 3

// earliestStart returns a time at which an epoch had not begun, or the zero time if the replicas do not say.
func (p *prober) earliestStart(ctx context.Context, epoch uint64) time.Time {
	ctx, cancel := context.WithTimeout(ctx, 2*quorum.PollHold)
	defer cancel()
	asked, replicas := time.Now(), p.self.Accord().Replicas()
	ages := make([]time.Duration, len(replicas))
	var asking sync.WaitGroup
	for i, replica := range replicas {
		asking.Go(func() {
			for ages[i] == 0 && sleep.For(ctx, quorum.CheckEvery/4) { // It may not have heard of the seal yet.
				o, _, _ := p.ledger.Pinned(replica).Observations(ctx, ledger.EpochRange{Skip: epoch - 1}, 0)
				for _, w := range o.Watches {
					if w.Epoch == epoch && !w.Final {
						ages[i] = w.Length
					}
				}
			}
		})
	}
	asking.Wait()
	ages = slices.DeleteFunc(ages, func(age time.Duration) bool { return age == 0 })
	if len(ages) < 2 { // One may lie.
		return time.Time{}
	}
	return asked.Add(-greatestAge(ages, len(replicas)))
}

// greatestAge returns the most that an epoch's age can be, by the ages that some of the replicas give. A majority saw
// it begin. If two of those must be among these, the greatest is left out, since it may be a lie.
func greatestAge(ages []time.Duration, replicas int) time.Duration {
	slices.Sort(ages)
	if minority := (replicas - 1) / 2; len(ages)-minority >= 2 {
		return ages[len(ages)-2]
	}
	return ages[len(ages)-1]
}

// hasSighting reports whether [probeCounters.openSince] has any sighting to place.
func (c *probeCounters) hasSighting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.open != nil && slices.ContainsFunc(c.open.taps, func(tap string) bool { return !c.link(tap).sighted.IsZero() })
}

// openSince gives the open report an odd probe for each link with a sighting since its epoch may have begun.
func (c *probeCounters) openSince(began, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, tap := range c.open.taps {
		l := c.link(tap)
		if !began.IsZero() {
			l.openedSince++
		}
		if !l.sighted.After(began) || l.openedSince > sightingReach {
			l.sighted = time.Time{}
		} else if d := c.open.Doubt(tap); d.Bypassed == 0 && d.Odd == 0 {
			c.open.doubt(tap, func(d *evidence.LinkDoubt) { d.Odd = 1 })
			c.changed(now)
		}
	}
}
