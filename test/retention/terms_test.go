package retention

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestARefilledVaultKeepsOldTextNoLongerThanTheOthers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=2s", "--samples=4", "--policy=hold=10", "--policy=probe=1000h")
		c.Chat(2)
		old := map[shard.Segment]bool{}
		for _, s := range c.Shards("vault-0") {
			old[s.Segment] = true
		}
		has := func(vault string) bool {
			for _, s := range c.Shards(vault) {
				if old[s.Segment] {
					return true
				}
			}
			return false
		}
		awaitEpochs(t, c, 2)
		stop := c.StartReferenceLoad(load.Config{Rate: 3, Seed: 1})
		awaitEpochs(t, c, 5)
		c.Stop("vault-1")
		c.Wipe("vault-1")
		c.Restart("vault-1")
		c.WaitReady("vault")
		if !has("vault-1") {
			t.Fatal("the old text was not rebuilt")
		}
		for has("vault-0") {
			time.Sleep(time.Second)
		}
		awaitEpochs(t, c, 3)
		if has("vault-1") {
			t.Error("the refilled vault still has it")
		}
		stop()
		c.WantClean()
	})
}
