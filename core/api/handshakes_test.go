package api

import (
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func (t *handshakeTurns) step(line handshakeLine, behind bool) {
	t.begin(line)
	time.Sleep(time.Millisecond)
	t.end(time.Millisecond, behind)
}

func TestHandshakesGetAQuarterOfAThreadWhileRequestsWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for behind, want := range map[bool]time.Duration{false: time.Second, true: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var turns handshakeTurns
			var steps sync.WaitGroup
			began := time.Now()
			for range 2000 {
				steps.Go(func() { turns.step(handshakeLine{}, behind) })
			}
			steps.Wait()
			if took := time.Since(began); (took - want).Abs() > want/20 {
				t.Errorf("two seconds of work on two threads took %v, and not %v", took, want)
			}
		})
	}
}

func TestAFloodOfHandshakesKeepsNoOtherAddressWaitingNorOneThatHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns handshakeTurns
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 2000 {
			flood.Go(func() { turns.step(handshakeLine{address: 1}, false) })
		}
		synctest.Wait()
		for _, line := range []handshakeLine{{address: 2}, {address: 1, later: true}} {
			began := time.Now()
			turns.step(line, false)
			if took := time.Since(began); took > 4*time.Millisecond {
				t.Errorf("a step of %+v took %v", line, took)
			}
		}
	})
}
