package retention

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/knownbug"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// With all earlier output audited, nothing is missing from the mount points, so they pass for sound disks. The vaults are
// killed before the disks are mounted, so they cannot carry their shards over.
func TestVaultsThatStartBeforeTheirDisksAfterAQuietSpellLoseNoAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--gateways=1", "--vaults=3", "--epoch=5s", "--samples=4", "--deadline=2s", "--policy=probe=1000h")
		c.Chat(3)
		c.WantClean()
		time.Sleep(10 * time.Second)
		c.Stop("office-0", "vault") // With no office, nothing is drawn before the disks are back.
		mount := backUp(c, c.Names("vault")...)
		c.Wipe("vault")
		c.Restart("vault")
		for range 5 {
			time.Sleep(time.Second)
			c.Post("tap-0", greeting)
		}
		mount()
		c.Restart("vault", "office-0")
		var broken error
		if sum := c.Settle(); sum.RevealMissed > 0 {
			broken = fmt.Errorf("%d reveals were missed", sum.RevealMissed)
		}
		knownbug.Shows(t, broken, "reveals were missed")
	})
}

// Two vaults die, and one that has long been down is started to bring service back.
func TestAVaultWithABacklogConfirmsWritesSoonAfterItsStart(t *testing.T) {
	if longtest.Race() {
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
