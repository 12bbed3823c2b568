package api

import (
	"context"
	"runtime"
	"testing"
	"testing/synctest"
	"time"
)

func TestLargeRequestsLeaveAThreadFreeWhateverTheirNumber(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	large := asideTurns{first: make(chan struct{}, 1)}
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

func TestHandshakesGetAQuarterOfTheirTimeWhileRequestsWait(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		s := newServer(nil, Options{})
		steps := func() (n int) {
			for began := time.Now(); time.Since(began) < time.Second; n++ {
				socket := socket{server: s}
				socket.beginStep()
				time.Sleep(time.Millisecond)
				socket.endStep()
			}
			return n
		}
		if n := steps(); n < 950 {
			t.Errorf("an idle server takes %d steps of a millisecond in a second", n)
		}
		s.readers.add(new(conn), true, time.Now().Add(-time.Second))
		s.readers.open()
		if n := steps(); n < 250 || n > 270 {
			t.Errorf("a server that is behind takes %d", n)
		}
	})
}
