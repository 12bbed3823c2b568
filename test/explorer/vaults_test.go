//go:build linux

package explorer

import (
	"context"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/test/bubble"
)

// These faults strike many vaults at once, and destroy nothing. However long they last, they may cost no reveal.
var vaultFaults = []func(*action){(*action).staggerStarts, (*action).failReads, (*action).mergeFrames}

// troubleVaults injects those faults, one after another, if the run has random numbers for that. They are its own, so that a seed's
// other choices do not depend on it.
func (r *run) troubleVaults() {
	for _, name := range r.Names("vault") { // From their next start they write over old files, as only busy vaults would.
		r.Wrap(name, func(daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				return vault.Run(ctx, self, vault.Options{ReuseSmallFiles: true})
			}
		})
	}
	rng := r.vaultTrouble
	for rng != nil && sleep.For(r.storm, around(rng, time.Second)) {
		a := &action{run: r, rng: fork(rng), counter: &totals.faults, length: oneOf(rng, r.deadline/2, 2*r.deadline)}
		fault := oneOf(rng, vaultFaults...)
		if r.Accord().HasRacks() && rng.IntN(4) > 0 {
			fault = (*action).loseRack
		}
		fault(a)
		a.end()
	}
}

// manyVaults takes some of the vaults, often all, and their data. It returns nil if it cannot.
func (a *action) manyVaults() []string {
	all := a.Names("vault")
	names := someOf(a.rng, all, oneOf(a.rng, len(all), 2+a.rng.IntN(len(all))))
	if !a.take(append([]string{vaultData}, names...)...) {
		return nil
	}
	return names
}

// staggerStarts kills vaults, and starts them one after another.
func (a *action) staggerStarts() {
	names := a.manyVaults()
	if names == nil {
		return
	}
	defer a.begin(names, "kill %s, and start them one by one", list(names))()
	a.Kill(names...)
	for _, name := range names {
		sleep.For(a.storm, around(a.rng, a.length/time.Duration(len(names))))
		a.Restart(name)
	}
}

// failReads has vaults' disks fail every read of their shards for a while.
func (a *action) failReads() {
	names, err := a.manyVaults(), oneOf(a.rng, syscall.EIO, syscall.EMFILE)
	if names == nil {
		return
	}
	defer a.begin(names, "fail the reads of %s with %v", list(names), err)()
	for _, name := range names {
		a.Disk(name).FailReads("shards/", err)
		defer a.Disk(name).FailReads("", nil)
	}
	sleep.For(a.storm, around(a.rng, a.length))
}

// mergeFrames stalls the vaults during a burst of short requests, so that hundreds of answers end in one frame.
func (a *action) mergeFrames() {
	names := a.Names("vault")
	if !a.take(append([]string{vaultData}, names...)...) {
		return
	}
	link := a.Node(oneOf(a.rng, a.Names("tap")...)).Public
	defer a.begin(names, "hang the vaults' disks during a burst of requests")()
	var burst sync.WaitGroup
	defer burst.Wait()
	a.HangDisk(names...)
	defer a.MendDisk(names...)
	for i := range 300 {
		burst.Go(func() { a.Post(link, bubble.Request(fmt.Sprint("Question ", i), 1, false)) })
		sleep.For(a.storm, 3*time.Millisecond)
	}
}
