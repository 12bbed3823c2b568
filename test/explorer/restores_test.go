//go:build linux

package explorer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A majority of the replicas goes back, with any of the nodes that keep their bookmarks. The other replicas have all that
// those lack, and return when they like. A storm follows.
func TestNoRestoreLosesWhatALateReplicaRemembers(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, exploreRestore)
}

func exploreRestore(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 4))
	r := startRun(t, rng)
	defer r.checker.Close()
	defer r.report(seed)
	stopLoad, stopWatching := r.startLoad(fork(rng)), r.startWatching(fork(rng))
	defer stopWatching()
	defer stopLoad()
	time.Sleep(around(rng, 3*time.Second))

	// Vaults keep their disks, or they would lose samples.
	replicas, holders := someOf(rng, r.Names("replica"), 6), r.Names("office", "checker", "tap")
	old, late := replicas[:r.Accord().Majority()], replicas[r.Accord().Majority():]
	old = slices.Concat(old, someOf(rng, holders, oneOf(rng, len(holders), len(holders), rng.IntN(len(holders)))))
	var restores []func()
	for _, name := range old {
		restores = append(restores, r.Backup(name))
	}
	if seed%2 == 0 { // The lost time then has lanes whose numbers a restored tap would use again.
		restarting := &action{run: r, counter: &totals.faults}
		over := restarting.begin(r.Names("tap"), "restart the taps")
		r.Restart("tap")
		time.Sleep(time.Second)
		over()
	}
	time.Sleep(min(around(rng, 3*time.Second), 15*time.Second))

	a, all := &action{run: r, counter: &totals.faults}, r.Names()
	over := a.begin(all, "stop every node, and restore %s", list(old))
	r.Kill("tap", "office", "checker")
	time.Sleep(2 * time.Second) // Nothing is committed or decided without those, and the late replicas copy the rest.
	r.Crash(all...)
	for _, restore := range restores {
		restore()
	}
	late = slices.Concat(late, someOf(rng, r.Names("office", "checker", "vault"), oneOf(rng, 0, 1, 2)))
	if rng.IntN(2) == 0 { // They remember seals too.
		late = append(late, r.Names("vault")...)
	}
	late = slices.Compact(slices.Sorted(slices.Values(late)))
	r.Restart(slices.DeleteFunc(all, func(name string) bool { return slices.Contains(late, name) })...)
	for _, name := range someOf(rng, late, len(late)) {
		if roleOf(name) != "vault" {
			time.Sleep(min(around(rng, 5*time.Second), 15*time.Second))
		}
		r.note("start %s", name)
		r.Restart(name)
	}
	over()
	r.checkRecovery()
	if r.healthy.Err() == nil {
		r.rage(rng, tasks)
	}
	r.check(r.checkRecovery, r.checkCalm, stopLoad, stopWatching, r.checkEnding)
	if slices.ContainsFunc(r.reading.Findings, func(f *evidence.Finding) bool { return f.Cause == evidence.RecordsLost }) {
		r.violate("FALSE FINDING: records are called lost, though a replica had them all")
	}
	if strings.Contains(r.Log("replica"), "went back in time") {
		r.violate("a replica has stopped for good")
	}
}
