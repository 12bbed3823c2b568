package retention

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func wantRefusal(t *testing.T, err error, why string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), why) {
		t.Fatalf("the step should be refused with %q: %v", why, err)
	}
}

func restartInTurn(c *bubble.Cluster, who ...string) {
	for _, name := range c.Names(who...) {
		c.Stop(name)
		c.Restart(name)
		c.WaitReady(name)
	}
}

// Taps still use a retiring gateway as their last resort.
func TestTheOldKeyIsNotDroppedWhileARetiringGatewayEncryptsWithIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=10m", "--policy=probe=1000h")
		c.Amend(c.Retire("gateway-1"))
		check(t, c.RotateRetentionKey("add"))
		restartInTurn(c, "vault")
		check(t, c.RotateRetentionKey("use"))
		restartInTurn(c, "gateway-0")
		wantRefusal(t, c.RotateRetentionKey("drop"), "gateway-1 still encrypts with another key")
		restartInTurn(c, "gateway-1")
		check(t, c.RotateRetentionKey("drop"))
	})
}

func TestNoStepPassesFromKeyFilesThatLackAKeyInUse(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=5", "--policy=probe=1000h")
		c.Stop("office-0")
		c.Chat(5)
		current, old := c.Secrets("operator"), c.Secrets("operator")
		old.Retention = wire.Key{1}
		accord.AddRetentionKey(&old)
		accord.AddRetentionKey(&current)
		self := c.As(vault(0))
		wantRefusal(t, retention.CheckRotation(t.Context(), self, old, false), "gateway-0 encrypts with a key that operator.key lacks")
		c.Stop("gateway", vault(4))
		wantRefusal(t, retention.CheckRotation(t.Context(), self, old, false), "no key of operator.key decrypts")
		check(t, retention.CheckRotation(t.Context(), self, current, false))
		c.Stop("vault")
		wantRefusal(t, retention.CheckRotation(t.Context(), self, old, false), "cannot list its shards")
	})
}

// withOtherKey restarts a vault with a retention key that no gateway has.
func withOtherKey(c *bubble.Cluster, name string) {
	c.Adjust(name, func(self *node.Self) { self.Secrets.Retention = wire.Key{1} })
	c.Restart(name)
}

func TestAVaultThatLacksAKeyInUseIsNeverReady(t *testing.T) {
	for why, prepare := range map[string]func(*bubble.Cluster){
		"that stored data is under":    func(c *bubble.Cluster) { c.Chat(3); c.Stop("gateway-0") },
		"that gateway-0 encrypts with": func(*bubble.Cluster) {},
	} {
		t.Run(why, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startQuiet(t, "--vaults=5")
				prepare(c)
				withOtherKey(c, vault(0))
				time.Sleep(time.Second)
				if bubble.Within(10*time.Second, func() bool { return c.Ready(vault(0)) == nil }) || !strings.Contains(readyz(c, vault(0)), why) {
					t.Errorf("it says: %s", readyz(c, vault(0)))
				}
				awaitStoredData(t, c, "degraded: ")
			})
		})
	}
}

// Small recipes keep arriving in one file. Those that have expired must not keep the old key's packs.
func TestAnOldKeyCanBeDroppedInTimeWhileRecipesTrickleIn(t *testing.T) {
	longtest.Only(t)
	const epoch, renewals = 5 * time.Second, 20 * time.Second
	var prompt string
	for i := range 70 { // It takes little space, and all its chunks differ.
		prompt += strings.Repeat(fmt.Sprintf("line %d. ", i), 120)
	}
	for name, test := range map[string]struct {
		rate   float64
		tokens int
		within time.Duration
	}{
		"short calls":     {rate: 0.5, tokens: 1, within: 7 * epoch},
		"one long answer": {rate: 0.01, tokens: 70, within: 7*epoch + renewals},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=1", "--gateways=1", "--vaults=3", "--epoch=5s", "--samples=2", "--pace=1",
					"--policy=probe=1000h")
				call := func(rate float64, tokens int) func() bubble.History {
					body := func(int) string { return bubble.Request(prompt, tokens, true) }
					return c.StartLoad(bubble.Load{Rate: rate, Key: bubble.AgentsKey, Body: body, Timeout: time.Hour})
				}
				check(t, c.RotateRetentionKey("add"))
				restartInTurn(c, "vault")
				check(t, c.RotateRetentionKey("use"))
				pruned := total(c, "vault", "vault_pruned_epoch") // Both keys' packs are to be born in one epoch.
				bubble.Eventually(t, "an epoch", func() bool { return total(c, "vault", "vault_pruned_epoch") > pruned })
				stop := call(2, 1)
				time.Sleep(time.Second)
				stop()
				restartInTurn(c, "gateway")
				restarted, stop := time.Now(), call(test.rate, test.tokens)
				stopChats := c.StartLoad(bubble.Load{Rate: 0.5, Body: func(int) string { return longRequest(1, true) }})
				wantRefusal(t, c.RotateRetentionKey("drop"), "the vaults still hold data")
				time.Sleep(test.within - time.Since(restarted))
				check(t, c.RotateRetentionKey("drop"))
				stopChats()
				if answers := stop(); len(answers) == 0 || len(answers.Failed()) > 0 {
					t.Errorf("%d of %d calls failed", len(answers.Failed()), len(answers))
				}
				c.WantClean()
			})
		})
	}
}
