package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func (t *turns) step(l line, busy bool) bool {
	if !t.begin(l, nil) {
		return false
	}
	time.Sleep(time.Millisecond)
	t.end(time.Millisecond, busy)
	return true
}

func TestHandshakesGetAQuarterOfEachThreadWhileRequestsWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for busy, want := range map[bool]time.Duration{false: time.Second, true: 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			turns := newTurns(1)
			var steps sync.WaitGroup
			began := time.Now()
			for range 2000 {
				steps.Go(func() {
					if !turns.step(line{}, busy) {
						t.Error("one of a burst was refused")
					}
				})
			}
			steps.Wait()
			if took := time.Since(began); (took - want).Abs() > want/20 {
				t.Errorf("two seconds of work on two threads took %v, and not %v", took, want)
			}
		})
	}
}

// Clients at one address connect twenty times as fast as a busy tap can greet them. Another address has a balancer's checks.
func TestNoHandshakeWaitsForSecondsAtATapThatIsBehind(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns(1)
		var clients sync.WaitGroup
		var served atomic.Int64
		for i := range 25_000 {
			clients.Go(func() {
				began, check := time.Now(), i%1000 == 999
				l := line{address: 1 << 8}
				if check {
					l.address = 2<<8 | 2<<32
				}
				ok := turns.step(l, true)
				if took := time.Since(began); took > 2050*time.Millisecond || check && (!ok || took > 20*time.Millisecond) {
					t.Errorf("handshake %d waited for %v, and was served: %t", i, took, ok)
				} else if ok {
					served.Add(1)
				}
			})
			time.Sleep(time.Second / 5000)
		}
		clients.Wait()
		if served.Load() < 5*250 {
			t.Errorf("only %d were served", served.Load())
		}
	})
}

func TestAFloodOfHandshakesKeepsNoOtherAddressWaitingNorOneThatHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := newTurns(1)
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 2000 {
			flood.Go(func() { turns.step(line{address: 1}, false) })
		}
		synctest.Wait()
		for _, l := range []line{{address: 2}, {address: 1, admitted: true}} {
			began := time.Now()
			turns.step(l, false)
			if took := time.Since(began); took > 4*time.Millisecond {
				t.Errorf("a step of %+v took %v", l, took)
			}
		}
	})
}
