package api

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/test/support/knownbug"
)

func (t *handshakeTurns) step(line handshakeLine, lag time.Duration) {
	t.begin(line)
	time.Sleep(time.Millisecond)
	t.end(time.Millisecond, lag)
}

func TestHandshakesGetAQuarterOfAThreadWhileRequestsWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	for lag, want := range map[time.Duration]time.Duration{0: time.Second, tolerableLag: 8 * time.Second, 2 * tolerableLag: 32 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var turns handshakeTurns
			var steps sync.WaitGroup
			began := time.Now()
			for range 2000 {
				steps.Go(func() { turns.step(handshakeLine{}, lag) })
			}
			steps.Wait()
			if took := time.Since(began); (took - want).Abs() > want/20 {
				t.Errorf("two seconds of work on two threads took %v, and not %v", took, want)
			}
		})
	}
}

// A thousand clients at one address connect to a tap that is far behind, as they do after its restart.
func TestNoHandshakeWaitsForSecondsAtATapThatIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns handshakeTurns
		var clients sync.WaitGroup
		began := time.Now()
		for range 1000 {
			clients.Go(func() { turns.step(handshakeLine{}, 2*tolerableLag) })
		}
		clients.Wait()
		var late error
		if took := time.Since(began); took > 2*time.Second {
			late = fmt.Errorf("the last handshake waited for %v", took)
		}
		knownbug.Shows(t, late, "the last handshake waited")
	})
}

func TestAFloodOfHandshakesKeepsNoOtherAddressWaitingNorOneThatHasBegun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var turns handshakeTurns
		var flood sync.WaitGroup
		defer flood.Wait()
		for range 2000 {
			flood.Go(func() { turns.step(handshakeLine{address: 1}, 0) })
		}
		synctest.Wait()
		for _, line := range []handshakeLine{{address: 2}, {address: 1, later: true}} {
			began := time.Now()
			turns.step(line, 0)
			if took := time.Since(began); took > 4*time.Millisecond {
				t.Errorf("a step of %+v took %v", line, took)
			}
		}
	})
}
