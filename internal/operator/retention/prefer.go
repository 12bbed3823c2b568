package retention

import (
	"math/rand/v2"
	"slices"
	"time"
)

// This file chooses where on a wide ring a gateway writes. A stripe's quorum can leave out only one or two vaults, so a
// few slow machines would delay nearly half of all links. Vaults therefore say how long gateways wait for them, and a
// gateway compares a few positions whenever it moves.
//
// All gateways hear the same figures. They do not all rush to the same vaults, because each moves seldom, at times of
// its own, and sees only some positions. Among vaults that are alike the choice is random, so that their disks fill
// evenly. See journal/retaining-a-frame.md.

const (
	// choices is how many positions are compared. No vault gets more than that many times its even share.
	choices = 4
	// A position must be quicker than the first by a fifth, and by leastGain, to be preferred.
	leastGain = time.Millisecond
)

// randomPosition returns a position on a ring of any size.
func randomPosition() int32 { return rand.Int32N(1 << 30) }

// position returns where a connection's next segments should go. If a move is due, it is chosen only now, from the
// latest figures.
func (c *Client) position() int32 {
	now, due := c.now.Load(), c.moveAt.Load()
	if now >= due && c.moveAt.CompareAndSwap(due, now+rotateTicks/2+rand.Int64N(rotateTicks)) {
		c.first.Store(c.ring.Load().prefer())
	}
	return c.first.Load()
}

// prefer returns the position to move to.
func (r *ring) prefer() int32 {
	best := randomPosition()
	toBeat := r.delayAt(best)
	toBeat -= max(toBeat/5, leastGain)
	for range choices - 1 {
		other := randomPosition()
		if delay := r.delayAt(other); delay < toBeat {
			best, toBeat = other, delay
		}
	}
	return best
}

// choosePrompt is [ring.chooseFunc] for vaults that are not late. If all gateways went on around the ring from a late
// vault, half of them would end just after it. So the position's higher digits are first tried as other positions.
func (r *ring) choosePrompt(first int) (p placement, prompt int) {
	enough := r.codes.Usual.Quorum()
	if r.racked() { // One late vault may be the first of a rack.
		enough++
	}
	for n := len(r.vaults); ; first /= n {
		p, prompt = r.chooseFunc(first, enough, (*vaultQueue).prompt)
		if int(p.recorded.First) == first%n || first < n*n {
			return p, prompt
		}
	}
}

// delayAt returns how long the quorum of a placement lately took.
func (r *ring) delayAt(first int32) time.Duration {
	p, _ := r.choose(int(first), hasSpace)
	delays := make([]time.Duration, len(p.vaults))
	for i, v := range p.vaults {
		delays[i] = time.Duration(v.delayMicros.Load()) * time.Microsecond
		if v.overall() == unavailable {
			delays[i] = time.Hour
		}
	}
	slices.Sort(delays)
	return delays[p.shape.Quorum()-1]
}
