package retention

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// This file keeps writes going while vaults are out. shard/codes.go has the rules, and says why it does no harm to take
// a slow vault for a lost one.

// silentAfter is how long a vault may acknowledge nothing before a sturdier code is used without it. That costs space,
// so it is much longer than a hedge waits.
const silentAfter = 250 * time.Millisecond

// placeInRacks gives a new ring the placements of its racks.
func (r *ring) placeInRacks(rings *shard.Rings) {
	r.homes = make([][]*vaultQueue, len(r.vaults))
	for first := range r.homes {
		for _, name := range rings.Homes(shard.Placement{Ring: r.number, First: uint32(first)}, r.codes.Usual) {
			r.homes[first] = append(r.homes[first], r.vaults[slices.Index(rings.Vaults(), name)])
		}
	}
}

// racked reports whether the ring's vaults are in racks.
func (r *ring) racked() bool { return r.homes != nil }

// coded gives a placement the code that suits those of its vaults that are storing shards.
func (r *ring) coded(p placement) placement {
	p.shape = r.codes.On(count(p.vaults, nearlyFull))
	keepingUp := countFunc(p.vaults, func(v *vaultQueue) bool { return nearlyFull.reachedBy(v) && !v.lagging.Load() })
	if keepingUp < p.shape.Quorum() && keepingUp >= r.codes.Sturdiest.Quorum() {
		p.shape = r.codes.On(keepingUp)
	}
	// Data of a sturdy code can refill more empty folders than the usual code could spare, if their disks came back.
	refilled := countFunc(p.vaults, func(v *vaultQueue) bool { return v.refilled.Load() })
	tooMany := r.codes.Usual.Parity < refilled && refilled <= r.codes.Sturdiest.Parity
	if tooMany || countFunc(p.vaults, func(v *vaultQueue) bool { return v.standsIn.Load() }) > 0 {
		p.shape = r.codes.Sturdiest
	}
	return p
}

// findLaggards marks the vaults that answer, but so much later than most that writes had better do without them.
func (r *ring) findLaggards() {
	const leastLag, factor = 100 * time.Millisecond, 4
	lags := make([]time.Duration, len(r.vaults))
	for i, v := range r.vaults {
		lags[i] = max(v.lag(), v.queueFor(true).lag())
	}
	usual := slices.Sorted(slices.Values(lags))[len(lags)*3/4]
	for i, v := range r.vaults {
		v.lagging.Store(lags[i] > max(leastLag, factor*usual))
	}
}

// lag returns how long shards are waiting for the vault, or lately did.
func (v *vaultQueue) lag() (d time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.ackedAt) < time.Second {
		d = v.lastWait
	}
	if len(v.sent) > 0 {
		d = max(d, time.Since(v.sent[0].sentAt))
	}
	return d
}

// answering reports whether the vault is storing shards, and is silent on neither of its streams.
func (v *vaultQueue) answering() bool {
	return nearlyFull.reachedBy(v) && !v.silent() && !v.queueFor(true).silent()
}

// answering reports whether a quorum of the placement's vaults is.
func (p placement) answering() bool {
	return countFunc(p.vaults, (*vaultQueue).answering) >= p.shape.Quorum()
}

// silent is false of a vault that is working through a backlog, which larger shards would only lengthen.
func (v *vaultQueue) silent() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return len(v.sent) > 0 && min(time.Since(v.sent[0].sentAt), time.Since(v.ackedAt)) > silentAfter
}

// aroundSilence returns a placement and a code whose quorum is answering, if p's quorum is not.
func (r *ring) aroundSilence(p placement) (_ placement, ok bool) {
	if p.answering() {
		return placement{}, false
	}
	other, answering := r.chooseFunc(int(p.recorded.First), r.codes.Usual.Width(), (*vaultQueue).answering)
	other.shape, other.large = r.codes.On(answering), p.large
	return other, answering >= other.shape.Quorum()
}
