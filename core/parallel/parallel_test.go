package parallel

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestEachNumbersItsCallsAndTakesAsLongAsItsSlowestCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, waits := time.Now(), []time.Duration{3, 1, 2}
		took := make([]time.Duration, len(waits))
		Each(waits, func(i int, d time.Duration) {
			time.Sleep(d)
			took[i] = time.Since(began)
		})
		if !slices.Equal(took, waits) || time.Since(began) != 3 {
			t.Errorf("got %v after %v", took, time.Since(began))
		}
	})
}
