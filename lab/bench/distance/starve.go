package distance

import (
	"context"
	"errors"
	"time"
)

// starvingPeriod is as long as a control group's usually is when a container has a small share of a core.
const starvingPeriod = 10 * time.Millisecond

// Starve moves processes to some cores, and lets them run there for only a share of the time, until ctx ends. It then leaves them running.
// It does with signals what a control group's quota does, and so needs no privilege.
func Starve(ctx context.Context, pids, cores []int, share float64) (err error) {
	for _, pid := range pids {
		err = errors.Join(err, place(pid, cores, 0))
	}
	if err != nil || share >= 1 {
		return err
	}
	clock, err := newAlarm()
	if err != nil {
		return err
	}
	defer clock.close()
	var f freezer
	for ctx.Err() == nil {
		began := time.Now()
		clock.wait(began.Add(time.Duration(share * float64(starvingPeriod))))
		ran := time.Since(began) // If we are late, so is the pause's end, and the share stays right.
		f.hold(pids, func() { clock.wait(began.Add(time.Duration(float64(ran) / share))) })
	}
	return nil
}
