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
	for _, c := range []struct{ threads, want int }{{2, 1}, {3, 2}, {8, 4}, {2, 1}, {1, 1}} {
		runtime.GOMAXPROCS(c.threads)
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			large, began := newTurns(2), 0
			for large.begin(line{admitted: true}, ctx.Done()) {
				began++
			}
			if began != c.want {
				t.Errorf("with %d threads, %d large requests began", c.threads, began)
			}
			for range began {
				large.end(0)
			}
		})
	}
}
