//go:build linux

package explorer

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

// The power fails at some step of a seal, and up to half of the replicas come back on old copies or empty disks. One node
// stays away, and the power may fail again during the wait for it.
func TestNoStrikeInsideASealOrAWaitLosesAnything(t *testing.T) { eachSeed(t, exploreStrikes) }

func exploreStrikes(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 11))
	r := startRun(t, rng)
	defer r.checker.Close()
	defer r.report(seed)
	stopLoad, stopWatching := r.startLoad(fork(rng)), r.startWatching(fork(rng))
	defer stopWatching()
	defer stopLoad()
	r.WaitSealed(1)

	all, replicas := r.Names(), someOf(rng, r.Names("replica"), 6)
	spoilt := replicas[:rng.IntN(len(replicas)/2+1)]
	var spoil []func()
	for _, name := range spoilt {
		spoil = append(spoil, oneOf(rng, r.Backup(name), func() { r.Wipe(name) }))
	}
	absent := oneOf(rng, r.Names(oneOf(rng, "replica", "checker", "office", "vault", "tap"))...)
	startOthers := func() {
		r.Restart(slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == absent })...)
	}

	a := &action{run: r, counter: &totals.faults}
	over := a.begin(all, "cut the power inside a seal, spoil the disks of %s, and keep %s off", list(spoilt), absent)
	r.SlowDisk(20*time.Millisecond, "replica") // A seal then takes about a quarter of a second.
	for last := r.Metric(replicas[0], "replica_published_epoch"); r.Metric(replicas[0], "replica_published_epoch") == last; {
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(r.Accord().Latest().Policy.Epoch.Duration + time.Duration(rng.IntN(400))*time.Millisecond)
	r.Crash(all...)
	back := a.away(all, func() {})
	r.MendDisk("replica")
	for _, do := range spoil {
		do()
	}
	startOthers()
	for again := rng.IntN(3); ; again-- {
		time.Sleep(min(around(rng, 5*time.Second), 12*time.Second))
		if tap := oneOf(rng, r.Names("tap")...); tap != absent && r.Post(tap, bubble.Request("Hello", 1, false)).Whole() {
			r.violate("%s serves without a word from %s", tap, absent)
		}
		if again == 0 {
			break
		}
		r.note("cut the power again")
		r.Crash(all...)
		startOthers()
	}
	r.note("start %s", absent)
	back()
	r.Restart(absent)
	over()
	r.check(r.checkRecovery, r.checkCalm, stopLoad, stopWatching, r.checkEnding)
	if slices.ContainsFunc(r.reading.Findings, func(f *evidence.Finding) bool { return f.Cause == evidence.RecordsLost }) {
		r.violate("FALSE FINDING: records are called lost, though half of the replicas kept their disks")
	}
	if strings.Contains(r.Log("replica"), "went back in time") {
		r.violate("a replica has stopped for good")
	}
}
