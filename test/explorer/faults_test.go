//go:build linux

package explorer

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	bookmarks "github.com/tapseal/tapseal/internal/replica/recovery"
)

var faults = []func(*action){
	(*action).kill, (*action).crash, (*action).pause, (*action).loseDisk, (*action).spoilDisk, (*action).blackout,
	(*action).isolate, (*action).partition, (*action).cutOneWay, (*action).cutPort, (*action).blockCalls, (*action).failOver, (*action).skew,
	(*action).coldStart,
}

var anyRole = []string{"tap", "gateway", "vault", "replica", "replica", "office", "checker", "replayer"}

// pick returns some nodes of one of the roles: usually one, and sometimes several or all. It mostly keeps to the run's targets.
func (a *action) pick(roles ...string) []string {
	aimed := slices.DeleteFunc(slices.Clone(roles), func(role string) bool { return !slices.Contains(a.targets, role) })
	if len(aimed) > 0 && a.rng.IntN(10) > 0 {
		roles = aimed
	}
	names := a.Names(oneOf(a.rng, roles...))
	return someOf(a.rng, names, oneOf(a.rng, 1, 1, 1, 1+a.rng.IntN(len(names)), len(names)))
}

// vaultsIn counts the vaults among some nodes.
func vaultsIn(names []string) int {
	return len(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return roleOf(name) != "vault" }))
}

// hold injects a fault that strikes some nodes, waits, and undoes it. It may last for the rest of the storm. But P7 lets vaults that
// deliver nothing for a whole deadline miss their reveals, so a fault of several vaults ends well before that.
func (a *action) hold(what string, struck []string, inject func() (undo func())) {
	length := around(a.rng, a.length)
	if vaultsIn(struck) > 0 && !a.take(vaultData) {
		return
	}
	if vaultsIn(struck) > 1 {
		length = min(length, a.deadline/4)
	}
	defer a.begin(struck, "%s", what)()
	defer inject()()
	sleep.For(a.storm, length)
}

// away tells the checker that the replicas among some nodes can store nothing, until undo, which the result calls.
func (a *action) away(names []string, undo func()) func() {
	var backs []func()
	for _, name := range names {
		if roleOf(name) == "replica" {
			backs = append(backs, a.checker.ReplicaAway(name))
		}
	}
	return func() {
		for _, back := range backs {
			back()
		}
		undo()
	}
}

// strike takes some nodes, and holds a fault in which they can store nothing.
func (a *action) strike(what string, names []string, do, undo func(...string)) {
	if a.take(names...) {
		a.hold(what+" "+list(names), names, func() func() {
			do(names...)
			return a.away(names, func() { undo(names...) })
		})
	}
}

func list(names []string) string { return strings.Join(slices.Sorted(slices.Values(names)), " ") }

func (a *action) kill()  { a.strike("kill", a.pick(anyRole...), a.Kill, a.Restart) }
func (a *action) crash() { a.strike("cut the power of", a.pick(anyRole...), a.Crash, a.Restart) }

func (a *action) pause() {
	names := a.pick(anyRole...)
	if a.unsettled(names) == nil { // a node that is about to be restarted would escape
		a.strike("pause", names, a.Pause, a.Resume)
	}
}

// damageState ends a node, and changes a bit in each of its state files, and of a vault's files of large requests.
// It does so to one replica's chapters too. Damage to every copy of an epoch would be a true loss.
func (a *action) damageState(name ...string) {
	a.Kill(name...)
	files, _ := a.Disk(name[0]).List()
	for _, file := range files {
		chapter := name[0] == "replica-1" && strings.HasPrefix(file, "history/")
		if chapter || strings.HasSuffix(file, ".state") || strings.HasPrefix(file, "shards/5") {
			a.Disk(name[0]).Flip(file, a.rng.IntN(1<<16))
		}
	}
}

// loseDisk gives a node an empty disk, an old copy of its own, damaged state files, or a second genesis.
func (a *action) loseDisk() {
	name := a.pick("vault", "vault", "replica", "replica", "office", "tap", "gateway", "checker")[0]
	what, lose := "wipe", a.Wipe
	if a.rng.IntN(2) == 0 {
		restore := a.Backup(name)
		what, lose = "restore an old disk on", func(...string) { restore() }
		sleep.For(a.storm, around(a.rng, 3*time.Second))
	} else if a.rng.IntN(3) == 0 {
		what, lose = "damage the state files of", a.damageState
	} else if roleOf(name) == "replica" && a.rng.IntN(2) == 0 {
		what, lose = "write a second genesis for", a.WipeToGenesis
	}
	if a.storm.Err() == nil && (roleOf(name) != "replica" || a.take(replicaData)) {
		a.strike(what, []string{name}, lose, a.Restart)
	}
}

func (a *action) spoilDisk() {
	names := a.pick("vault", "replica", "replica", "office", "tap")
	if a.rng.IntN(2) == 0 {
		a.strike("hang the disk of", names, a.HangDisk, a.MendDisk)
	} else if a.take(names...) {
		a.hold("fill the disk of "+list(names), names, func() func() {
			a.FillDisk(names...)
			return func() { a.MendDisk(names...) }
		})
	}
}

// blackout cuts the power of every node, for any length of time. Half the time, one replica stays dead for longer.
func (a *action) blackout() {
	names := a.Names()
	if a.rng.IntN(8) > 0 || !a.take(append(slices.Clip(names), vaultData)...) {
		return
	}
	defer a.begin(names, "cut the power of every node")()
	a.Crash(names...)
	late := someOf(a.rng, a.Names("replica"), a.rng.IntN(2))
	early := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(late, name) })
	defer a.away(late, func() { a.Restart(late...) })()
	start := a.away(early, func() { a.Restart(early...) })
	sleep.For(a.storm, around(a.rng, a.length))
	start()
	if len(late) > 0 {
		sleep.For(a.storm, around(a.rng, 8*time.Second))
	}
}

// restoreSome cuts the power of every replica, and puts as many on copies as leave each write on a current disk.
func (a *action) restoreSome() {
	replicas := a.Names("replica")
	if !a.take(append(slices.Clip(replicas), replicaData)...) {
		return
	}
	old := someOf(a.rng, replicas, 1+a.rng.IntN(len(replicas)/2))
	var restores []func()
	for _, name := range old {
		restores = append(restores, a.Backup(name))
	}
	sleep.For(a.storm, around(a.rng, time.Second))
	a.hold("restart the replicas, with old disks on "+list(old), replicas, func() func() {
		a.Crash(replicas...)
		for _, restore := range restores {
			restore()
		}
		return a.away(replicas, func() { a.Restart(replicas...) })
	})
}

// coldStart restarts every replica while the vaults reach no tap, so that sealing must wait for them. Meanwhile the key
// of a tap that stays down says that the replicas have lost its lanes, and an epoch, and makes up a bookmark.
func (a *action) coldStart() {
	tap, replicas := a.pick("tap")[0], a.Names("replica")
	names, kind := append(slices.Clip(replicas), tap), a.rng.IntN(4)
	if kind == 1 {
		a.restoreSome()
	}
	if kind > 0 || !a.take(names...) {
		return
	}
	a.hold("restart the replicas without the vaults, and lie as "+tap, names, func() func() {
		heal := a.Partition(a.Names("vault"), a.Names("tap"))
		a.Crash(names...)
		a.away(replicas, func() { a.Restart(replicas...) })()
		sleep.For(a.storm, time.Second)
		self, far := a.As(tap), wire.Milestone{Reach: wire.Reach{Sealed: 1e6, Settled: 1e6}}
		self.Sign(&far)
		forged := wire.Reminder{Milestones: slices.Repeat([]wire.Milestone{far}, self.Accord().Majority())}
		lanes := []bookmarks.LaneEnd{{Lane: wire.LaneID{Tap: tap, Number: 1e6}, Size: 1}}
		bookmark := (&bookmarks.Bookmark{Origin: 1, Count: 1 << 60, Lanes: lanes}).Sign(self.Accord(), self.Secrets.Signing)
		ctx, cancel := context.WithTimeout(a.storm, time.Second)
		defer cancel()
		for _, name := range replicas {
			_, _ = quorum.New(self).Pinned(name).RemindOfLane(ctx, quorum.LaneSize{Lane: 1e6, Size: 1})
			_, _ = quorum.New(self).Pinned(name).Remind(ctx, forged, &replicapb.Reminder{Bookmark: bookmark})
		}
		return func() { heal(); a.Restart(tap) }
	})
}

func (a *action) isolate() {
	names := a.pick(anyRole...)
	a.hold("isolate "+list(names), names, func() func() { return a.away(names, a.Isolate(names...)) })
}

// partition splits the nodes in two. The vaults stay together, with one tap.
func (a *action) partition() {
	others := a.Names("gateway", "replica", "office", "checker", "replayer")
	taps := someOf(a.rng, a.Names("tap"), len(a.Names("tap")))
	side := someOf(a.rng, append(others, taps[1:]...), 2+a.rng.IntN(6))
	a.hold("part "+list(side)+" from the rest", side, func() func() { return a.Isolate(side...) })
}

// callers lists, for each role that listens, the roles that call it.
var callers = map[string][]string{
	"tap": {"gateway", "vault"}, "gateway": {"tap"}, "vault": {"gateway", "vault"},
	"replica": {"tap", "replica", "office", "checker"}, "checker": {"replayer"},
}

func (a *action) cutOneWay() {
	one := a.pick("tap", "gateway", "vault", "replica", "replica", "checker")[0]
	other := a.pick(callers[roleOf(one)]...)[0]
	if a.rng.IntN(2) == 0 {
		one, other = other, one
	}
	if one != other {
		a.hold("cut what "+one+" sends to "+other, []string{one, other}, func() func() { return a.Cut(one, other) })
	}
}

// cutPort is a firewall's wrong rule: some nodes cannot call others, which can still call them.
func (a *action) cutPort() {
	called := a.pick("tap", "tap", "gateway", "vault", "replica", "checker")
	a.stopCalls(a.pick(callers[roleOf(called[0])]...), called)
}

// blockCalls keeps one node from calling those from which it learns of the ledger and of amendments. It can still be called.
func (a *action) blockCalls() {
	name := a.pick("gateway", "gateway", "vault", "tap", "replica", "checker", "replayer")[0]
	a.stopCalls([]string{name}, a.Names(string(rpc.Upstream(wire.Role(roleOf(name))))))
}

func (a *action) stopCalls(from, called []string) {
	struck := slices.Concat(called, from)
	if roleOf(called[0]) == "tap" { // to the vaults this is an outage of taps, which may last
		struck = called
	}
	a.hold("stop "+list(from)+" from calling "+list(called), struck, func() func() {
		var heals []func()
		for _, name := range called {
			heals = append(heals, a.CutPort(a.Node(name).Addr, from...))
		}
		return func() {
			for _, heal := range heals {
				heal()
			}
		}
	})
}

// failOver sends one link's clients to another, as a load balancer does. Half the time the first tap is dead meanwhile.
func (a *action) failOver() {
	taps := someOf(a.rng, a.Names("tap"), 2)
	if len(taps) < 2 || !a.take(taps[0]) {
		return
	}
	what, dead := "send the clients of "+taps[0]+" to "+taps[1], a.rng.IntN(2) == 0
	if dead {
		what = "kill " + taps[0] + ", and send its clients to " + taps[1]
	}
	a.hold(what, taps[:1], func() func() {
		undo := a.Redirect(a.Node(taps[0]).Public, a.Node(taps[1]).Public)
		if !dead {
			return undo
		}
		a.Kill(taps[0])
		return func() {
			a.Restart(taps[0])
			undo()
		}
	})
}

func (a *action) skew() {
	name := a.pick("replica", "replica", "replica", "tap", "office", "checker", "gateway")[0]
	ahead := oneOf(a.rng, 2*time.Second, time.Minute, 24*time.Hour, 400*24*time.Hour) * oneOf[time.Duration](a.rng, 1, 1, -1)
	if a.take(clocks) {
		a.hold("set the clock of "+name+" ahead by "+ahead.String(), nil, func() func() {
			a.Skew(name, ahead)
			return func() { a.Skew(name, 0) }
		})
	}
}
