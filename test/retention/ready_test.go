package retention

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/test/harness"
)

// startUndrawn starts a cluster that keeps all that it serves, and serves only what the test asks.
func startUndrawn(t *testing.T) (c *harness.Cluster, folders []string) {
	c = harness.Start(t, "--policy=probe=1000h")
	c.Stop("office-0")
	for _, n := range c.Nodes("vault") {
		folders = append(folders, n.Data)
	}
	return c, folders
}

// forgetBacklogs restarts the gateways, which would otherwise send a returning vault the last few megabytes that it missed.
func forgetBacklogs(c *harness.Cluster) {
	c.Stop("gateway-0", "gateway-1")
	c.Restart("gateway-0", "gateway-1")
	c.WaitReady("gateway-0", "gateway-1", "tap-0") // The tap refuses requests until it has reconnected to a gateway.
}

// storedData returns the line of "tapseal status" about the stored data, whether it shows every vault as well, and its exit status.
func storedData(t *testing.T, c *harness.Cluster) (line string, vaultsWell bool, exit int) {
	result := c.Run("status", "--json")
	vaultsWell = true
	for _, l := range harness.Lines[struct{ Name, State, Detail string }](t, result.Stdout) {
		if l.Name == "stored-data" {
			line = l.State + ": " + l.Detail
		}
		if l.State != "ok" && (l.Name == "stored-data" || strings.HasPrefix(l.Name, "vault-")) {
			vaultsWell = false
		}
	}
	return line, vaultsWell, result.Exit
}

func readyz(t *testing.T, c *harness.Cluster, name string) string {
	response, err := http.Get(c.Node(name).Monitor + "/readyz")
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	return fmt.Sprint(response.StatusCode, " ", string(body))
}

func TestWipingVaultsInTurnByReadinessAloneLosesNothing(t *testing.T) {
	longtest.Variant(t) // package vault loses every vault in turn too
	t.Parallel()
	c, folders := startUndrawn(t)
	answers := c.Chat(100)
	for i := range 4 {
		c.Wipe(vault(i))
		c.Restart(vault(i))
		c.WaitReady(vault(i))
	}
	harness.WantWholeStripes(t, "when the last vault is ready", folders...)
	c.Restart("office-0")
	c.WantClean()
	c.WantSealed(answers...)
}

// The office is away, so all that was served must outlast the loss of every disk. The three that
// go at the end leave each block only shards that were rebuilt under load.
func TestEveryVaultCanBeWipedUnderLoadByReadinessAlone(t *testing.T) {
	longtest.Only(t)
	c := harness.Start(t, "--taps=2", "--epoch=4s", "--samples=100", "--policy=probe=1000h")
	c.Stop("office-0")
	stop := c.StartLoad("--rate=500", "--seed=4", "--long=0.002")
	awaitTraffic(t, c, 500)
	for _, n := range c.Nodes("vault") {
		c.Wipe(n.Name)
		c.Restart(n.Name)
		began := time.Now()
		c.WaitReady(n.Name)
		t.Logf("%s is ready after %.1f s, with %.1f MB", n.Name, time.Since(began).Seconds(), c.Metric(n.Name, "vault_bytes")/1e6)
	}
	wantAllAnswered(t, stop())
	harness.Eventually(t, "the vaults to be green", func() bool {
		_, well, _ := storedData(t, c)
		return well
	})
	c.WaitRepaired(vault(8))
	c.Wipe(vault(0), vault(1), vault(2))
	c.Restart("office-0")
	c.WantClean()
}

// What is written while two vaults are away is on seven, and bears one more loss, not three.
func TestVaultsThatWereAwayAreNotGreenUntilTheyHaveWhatTheyMissed(t *testing.T) {
	t.Parallel()
	greenAfterAbsence(t, (*harness.Cluster).Kill, (*harness.Cluster).Restart)
}

func TestVaultsThatWerePausedAreNotGreenUntilTheyHaveWhatTheyMissed(t *testing.T) {
	longtest.Variant(t)
	t.Parallel()
	greenAfterAbsence(t, (*harness.Cluster).Pause, (*harness.Cluster).Resume)
}

// greenAfterAbsence writes while two vaults are away, and kills two others as soon as status is green again.
func greenAfterAbsence(t *testing.T, leave, comeBack func(*harness.Cluster, ...string)) {
	c, _ := startUndrawn(t)
	leave(c, vault(0), vault(1))
	c.Chat(100)
	forgetBacklogs(c) // the new gateways reach neither vault, so nothing waits in their sockets
	answers := c.Chat(100)
	forgetBacklogs(c)
	harness.Eventually(t, "another vault to see the absence", func() bool { return c.Metric(vault(8), "vault_loss_margin") == 1 })
	comeBack(c, vault(0), vault(1))
	harness.Eventually(t, "the vaults to be green", func() bool {
		_, well, _ := storedData(t, c)
		return well
	})
	c.Kill(vault(2), vault(3))
	c.Restart("office-0")
	c.WantClean()
	c.WantSealed(answers...)
}

func TestStatusReadinessAndMetricsSayHowManyLossesTheDataCanBear(t *testing.T) {
	t.Parallel()
	c, _ := startUndrawn(t)
	c.Chat(20)
	forgetBacklogs(c)
	await := func(status, ready string, margin float64) {
		t.Helper()
		harness.Eventually(t, fmt.Sprintf("status to say %q, and /readyz %q", status, ready), func() bool {
			line, _, _ := storedData(t, c)
			return strings.HasPrefix(line, status) && strings.HasPrefix(readyz(t, c, vault(8)), ready) &&
				c.Metric(vault(8), "vault_loss_margin") == margin
		})
	}
	await("ok: it can bear the loss of 3 more", "200 ready\nthe stored data can bear the loss of 3 more", 3)
	c.Kill(vault(0), vault(1))
	await("degraded: it can bear the loss of 1 more", "200 ready\nthe stored data can bear the loss of 1 more", 1)
	c.Kill(vault(2))
	await("degraded: it cannot bear the loss of another", "503 the stored data cannot bear the loss of another", 0)
	c.Kill(vault(3))
	await("degraded: some of it may be unreadable", "503 ", -1)

	// Vaults that are away may come back with their shards, and these do.
	c.Restart(vault(0), vault(1), vault(2), vault(3))
	await("ok: it can bear the loss of 3 more", "200 ", 3)

	c.Wipe(vault(0), vault(1), vault(2), vault(3))
	c.Restart(vault(0), vault(1), vault(2), vault(3))
	await("lost: ", "503 ", -1)
	harness.Eventually(t, "a wiped vault to say that data is gone", func() bool {
		return strings.HasPrefix(readyz(t, c, vault(0)), "503 confirmed data is lost") && c.Metric(vault(0), "vault_lost_blocks") > 0
	})
	if _, _, exit := storedData(t, c); exit != 1 {
		t.Errorf("with data gone, status exits with %d", exit)
	}
}

// Readiness waits for peers, so it must not wait for one that never comes, nor for peers to be ready first.
func TestAllVaultsRestartWithOneDeadForGood(t *testing.T) {
	t.Parallel()
	c, _ := startUndrawn(t)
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
	answers = append(answers, harness.WaitAnswer(t, c.Links[0], harness.Request("still there?", 10, true)))
	c.Restart("office-0")
	c.WantClean()
	c.WantSealed(answers...)
}
