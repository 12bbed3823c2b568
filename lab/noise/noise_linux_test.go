package noise

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAScheduleTakesItsShareAndFollowsItsSeed(t *testing.T) {
	for _, share := range []float64{0.01, 0.1, maxShare} {
		one, twin := schedule{rand.New(rand.NewPCG(7, 0)), share}, schedule{rand.New(rand.NewPCG(7, 0)), share}
		var taken, all time.Duration
		for range 100_000 {
			gap, slice := one.next()
			if twinGap, twinSlice := twin.next(); twinGap != gap || twinSlice != slice {
				t.Fatal("one seed gave two schedules")
			}
			taken, all = taken+slice, all+gap+slice
		}
		if got := taken.Seconds() / all.Seconds(); math.Abs(got/share-1) > 0.02 {
			t.Errorf("took %v for %v", got, share)
		}
	}
}

func TestAShareThatIsOutOfRangeIsRefused(t *testing.T) {
	for _, share := range []float64{0, -1, 0.9, math.NaN()} {
		if _, err := Start(share, 1); err == nil {
			t.Errorf("%v was accepted", share)
		}
	}
}

func TestAThreadLosesTheTimeThatIsReportedAsTaken(t *testing.T) {
	// Keep this thread to one core, so that the noise disturbs no other. The thread ends with the test.
	runtime.LockOSThread()
	cores, err := allowedCores()
	if err != nil {
		t.Fatal(err)
	}
	var one unix.CPUSet
	one.Set(cores[len(cores)-1])
	if err := unix.SchedSetaffinity(0, &one); err != nil {
		t.Fatal(err)
	}
	s, err := Start(0.3, 1)
	if errors.Is(err, os.ErrPermission) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	defer s.Stop()

	// Watch the clock, and add up its jumps. A busy host can only make them longer.
	var lost time.Duration
	last, before := time.Now(), s.Taken()
	for s.Taken()-before < 100*time.Millisecond {
		now := time.Now()
		if jump := now.Sub(last); jump > meanSlice/4 {
			lost += jump
		}
		last = now
	}
	lost += time.Since(last)
	if lost < 90*time.Millisecond {
		t.Errorf("100 ms were reported as taken, but the thread lost %v", lost)
	}
}
