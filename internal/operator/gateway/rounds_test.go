package gateway

import (
	"testing"
	"time"
)

func TestRoundsLengthenOnlyWhenTheVaultsCannotKeepUp(t *testing.T) {
	var r rounds
	for _, c := range []struct {
		wait, round time.Duration
		running     int64
	}{{1, 4, 10}, {6, 4, 10}, {10, 8, 10}, {500, 12, 10}, {6, 4, 10}, {6, 8, manyExchanges}, {3, 4, manyExchanges}} {
		for range 100 {
			r.observe(c.wait*time.Millisecond, c.running)
		}
		if got := r.length(); got != c.round*time.Millisecond {
			t.Errorf("with vaults that take %d ms, and %d running, a round lasts %v", c.wait, c.running, got)
		}
	}
}
