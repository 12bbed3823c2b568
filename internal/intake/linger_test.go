package intake

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/test/support/sim"
)

const round = 8 * time.Millisecond

// rounds has each stream send a message in so many rounds, at an offset of its own, or not at all if that is negative. It
// returns how long the first stream waited in the last round.
func rounds(t *testing.T, n int, streams []*rpc.Stream, offsets ...time.Duration) (waited time.Duration) {
	for range n {
		var sending sync.WaitGroup
		began := time.Now()
		for i, offset := range offsets {
			if offset < 0 {
				continue
			}
			sending.Go(func() {
				time.Sleep(offset)
				if !echoes(streams[i], 1, 10) {
					t.Error("no echo")
				}
				if i == 0 {
					waited = time.Since(began) - offset
				}
			})
		}
		sending.Wait()
		time.Sleep(round - time.Since(began))
	}
	return waited
}

func TestPeersThatSendTogetherShareACommitAndOthersWaitForNobody(t *testing.T) {
	const us = time.Microsecond // The simulated network delivers at multiples of 250.
	sim.Test(t, func(t *testing.T) {
		var commits atomic.Int32
		r := newRig(t, func([]echo) { commits.Add(1); time.Sleep(500 * us) })
		r.Lingers = true
		streams := []*rpc.Stream{r.dial(t.Context()), r.dial(t.Context()), r.dial(t.Context())}
		alone := rounds(t, 40, streams, 0)
		for _, step := range []struct {
			name    string
			offsets []time.Duration
			commits int32
			longer  time.Duration
		}{
			{"three send together", []time.Duration{0, 250 * us, 750 * us}, 1, 750 * us},
			{"one has gone", []time.Duration{0, 250 * us, -1}, 1, 250 * us},
			{"they send apart", []time.Duration{0, 2000 * us, 5000 * us}, 3, 0},
		} {
			if first := rounds(t, 1, streams, step.offsets...); first > alone+maxLinger {
				t.Errorf("when %s, the first round takes %v", step.name, first)
			}
			rounds(t, 64, streams, step.offsets...)
			commits.Store(0)
			waited := rounds(t, 10, streams, step.offsets...)
			if commits.Load() != 10*step.commits || (waited-alone-step.longer).Abs() > 50*us {
				t.Errorf("when %s, ten rounds take %d commits, and the first peer waits %v longer", step.name, commits.Load(), waited-alone)
			}
		}
	})
}

func TestALingeringLoopDoesNotWaitForEverForAPeerThatHasStopped(t *testing.T) {
	withBothPollers(t, func(t *testing.T) {
		r := newRig(t, func([]echo) { time.Sleep(maxLinger) })
		r.Lingers = true
		streams := []*rpc.Stream{r.dial(t.Context()), r.dial(t.Context())}
		rounds(t, 60, streams, 0, 0)
		rounds(t, 3, streams, 0)
	})
}
