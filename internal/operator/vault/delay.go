package vault

import (
	"math"
	"sync"
	"time"
)

// A delay estimates how long gateways wait for this vault, from what they report. Only they see its network's share of
// that. It is an upper quartile, so that neither one distant gateway nor one pause moves it much. Times are in
// microseconds. It is safe for concurrent use.
type delay struct {
	mu       sync.Mutex
	quartile float64
	heard    time.Time
}

const (
	// leastDelay is as quick as a vault need be. Gateways are not told of changes below it.
	leastDelay = 1000
	// delayStep is how far a short wait lowers the estimate. A long one raises it by three steps.
	delayStep = 1.0 / 1024
	// An estimate halves in each delayHalfLife without a report, so that gateways try a vault again that all have left.
	delayHalfLife = 10 * time.Second
)

// observe takes a gateway's report, unless that is 0.
func (d *delay) observe(waited uint32) {
	if waited == 0 {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.quartile, d.heard = d.now(), time.Now()
	if float64(waited) > d.quartile {
		d.quartile *= 1 + 3*delayStep
	} else {
		d.quartile *= 1 - delayStep
	}
}

// now returns the estimate. The caller holds mu.
func (d *delay) now() float64 {
	return max(leastDelay, math.Ldexp(d.quartile, -int(time.Since(d.heard)/delayHalfLife)))
}

// after returns what to tell a gateway, given what it was last told. A small change is not worth a message.
func (d *delay) after(told uint32) uint32 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if now := d.now(); math.Abs(now-float64(told)) > now/8 {
		return uint32(now)
	}
	return told
}
