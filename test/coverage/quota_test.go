package coverage

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The link admits about one request in 40, and a checker's usual share of an epoch is 20 probes.
func TestEachEpochOfALinkAtItsQuotaHoldsByItself(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--epoch=20s", "--samples=2", "--policy=probe=1s",
			"--policy=volume_requests=60", "--policy=volume_bytes=10000000", "--policy=max_samples=2")
		defer c.StartLoad(bubble.Load{Rate: 100})()
		time.Sleep(90 * time.Second)
		for _, e := range c.Reading().Timeline()[1:4] {
			got := c.StandingBetween(e.Start.Add(time.Second), e.End.Add(-time.Second)).Claims.Coverage
			if got.State != standing.Holds || got.Links[0].Receipts == 0 {
				t.Errorf("epoch %d: %s %+v", e.Epoch, got.Because, got.Links[0].Reported)
			}
		}
	})
}
