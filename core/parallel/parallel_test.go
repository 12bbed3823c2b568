package parallel

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestMapKeepsTheOrderAndTakesAsLongAsItsSlowestCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, waits := time.Now(), []time.Duration{3, 1, 2}
		took := Map(waits, func(d time.Duration) time.Duration {
			time.Sleep(d)
			return time.Since(began)
		})
		if !slices.Equal(took, waits) || time.Since(began) != 3 {
			t.Errorf("got %v after %v", took, time.Since(began))
		}
	})
}
