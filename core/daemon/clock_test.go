package daemon

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeStartsAgainOnlyWhenAClockThatWasCenturiesAheadIsPutRight(t *testing.T) {
	for years, want := range map[[3]int]bool{{2300, 2300, 2027}: true, {2027, 2300, 2027}: true, {2110, 2027, 1970}: false, {2027, 2300, 2300}: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			now := func() time.Time {
				return time.Date(years[min(2, time.Since(began)/(5*time.Second))], 1, 1, 0, 0, 0, 0, time.UTC)
			}
			if got := awaitCorrectedClock(ctx, now); got != want {
				t.Errorf("with the years %v: %t", years, got)
			}
		})
	}
}
