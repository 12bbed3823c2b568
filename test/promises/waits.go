//go:build linux

package promises

import (
	"bytes"
	"crypto/rand"
	"encoding/base32"
	"net/http"
	"slices"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// These scenarios strain the four things that keep a site serving safely: bookmarks, leases, the sharing of room, and patience.

// restoredMajority puts a majority of the replicas and the offices back across some seals. The other replicas return late.
func (f *fault) restoredMajority() {
	order := f.shuffled(f.rig.Role("replica"))
	late, old := order[:(f.Replicas-1)/2], slices.Concat(order[(f.Replicas-1)/2:], f.rig.Role("office"))
	resume := f.suspend(old)
	each(old, (*rig.Node).BackUp)
	resume()
	if !f.awaitService(f.ctx) || !f.awaitAudit(f.ctx) {
		return
	}
	startHolders := f.stop(f.rig.Role("tap", "checker", "vault"), syscall.SIGKILL)
	startOffices := f.stop(f.rig.Role("office"), syscall.SIGKILL)
	sleep(f.ctx, 3*time.Second) // Nothing is committed or decided without those, and the late replicas copy the rest.
	startOld, startLate := f.stop(order[len(late):], syscall.SIGKILL), f.stop(late, syscall.SIGKILL)
	each(old, (*rig.Node).Restore)
	startOld()
	startOffices()
	startHolders()
	sleep(f.ctx, 12*time.Second)
	startLate()
	if f.awaitReady(order...) && f.awaitService(f.ctx) {
		f.awaitAudit(f.ctx)
	}
}

// struckSeal kills every node at about the time of a seal. One replica comes back on an old disk, and another on an empty one.
// A checker stays away, and the replicas lose power again while they wait for it.
func (f *fault) struckSeal() {
	replicas, late := f.shuffled(f.rig.Role("replica")), f.rig.Role("checker")[:1]
	resume := f.suspend(replicas[:1])
	replicas[0].BackUp()
	resume()
	published := func() float64 { return replicas[2].Metric("replica_published_epoch") }
	last := published()
	if !f.until(func() bool { return published() > last }) {
		return
	}
	sleep(f.ctx, time.Duration(replicas[2].Metric("epoch_seconds")*float64(time.Second))-f.between(0, 100*time.Millisecond))
	others := slices.DeleteFunc(slices.Clone(f.rig.Nodes), func(n *rig.Node) bool { return n == late[0] })
	startOthers, start := f.stop(others, syscall.SIGKILL), f.stop(late, syscall.SIGKILL)
	replicas[0].Restore()
	if f.Replicas > 3 {
		replicas[1].Wipe()
	}
	startOthers()
	f.wantWait(late[0], 10*time.Second)
	startReplicas := f.stop(replicas, syscall.SIGKILL)
	each(replicas, (*rig.Node).LosePower)
	startReplicas()
	f.wantWait(late[0], 10*time.Second)
	f.wantServiceAfter(start)
}

// wantWait checks that no link answers for some time, and that a replica then names the node for which it waits.
func (f *fault) wantWait(late *rig.Node, d time.Duration) {
	began := time.Now()
	sleep(f.ctx, d)
	for link := range f.served {
		if f.served[link].get().After(began) {
			f.violate("P6", "tap-%d has served while the replicas waited for %v", link, late)
		}
	}
	f.await(f.ctx, "the replicas name the node for which they wait", func() error {
		return unless(nodesThatSay(f.rig.Role("replica"), "waiting to hear from "+late.Name+":") > 0, "none does")
	})
}

// wantServiceAfter applies the remedy for a wait, which must bring the links back within 15 s.
func (f *fault) wantServiceAfter(remedy func()) {
	began := time.Now()
	remedy()
	if f.awaitService(f.ctx) && time.Since(began) > 15*time.Second {
		f.violate("availability", "the links served only %v after the remedy", time.Since(began))
	}
	f.awaitAudit(f.ctx)
}

// wrongLeases sets all but two of the replicas' clocks hours off, and has the taps ask for new leases.
func (f *fault) wrongLeases() {
	f.count(clockChanges, 1)
	for i, n := range f.shuffled(f.rig.Role("replica")) {
		if i < 2 {
			n.SetClock(0)
		} else {
			n.SetClock(time.Duration(2*f.rng.IntN(2)-1) * 3 * time.Hour)
		}
		defer n.SetClock(0)
	}
	f.stop(f.rig.Role("tap"), syscall.SIGKILL)()
	if f.awaitService(f.ctx) && sleep(f.ctx, 3*time.Second) { // A new lane has only a majority's at first.
		f.datedSince.Store(new(time.Now()))
		defer f.datedSince.Store(nil)
		sleep(f.ctx, 10*time.Second)
	}
}

// checkLeases checks those of an exchange whose client asked for them.
func (r *run) checkLeases(x *exchange, dates []time.Time) {
	if len(dates) < 2 {
		r.violate("receipts", "%v got %d valid leases of its receipt's key", x, len(dates))
	}
	if since := r.datedSince.Load(); since != nil && x.sent.After(*since) {
		r.count("answers whose leases were dated", 1)
		if recent := slices.DeleteFunc(dates, func(d time.Time) bool { return x.sent.Sub(d).Abs() > time.Hour }); len(recent) < 2 {
			r.violate("receipts", "%v got %d leases that are dated within an hour", x, len(recent))
		}
	}
}

// greedyClient sends long prompts under a key of its own, until it is refused for room. The other clients must still be served.
// The offices are away meanwhile, so that nothing is pruned.
func (f *fault) greedyClient() {
	start := f.stop(f.rig.Role("office"), syscall.SIGKILL)
	f.await(f.ctx, "the greedy client is refused", func() error {
		const size = 2 << 20
		x, text := newLargeExchange(0, 0, 2), make([]byte, size*5/8)
		rand.Read(text)
		x.body, x.key = bytes.Replace(x.body, []byte(marker), base32.StdEncoding.AppendEncode([]byte(marker), text), 1), "greedy"
		f.send(f.ctx, x)
		return unless(x.status == http.StatusTooManyRequests, "it gets %d", x.status)
	})
	if full := nodesThatSay(f.rig.Role("vault", "replica"), "full"); full > 0 {
		f.violate("availability", "one client has filled %d nodes", full)
	}
	f.awaitService(f.ctx)
	start()
	f.awaitAudit(f.ctx)
}

// lateOffice keeps the offices away until their draws are long overdue. The links must serve meanwhile.
func (f *fault) lateOffice() {
	start := f.stop(f.rig.Role("office"), syscall.SIGKILL)
	if sleep(f.ctx, 40*time.Second) {
		f.awaitService(f.ctx)
	}
	start()
	f.awaitAudit(f.ctx)
}
