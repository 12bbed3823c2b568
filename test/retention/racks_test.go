package retention

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// vaultsOf returns the vaults of a rack.
func vaultsOf(c *bubble.Cluster, rack string) []string {
	return slices.DeleteFunc(c.Names("vault"), func(name string) bool { return c.Node(name).Rack != rack })
}

// chatsAndAgents is streams of two seconds at a pace of 50, and an agent's calls.
var chatsAndAgents = bubble.Load{Rate: 8, Key: bubble.AgentsKey, Body: func(n int) string {
	if n%4 == 0 {
		return bubble.Conversation(n / 4)
	}
	return bubble.Request(fmt.Sprint("Question ", n), 100, true)
}}

// wantNoneHeldUp wants every answer of that load whole, and less than a second late.
func wantNoneHeldUp(t *testing.T, history bubble.History) {
	t.Helper()
	for _, a := range history {
		if took := a.Ended.Sub(a.Sent); !a.Whole() || took > 3*time.Second {
			t.Fatalf("a request got %d after %v, and whole is %t", a.Status, took, a.Whole())
		}
	}
}

func awaitRacksLine(t *testing.T, c *bubble.Cluster, want string) {
	t.Helper()
	bubble.Eventually(t, "status to say "+want, func() bool {
		return slices.ContainsFunc(c.Status(), func(l health.Line) bool {
			return l.Name == "racks" && strings.HasPrefix(fmt.Sprint(l.State, ": ", l.Detail), want)
		})
	})
}

const bearsAnyRack = "ok: the vaults and gateways can bear the loss of any one"

// The office is away, so all that was served must outlast all the faults.
func TestARackAndThenOneMoreVaultCanBeLost(t *testing.T) {
	for i, layout := range [][2]int{{9, 3}, {11, 3}, {18, 3}, {9, 4}, {14, 5}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			if i > 0 {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, fmt.Sprint("--vaults=", layout[0]), fmt.Sprint("--racks=", layout[1]),
					"--pace=50", "--epoch=4s")
				c.Stop("office-0")
				stop := c.StartLoad(chatsAndAgents)
				time.Sleep(2 * time.Second)
				c.Isolate(vaultsOf(c, "0")...) // No connection is closed.
				time.Sleep(3 * time.Second)
				c.Wipe(append(vaultsOf(c, "0"), vault(1))...)
				time.Sleep(time.Second)
				history := stop()
				wantNoneHeldUp(t, history)
				c.Restart("office-0")
				c.WantClean()
				c.WantSealed(history...)
			})
		})
	}
}

// The first rack never gets its shards of what was confirmed without it, so the third alone must have enough.
func TestARackThatSeemedLostComesBackAndAnotherIsLost(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--racks=3", "--pace=50", "--epoch=4s")
		c.Stop("office-0")
		stop := c.StartLoad(chatsAndAgents)
		time.Sleep(time.Second)
		heal := c.Isolate(vaultsOf(c, "0")...)
		time.Sleep(2 * time.Second)
		history := stop()
		wantNoneHeldUp(t, history)
		c.Kill(append(vaultsOf(c, "0"), "gateway")...)
		c.Wipe(vaultsOf(c, "1")...)
		heal()
		c.Restart(append(vaultsOf(c, "0"), "gateway", "office-0")...)
		c.WantClean()
		c.WantSealed(history...)
	})
}

// In the end no shard is left that a gateway wrote before the first loss.
func TestRacksCanBeLostOneAfterAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--racks=3", "--pace=50", "--epoch=10s")
		c.Stop("office-0")
		stop := c.StartLoad(chatsAndAgents)
		time.Sleep(time.Second)
		for rack, others := range []string{"1 or 2", "0 or 2", "0 or 1"} {
			c.Wipe(vaultsOf(c, fmt.Sprint(rack))...)
			awaitRacksLine(t, c, "degraded: the loss of rack "+others+" could make stored data unreadable")
			c.Restart(vaultsOf(c, fmt.Sprint(rack))...)
			awaitRacksLine(t, c, bearsAnyRack)
		}
		history := stop()
		wantNoneHeldUp(t, history)
		awaitRacksLine(t, c, bearsAnyRack)
		c.WantWholeStripes("after the repair")
		c.Restart("office-0")
		c.WantClean()
		c.WantSealed(history...)
	})
}

// Every other vault is in rack 2, so each stripe from before the amendment has too many shards there.
func TestRacksCanBeDeclaredInAClusterThatHasData(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=12", "--epoch=4s")
		c.Stop("office-0")
		stop := c.StartLoad(bubble.Load{})
		time.Sleep(time.Second)
		c.Amend(func(t *wire.Terms) {
			for i := range 12 {
				bubble.Entry(t, vault(i)).Rack = []string{"2", "0", "2", "1"}[i%4]
			}
		})
		awaitRacksLine(t, c, "degraded: the loss of rack 2 could")
		c.Restart("office-0")
		awaitRacksLine(t, c, bearsAnyRack)
		c.Wipe(vaultsOf(c, "2")...)
		time.Sleep(time.Second)
		history := stop()
		wantNoneHeldUp(t, history)
		c.Crash("replica") // After a cold start, the six vaults that are left must be enough for a seal.
		c.Restart("replica")
		c.WantClean()
		c.WantSealed(history...)
	})
}

func TestStreamsWaitTwentySecondsForVaults(t *testing.T) {
	for _, how := range []string{"paused", "killed", "two racks paused"} {
		t.Run(how, func(t *testing.T) {
			if how != "paused" {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				flags, away := []string{"--pace=50", "--epoch=10s"}, []string{vault(0), vault(3), vault(6)}
				if how == "two racks paused" {
					flags, away = append(flags, "--racks=3"), append(away, vault(1), vault(4), vault(7))
				}
				c := bubble.Start(t, flags...)
				harm, mend := c.Pause, c.Resume
				if how == "killed" {
					harm, mend = c.Kill, c.Restart
				}
				stop := c.StartLoad(chatsAndAgents)
				time.Sleep(2 * time.Second)
				began := time.Now()
				harm(away...)
				time.Sleep(20 * time.Second)
				mend(away...)
				var served bubble.History
				for _, a := range stop() {
					sent, took := a.Sent.Sub(began), a.Ended.Sub(a.Sent)
					whole := strings.HasSuffix(string(a.Response), "data: [DONE]\n\n")
					refusedAtOnce := a.Status == http.StatusServiceUnavailable && took < time.Second/10
					mustRefuse := sent > 1400*time.Millisecond && sent < 20*time.Second
					if !whole && (sent < 0 || !refusedAtOnce) || mustRefuse && !refusedAtOnce {
						t.Errorf("a request that was sent at %v got %d after %v", sent, a.Status, took)
					}
					if whole {
						served = append(served, a)
					}
				}
				c.WantClean()
				c.WantSealed(served...)
			})
		})
	}
}

// What was confirmed since the copies were made is then on the silent rack alone.
func TestOldCopiesOfTwoRacksDoNotPassForWholeWhileTheThirdIsSilent(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--racks=3", "--pace=50", "--epoch=4s")
		c.Stop("office-0")
		var restores []func()
		for _, name := range vaultsOf(c, "1") {
			restores = append(restores, c.Backup(name))
		}
		c.Kill(vaultsOf(c, "0")...)
		stop := c.StartLoad(chatsAndAgents)
		time.Sleep(2 * time.Second)
		history := stop()
		c.Kill(append(vaultsOf(c, "1"), vaultsOf(c, "2")...)...)
		for _, restore := range restores {
			restore()
		}
		old := append(vaultsOf(c, "0"), vaultsOf(c, "1")...)
		c.Kill("gateway") // They would send the first rack the shards that they have queued for it.
		c.Restart("gateway")
		c.Restart(old...)
		for range 40 {
			time.Sleep(time.Second / 4)
			if i := slices.IndexFunc(old, func(name string) bool { return c.Ready(name) == nil }); i >= 0 {
				t.Fatalf("%s is ready", old[i])
			}
		}
		c.Restart(append(vaultsOf(c, "2"), "office-0")...)
		c.WantClean()
		c.WantSealed(history...)
	})
}
