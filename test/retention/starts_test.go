package retention

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// With all earlier output audited, nothing is missing from the mount points, so they would pass for sound disks. The vaults are
// killed before the disks are mounted, so they could not carry their shards over.
func TestVaultsThatStartBeforeTheirDisksAfterAQuietSpellLoseNoAnswer(t *testing.T) {
	c := startProcesses(t, "--gateways=1", "--vaults=3", "--epoch=1s", "--samples=4", "--deadline=2s", "--policy=probe=1000h")
	all := c.Names("vault")
	mount := c.FitDisks("shards", all...)
	harness.WaitAnswer(t, c.Links[0], greeting)
	c.WantClean()
	c.Stop("office-0") // With no office, nothing is drawn before the disks are back.
	c.Stop(all...)
	c.Restart(all...)
	for _, name := range all {
		if c.RunsWithoutDisk(name) {
			harness.WaitAnswer(t, c.Links[0], greeting)
		}
	}
	c.Kill(all...)
	mount(all...)
	c.Restart("office-0")
	harness.WaitAnswer(t, c.Links[0], greeting)
	c.WantClean()
}

// Two vaults die, and one that has long been down is started to bring service back.
func TestAVaultWithABacklogConfirmsWritesSoonAfterItsStart(t *testing.T) {
	if longtest.Race() && testing.Short() {
		longtest.Only(t)
	}
	bubble.Test(t, func(t *testing.T) {
		c := startQuiet(t)
		c.Chat(1)
		c.Stop(vault(0))
		for range 60 {
			c.WaitAnswer("tap-0", bubble.Request(incompressible(400_000), 1, false))
		}
		time.Sleep(3 * time.Second)
		c.Kill(vault(1), vault(2))
		c.SlowDisk(500*time.Millisecond, vault(0)) // so that a small backlog takes as long as a large one
		began := time.Now()
		c.Restart(vault(0))
		c.WaitAnswer("tap-0", greeting)
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("requests were refused for %v", took)
		}
	})
}
