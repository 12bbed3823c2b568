package tap

import (
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file keeps a link's traffic within its quota ([audit.Accord.LinkQuota]), so that an epoch never holds more than its
// samples can cover. Each tap works out its quota from the last seal, so taps need not talk to each other.

// burstShare is the part of an epoch's quota that may be used at once. The rest is spread evenly over the epoch.
const burstShare = 0.1

// quotaRecheck is how often a frame that waits for the quota asks again.
const quotaRecheck = 5 * time.Millisecond

// A quota is a leaky bucket for requests and another for padded bytes. It is safe for concurrent use. Its zero value,
// like that of an accord with no declared volume, limits nothing.
//
// The tap refuses new requests once a bucket is half full, which leaves the other half for the answers that are open. Those
// could be made arbitrarily long, so while a bucket overflows the tap also takes no frames.
type quota struct {
	mu      sync.Mutex
	buckets [2]bucket // by audit.Basis
	drained time.Time
}

type bucket struct {
	size, level float64
	perSecond   float64 // how fast it drains
}

// set sizes the buckets. last is the latest published seal, or nil.
func (q *quota) set(a *audit.Accord, tap string, last *audit.Seal) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for by := range q.buckets {
		b := &q.buckets[by]
		if !a.Policy.DeclaresVolume() {
			*b = bucket{}
			continue
		}
		allowed := a.LinkQuota(tap, audit.Basis(by), last)
		b.size, b.perSecond = burstShare*allowed, (1-burstShare)*allowed/a.Policy.Epoch.Seconds()
	}
}

// add counts what the tap has recorded. It returns the level of the fuller bucket, which is above 1 if it overflows.
func (q *quota) add(now time.Time, t audit.Totals) (fullness float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	elapsed := max(0, now.Sub(q.drained))
	if elapsed > 0 {
		q.drained = now
	}
	for by, amount := range [...]uint64{audit.ByRequest: t.Exchanges, audit.ByByte: t.Bytes} {
		if b := &q.buckets[by]; b.size > 0 {
			b.level = max(0, b.level-b.perSecond*elapsed.Seconds()) + float64(amount)
			fullness = max(fullness, b.level/b.size)
		}
	}
	return fullness
}

func (q *quota) admitsRequest(now time.Time) bool { return q.add(now, audit.Totals{}) <= 0.5 }
func (q *quota) admitsFrame(now time.Time) bool   { return q.add(now, audit.Totals{}) <= 1 }
