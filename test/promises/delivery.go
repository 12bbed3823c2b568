//go:build linux

package promises

import (
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/test/promises/rig"
)

// The faults here keep many vaults from delivering, and destroy nothing. They outlast a short deadline, and still no reveal may be missed.

// vaultKinds are injected only if they are named, so that every other run's seed draws the faults that it always has.
var vaultKinds = []kind{
	{"staggered-vaults", 1, (*fault).staggerVaults},
	{"unreadable-vaults", 1, (*fault).unreadableVaults},
	{"merged-frames", 1, (*fault).mergeFrames},
}

// manyVaults locks too many vaults for the others to rebuild a block, and often all.
func (f *fault) manyVaults() nodes {
	return f.take(f.rig.Role("vault"), []int{4, 6, vaults, vaults}[f.rng.IntN(4)])
}

// staggerVaults kills vaults just as openings are due, and starts them one after another.
func (f *fault) staggerVaults() {
	f.outlastDeadline()
	f.hold *= 2
	f.atDraw()
	these := f.manyVaults()
	defer f.strike(these, these...)()
	f.end(these, syscall.SIGKILL)()
	for _, n := range these {
		sleep(f.ctx, f.hold/time.Duration(len(these)))
		n.Start()
	}
}

// unreadableVaults makes every read of their disks fail.
func (f *fault) unreadableVaults() {
	f.outlastDeadline()
	f.hold *= 2
	f.endure("", f.manyVaults(), func(n *rig.Node) func() { return n.FailCalls(rig.Reads, 100, syscall.EIO) })
}

// mergeFrames pauses vaults during a burst of short requests, so that hundreds of answers end in one frame.
func (f *fault) mergeFrames() {
	const burst = 1000
	these, link := f.manyVaults(), f.rng.IntN(taps)
	f.hold = f.between(time.Second, 5*time.Second)
	defer f.strike(fmt.Sprint(these, " paused under a burst of requests"), these...)()
	var open sync.WaitGroup
	defer open.Wait()
	defer f.suspend(these)()
	for range burst {
		open.Go(func() { f.send(f.ctx, newLargeExchange(link, 16, 1)) })
		sleep(f.ctx, f.hold/burst)
	}
}
