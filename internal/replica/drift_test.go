package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/ledgertime"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A vigil feeds every replica's watcher with one tap's lane, and with ledger time, at slightly uneven intervals.
type vigil struct {
	accord *wire.Accord
	epoch  time.Duration
	skew   time.Duration // of each replica's clock against the one before
	sync   time.Duration // by which each tick is late
	dark   bool          // the tap is away

	random            *rand.Rand
	watchers          []watcher
	due               []time.Duration // each replica's next snapshot
	now, ledger, tick time.Duration
	records           uint64
}

var vigilStart = time.Unix(1e9, 0)

func newVigil(t *testing.T, replicas int, epoch time.Duration) *vigil {
	return &vigil{
		accord: nodetest.New(t, nodetest.Counts{wire.Tap: 1, wire.Replica: replicas}).Accord, epoch: epoch,
		random: rand.New(rand.NewPCG(1, 2)), watchers: make([]watcher, replicas), due: make([]time.Duration, replicas),
	}
}

func (v *vigil) upTo(most time.Duration) time.Duration {
	return time.Duration(v.random.Int64N(int64(most)))
}

// run lets time pass, with some replicas paused.
func (v *vigil) run(d time.Duration, paused ...int) {
	const step = 10 * time.Millisecond
	for _, i := range paused {
		v.due[i] = v.now + d
	}
	for until := v.now + d; v.now < until; v.now += step {
		if len(v.watchers)-len(paused) >= v.accord.Majority() && v.now >= v.tick {
			v.ledger, v.tick = v.ledger+ledgertime.Tick, v.now+ledgertime.Tick+v.sync+v.upTo(2*step)
		}
		if !v.dark {
			v.records++
		}
		for i := range v.watchers {
			if v.now >= v.due[i] {
				v.due[i] = v.now + snapshotEvery + v.upTo(3*step)
				v.watchers[i].observe(snapshot{
					ledger: v.ledger, uptime: v.now, wall: vigilStart.Add(v.now + time.Duration(i)*v.skew),
					epoch: 1 + uint64(v.ledger/v.epoch), terms: v.accord, lanes: map[string]laneSize{"tap-0": {1, v.records}},
				})
			}
		}
	}
}

// coverage returns the claim for the whole life, and fails the test if that does not begin when the vigil did.
func (v *vigil) coverage(t *testing.T) standing.CoverageClaim {
	t.Helper()
	var watches []*evidence.Watch
	for i, name := range v.accord.Names(wire.Replica) {
		for _, w := range v.watchers[i].unsaved {
			w.Signer, watches = name, append(watches, w)
		}
	}
	median := time.Duration((len(v.watchers)-1)/2) * v.skew
	c := standing.AssessCoverage(v.accord, standing.CoverageEvidence{Now: vigilStart.Add(v.now), Watches: watches, Skew: -median})
	if moved := c.From.Sub(vigilStart); moved.Abs() > time.Second/2 {
		t.Errorf("the inspection's start has moved by %s", moved)
	}
	return c
}

// Each break in a watch is timed only to about a tick. If those errors added up, a past period would slide onto other epochs.
func TestPausesOfTheReplicasDoNotMoveThePast(t *testing.T) {
	for _, c := range []struct {
		atOnce, replicas int
		skew             time.Duration
	}{{1, 4, 0}, {1, 4, time.Minute}, {2, 4, 0}, {2, 4, 300 * time.Millisecond}, {4, 4, 0}, {1, 6, 0}, {3, 6, time.Minute}} {
		t.Run(fmt.Sprintf("%d of %d, skewed by %s", c.atOnce, c.replicas, c.skew), func(t *testing.T) {
			v := newVigil(t, c.replicas, 10*time.Second)
			v.skew = c.skew
			for range 500 {
				v.run(3*time.Second + v.upTo(10*time.Second))
				v.run(3*time.Second, v.random.Perm(c.replicas)[:c.atOnce]...)
			}
			v.run(2 * v.epoch)
			v.coverage(t)
		})
	}
}

// Ledger time runs slower while the replicas are busy. A replica that is restarted in the middle of a long epoch must not
// seem to disagree with those that watched throughout.
func TestAnUnevenPaceOfTheLedgerNeitherMovesThePastNorLengthensAGap(t *testing.T) {
	for restarts := 1; restarts <= 4; restarts++ {
		t.Run(fmt.Sprint(restarts, " restarts"), func(t *testing.T) {
			v := newVigil(t, 4, time.Hour)
			for i := range restarts {
				v.run(30 * time.Minute)
				v.run(5*time.Second, i)
				v.sync = 10 * time.Millisecond
				for v.ledger < time.Duration(i+1)*v.epoch {
					v.run(time.Minute)
				}
				v.sync = 0
			}
			v.dark = true
			v.run(5 * time.Second)
			v.dark = false
			v.run(time.Minute)
			if gap := v.coverage(t).UnrecordedSeconds; gap < 5 || gap > 7.5 {
				t.Errorf("a gap of 5 s is shown as %.1f s", gap)
			}
		})
	}
}
