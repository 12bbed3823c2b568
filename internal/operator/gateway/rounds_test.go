package gateway

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/link"
)

func TestAnHonestGatewayStaysUnderTheTapsFrameRate(t *testing.T) {
	if perSecond := time.Second / shortRound; perSecond >= link.FrameRate {
		t.Errorf("a gateway may flush %d frames a second, and a tap would slow it down", perSecond)
	}
}
