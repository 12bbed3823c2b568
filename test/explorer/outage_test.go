//go:build linux

package explorer

import (
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// So many replicas fail that no majority is left, each in its own way and for its own time. Nothing else is wrong.
func TestNoShortLossOfTheMajorityCutsAStream(t *testing.T) {
	longtest.Only(t)
	eachSeed(t, exploreOutage)
}

func exploreOutage(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 2))
	r := startRun(t, rng, "--policy=max_age=2m", oneOf(rng, "--https", "--https=false"))
	defer r.checker.Close()
	defer r.report(seed)
	stopLoad, stopWatching := r.startLoad(fork(rng)), r.startWatching(fork(rng))
	defer stopWatching()
	defer stopLoad()
	a := &action{run: r, counter: &totals.faults}
	for range 2 {
		var round sync.WaitGroup
		for _, tap := range r.Names("tap") {
			r.WaitAnswer(tap, bubble.Request("Hello", 1, false))
			round.Go(func() {
				if !r.Post(tap, bubble.Request("Hello", 1300, true)).Whole() {
					r.violate("a long stream of %s was cut", tap)
				}
			})
		}
		time.Sleep(time.Second)
		replicas := r.Names("replica")
		spare := len(replicas) - r.Accord().Majority()
		for _, name := range someOf(rng, replicas, spare+1+rng.IntN(len(replicas)-spare)) {
			after := time.Duration(rng.Int64N(int64(2 * time.Second)))
			length, how := time.Duration(rng.Int64N(int64(20*time.Second-after))), rng.IntN(4)
			round.Go(func() {
				time.Sleep(after)
				defer a.begin([]string{name}, "%s %s", []string{"kill", "crash", "pause", "isolate"}[how], name)()
				switch how {
				case 0:
					r.Kill(name)
					defer r.Restart(name)
				case 1:
					r.Crash(name)
					defer r.Restart(name)
				case 2:
					r.Pause(name)
					defer r.Resume(name)
				case 3:
					defer r.Isolate(name)()
				}
				defer r.checker.ReplicaAway(name)()
				time.Sleep(length)
			})
		}
		round.Wait()
	}
	if cut := r.checker.Count("exchanges cut"); cut > 0 {
		r.violate("%d streams were cut", cut)
	}
	r.awaitAudit()
}
