package gateway

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/link"
)

func TestRoundsLengthenAsTheVaultsSlowDown(t *testing.T) {
	var r rounds
	for _, c := range []struct {
		wait, round time.Duration
		running     int64
	}{{1, 4, 10}, {3, 8, 10}, {5, 8, 10}, {7, 12, 10}, {500, 12, 10}, {1, 4, 10}, {1, 8, manyExchanges}, {5, 12, manyExchanges}} {
		for range 100 {
			r.observe(c.wait*time.Millisecond, c.running)
		}
		if got := r.length(); got != c.round*time.Millisecond {
			t.Errorf("with vaults that take %d ms, and %d running, a round lasts %v", c.wait, c.running, got)
		}
	}
}

func TestAnHonestGatewayStaysUnderTheTapsFrameRate(t *testing.T) {
	if perSecond := time.Second / shortestRound; perSecond >= link.FrameRate {
		t.Errorf("a gateway may flush %d frames a second, and a tap would slow it down", perSecond)
	}
}
