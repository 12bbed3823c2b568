//go:build linux

package promises

import (
	"fmt"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// The faults here destroy nothing that was synced. So unlike a lost disk, they may strike every node of a role at once.

// oneOrAll returns one node of a role, or all of them.
func (f *fault) oneOrAll(roles ...string) nodes {
	these := f.shuffled(f.rig.Role(f.role(roles...)))
	if f.rng.IntN(2) == 0 {
		return these[:1]
	}
	return these
}

// endure holds a fault on some nodes, and meanwhile restarts those that give up.
func (f *fault) endure(what any, these nodes, begin func(*rig.Node) (end func())) {
	if len(these) == 0 {
		return
	}
	defer f.strike(fmt.Sprint(these, " ", what), these...)()
	for _, n := range these {
		defer begin(n)()
	}
	for began := time.Now(); time.Since(began) < f.hold && sleep(f.ctx, min(f.hold, 300*time.Millisecond)); {
		f.restartCrashed()
	}
}

// ioErrors makes system calls on disks fail. It locks no node, so other faults may kill one meanwhile.
// Half the time it restarts the nodes itself.
func (f *fault) ioErrors() {
	calls := []rig.Calls{rig.Reads, rig.Reads, rig.Writes, rig.Syncs, rig.Opens, rig.Names, rig.AllCalls, rig.AllCalls}[f.rng.IntN(8)]
	percent, errno := []int{2, 20, 100}[f.rng.IntN(3)], syscall.EIO
	if calls == rig.Opens {
		errno = []syscall.Errno{syscall.EIO, syscall.EMFILE, syscall.ENOMEM}[f.rng.IntN(3)]
	}
	restart := f.rng.IntN(2) == 0
	f.endure(fmt.Sprintf("%d%% of %v: %v, restart: %v,", percent, calls, errno, restart), f.oneOrAll("replica", "vault", "office"), func(n *rig.Node) func() {
		undo := n.FailCalls(calls, percent, errno)
		if restart && f.locks.tryLock(n) {
			n.End(syscall.SIGKILL)
			n.Start()
			f.locks.unlock(n)
		}
		return undo
	})
}

// lostSync fails syncs in the kernel, which forgets that their data are unwritten. The nodes go on,
// or restart and read those data from memory. Some time later the power fails, and the data are gone.
func (f *fault) lostSync() {
	these := f.take(f.oneOrAll("replica", "vault"), 99)
	f.hold = min(f.hold, 2*time.Second)
	f.endure("", these, (*rig.Node).Exhaust)
	restart := f.rng.IntN(2) == 0
	each(these, func(n *rig.Node) {
		if restart || !n.Running() {
			n.End(syscall.SIGKILL)
			n.Start()
		}
	})
	sleep(f.ctx, f.between(0, 5*time.Second))
	f.name, f.hold = "power-loss", 0
	f.kill(these, syscall.SIGKILL, (*rig.Node).LosePower)
}

func (f *fault) noDescriptors() {
	more := []int{-1 << 20, -3, 0, 2}[f.rng.IntN(4)]
	f.endure(fmt.Sprint("may open ", more, " more"), f.take(f.oneOrAll(), 99), func(n *rig.Node) func() { return n.LimitFiles(more) })
}

// slowDisk makes every call a little slow, or a few of them hang.
func (f *fault) slowDisk() {
	f.slowly()
	calls := []rig.Calls{rig.Reads, rig.Syncs, rig.AllCalls}[f.rng.IntN(3)]
	percent, by := 100, f.between(5*time.Millisecond, 300*time.Millisecond)
	if f.rng.IntN(3) == 0 {
		percent, by = 3, 3*time.Second
	}
	these := f.oneOrAll("replica", "vault", "tap")
	f.endure(fmt.Sprintf("%d%% of %v by up to %v", percent, calls, by.Round(time.Millisecond)), these, func(n *rig.Node) func() {
		return n.SlowCalls(calls, percent, by)
	})
}

// starve leaves a node, a role, the operator's side or everything with a sliver of a processor.
func (f *fault) starve() {
	f.slowly()
	these := []nodes{f.oneOrAll(), f.oneOrAll("replica", "vault"), f.rig.Role("vault", "gateway"), f.rig.Nodes}[f.rng.IntN(4)]
	apart := []time.Duration{10, 20, 50, 100}[f.rng.IntN(4)] * time.Millisecond
	f.endure(fmt.Sprint("run every ", apart), f.take(these, 99), func(n *rig.Node) func() { return n.Starve(apart) })
}

// slowly marks the fault as one that only slows its targets. It may then hit vaults that are spared,
// and for several deadlines, because a vault that is slow but still delivers must not miss a reveal.
func (f *fault) slowly() {
	f.gentle = true
	if f.SpareVaults {
		f.hold += 3 * f.Deadline
	}
}
