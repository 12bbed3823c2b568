package retention

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// startUndrawn starts a cluster that keeps all that it serves, and serves only what the test asks.
func startUndrawn(t *testing.T) *bubble.Cluster {
	c := bubble.Start(t, "--policy=probe=1000h")
	c.Stop("office-0")
	return c
}

// forgetBacklogs restarts the gateways, which would otherwise send a returning vault the last few megabytes that it missed.
func forgetBacklogs(c *bubble.Cluster) {
	c.Stop("gateway-0", "gateway-1")
	c.Restart("gateway-0", "gateway-1")
	c.WaitReady("gateway-0", "gateway-1", "tap-0") // The tap refuses requests until it has reconnected to a gateway.
}

// storedData returns the line of "tapseal status" about the stored data, and whether it shows every vault as well.
func storedData(c *bubble.Cluster) (line string, vaultsWell bool) {
	vaultsWell = true
	for _, l := range c.Status() {
		if l.Name == "stored-data" {
			line = string(l.State) + ": " + l.Detail
		}
		if l.State != "ok" && (l.Name == "stored-data" || strings.HasPrefix(l.Name, "vault-")) {
			vaultsWell = false
		}
	}
	return line, vaultsWell
}

func readyz(c *bubble.Cluster, name string) string {
	page, err := c.Monitor(name, "/readyz")
	if err != nil {
		return "not ready: " + err.Error()
	}
	return page
}

func TestWipingVaultsInTurnByReadinessAloneLosesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startUndrawn(t)
		answers := c.Chat(100)
		for i := range 4 {
			c.Wipe(vault(i))
			c.Restart(vault(i))
			c.WaitReady(vault(i))
		}
		c.WantWholeStripes("when the last vault is ready")
		c.Restart("office-0")
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// The office is away, so all that was served must outlast the loss of every disk. The three that
// go at the end leave each block only shards that were rebuilt under load.
func TestEveryVaultCanBeWipedUnderLoadByReadinessAlone(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--epoch=4s", "--samples=100", "--policy=probe=1000h")
		c.Stop("office-0")
		stop := c.StartReferenceLoad(withLongPrompts(reference(500, 4)))
		awaitTraffic(t, c, 500)
		for _, name := range c.Names("vault") {
			c.Wipe(name)
			c.Restart(name)
			began := time.Now()
			c.WaitReady(name)
			t.Logf("%s is ready after %.1f s, with %.1f MB", name, time.Since(began).Seconds(), c.Metric(name, "vault_bytes")/1e6)
		}
		wantAllAnswered(t, stop())
		bubble.Eventually(t, "the vaults to be green", func() bool {
			_, well := storedData(c)
			return well
		})
		c.WaitRepaired(vault(8))
		c.Wipe(vault(0), vault(1), vault(2))
		c.Restart("office-0")
		c.WantClean()
	})
}

// What is written while two vaults are away is on seven, and bears one more loss, not three.
func TestVaultsThatWereAwayAreNotGreenUntilTheyHaveWhatTheyMissed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		greenAfterAbsence(t, (*bubble.Cluster).Kill, (*bubble.Cluster).Restart)
	})
}

func TestVaultsThatWerePausedAreNotGreenUntilTheyHaveWhatTheyMissed(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		greenAfterAbsence(t, (*bubble.Cluster).Pause, (*bubble.Cluster).Resume)
	})
}

// greenAfterAbsence writes while two vaults are away, and kills two others as soon as status is green again.
func greenAfterAbsence(t *testing.T, leave, comeBack func(*bubble.Cluster, ...string)) {
	c := startUndrawn(t)
	leave(c, vault(0), vault(1))
	c.Chat(100)
	forgetBacklogs(c) // the new gateways reach neither vault, so nothing waits in their sockets
	answers := c.Chat(100)
	forgetBacklogs(c)
	bubble.Eventually(t, "another vault to see the absence", func() bool { return c.Metric(vault(8), "vault_loss_margin") == 1 })
	comeBack(c, vault(0), vault(1))
	bubble.Eventually(t, "the vaults to be green", func() bool {
		_, well := storedData(c)
		return well
	})
	c.Kill(vault(2), vault(3))
	c.Restart("office-0")
	c.WantClean()
	c.WantSealed(answers...)
}

func TestStatusReadinessAndMetricsSayHowManyLossesTheDataCanBear(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startUndrawn(t)
		c.Chat(20)
		forgetBacklogs(c)
		await := func(status, ready string, margin float64) {
			t.Helper()
			bubble.Eventually(t, fmt.Sprintf("status to say %q, and /readyz %q", status, ready), func() bool {
				line, _ := storedData(c)
				return strings.HasPrefix(line, status) && strings.HasPrefix(readyz(c, vault(8)), ready) &&
					c.Metric(vault(8), "vault_loss_margin") == margin
			})
		}
		await("ok: it can bear the loss of 3 more", "ready\nthe stored data can bear the loss of 3 more", 3)
		c.Kill(vault(0), vault(1))
		await("degraded: it can bear the loss of 1 more", "ready\nthe stored data can bear the loss of 1 more", 1)
		c.Kill(vault(2))
		await("degraded: it cannot bear the loss of another", "not ready: the stored data cannot bear the loss of another", 0)
		c.Kill(vault(3))
		await("degraded: some of it may be unreadable", "not ready: ", -1)

		// Vaults that are away may come back with their shards, and these do.
		c.Restart(vault(0), vault(1), vault(2), vault(3))
		await("ok: it can bear the loss of 3 more", "ready", 3)

		c.Wipe(vault(0), vault(1), vault(2), vault(3))
		c.Restart(vault(0), vault(1), vault(2), vault(3))
		await("lost: ", "not ready: ", -1)
		bubble.Eventually(t, "a wiped vault to say that data is gone", func() bool {
			return strings.HasPrefix(readyz(c, vault(0)), "not ready: confirmed data is lost") && c.Metric(vault(0), "vault_lost_blocks") > 0
		})
	})
}

// Readiness waits for peers, so it must not wait for one that never comes, nor for peers to be ready first.
func TestAllVaultsRestartWithOneDeadForGood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := startUndrawn(t)
		answers := c.Chat(20)
		forgetBacklogs(c)
		c.Wipe(vault(8), vault(0))
		var living []string
		for i := range 8 {
			living = append(living, vault(i))
		}
		c.Kill(living...)
		c.Restart(living...)
		c.WaitReady(living...)
		answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("still there?", 10, true)))
		c.Restart("office-0")
		c.WantClean()
		c.WantSealed(answers...)
	})
}
