package tap

import (
	"runtime"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALargeFramesPiecesAreEachDoneOnceAndSideBySide(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		for n, turns := range map[int]time.Duration{0: 0, 1: 1, 255: 4, 256: 2, 1000: 4, 2048: 8} {
			done, began := make([]int, n), time.Now()
			inParts(n, func(from, to int) {
				time.Sleep(time.Second)
				for i := from; i < to; i++ {
					done[i]++
				}
			})
			if took := time.Since(began); took != turns*time.Second || !slices.Equal(done, slices.Repeat([]int{1}, n)) {
				t.Errorf("%d pieces took %v, and were done so often: %v", n, took, done)
			}
		}
	})
}
