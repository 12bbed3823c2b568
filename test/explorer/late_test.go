//go:build linux

package explorer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// One node stays away after a power cut, so that no epoch is sealed during a whole storm.
func TestNoFaultSpoilsAnEpochThatIsExtended(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, exploreExtension)
}

func exploreExtension(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 3))
	r := startRun(t, rng)
	defer r.checker.Close()
	defer r.report(seed)
	stopLoad, stopWatching := r.startLoad(fork(rng)), r.startWatching(fork(rng))
	defer stopWatching()
	defer stopLoad()
	r.WaitSealed(2)
	time.Sleep(2 * time.Second)

	a, all := &action{run: r, counter: &totals.faults}, r.Names()
	absent := oneOf(rng, r.Names(oneOf(rng, "checker", "checker", "office", "vault"))...)
	a.take(absent)
	if roleOf(absent) == "vault" {
		a.take(vaultData)
	}
	over := a.begin(all, "cut the power of every node, and keep %s off", absent)
	r.Crash(all...)
	a.away(all, func() {
		r.Restart(slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == absent })...)
	})()
	sealed := r.Progress().Sealed
	r.rage(rng, []func(*action){func(*action) {}})
	for _, tap := range r.Names("tap") {
		if r.healthy.Err() == nil {
			r.WaitAnswer(tap, bubble.Request("Hello", 1, false))
		}
	}
	if now := r.Progress().Sealed; now > sealed {
		r.violate("epoch %d was sealed without a word from %s", now, absent)
	}
	r.Restart(absent)
	over()
	a.end()
	for _, check := range []func(){r.checkRecovery, r.checkCalm, stopLoad, stopWatching, r.checkEnding} {
		if r.healthy.Err() == nil {
			check()
		}
	}
}
