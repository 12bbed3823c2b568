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
	if tooMany || p.hasStandIns() {
		return r.sturdiest(p)
	}
	return p
}

// hasStandIns reports whether some of the vaults run on folders that their old disks may yet replace.
func (p placement) hasStandIns() bool {
	return slices.ContainsFunc(p.vaults, func(v *vaultQueue) bool { return v.standsIn.Load() })
}

// sturdiest gives a placement the ring's sturdiest code. If that cannot be read without the stand-ins, it goes on down
// to plain copies. It keeps that code's quorum, on which readers and repair rely.
func (r *ring) sturdiest(p placement) placement {
	p.shape, p.leastQuorum = r.codes.Sturdiest, r.codes.Sturdiest.Quorum()
	lasting := countFunc(p.vaults, func(v *vaultQueue) bool { return v.answering() && !v.standsIn.Load() })
	if p.hasStandIns() && 0 < lasting && lasting < p.shape.Data {
		p.shape = shard.Shape{Data: lasting, Parity: p.shape.Width() - lasting}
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
	return countFunc(p.vaults, (*vaultQueue).answering) >= p.quorum()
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
	if other.hasStandIns() {
		other = r.sturdiest(other)
	}
	return other, answering >= other.quorum()
}
