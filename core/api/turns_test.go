package api

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

// behind returns turns whose probe is overdue, and has not yet been started.
func behind() *turns { return &turns{probed: time.Now().Add(-tolerableLag)} }

func TestAStepWaitsOnlyWhileTheProcessIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		new(turns).wait(costlyStep)
		if time.Since(began) > 0 {
			t.Error("a step waited in an idle process")
		}

		busy := behind()
		go busy.probe()
		busy.wait(cheapStep)
		if waited := time.Since(began); waited != probeInterval {
			t.Errorf("a step waited for %v, and not until the probe ran", waited)
		}
		time.Sleep(time.Second) // the test would also fail if a probe never ended
	})
}

func BenchmarkStep(b *testing.B) {
	var t turns
	for b.Loop() {
		t.wait(cheapStep)
	}
}

func TestLargeRequestsLeaveAThreadFreeWhateverTheirNumber(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	large := largeTurns{first: make(chan struct{}, 1)}
	for _, c := range []struct{ threads, want int }{{2, 1}, {3, 2}, {8, 4}, {2, 1}, {1, 1}} {
		runtime.GOMAXPROCS(c.threads)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			began := 0
			for large.begin(ctx.Done()) {
				began++
			}
			if began != c.want {
				t.Errorf("with %d threads, %d large requests began", c.threads, began)
			}
			for range began {
				large.end()
			}
		})
	}
}
