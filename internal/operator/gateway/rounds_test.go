package gateway

import (
	"testing"
	"time"
)

func TestRoundsLengthenOnlyWhenTheVaultsCannotKeepUp(t *testing.T) {
	var r rounds
	for _, c := range []struct{ wait, round time.Duration }{{1, 4}, {6, 4}, {10, 8}, {500, 12}, {6, 4}} {
		for range 100 {
			r.observe(c.wait * time.Millisecond)
		}
		if got := r.length(); got != c.round*time.Millisecond {
			t.Errorf("with vaults that take %d ms, a round lasts %v", c.wait, got)
		}
	}
}
