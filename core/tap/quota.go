package tap

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps a link's traffic within its quota ([wire.Accord.LinkQuota]), so that an epoch never holds more than its
// samples can cover. Each tap works out its quota from the last seal, so taps need not talk to each other.

// burstShare is the part of an epoch's quota that may be used at once. The rest is spread evenly over the epoch.
const burstShare = 0.1

// The open answers are expected to go on at their present rate for foresight, but only until their limits, at bytesPerToken.
const (
	foresight, flowSpan = 30 * time.Second, 250 * time.Millisecond
	bytesPerToken       = 8
)

// quotaRecheck is how often a frame that waits for the quota asks again.
const quotaRecheck = 5 * time.Millisecond

// A quota is a leaky bucket for requests and another for padded bytes. It is safe for concurrent use. Its zero value,
// like that of an accord with no declared volume, limits nothing.
//
// The tap refuses new requests once a bucket is half full, with what the open answers are expected to add. Modest clients may fill
// three quarters, and beyond that still have a sixteenth of the link's requests. The rest is for the answers that are open. Those
// could be made arbitrarily long, so a frame also waits until there is room for it. A frame that is larger than a bucket
// waits until the link has been idle for long enough to have earned the rest. So in any period the link records at most a
// full bucket and what drains meanwhile, unless a single frame is larger than that. Honest gateways divide such frames.
type quota struct {
	accord atomic.Pointer[wire.Accord] // for which the buckets were sized
	tokens atomic.Int64                // the sum of the open answers' limits
	spare  rate.Limiter                // that sixteenth

	mu      sync.Mutex
	buckets [2]bucket // by wire.Basis
	drained time.Time
	held    time.Time // when a frame last had to wait
}

type bucket struct {
	size      float64
	level     float64 // below zero, how much more would have drained since it ran empty
	perSecond float64 // how fast it drains
	flow      float64 // and how fast it has filled, over about a flowSpan
}

// sizeQuota sizes the quota for every epoch that may begin before the next check of the seals has ended.
func (t *tap) sizeQuota() {
	a, open := t.self.Accord(), uint64(math.MaxInt64) // Until the first check, any terms may be in force.
	if t.sightings.Load() != nil {
		published, _ := t.relay.Published()
		open = max(t.self.Epoch(), published+1)
	}
	for left := sealCheckInterval + sealCheckTimeout; left > a.InForce(open+1).Policy.Epoch.Duration; open++ {
		left -= a.InForce(open + 1).Policy.Epoch.Duration
	}
	t.quota.set(a, t.self.Name, t.lastSeal.Load(), open)
}

// withinQuota reports whether the quota has room for a new answer. An amendment counts at once, since it may apply
// before the next check of the seals.
func (t *tap) withinQuota(now time.Time, m room.Modesty) bool {
	if t.quota.accord.Load() != t.self.Accord() {
		t.sizeQuota()
	}
	return t.quota.admitsRequest(now, m)
}

// set sizes the buckets. last is the latest published seal, or nil. open is the open epoch, or a far one if that is not
// known. A record may fall in the epoch after that, but no later terms count.
func (q *quota) set(a *wire.Accord, tap string, last *wire.Seal, open uint64) {
	if last != nil {
		open = max(open, last.Epoch+1)
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.accord.Store(a)
	for by := range q.buckets {
		b, policy := &q.buckets[by], a.At(open+1).VolumePolicy(wire.Basis(by), last)
		if policy == nil {
			*b = bucket{}
			continue
		}
		allowed := a.At(open+1).LinkQuota(policy, tap, wire.Basis(by), last)
		b.size, b.perSecond = burstShare*allowed, (1-burstShare)*allowed/policy.Epoch.Seconds()
	}
	drain := q.buckets[wire.ByRequest].perSecond // The spare must stay well below it, or frames that wait would never catch up.
	q.spare.SetLimit(rate.Limit(max(drain/16, min(drain/4, 1))))
	q.spare.SetBurst(max(int(drain/16), 1))
}

// add counts what the tap has recorded. It returns the level of the fuller bucket, as a share of its size.
func (q *quota) add(now time.Time, t wire.Totals) (fullness float64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.drain(now)
	return q.fill(t)
}

// takeFrame counts a frame that the tap is about to record, if there is room for it now, and reports whether there was.
func (q *quota) takeFrame(now time.Time, t wire.Totals) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.drain(now)
	for by, amount := range amounts(t) {
		if b := &q.buckets[by]; b.size > 0 && amount > 0 && b.level+amount > b.size {
			q.held = now
			return false
		}
	}
	q.fill(t)
	return true
}

// admitsRequest reports whether there is room for a new answer. There is only the spare while a frame waits.
func (q *quota) admitsRequest(now time.Time, m room.Modesty) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.drain(now)
	b, most := &q.buckets[wire.ByByte], 0.5+float64(m)/8
	expected := min((b.flow-b.perSecond)*foresight.Seconds(), float64(bytesPerToken*q.tokens.Load()))
	fits := q.fill(wire.Totals{}) <= most && max(b.level, 0)+expected <= most*b.size && now.Sub(q.held) > 2*quotaRecheck
	return fits || m != room.Ordinary && q.spare.AllowN(now, 1)
}

// drain brings the levels up to date. The caller holds q.mu.
func (q *quota) drain(now time.Time) {
	if elapsed := now.Sub(q.drained); elapsed > 0 {
		q.drained = now
		for by := range q.buckets {
			b := &q.buckets[by]
			b.level, b.flow = b.level-b.perSecond*elapsed.Seconds(), b.flow*max(1-float64(elapsed)/float64(flowSpan), 0)
		}
	}
}

// fill is add, for a caller that holds q.mu and has drained the buckets.
func (q *quota) fill(t wire.Totals) (fullness float64) {
	for by, amount := range amounts(t) {
		if b := &q.buckets[by]; b.size > 0 {
			if amount > 0 {
				b.level, b.flow = max(0, b.level)+amount, b.flow+amount/flowSpan.Seconds()
			}
			fullness = max(fullness, b.level/b.size)
		}
	}
	return fullness
}

func amounts(t wire.Totals) [2]float64 {
	return [...]float64{wire.ByRequest: float64(t.Exchanges), wire.ByByte: float64(t.Bytes)}
}
