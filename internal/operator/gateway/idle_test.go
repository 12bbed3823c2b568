package gateway

import (
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model/hardware"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// These tests run on a fake clock.

var terms = hardware.Declare(1)

const unitTime = 5 * time.Millisecond

// An echo is a worker whose result is its seed. It has no time to spare while busy is set, and fails while broken is.
type echo struct{ busy, broken atomic.Bool }

func (e *echo) Work(ctx context.Context, task idle.Task) ([]byte, error) {
	for sleep.For(ctx, unitTime) && e.busy.Load() {
	}
	if e.broken.Load() {
		return []byte{1, 31: 0}, errors.New("broken")
	}
	return task.Seed[:], ctx.Err()
}

// A sower keeps a window of seeds open, as a tap does, and counts what comes back.
type sower struct{ answers, units atomic.Int64 }

func (s *sower) sow(t *testing.T, d *Idler) {
	const wayBack = 10 * time.Millisecond
	for range 2 * link.IdleWindow {
		go func() {
			for sleep.For(t.Context(), wayBack) {
				x := &link.Exchange{Request: link.SeedRequest(terms.Idle)}
				rand.Read(x.TextSalt[:])
				work, _ := inference.IdleWorkOf(x)
				answer, sent := make(chan link.IdleResults), time.Now()
				d.Start(x, func(p *link.Piece) { answer <- p.Metadata }) // a second answer would block for ever, and fail the test
				results := <-answer
				if time.Since(sent)+wayBack > terms.Expiry.Duration {
					t.Errorf("a seed was answered after %v", time.Since(sent))
				}
				for _, unit := range results.Done() {
					if seed := work.Seed(unit); results.Result(unit) != [link.ResultSize]byte(seed[:]) {
						t.Errorf("unit %d has a wrong result", unit)
					}
				}
				s.answers.Add(1)
				s.units.Add(int64(len(results.Done())))
			}
		}()
	}
	t.Cleanup(func() { time.Sleep(terms.Expiry.Duration) })
}

// over returns how many seeds are answered in a second, and for what share of that time their units keep one worker busy.
func (s *sower) over(d time.Duration) (answers, busy float64) {
	s.answers.Store(0)
	s.units.Store(0)
	time.Sleep(d)
	return float64(s.answers.Load()) / d.Seconds(), float64(s.units.Load()) * unitTime.Seconds() / d.Seconds()
}

func gatewayNode(t *testing.T) *node.Self {
	return nodetest.New(t, nil, func(agreed *wire.Terms) {
		agreed.Policy.Compute, agreed.Policy.Epoch.Duration = terms, 10*time.Second
	}).Self("gateway-0")
}

func TestWorkersAreKeptBusyAndMoreOfThemMakeNoMoreAnswers(t *testing.T) {
	for _, n := range []int{1, 20} {
		self := gatewayNode(t)
		synctest.Test(t, func(t *testing.T) {
			var workers []idle.Worker
			for range n {
				workers = append(workers, new(echo))
			}
			var s sower
			s.sow(t, NewIdler(t.Context(), self, workers))
			if answers, busy := s.over(20 * time.Second); busy < 0.99*float64(n) || answers > 20 {
				t.Errorf("%d workers did the work of %.2f, in %.0f answers a second", n, busy, answers)
			}
		})
	}
}

func TestIdleWorkResumesAfterAWorkerWasBusyOrBroken(t *testing.T) {
	self := gatewayNode(t)
	synctest.Test(t, func(t *testing.T) {
		var s sower
		w := new(echo)
		s.sow(t, NewIdler(t.Context(), self, []idle.Worker{w}))
		for _, fault := range []*atomic.Bool{&w.busy, &w.broken} {
			for length := time.Second; length < 3*terms.Expiry.Duration; length += 700 * time.Millisecond {
				fault.Store(true)
				time.Sleep(length)
				fault.Store(false)
				if fault == &w.broken {
					time.Sleep(sleep.AfterFailure)
				}
				if _, busy := s.over(5 * time.Second); busy < 0.95 {
					t.Errorf("after a fault of %v, the worker was busy for %.0f%% of the time", length, 100*busy)
				}
			}
		}
	})
}
