package retention

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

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
