package followups

import (
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/office/followup"
	"github.com/tapseal/tapseal/internal/operator/explain"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// start returns a cluster that holds three epochs. Its receipt window is too short to keep any records for them.
func start(t *testing.T, flags ...string) *bubble.Cluster {
	return bubble.Start(t, append([]string{
		"--taps=2", "--vaults=3", "--epoch=2s", "--samples=4", "--deadline=2s", "--receipt-window=1s",
		"--policy=probe=1000h", "--policy=hold=3",
	}, flags...)...)
}

// orderOldest orders a link's reserve of the oldest held epoch, just after a seal. It returns the open epoch.
func orderOldest(t *testing.T, c *bubble.Cluster, link string) uint64 {
	open := c.Progress().Sealed + 2
	c.WaitSealed(open - 1)
	desk := followup.NewDesk(c.Ledger())
	if _, err := desk.Open(t.Context(), link, open-4); err == nil {
		t.Error("the epoch before the oldest can be ordered")
	}
	if _, err := desk.Open(t.Context(), link, open-3); err != nil {
		t.Fatal(err)
	}
	return open
}

func wantFollowUps(t *testing.T, c *bubble.Cluster, epoch uint64) {
	t.Helper()
	c.WantClean()
	if v := c.Epochs()[epoch-1].FollowUps; v.Match < 64 || v.Match != v.Challenges {
		t.Errorf("the follow-ups of epoch %d are %+v", epoch, v)
	}
}

// The calls' first message was stored many epochs before.
func TestTheOldestHeldEpochOpensWithSharedChunksAndWipedVaults(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t)
		stop := c.StartLoad(agents)
		c.WaitSealed(8)
		wantOldestOpens(t, c, stop)
	})
}

// Vaults prune whole segments, so one that runs on into later epochs would keep the oldest's text by chance. Here the
// links fall quiet after that epoch, which ends its segments.
func TestTheOldestHeldEpochOpensThoughItsSegmentsHaveEnded(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t)
		stop := c.StartLoad(agents)
		c.WaitSealed(6)
		time.Sleep(1500 * time.Millisecond)
		stop()
		c.WaitSealed(8)
		wantOldestOpens(t, c, c.StartLoad(agents))
	})
}

var agents = bubble.Load{Rate: 2, Key: bubble.AgentsKey, Body: bubble.Conversation}

// wantOldestOpens orders the oldest held epoch, and stops the load. The draw comes several epochs after the order's
// seal, by when every vault has been wiped.
func wantOldestOpens(t *testing.T, c *bubble.Cluster, stop func() bubble.History) {
	open := orderOldest(t, c, "tap-1")
	// The last epoch must settle, or the vaults could not prune up to the oldest that is held.
	bubble.Eventually(t, "the last epoch's draw", func() bool { return c.Progress().Drawn >= open-1 })
	c.Kill("office")
	stop()
	c.WaitSealed(open) // They have now heard of that. A wiped vault rebuilds only what it may not prune.
	for _, name := range c.Names("vault") {
		c.Wipe(name)
		c.Restart(name)
		c.WaitReady(name)
	}
	c.WaitSealed(open + 2)
	c.Restart("office")
	wantFollowUps(t, c, open)
	bubble.Eventually(t, "the text to be freed", func() bool { return c.Metric("vault-0", "vault_bytes") == 0 })
}

func TestVaultsThatPruneAnEpochTooSoonMissReveals(t *testing.T) {
	changed := map[string]string{}
	for file, right := range map[string]string{
		"core/tap/relay/relay.go": "Unheld(settled", "internal/ledger/relay.go": "Unheld(reply.Epoch",
	} {
		path, _ := filepath.Abs("../../" + file)
		changed[path] = longtest.Changed(t, path, right, right+"+1")
	}
	longtest.Only(t)
	overlay := longtest.Overlay(t, changed)
	out, _ := exec.Command("go", "test", "-overlay", overlay, "-vet=off", ".", "-run=OldestHeldEpoch").CombinedOutput()
	if !regexp.MustCompile(`and [1-9][0-9]* missed reveals`).Match(out) {
		t.Errorf("not caught:\n%.900s", out)
	}
}

func TestAnOrderAtTheOldestHeldEpochSurvivesFaults(t *testing.T) {
	for name, fault := range map[string]func(c *bubble.Cluster, restore func()){
		"a power cut":     func(c *bubble.Cluster, _ func()) { c.Crash(c.Names()...) },
		"a wiped replica": func(c *bubble.Cluster, _ func()) { c.Wipe("replica-0", "office-0", "tap-1") },
		"restored disks":  func(_ *bubble.Cluster, restore func()) { restore() },
		"amendments": func(c *bubble.Cluster, _ func()) {
			c.Kill("office")
			c.WaitSealed(c.Amend(c.SetPolicy("hold=0"), c.NewKey("office", "tap"), c.NewOpeningKey()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			longtest.Only(t)
			bubble.Test(t, func(t *testing.T) {
				c := start(t)
				stop := c.StartLoad(bubble.Load{})
				c.WaitSealed(2)
				replica, vault := c.Backup("replica-0"), c.Backup("vault-1")
				c.WaitSealed(5)
				open := orderOldest(t, c, "tap-1")
				stop()
				fault(c, func() { replica(); vault() })
				c.Restart(slices.DeleteFunc(c.Names(), func(name string) bool { return c.Self(name) != nil })...)
				c.WaitReady(c.Names()...)
				wantFollowUps(t, c, open)
			})
		})
	}
}

// tap-1's gateways are the last two.
var cheatOnOneLink = []string{
	"--gateways=4", "--node-flag=gateway-2=--cheat=other-model=1", "--node-flag=gateway-3=--cheat=other-model=1",
}

func TestTheOfficeFollowsUpAFailureByItself(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, append(cheatOnOneLink, "--samples=40", "--epoch=3s")...)
		c.WaitSealed(1)
		c.Chat(8)
		sum := c.WaitClosed(4)
		orders := c.Bundle(3).Published.Seal.Orders
		if len(orders) != 1 || orders[0].Link != "tap-1" || orders[0].Draw.Epoch != 2 || sum[2].FollowUps.Mismatch == 0 {
			t.Errorf("epoch 3 has %d orders, and the follow-ups %+v", len(orders), sum[2].FollowUps)
		}
		if sum[3].FollowUps.Challenges > 0 {
			t.Error("the office went on ordering")
		}
	})
}

// The follow-ups are the only challenges of their epoch.
func TestAFailedFollowUpIsAViolationThatCanBeExplainedAndEntersNoBound(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, append(cheatOnOneLink, "--epoch=3s")...)
		c.WaitSealed(1)
		c.WaitAnswer("tap-1", bubble.Request("Hello", 30, false))
		c.WaitSealed(2)
		since := time.Now().Add(time.Second)
		epochs := c.WaitClosed(3)
		if v := epochs[2].Verdicts(); v != epochs[2].FollowUps || v.Mismatch == 0 {
			t.Fatalf("epoch 3 has the verdicts %+v", v)
		}
		if s := c.StandingBetween(since, time.Time{}); s.Overall != standing.NotCompliant || s.Claims.Answers.Requests > 0 {
			t.Errorf("the standing since epoch 2 is %s, for %d requests", s.Overall, s.Claims.Answers.Requests)
		}
		if with, without := standing.Bound(0.95, epochs...), standing.Bound(0.95, epochs[:2]...); with != without {
			t.Errorf("the follow-ups change the bound from %+v to %+v", without, with)
		}
		replayer := func(m *wire.Model, _ string) (inference.Replayer, error) { return model.Replayer(m), nil }
		e, err := explain.Challenge(t.Context(), c.As("vault-0"), 3, 0, replayer)
		if err != nil || e.Verdict != evidence.Mismatch.String() || e.FirstDifference == nil {
			t.Errorf("the first follow-up is explained as %+v, %v", e, err)
		}
	})
}

func TestRestartsAddUpOverShortEpochs(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--policy=budget_window=1h", "--policy=restart_budget=1")
		for _, over := range []bool{false, true} {
			c.WaitAnswer("tap-1", bubble.Request("hello", 4, false))
			c.Restart("tap-1")
			c.WaitAnswer("tap-1", bubble.Request("hello", 4, false))
			c.WaitClosed(c.Progress().Sealed + 3)
			because := c.Standing().Claims.Coverage.Because
			if strings.Contains(because, "tap-1 restarted more often") != over {
				t.Errorf("over the budget: %v, but coverage says %q", over, because)
			}
		}
	})
}

func TestCallsThatAGatewayLosesAddUpOverShortEpochs(t *testing.T) {
	for budget, stream := range map[string]bool{"abort_budget": true, "refusal_budget": false} {
		t.Run(budget, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--taps=1", "--gateways=2", "--models=steady", "--pace=20", "--policy=budget_window=1h",
					"--policy="+budget+"=1")
				for _, over := range []bool{false, true} {
					time.AfterFunc(time.Second, func() { c.Kill("gateway-0") })
					body := strings.Replace(bubble.Request("hello", 40, stream), "nano", "steady", 1)
					if a := c.Post("tap-0", body); !a.Whole() {
						t.Fatalf("got %s", a.Response)
					}
					c.Restart("gateway-0")
					c.WaitClosed(c.Progress().Sealed + 3)
					because := c.Standing().Claims.Coverage.Because
					if strings.Contains(because, "left more unanswered") != over {
						t.Errorf("over the budget: %v, but coverage says %q", over, because)
					}
				}
			})
		})
	}
}

// Each replica that is up is needed for a seal, and refuses one that lacks an order which it has.
func TestAnOfficeThatGivesEachReplicaOtherOrdersDelaysNoSeal(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=4", "--volume-requests=1000", "--volume-bytes=100000000")
		stop := c.StartLoad(bubble.Load{Rate: 20})
		c.WaitSealed(3)
		stop()
		c.Kill("replica-0")
		office, replicas := c.As("office-0"), c.Names("replica")[1:]
		epoch := c.Progress().Sealed
		c.WaitClosed(epoch)
		b, open := c.Bundle(epoch), c.Progress().Sealed+2
		c.WaitSealed(open - 1)
		began := time.Now()
		time.Sleep(1600 * time.Millisecond)
		for i, link := range c.Names("tap") {
			time.Sleep(80 * time.Millisecond)
			o := evidence.NewOrder(c.Accord(), &b.Published.Seal, &b.Draw, link)
			office.Sign(o)
			refusals, err := c.Ledger().Pinned(replicas[i%len(replicas)]).Submit(t.Context(), o)
			if err != nil || refusals[0] != nil {
				t.Fatal(refusals, err)
			}
		}
		c.WaitSealed(open)
		if took := time.Since(began); took > 2500*time.Millisecond {
			t.Errorf("the epoch took %v", took)
		}
		c.WaitClosed(open + 1)
		if n := len(c.Bundle(open).Published.Seal.Orders) + len(c.Bundle(open+1).Published.Seal.Orders); n != 4 {
			t.Errorf("the next two seals have %d orders", n)
		}
	})
}
