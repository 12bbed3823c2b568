package amendments

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/daemon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// These tests keep the operator's nodes from hearing of amendments, or of draws, in the usual way (P7).

var hello = bubble.Request("Hello", 20, true)

// cutFromTaps keeps some nodes from dialling the taps, which can still dial them.
func cutFromTaps(c *bubble.Cluster, who ...string) {
	for _, tap := range c.Names("tap") {
		c.CutPort(c.Node(tap).Addr, who...)
	}
}

func TestTheVaultsFindTapsThatAllMovedWhileTheyWereAway(t *testing.T) {
	for _, rekey := range longtest.Pick([]bool{true}, []bool{false, true}) {
		t.Run(fmt.Sprint("new keys ", rekey), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--taps=2", "--vaults=3", "--deadline=3s")
				answers := c.Chat(10)
				c.Kill("vault", "gateway")
				changes := []bubble.Change{c.Move("tap")}
				if rekey {
					changes = append(changes, c.NewKey("tap"))
				}
				c.Amend(changes...)
				time.Sleep(8 * time.Second)
				c.Restart("vault", "gateway")
				answers = append(answers, c.WaitAnswer("tap-0", hello), c.WaitAnswer("tap-1", hello))
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

// The vaults have fetched a draw when the cut comes, and have yet to hand in all of its openings.
func TestVaultsThatReachNoTapCostServiceAndNoVerdict(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=3s", "--deadline=3s")
		stop := c.StartLoad(bubble.Load{Rate: 5})
		for c.Metric("vault-0", "vault_openings_pending") == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		cutFromTaps(c, "vault")
		time.Sleep(40 * time.Second)
		for _, tap := range c.Names("tap") {
			if err := c.Ready(tap); err == nil || !strings.Contains(err.Error(), "no vault is fetching") || c.Post(tap, hello).Whole() {
				t.Errorf("%s serves, or does not say why not: %v", tap, err)
			}
		}
		c.Heal()
		c.WaitAnswer("tap-0", hello)
		answers := stop().Whole()
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// Some vault still reaches the taps in each case, but none that does can open a sample.
func TestVaultsThatCannotReadEachOtherCostServiceAndNoVerdict(t *testing.T) {
	cuts := map[string]func(c *bubble.Cluster){
		"all but one are cut off": func(c *bubble.Cluster) { c.Isolate(c.Names("vault")[1:]...) },
		"they reach only the taps": func(c *bubble.Cluster) {
			for _, vault := range c.Names("vault") {
				c.CutPort(c.Node(vault).Addr, "vault")
			}
		},
		"only a retired one reaches the taps": func(c *bubble.Cluster) {
			c.Amend(c.Retire("vault-0"), c.Add("vault-5"))
			cutFromTaps(c, c.Names("vault")...)
		},
	}
	for name, cut := range cuts {
		t.Run(name, func(t *testing.T) {
			if name != "they reach only the taps" {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--vaults=5", "--epoch=2s", "--samples=6", "--deadline=4s")
				stop := c.StartLoad(bubble.Load{Rate: 4})
				time.Sleep(3 * time.Second)
				cut(c)
				time.Sleep(20 * time.Second)
				if c.Post("tap-0", hello).Whole() {
					t.Error("the link serves, though nothing can be audited")
				}
				c.Heal()
				c.WaitAnswer("tap-0", hello)
				answers := stop().Whole()
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

// The one vault that reaches a tap is retired at some point in its work on a draw. It must open the samples, or stop asking.
func TestAVaultThatIsRetiredDuringADrawRunsNoDeadline(t *testing.T) {
	for name, afterDraw := range map[string]time.Duration{"before it has read the draw": 0, "after it has read the draw": 20 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := bubble.Start(t, "--vaults=5", "--epoch=2s", "--samples=12", "--deadline=4s")
				stop := c.StartLoad(bubble.Load{Rate: 4})
				vault := c.Self("vault-0")
				if _, err := ledger.New(vault).Await(t.Context(), func(s quorum.Status) bool { return s.Drawn >= 2 }); err != nil {
					t.Fatal(err)
				}
				time.Sleep(afterDraw)
				letBack := c.CutPort(c.Node("tap-0").Addr, "vault-0")
				cutFromTaps(c, c.Names("vault")[1:]...)
				c.Amend(c.Retire("vault-0"), c.Add("vault-5"))
				cutFromTaps(c, "vault-5")
				bubble.Eventually(t, "the vault to hear that it is retired", func() bool { return len(vault.Accord().Retirements()) > 0 })
				letBack()
				time.Sleep(12 * time.Second)
				c.Heal()
				c.WaitAnswer("tap-0", hello)
				answers := stop().Whole()
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

// Repair asks the retired vaults too if its first source fails, and goes on without their answers. The test fails if a
// goroutine is left waiting to pass one on.
func TestRepairLeavesNothingBehindWhenRetiredVaultsAreSilent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--samples=2")
		for i := 2; i < 5; i++ {
			c.WaitSealed(c.Amend(c.Retire(fmt.Sprint("vault-", i)), c.Add(fmt.Sprint("vault-", i+1))))
			c.WaitReady("vault")
			time.Sleep(2 * time.Second) // until each vault has heard that the others are ready
		}
		c.Pause("vault-2", "vault-3", "vault-4")
		c.Kill("office") // so that nothing is drawn, and then pruned
		c.Chat(4)
		c.Disk("vault-0").FailReads("shards/", errors.New("a bad sector"))
		c.Wipe("vault-5")
		c.Restart("vault-5")
		c.WaitReady("vault-5")
	})
}

func TestATapThatTheVaultsDoNotUseGoesOnServing(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=2", "--vaults=3", "--epoch=3s", "--deadline=8s", "--policy=overdue=3s", "--cheat=withhold")
		c.CutPort(c.Node("tap-1").Addr, "vault")
		stop := c.StartLoad(bubble.Load{Rate: 5})
		time.Sleep(12 * time.Second) // Each draw stays unsettled for longer than the policy's overdue.
		if failed := stop().Failed(); len(failed) > 0 {
			t.Errorf("%d requests failed, such as %+v", len(failed), failed[0])
		}
		if sum := c.Settle(); sum.Challenges == 0 || sum.RevealMissed != sum.Challenges {
			t.Errorf("an operator that opens nothing got %+v", sum)
		}
	})
}

// The gateways hear of each amendment only on the connections of the requests' path, while those are in use.
func TestVaultsAreReplacedUnderGatewaysThatCannotAskAndNoRequestFails(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--pace=50")
		cutFromTaps(c, "gateway")
		stop := c.StartLoad(bubble.Load{Rate: 10})
		for i := range 4 {
			c.WaitSealed(c.Amend(c.Retire(fmt.Sprint("vault-", i)), c.Add(fmt.Sprint("vault-", 10+i))))
			c.WaitReady("vault")
			time.Sleep(2 * time.Second) // until each vault has heard that the others are ready
		}
		answers := stop()
		if failed := answers.Failed(); len(failed) > 0 {
			t.Errorf("%d requests failed, such as %+v", len(failed), failed[0])
		}
		c.WantClean()
		c.WantSealed(answers.Whole()...)
	})
}

func TestATapThatRestartsKeepsTheGatewaysOfTheTermsInForce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=10m")
		c.Amend(c.Add("gateway-5"), func(t *wire.Terms) { bubble.Entry(t, "tap-0").Gateways = []string{"gateway-5"} })
		c.Kill("gateway-5")
		time.Sleep(2 * time.Second)
		c.Stop("tap-0")
		c.Restart("tap-0")
		if !bubble.Within(10*time.Second, func() bool { return c.Post("tap-0", bubble.Request("Hello.", 5, false)).Whole() }) {
			t.Error("the link does not serve:", c.Ready("tap-0"))
		}
	})
}

func TestStatusNamesANodeThatLacksAnAmendment(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--vaults=3", "--gateways=2")
		behind := func() bool {
			return slices.ContainsFunc(c.Status(), func(l health.Line) bool { return l.Name == "gateway-1" && l.Detail == "it lacks amendment 1" })
		}
		c.Isolate("gateway-1")
		c.Amend(c.SetPolicy("samples=5"))
		bubble.Eventually(t, "status to name the gateway", behind)
		bubble.Eventually(t, "the gateway not to be ready", func() bool { return c.Ready("gateway-1") != nil })
		c.Heal()
		bubble.Eventually(t, "the gateway to catch up", func() bool { return !behind() && c.Ready("gateway-1") == nil })
	})
}

func TestAMovedTapLeavesAtOnceHoweverLongItWouldDrain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1", "--policy=probe=1000h") // A probe that is under way would rightly get a second to end.
		exited := make(chan struct{}, 8)
		c.Stop("tap-0")
		c.Adjust("tap-0", func(self *node.Self) { self.Drain, self.Linger = 50*time.Second, 10*time.Second })
		c.Wrap("tap-0", func(usual daemon.Role) daemon.Role {
			return func(ctx context.Context, self *node.Self) error {
				defer func() { exited <- struct{}{} }()
				return usual(ctx, self)
			}
		})
		c.Restart("tap-0")
		c.WaitReady("tap-0")
		old := c.Self("tap-0")
		c.Amend(c.Move("tap-0"))
		<-old.Current().Done()
		select {
		case <-exited:
		case <-time.After(time.Second / 2): // before the cluster's administrator would end it
			t.Error("it is still running")
		}
	})
}
