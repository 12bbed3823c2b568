package coverage

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestCheckersGoOnReportingAfterAnyNumberOfRestartsInAnEpoch(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--gateways=1", "--epoch=10m", "--samples=2", "--policy=probe=200ms")
		for range 18 {
			c.Restart("checker")
			time.Sleep(time.Second / 2)
		}
		receipts := func() uint64 { return c.Standing().Claims.Coverage.Links[0].Receipts }
		before := receipts()
		c.Restart("checker")
		time.Sleep(time.Second)
		if now := receipts(); now < before {
			t.Errorf("a restart took the receipts from %d to %d", before, now)
		}
		time.Sleep(5 * time.Second)
		if receipts() == before {
			t.Fatal("no more receipts are reported")
		}
		waitCoverage(t, c, standing.Holds, "")
	})
}
