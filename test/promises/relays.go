//go:build linux

package promises

import (
	"slices"
	"syscall"
	"time"
)

// Draws reach the vaults, and openings leave them, only through the taps. The faults here strike that path. They tell
// most with spared vaults and a short deadline: they then outlast the deadline, and still no reveal may be missed.

// relayKinds join the storms only on request, so that every other run's seed draws the faults that it always has.
var relayKinds = []kind{
	{"all-taps-away", 8, func(f *fault) { f.tapsAway(taps) }},
	{"one-tap-left", 8, func(f *fault) { f.tapsAway(taps - 1) }},
	{"flapping-taps", 6, func(f *fault) { f.flap("tap") }},
	{"flapping-replicas", 6, func(f *fault) { f.flap("replica") }},
	{"vaults-without-taps", 6, (*fault).vaultsWithoutTaps},
}

// outlastDeadline lengthens the fault beyond the deadline, if that is short.
func (f *fault) outlastDeadline() {
	if f.Deadline < f.Storm {
		f.hold += 3 * f.Deadline / 2
	}
}

// atDraw waits until a draw is about to be recorded, or an opening to be handed in or admitted. It lets that step go
// on, and returns up to half a second later.
func (f *fault) atDraw() {
	step := []string{"draw", "reveal", "admit"}[f.rng.IntN(3)]
	watcher := *f
	watcher.gentle = true // A spared vault may be held for this moment.
	for _, n := range watcher.catch(step, 4*time.Second) {
		n.Signal(syscall.SIGCONT)
		f.locks.unlock(n)
		f.note("%s is at %s", n, step)
	}
	sleep(f.ctx, f.between(0, 500*time.Millisecond))
}

// tapsAway takes some taps out of the audit, just as an epoch's openings are due.
func (f *fault) tapsAway(count int) {
	f.outlastDeadline()
	f.atDraw()
	away, replicas := f.take(f.rig.Role("tap"), count), f.rig.Role("replica")
	if len(away) == 0 {
		return
	}
	switch f.rng.IntN(6) {
	case 0:
		f.kill(away, syscall.SIGKILL, nil)
	case 1:
		f.pause(away)
	case 2:
		f.partition(away, f.rig.Nodes, true)
	case 3:
		f.partition(away, replicas, false)
	case 4:
		f.partition(replicas, away, false)
	case 5: // A minority still hears from them.
		f.partition(away, f.shuffled(replicas)[:(f.Replicas+1)/2], true)
	}
}

// flap keeps killing or pausing the nodes of a role, one at a time and briefly.
func (f *fault) flap(role string) {
	f.outlastDeadline()
	f.atDraw()
	these := f.take(f.rig.Role(role), 99)
	if len(these) == 0 {
		return
	}
	defer f.strike(these, these...)()
	for began := time.Now(); time.Since(began) < f.hold && f.ctx.Err() == nil; sleep(f.ctx, f.between(0, time.Second)) {
		n, away := f.shuffled(these)[:1], f.between(0, 1500*time.Millisecond)
		if f.rng.IntN(2) == 0 {
			f.note("%v paused", n)
			resume := f.suspend(n)
			sleep(f.ctx, away)
			resume()
			continue
		}
		f.note("%v killed", n)
		back := f.end(n, syscall.SIGKILL)
		sleep(f.ctx, away)
		back()
		n[0].Start()
	}
}

// vaultsWithoutTaps cuts the vaults off from some taps, which go on standing by. Spared vaults keep one tap, and must
// find it in time. They are struck only if faults come one at a time, since another might take that tap away.
func (f *fault) vaultsWithoutTaps() {
	cut := f.shuffled(f.rig.Role("tap"))
	if f.SpareVaults && !f.alone {
		return
	}
	if f.SpareVaults || f.rng.IntN(2) == 0 {
		cut = cut[1:]
	}
	f.outlastDeadline()
	f.atDraw()
	if f.rng.IntN(2) == 0 {
		f.partition(f.rig.Role("vault"), cut, f.rng.IntN(2) == 0)
	} else {
		f.partition(cut, f.rig.Role("vault"), false)
	}
}

// newCheckerKeys replaces each checker's key in turn. Another checker is down meanwhile, so that the
// votes on one challenge are cast on both sides of the amendment. Nobody may be called lazy, or a dissenter.
func (f *fault) newCheckerKeys() {
	order := f.shuffled(f.rig.Role("checker"))
	for i, n := range order {
		start := f.stop(nodes{order[(i+1)%len(order)]}, syscall.SIGKILL)
		sleep(f.ctx, 2*time.Second)
		f.replaceKey(f.ctx, f.rng, n, f.rig.Role("tap")[0], f.Samples)
		start()
		if !f.awaitAudit(f.ctx) {
			return
		}
	}
}

// checkWayOut checks that no gateway or vault has, or has lately had, a connection to a node outside the site.
func (r *run) checkWayOut() {
	for _, n := range r.rig.Role("gateway", "vault") {
		for _, peer := range n.Peers() {
			r.count("connections of the operator's nodes", 1)
			if !slices.Contains([]string{"tap", "gateway", "vault"}, peer.Role) {
				r.violate("P8", "%s has a connection to %s", n, peer)
			}
		}
	}
}
