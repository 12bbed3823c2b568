package hardware

import (
	"context"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/idle"
)

// stopped returns a pool that does one operation in a nanosecond, and the clock that it reads.
func stopped() (*Pool, *time.Duration) {
	now := new(time.Duration)
	return &Pool{func() float64 { return 1e9 }, func() time.Duration { return *now }, new(timetable)}, now
}

const (
	step = int64(300 * time.Microsecond)
	unit = 16 * step
)

// Requests come at random, at every load from none to twice the capacity, and idle work takes all that it can. Now and then
// the whole machine pauses.
func TestAPoolIsAlwaysBusyAndNeverDoesMoreThanItCan(t *testing.T) {
	for _, load := range []float64{0, 0.1, 0.5, 0.9, 2} {
		p, now := stopped()
		random := rand.New(rand.NewPCG(1, 2))
		var granted int64
		p.claimSpare(unit, step)
		for *now < time.Minute {
			pause := time.Duration(random.Int64N(int64(4 * time.Millisecond)))
			if random.IntN(2000) == 0 {
				pause = CatchUp / 2
			}
			*now += pause
			if random.IntN(2) == 0 && load > 0 {
				length := random.Int64N(int64(8 * load * float64(time.Millisecond)))
				p.book(length, time.Duration(random.IntN(2))*idlePoll)
				granted += length
			}
			for p.claimSpare(unit, step) == 0 {
				granted += unit
			}
		}
		// Whatever was granted beyond the present has been booked, so its callers are still waiting.
		had := max(int64(*now), p.table.bookedUntil.Load())
		if granted > had || granted < had-unit {
			t.Errorf("at a load of %v, the pool granted %v of work in %v", load, time.Duration(granted), time.Duration(had))
		}
	}
}

func TestIdleWorkDelaysARequestByLessThanAStep(t *testing.T) {
	p, now := stopped()
	random := rand.New(rand.NewPCG(3, 4))
	const length = time.Millisecond
	var longest time.Duration
	for range 1000 {
		*now += 2*length + time.Duration(random.Int64N(int64(10*length)))
		p.claimSpare(unit, step)
		*now += time.Duration(random.Int64N(int64(length)))
		longest = max(longest, p.book(int64(length), 0)-*now-length)
	}
	if longest >= time.Duration(step) || longest < time.Duration(step)/2 {
		t.Errorf("the longest delay was %v, with steps of %v", longest, time.Duration(step))
	}
}

func TestSpareTimeCannotBeSavedUp(t *testing.T) {
	p, now := stopped()
	*now = time.Hour
	if p.claimSpare(1, step) == 0 {
		t.Error("the pool had time to spare from before there was any idle work")
	}
	*now += time.Hour
	if p.claimSpare(int64(CatchUp), step) != 0 || p.claimSpare(1, step) == 0 {
		t.Errorf("after a pause of an hour, the pool had other than %v to spare", CatchUp)
	}
}

func TestIdleWorkWaitsForSpareTime(t *testing.T) {
	p, now := stopped()
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := p.Work(ended, idle.Task{IdleShape: Declare(1).Idle})
	if err == nil {
		t.Error("a unit was done in no time")
	}
	*now = time.Second
	err = idle.Check(t.Context(), p)
	if err != nil {
		t.Error(err)
	}
}

func TestPoolsOfOneFileShareTheirCapacity(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hardware")
	one, err := Open(path, 1)
	if err != nil {
		t.Fatal(err)
	}
	end := one.book(one.duration(30), 0)
	other, err := Open(path, 1) // as by a process that has restarted
	if err != nil {
		t.Fatal(err)
	}
	if next := other.book(other.duration(1), 0); next < end+time.Second {
		t.Errorf("the second pool finishes a second's work %v after the first", next-end)
	}
}
