package link

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// The operator can keep the replicas busy, but the tap's disk is the inspectors' own.
func TestUnderAScheduleATickThatWaitsOnlyForTheTapsDiskIsNoStall(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	for slow, counted := range map[string]bool{"tap": false, "replica": true} {
		t.Run(slow, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--vaults=3", "--samples=2", "--release-tick=100ms", "--pace=50",
					"--policy=probe=1000h") // A stream, such as a probe, may stall by itself.
				c.SlowDisk(30*time.Millisecond, slow)
				c.WaitAnswer("tap-0", bubble.Request("hi", 100, false))
				var stalls uint64
				for _, e := range c.WaitClosed(c.WantClean().Epoch) {
					stalls += e.Service.Choices.Stalls
				}
				if stalls > 0 != counted {
					t.Errorf("%d stalls were counted", stalls)
				}
			})
		})
	}
}
