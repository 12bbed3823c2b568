package distance

import (
	"context"
	"errors"
	"os"
	"slices"
	"time"
)

// A starved process gets a turn in each starvingPeriod, or less often if that would be shorter than shortestTurn. Stopping and
// waking its threads would then take most of it.
const starvingPeriod, shortestTurn = 10 * time.Millisecond, 1500 * time.Microsecond

// Starve moves processes to some cores, and lets them run there for only a share of the time, until ctx ends. It then leaves them running.
// It does with signals what a control group's quota does, and so needs no privilege. This process keeps off those cores meanwhile.
func Starve(ctx context.Context, pids, cores []int, share float64) (err error) {
	own, err := ownCores()
	for _, pid := range pids {
		err = errors.Join(err, place(pid, cores, 0))
	}
	if err != nil || share >= 1 {
		return err
	}
	if others := slices.DeleteFunc(slices.Clone(own), func(core int) bool { return slices.Contains(cores, core) }); len(others) > 0 {
		defer func() { err = errors.Join(err, place(os.Getpid(), own, 0)) }()
		if err := place(os.Getpid(), others, sharedSlice); err != nil {
			return err
		}
	}
	clock, err := newAlarm()
	if err != nil {
		return err
	}
	defer clock.close()
	var f freezer
	for began := time.Now(); ctx.Err() == nil; {
		clock.wait(began.Add(max(time.Duration(share*float64(starvingPeriod)), shortestTurn)))
		f.hold(pids, func() {
			ran := time.Since(began) // If we are late, so is the pause's end, and the share stays right.
			clock.wait(began.Add(time.Duration(float64(ran) / share)))
			began = time.Now() // before they run, since they may take our core
		})
	}
	return nil
}
