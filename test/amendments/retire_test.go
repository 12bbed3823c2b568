package amendments

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestWithNoFaultARetirementFailsNoRequestAndLeavesNoMark(t *testing.T) {
	longtest.Only(t)
	for _, k := range kinds {
		if !strings.HasPrefix(k.name, "retire-") && k.name != "replace-all-gateways" && k.name != "replace-vault" {
			continue
		}
		t.Run(k.name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, k.flags...)
				stop := c.StartLoad(bubble.Load{})
				time.Sleep(3 * time.Second)
				var history bubble.History
				wantRecovery(t, c, c.Amend(k.changes(c)...), func() bubble.History { history = stop(); return history })
				if failed := history.Failed(); len(failed) > 0 {
					t.Errorf("%d requests failed, the first with %d %q", len(failed), failed[0].Status, failed[0].Response)
				}
				for _, f := range c.Findings() {
					t.Errorf("%s: %s", f.Key(), f.Detail())
				}
				if s := c.Standing(); !s.Overall.InOrder() {
					t.Errorf("the whole life is %s: %s", s.Overall, s.Because)
				}
			})
		})
	}
}

// The link is declared until the stated epoch, so it must be served and probed until then, even by nodes that start meanwhile.
func TestARetiringTapAndGatewayServeUntilTheirEpochThroughARestartOfEveryNode(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--vaults=3", "--epoch=20s")
		all := c.Names()
		from := c.Amend(c.Retire("tap-1"), c.Retire("gateway-0"), c.Retire("gateway-1"), c.Add("gateway-2"))
		c.Kill("gateway-2")
		time.Sleep(time.Second)
		c.Restart(all...)
		hello := bubble.Request("Hello", 10, true)
		answers := []bubble.Answer{c.WaitAnswer("tap-0", hello), c.WaitAnswer("tap-1", hello)}

		c.Kill("gateway-0")
		down := func(l health.Line) bool { return l.Name == "gateway-0" && l.State == health.Down }
		working := func(l health.Line) bool { return l.Name == "tap-1" && l.State == health.OK }
		if lines := c.Status(); !slices.ContainsFunc(lines, down) || !slices.ContainsFunc(lines, working) {
			t.Errorf("the status leaves out retiring nodes: %+v", lines)
		}

		c.Restart("gateway-0", "gateway-2")
		c.WaitSealed(from - 1)
		bubble.Eventually(t, "them to exit", func() bool { return c.Self("tap-1") == nil && c.Self("gateway-0") == nil && c.Self("gateway-1") == nil })
		answers = append(answers, c.WaitAnswer("tap-0", hello))
		c.WantClean()
		c.WantSealed(answers...)
		for _, l := range c.Standing().Claims.Coverage.Links {
			if l.Share < 0.8 || l.Receipts < 10 {
				t.Errorf("%s was recording for %.2f of its time, and gave probes %d receipts", l.Tap, l.Share, l.Receipts)
			}
		}
	})
}

// Only --force gets such amendments signed. Four of each stripe's nine shards are then on retired vaults alone. The office is
// stopped, so that nothing is drawn or pruned before the new vaults have to do without those.
func TestVaultsThatAreRetiredInQuickSuccessionHandOverTheirShards(t *testing.T) {
	longtest.Only(t)
	for _, successors := range []string{"running", "down"} {
		t.Run(successors, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--vaults=9", "--samples=40", "--policy=overdue=1h")
				c.Stop("office-0")
				answers := c.Chat(40)
				var retired, added []string
				for i := range 4 {
					retired, added = append(retired, fmt.Sprint("vault-", i)), append(added, fmt.Sprint("vault-", 9+i))
					if _, err := c.ForceAmend(c.Retire(retired[i]), c.Add(added[i])); err != nil {
						t.Fatal(err)
					}
					c.Wipe(added[i])
				}
				if successors == "running" {
					c.Restart(added...)
					c.WaitReady("vault")
					c.Wipe(retired...)
				}
				time.Sleep(time.Minute) // well past the stated epochs
				c.Restart("office-0")
				c.WantClean()
				c.WantSealed(answers...)
				bubble.Eventually(t, "the retired vaults to exit", func() bool { return c.Self(retired[3]) == nil })
			})
		})
	}
}

func TestTheOnlyTapGoesOnServingWhileItRetiresThoughTheOperatorsNodesRestart(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=10m", "--policy=probe=1000h")
		c.Amend(c.Add("tap-1"), c.Retire("tap-0"))
		c.Kill("tap-1")
		time.Sleep(3 * time.Second)
		c.Restart("gateway", "vault")
		c.WaitAnswer("tap-0", bubble.Request("Hello", 10, true))
	})
}

// Otherwise it would hold up every upgrade and drain, and page somebody, for the whole notice.
func TestARetiringVaultIsReady(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=1h")
		c.Amend(c.Retire("vault-0"), c.Add("vault-3"))
		bubble.Eventually(t, "the vault to say that it is retiring", func() bool {
			page, _ := c.Monitor("vault-0", "/readyz")
			return strings.Contains(page+fmt.Sprint(c.Ready("vault-0")), "retiring")
		})
		if err := c.Ready("vault-0"); err != nil {
			t.Error(err)
		}
	})
}
