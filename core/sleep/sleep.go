// Package sleep has two kinds of sleep that package time lacks: one that a context can interrupt,
// and one that is accurate to well under a millisecond. It also has a lock that may be held while asleep,
// and the ways to wake a goroutine.
package sleep

import (
	"context"
	"sync/atomic"
	"time"
)

// For waits for d, or until ctx ends. It reports whether ctx is still alive.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Backoff returns a wait that begins at first, and doubles with each of so many failures, up to most.
func Backoff(first, most time.Duration, failures int) time.Duration {
	if first > most>>failures {
		return most
	}
	return first << failures
}

// phase keeps different processes' beats apart.
var phase atomic.Int64

// SetPhase shifts the process's beats from those of the wall clock.
func SetPhase(d time.Duration) { phase.Store(int64(d)) }

// Tick is the usual period of a loop that only looks whether anything is to be done. See [Beat].
const Tick = 250 * time.Millisecond

// AfterFailure is the usual pause before background work that has failed is tried again.
const AfterFailure = time.Second

// LongestBackoff is the usual limit of a [Backoff] from a party that may be away for long.
const LongestBackoff = time.Minute

// Beat is like For, but for a loop that looks at something once in each period. It waits until the next multiple of
// that, so that all of a process's loops share their wake-ups. Those cost far more than most looks do.
func Beat(ctx context.Context, period time.Duration) bool { return For(ctx, untilBeat(period)) }

// NextBeat is like Beat, for a select.
func NextBeat(period time.Duration) <-chan time.Time { return time.After(untilBeat(period)) }

func untilBeat(period time.Duration) time.Duration {
	now := time.Duration(time.Now().UnixNano())
	if !clockIsFake() {
		now += time.Duration(phase.Load())
	}
	return period - now%max(period, 1)
}

// Precisely waits for d, and is for the short sleeps on a request's path.
//
// While a process is waiting for the network, Go rounds its timers up to whole milliseconds, and the
// kernel may wake the thread later still. A request passes through three short sleeps in a row, as the
// tap, the gateway and the vaults each gather a batch. With time.Sleep, the errors would add several
// milliseconds to every request.
func Precisely(d time.Duration) {
	if d > 0 && (clockIsFake() || !withKernelTimer(d)) {
		time.Sleep(d)
	}
}

// clockIsFake reports whether the caller runs under testing/synctest, where the kernel's timers do not follow
// the clock. Only there does the time have no monotonic reading, which Round(0) would remove.
func clockIsFake() bool {
	now := time.Now()
	return now == now.Round(0)
}
