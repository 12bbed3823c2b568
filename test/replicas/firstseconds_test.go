package replicas

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
)

// Every replica loses power just as the first link is ready.
func TestTheInspectionBeginsBeforeAnythingIsServed(t *testing.T) {
	longUnderRace(t)
	for name, wiped := range map[string][]string{"power cut": nil, "and a lost disk": {"replica-2"}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.New(t, "--vaults=3", "--samples=2", "--epoch=4s", "--policy=probe=1000h")
				time.Sleep(100 * time.Millisecond) // so that the link is ready before the first watch is made
				c.Restart(c.Names()...)
				for c.Ready("tap-0") != nil {
					time.Sleep(time.Millisecond)
				}
				served := time.Now()
				c.Crash("replica")
				for _, name := range wiped {
					c.Wipe(name)
				}
				time.Sleep(10 * time.Second)
				c.Restart("replica")
				c.WaitClosed(2)
				if start := c.Bundle(1).Timing.Timesheet().Start; start.After(served.Add(time.Second / 4)) {
					t.Errorf("the inspection is said to begin %v after a link was ready", start.Sub(served))
				}
			})
		})
	}
}
