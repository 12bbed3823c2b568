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
				large.end(0, false)
			}
		})
	}
}

func TestTheLimitsOnMemoryFollowWhatTheProcessMayHave(t *testing.T) {
	for memory, want := range map[int64][3]int64{0: {32768, 512 << 20, 4 << 30}, 1 << 40: {32768, 512 << 20, 4 << 30}, 1 << 30: {8192, 128 << 20, 256 << 20}} {
		s := newServer(nil, Options{Memory: memory})
		if got := [3]int64{int64(s.callPlaces.limit), s.answerBytes.limit, s.openBytes.limit}; got != want || s.bytes.limit != want[1] {
			t.Errorf("with %d bytes, the limits are %v", memory, got)
		}
	}
}
