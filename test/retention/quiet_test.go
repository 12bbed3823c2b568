package retention

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestALoneSlowStreamTakesNoMoreThanItsText(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--pace=20", "--policy=probe=1000h")
		stored, text := total(c, "vault", "vault_bytes"), total(c, "gateway", "retention_text_bytes_total")
		c.WaitAnswer("tap-0", bubble.Request("go on", 20, true))
		stored, text = total(c, "vault", "vault_bytes")-stored, total(c, "gateway", "retention_text_bytes_total")-text
		var broken error
		if stored > text {
			broken = fmt.Errorf("%v bytes of text take more space: %v", text, stored)
		}
		knownbug.Shows(t, broken, "more space")
	})
}

// This is the dearest case of TestAQuietClusterKeepsWithinTheSameLimits, on a machine that misses no frame.
func TestQuietPacedLinksTakeLessThanTheirText(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=4", "--gateways=4", "--epoch=10s", "--pace=20")
		c.Stop("office-0")
		config := reference(200, 6)
		config.Duration, config.Timeout, config.Pace = 10*time.Second, 2*time.Minute, 20
		stop := c.StartReferenceLoad(config)
		time.Sleep(50 * time.Second)
		stop()
		wantRatio(t, c, disk(c), 0.96)
	})
}
