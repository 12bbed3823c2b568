package lanewriter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// A busy machine can hold the tap up for seconds. The replicas' answers are then waiting for it when it goes on.
func TestTimeInWhichTheTapStoodStillIsNotTakenForTheReplicasSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Writer{start: time.Now(), sender: NewSender(wire.LaneID{Tap: "tap-0", Number: 1}, 4, func(wire.Statement) {}, DefaultLimits)}
		w.err.Store(new(error))
		run := func(length, stepEvery time.Duration) error {
			for range length / stepEvery {
				time.Sleep(stepEvery)
				w.step(func(time.Duration) {})
			}
			return w.Err()
		}
		w.Append([]wire.Record{{Kind: wire.HeartbeatRecord}}, wire.Counters{})
		if err := run(time.Second, tick); err != nil {
			t.Errorf("after a second: %v", err)
		}
		if err := run(2*time.Second, 2*time.Second); err != nil {
			t.Errorf("after a pause: %v", err)
		}
		if run(refuseAfter-time.Second, tick) != ErrNoMajority || run(2*time.Second, 2*time.Second) != ErrNoMajority {
			t.Error("the tap does not refuse, although it has itself waited for long enough")
		}
	})
}

// Nothing looks at the disk for a lane that has ended, so a wait for its copy would never end.
func TestNoWaitOutlastsItsLane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &Writer{start: time.Now(), sender: NewSender(wire.LaneID{Tap: "tap-0", Number: 1}, 4, func(wire.Statement) {}, DefaultLimits)}
		w.err.Store(new(error))
		w.Keep(new(Unsealed))
		w.Append([]wire.Record{{Kind: wire.HeartbeatRecord}}, wire.Counters{})
		w.step(func(time.Duration) { w.sender.committed, w.sender.fenced = 1, true })
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := w.Wait(ctx, 1); err != ErrFenced {
			t.Errorf("the wait gave %v", err)
		}
	})
}
