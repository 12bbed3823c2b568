//go:build linux

package explorer

import (
	"fmt"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestNoLossOfARackAmongOtherFaultsBreaksAPromise(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, func(t *testing.T, seed uint64) {
		explore(t, seed, fmt.Sprint("--racks=", 3+seed%5/4), fmt.Sprint("--vaults=", 9+seed%3))
	})
}

// loseRack cuts a rack off, and mostly takes its disks too. However long that lasts, it may cost no reveal.
func (a *action) loseRack() {
	if !a.take(vaultData) {
		return
	}
	rack := a.Node(oneOf(a.rng, a.Names("vault")...)).Rack
	names := slices.DeleteFunc(a.Names("vault", "gateway"), func(name string) bool { return a.Node(name).Rack != rack })
	if !a.take(names...) {
		return
	}
	wipe := a.rng.IntN(3) > 0
	defer a.begin(names, "cut off the rack of %s; its disks are lost: %t", list(names), wipe)()
	defer a.Isolate(names...)()
	sleep.For(a.storm, around(a.rng, a.length/4))
	if wipe {
		a.Wipe(names...)
		defer a.Restart(names...)
		sleep.For(a.storm, around(a.rng, a.length/4))
	}
}
