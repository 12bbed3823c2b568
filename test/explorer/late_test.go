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
func TestNothingIsServedOrSealedInAWaitWhateverTheFaults(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, exploreWait)
}

func exploreWait(t *testing.T, seed uint64) {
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
		if r.Post(tap, bubble.Request("Hello", 1, false)).Whole() {
			r.violate("%s serves without a word from %s", tap, absent)
		}
	}
	if now := r.Progress().Sealed; now > sealed {
		r.violate("epoch %d was sealed without a word from %s", now, absent)
	}
	r.Restart(absent)
	over()
	a.end()
	r.check(r.checkRecovery, r.checkCalm, stopLoad, stopWatching, r.checkEnding)
}

// The inspection stays away for longer than the accord's patience, during a storm. Service must end with the patience, and
// every verdict must follow afterwards.
func TestNoFaultStretchesThePatienceOrLosesAVerdictBeyondIt(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, explorePatience)
}

func explorePatience(t *testing.T, seed uint64) {
	const patience = 12 * time.Second
	rng := rand.New(rand.NewPCG(seed, 7))
	r := startRun(t, rng, "--policy=patience="+patience.String())
	defer r.checker.Close()
	defer r.report(seed)
	stopLoad, stopWatching := r.startLoad(fork(rng)), r.startWatching(fork(rng))
	defer stopWatching()
	defer stopLoad()
	r.WaitSealed(2)
	time.Sleep(2 * time.Second)

	a, all := &action{run: r, counter: &totals.faults}, r.Names()
	absent, stopped := "office-0", []string{"office-0"} // whose draws are then overdue
	if rng.IntN(2) == 0 {                               // or else a seal waits
		absent, stopped = oneOf(rng, r.Names("checker")...), all
	}
	a.take(absent)
	over := a.begin(stopped, "cut the power of %s, and keep %s off", list(stopped), absent)
	r.Crash(stopped...)
	a.away(stopped, func() {
		r.Restart(slices.DeleteFunc(slices.Clone(stopped), func(name string) bool { return name == absent })...)
	})()
	r.rage(rng, []func(*action){func(*action) {}})

	// Ledger time may have stood still for the whole storm.
	p := r.Accord().Latest().Policy
	time.Sleep(patience + 2*p.Epoch.Duration + p.Overdue.Duration + 10*time.Second)
	for _, tap := range r.Names("tap") {
		if r.Post(tap, bubble.Request("Hello", 1, false)).Whole() {
			r.violate("%s still serves, though the patience is over", tap)
		}
	}
	r.Restart(absent)
	over()
	a.end()
	r.check(r.checkRecovery, r.checkCalm, stopLoad, stopWatching, r.checkEnding)
}
