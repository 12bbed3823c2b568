package retention

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/test/bubble"
)

// coverVaults serves some requests, and then has an empty disk cover each vault's folder for over a deadline.
func coverVaults(t *testing.T) (c *bubble.Cluster, uncover []func()) {
	c = bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=2s", "--deadline=2s", "--samples=2", "--policy=probe=1000h")
	c.AllowHalt()
	c.Chat(2)
	c.Stop("vault")
	for _, name := range c.Names("vault") {
		uncover = append(uncover, c.Backup(name))
		c.Wipe(name)
		check(t, c.Disk(name).Write(nodedisk.CoveredFile, 0, nil))
	}
	c.Restart("vault")
	time.Sleep(15 * time.Second)
	if c.Progress().Settled > 0 || c.Standing().Overall.InOrder() {
		t.Fatal("the samples were given up, or the standing is in order without them")
	}
	return c, uncover
}

func TestADiskThatIsMountedLateCostsNoReveal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, uncover := coverVaults(t)
		for _, copyBack := range uncover {
			copyBack()
		}
		c.Restart("vault")
		if e := c.WaitClosed(1)[0]; e.Failures() > 0 {
			t.Errorf("%d samples failed", e.Failures())
		}
	})
}

func TestAClaimThatADiskCoversTheSamplesOnlyPutsTheirMissOff(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, _ := coverVaults(t)
		for _, name := range c.Names("vault") {
			check(t, c.Disk(name).Remove(nodedisk.CoveredFile))
		}
		if c.WaitClosed(1)[0].Failures() == 0 {
			t.Error("no reveal was missed")
		}
	})
}
