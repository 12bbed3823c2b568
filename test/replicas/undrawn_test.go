package replicas

import (
	"errors"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestASealThatOnlyAnAbsentTapSawIsNotMadeAgain(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=4s")
		c.AllowHalt()
		c.WaitSealed(1)
		time.Sleep(2 * time.Second)
		heal := c.Isolate("office", "checker")
		time.Sleep(time.Second)
		restore := c.backUpAll("replica", "tap-0", "vault")
		time.Sleep(4 * time.Second)
		c.Kill("tap-1")
		restore()
		c.Restart("replica", "tap-0", "vault")
		heal()
		c.WaitReady("replica")
		var broken error
		if bubble.Within(30*time.Second, func() bool { return c.Progress().Published > 1 }) {
			broken = errors.New("epoch 2 has a second root")
		}
		knownbug.Shows(t, broken, "second root")
	})
}
