package checker

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
)

func TestASightingCountsInAnEpochThatHadBegunUnheard(t *testing.T) {
	a, start := newBench(t).Accord, time.Now()
	at := func(seconds time.Duration) time.Time { return start.Add(seconds * time.Second) }
	c := newProbeCounters()
	c.enter(a, 1, at(0))
	c.sighted("tap-0", evidence.ProbeBypass, c.open, at(10))
	for i, cut := range []time.Duration{2, 4, 30} {
		c.enter(a, uint64(i+2), at(40))
		c.openSince(at(cut), at(40))
		if doubted := c.open.Doubt("tap-0").Odd > 0; doubted != (cut < 10) {
			t.Errorf("an epoch that began at %d s has the sighting at 10 s: %t", cut, doubted)
		}
	}
}

func TestAReplicaThatOverstatesEveryEpochsAgeCannotMakeOneSightingLast(t *testing.T) {
	a, start, c := newBench(t).Accord, time.Now(), newProbeCounters()
	c.enter(a, 1, start)
	c.sighted("tap-0", evidence.ProbeOdd, c.open, start.Add(time.Second))
	for epoch := uint64(2); epoch < 10; epoch++ {
		now := start.Add(time.Duration(epoch) * time.Minute)
		c.enter(a, epoch, now)
		c.openSince(start, now)
		if doubted := c.open.Doubt("tap-0").Odd > 0; doubted != (epoch <= 1+sightingReach) {
			t.Errorf("epoch %d has the sighting of epoch 1: %t", epoch, doubted)
		}
	}
}
