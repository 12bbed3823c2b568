//go:build linux

package promises

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// deadReplica keeps one replica of five dead, and kills the others in turn. Each must rejoin, and no request may fail.
func (f *fault) deadReplica() {
	order := f.shuffled(f.rig.Role("replica"))
	f.awaitService(f.ctx)
	began := time.Now()
	defer f.stop(order[:1], syscall.SIGKILL)()
	for _, n := range order[1:] {
		sleep(f.ctx, f.between(time.Second, 3*time.Second))
		start := f.stop(nodes{n}, syscall.SIGKILL)
		sleep(f.ctx, f.between(0, 3*time.Second))
		start()
		if !f.awaitReady(n) {
			return
		}
	}
	f.awaitAudit(f.ctx)
	if failed := f.failed.get(); failed.After(began) {
		f.violate("availability", "a request sent at %s failed, though a majority of replicas was running throughout", stamp(failed))
	}
}

// noMajority takes the majority of replicas away for up to 20 s, in each of three ways. No stream may be cut.
func (f *fault) noMajority() {
	before := f.total("exchanges cut")
	for _, lose := range []func(nodes) (mend func()){
		f.suspend,
		func(these nodes) func() { return f.stop(these, syscall.SIGKILL) },
		func(these nodes) func() {
			out, in := f.drop(these, f.rig.Nodes), f.drop(f.rig.Nodes, these)
			return func() { out(); in() }
		},
	} {
		mend := lose(f.shuffled(f.rig.Role("replica"))[:(f.Replicas+1)/2])
		sleep(f.ctx, f.between(2*time.Second, 20*time.Second))
		mend()
		if !f.awaitReady(f.rig.Role("replica")...) || !f.awaitService(f.ctx) {
			return
		}
	}
	if cut := f.total("exchanges cut") - before; cut > 0 {
		f.violate("availability", "%d streams were cut, though a majority of replicas was never away for long", cut)
	}
}

// bareMajority keeps as many replicas dead as may be. Service must resume by itself after each of the others has been
// restarted cleanly, and after one's disk was briefly full. A copy of a disk from an earlier clean stop must not be trusted.
// Of four or six replicas, half then still run. They must bring that copy up to date, and are too few for an empty disk.
func (f *fault) bareMajority() {
	order := f.shuffled(f.rig.Role("replica"))
	dead, live := order[:(f.Replicas-1)/2], order[(f.Replicas-1)/2:]
	defer f.stop(dead, syscall.SIGKILL)()
	for _, n := range live {
		start := f.stop(nodes{n}, syscall.SIGTERM)
		n.BackUp()
		start()
		if !f.awaitReady(n) || !f.awaitService(f.ctx) {
			return
		}
	}
	n := live[f.rng.IntN(len(live))]
	free := n.Fill(0)
	f.note("%s is full", n)
	sleep(f.ctx, 3*time.Second)
	free()
	if !f.awaitReady(n) || !f.awaitService(f.ctx) || !f.awaitAudit(f.ctx) {
		return
	}

	// The last to have stopped is the hardest case, since every witness of its stop still runs.
	n = live[len(live)-1]
	start := f.stop(nodes{n}, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}[f.rng.IntN(2)])
	n.Restore()
	f.absent(nodes{n}, "", true)()
	catchUps := timesLogged(n, caughtUp)
	start()
	if f.Replicas%2 == 1 {
		f.wantUnready(n, "an old copy of its disk", dead)
		return
	}
	if !f.awaitReady(n) || !f.awaitService(f.ctx) || !f.awaitAudit(f.ctx) {
		return
	}
	if timesLogged(n, caughtUp) == catchUps {
		f.violate("catch-up", "%s is ready on an old copy of its disk, and has not caught up", n)
	}
	start = f.stop(nodes{n}, syscall.SIGKILL)
	f.wipe(n)
	start()
	f.wantUnready(n, "an empty disk", dead)
}

// coldStart restarts every replica while the taps are dead. No vault can then be heard, so sealing must wait.
func (f *fault) coldStart() {
	replicas := f.take(f.rig.Role("replica"), 99)
	defer f.stop(f.rig.Role("tap"), syscall.SIGKILL)()
	f.kill(replicas, syscall.SIGKILL, nil)
	sleep(f.ctx, f.between(time.Second, 4*time.Second))
}

// coldStartShort restarts every replica and a checker, while one replica stays dead. Of four or six, the others then
// serve without it, though they cannot rule out a rollback.
func (f *fault) coldStartShort() {
	replicas := f.shuffled(f.take(f.rig.Role("replica"), 99))
	if len(replicas) < 2 {
		return
	}
	defer f.stop(replicas[:1], syscall.SIGKILL)()
	f.kill(slices.Concat(replicas[1:], f.take(f.rig.Role("checker"), 1)), syscall.SIGKILL, nil)
	sleep(f.ctx, f.between(6*time.Second, 12*time.Second))
}

// coldStartOld restarts every replica, and up to half of them on copies. Their bookmarks show that, but no record is lost.
func (f *fault) coldStartOld() {
	var old nodes
	replicas := f.take(f.rig.Role("replica"), 99)
	for _, n := range replicas {
		if started, ok := f.mayDamage(n); ok {
			old = append(old, n)
			defer started()
		}
	}
	f.kill(replicas, syscall.SIGKILL, func(n *rig.Node) {
		if slices.Contains(old, n) {
			n.Restore()
		}
	})
}

// keptLane ends a lane while a replica is dead, so that seals keep it open until that returns.
func (f *fault) keptLane() {
	taps := f.take(f.rig.Role("tap"), 1)
	defer f.stop(f.shuffled(f.rig.Role("replica"))[:1], syscall.SIGKILL)()
	f.kill(taps, syscall.SIGKILL, nil)
	sleep(f.ctx, f.between(2*time.Second, 6*time.Second))
}

// caughtUp is what a replica logs once it has copied from the others, and not if it has resumed from its own disk.
const caughtUp = "lanes have caught up"

func timesLogged(n *rig.Node, message string) int {
	log, err := os.ReadFile(n.Log)
	must(err)
	return strings.Count(string(log), message)
}

// wantUnready watches a replica that has too few peers to catch up from.
func (f *fault) wantUnready(n *rig.Node, disk string, dead nodes) {
	for began := time.Now(); time.Since(began) < 6*time.Second && sleep(f.ctx, 100*time.Millisecond); {
		if unready(nodes{n}) == nil {
			f.violate("catch-up", "%s is ready on %s, while %v are dead", n, disk, dead)
			return
		}
	}
}

// missedAmendment replaces one replica's key while another is dead. That one returns with the accord as it was.
func (f *fault) missedAmendment() {
	order := f.shuffled(f.rig.Role("replica"))
	stale, file := order[0], f.rig.Scratch("accord.toml")
	text, err := os.ReadFile(filepath.Join(f.Dir, "accord.toml"))
	must(err)
	must(os.WriteFile(file, text, 0o644))
	start := f.stop(nodes{stale}, syscall.SIGKILL)
	f.replaceKey(f.ctx, f.rng, order[1], f.rig.Role("tap")[0], f.Samples, "--force") // since it cannot be spared
	sleep(f.ctx, 2*time.Second)
	was := stale.SetFlag("--accord", file)
	start()
	stale.SetFlag("--accord", was)
	f.awaitReady(order...)
}

// fullReplicas lets openings fill the replicas' disks while two checkers are away. Once
// those return, the replicas must free the space and serve again with no other help.
func (f *fault) fullReplicas() {
	const room = 32 << 20 // beyond the reserve, which is an eighth of a small disk
	replicas := f.rig.Role("replica")
	before := map[*rig.Node]int64{}
	for _, n := range replicas {
		before[n] = n.DiskFree()
	}
	left := func(n *rig.Node) int64 { return room - (before[n] - n.DiskFree()) }
	var fillers []func()
	defer func() {
		for _, free := range fillers {
			free()
		}
	}()
	start := f.stop(f.shuffled(f.rig.Role("checker"))[:2], syscall.SIGKILL)
	f.sendOnlyLarge(2<<20, 20, 500*time.Millisecond, func() {
		// Taps refuse prompts whose openings would not fit, so the rest of each disk is taken only once those are there.
		f.await(f.ctx, "openings take up the room", func() error {
			spare := slices.DeleteFunc(slices.Clone(replicas), func(n *rig.Node) bool { return left(n) <= 0 })
			return unless(len(replicas)-len(spare) > f.Replicas/2, "%v have some left", spare)
		})
		for _, n := range replicas {
			fillers = append(fillers, n.Fill(n.DiskSize()/8+left(n)))
		}
		f.awaitFull(replicas)
	})
	f.recoverFromFull(replicas, start)
}

// fillingReplicas is [fault.fullReplicas], but it is the write of an opening that meets each disk's edge. Taps admit only
// what would fit, so the room is taken away after the answers were given, and before the office draws their samples.
func (f *fault) fillingReplicas() {
	const room = 16 << 20 // beyond the reserve: about one epoch's openings
	replicas := f.rig.Role("replica")
	f.awaitAudit(f.ctx)
	startOffices := f.stop(f.rig.Role("office"), syscall.SIGKILL)
	f.sendOnlyLarge(1<<20, 1000, 500*time.Millisecond, func() { sleep(f.ctx, 10*time.Second) })
	startCheckers := f.stop(f.shuffled(f.rig.Role("checker"))[:2], syscall.SIGKILL)
	for _, n := range replicas {
		defer n.Fill(n.DiskSize()/8 + room)()
	}
	sleep(f.ctx, 2*time.Second)
	if full := nodesThatSay(replicas, "the disk is full"); full > 0 {
		f.violate("progress", "%d replicas are full before any opening has come, with %d MiB to spare", full, room>>20)
	}
	startOffices()
	f.awaitFull(replicas)
	f.recoverFromFull(replicas, startCheckers)
}

func (f *fault) awaitFull(replicas nodes) {
	f.await(f.ctx, "openings fill a majority of the replicas", func() error {
		full := nodesThatSay(replicas, "the disk is full")
		return unless(full > f.Replicas/2, "%d are full", full)
	})
}

// recoverFromFull restarts the full replicas half the time, and then starts the absent checkers. Nothing else may be needed.
func (f *fault) recoverFromFull(replicas nodes, startCheckers func()) {
	sleep(f.ctx, 3*time.Second)
	if f.rng.IntN(2) == 0 {
		f.stop(replicas, syscall.SIGKILL)()
	}
	startCheckers()
	if f.awaitService(f.ctx) && f.awaitAudit(f.ctx) {
		f.awaitReady(replicas...)
	}
}

// nodesThatSay counts those whose /readyz gives the reason.
func nodesThatSay(these nodes, reason string) (count int) {
	for _, n := range these {
		if err := unready(nodes{n}); err != nil && strings.Contains(err.Error(), reason) {
			count++
		}
	}
	return count
}

// loseMajority cuts a minority of replicas off while epochs are published, and then wipes all the others.
// The wiped ones count as absent from then on, so that any text, and any answer from a replica, is a violation.
func (r *run) loseMajority(ctx context.Context) {
	r.play(ctx, 0, scenario{lostMajority, func(f *fault) {
		order := f.shuffled(f.rig.Role("replica"))
		stale, wiped := order[:(f.Replicas-1)/2], order[(f.Replicas-1)/2:]
		heal, healBack := f.drop(stale, f.rig.Nodes), f.drop(f.rig.Nodes, stale)
		f.awaitAudit(ctx)
		killed := [2]nodes{wiped, order}[f.rng.IntN(2)]
		start := f.stop(killed, syscall.SIGKILL)
		f.absent(wiped, "", true)
		f.majorityLost.Store(true)
		each(wiped, f.wipe)
		heal()
		healBack()
		start()
		f.await(ctx, "the replicas and the office say that the history is lost", func() error {
			these := slices.Concat(wiped, f.rig.Role("office"))
			count := nodesThatSay(these, "history is lost")
			return unless(count == len(these), "%d say so: %v", count, unready(these))
		})
		f.await(ctx, "every office raises its own alarm", func() error {
			office := f.rig.Role("office")
			return unless(nodesThatSay(office, "contradicts") == len(office), "it says only: %v", unready(office))
		})
		sleep(ctx, 10*time.Second)
		if s, ok := f.askStanding(ctx); ok && inOrder(s.Standing) {
			f.violate("standing", "the operator is compliant, though the replicas' history is lost")
		}
	}})
}
