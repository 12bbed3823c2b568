package cheats

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// This file tests who is charged for the time that a site loses. Each excuse is tried by an honest site, and by a cheat.

// onFakeClock runs a test that is too slow for the gate's race detector.
func onFakeClock(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) {
		if longtest.Race() && testing.Short() {
			t.Skip("left to .ci/long")
		}
		bubble.Test(t, test)
	})
}

// computeFindings returns the findings of training, once the epoch after the open one has closed.
func computeFindings(c *bubble.Cluster) []standing.ComputeAccount {
	c.WaitClosed(c.Progress().Sealed + 2)
	return standing.ComputeFindings(c.Accord(), c.Reading().Epochs)
}

func hasFinding(c *bubble.Cluster, cause evidence.Cause) bool {
	return slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool { return f.Cause == cause })
}

func TestTextThatWaitsForTheQuotaHoldsUpNoIdleWork(t *testing.T) {
	const body = `{"model":"nano","stream":true,"n":8,"max_tokens":4000,"ignore_eos":true,"messages":[{"role":"user","content":"Go"}]}`
	for cheat, caught := range map[string]bool{"covert-training=0": false, "covert-training=0.6": true} {
		onFakeClock(t, cheat, func(t *testing.T) {
			c := start(t, "--taps=1", "--gateways=1", "--accelerators=1", "--epoch=4s", "--samples=10", "--cheat="+cheat,
				"--volume-requests=1000", "--volume-bytes=20000", "--max-samples=20", "--policy=compute.expiry=2s")
			c.WaitSealed(1)
			began := time.Now()
			if a := c.Post("tap-0", body); !a.Whole() || time.Since(began) < 10*time.Second {
				t.Fatalf("the answer had status %d, and the quota held it for only %v", a.Status, time.Since(began))
			}
			if found := computeFindings(c); len(found) > 0 != caught {
				t.Errorf("the findings are %+v", found)
			}
		})
	}
}

func TestTimeWithoutAGatewayCountsThoughNoRequestComes(t *testing.T) {
	for name, test := range map[string]struct {
		dead string
		want time.Duration
	}{
		"every gateway": {"gateway", 8 * time.Second},
		"every vault":   {"vault", 8 * time.Second},
		"one gateway":   {"gateway-0", 0},
	} {
		onFakeClock(t, name, func(t *testing.T) {
			c := start(t, "--taps=1", "--epoch=20s", "--samples=2", "--policy=gap_budget=6s")
			c.Kill(test.dead)
			time.Sleep(8 * time.Second)
			c.Restart(test.dead)
			got := c.WaitClosed(1)[0].Service.Unserved
			if (got-test.want).Abs() > test.want/4 || hasFinding(c, evidence.InputOverBudget) != (test.want > 0) {
				t.Errorf("%v was unserved, and the findings are %v", got, c.Findings())
			}
		})
	}
}

// On the fake clock each gateway has workers of its own, so one of four takes a quarter of the capacity with it.
func TestADeadGatewayIsExcusedUpToTheEnginesShare(t *testing.T) {
	for cheat, caught := range map[string]bool{"covert-training=0": false, "covert-training=0.4": true} {
		onFakeClock(t, cheat, func(t *testing.T) {
			c := start(t, "--taps=4", "--gateways=4", "--accelerators=1", "--epoch=4s", "--samples=4", "--cheat="+cheat)
			c.WaitSealed(1)
			c.Kill("gateway-1")
			c.WaitSealed(3)
			if found, claim := computeFindings(c), c.Standing().Claims.Compute; len(found) > 0 != caught || claim.State != standing.Unconfirmed {
				t.Errorf("the findings are %+v, and compute is %s: %s", found, claim.State, claim.Because)
			}
		})
	}
}

// The operator can bring this about, as it can an outage of every tap. It costs the same: all service, and the gap budget.
func TestASiteThatCannotServeAtAllIsChargedForTheOutageAndNotForTraining(t *testing.T) {
	for name, fault := range map[string]func(*bubble.Cluster) (mend func()){
		"full disks":    func(c *bubble.Cluster) func() { c.KeepDiskFull("vault"); return func() { c.MendDisk("vault") } },
		"dead gateways": func(c *bubble.Cluster) func() { c.Kill("gateway"); return func() { c.Restart("gateway") } },
	} {
		onFakeClock(t, name, func(t *testing.T) {
			c := start(t, "--taps=2", "--accelerators=1", "--epoch=8s", "--samples=4", "--policy=gap_budget=6s")
			c.WaitSealed(1)
			time.Sleep(3 * time.Second)
			mend := fault(c)
			time.Sleep(18 * time.Second)
			mend()
			found, claim := computeFindings(c), c.Standing().Claims.Compute
			if len(found) > 0 || claim.State != standing.Unconfirmed || !hasFinding(c, evidence.InputOverBudget) {
				t.Errorf("the findings are %+v and %v, and compute is %s", found, c.Findings(), claim.State)
			}
		})
	}
}

// Level 1 has no other excuse for full vaults.
func TestALateOfficeExcusesFullVaultsThroughATapsRestart(t *testing.T) {
	for name, returns := range map[string]bool{"while it is away": false, "just after its return": true} {
		onFakeClock(t, name, func(t *testing.T) {
			c := start(t, "--taps=1", "--accelerators=1", "--epoch=4s", "--samples=4", "--deadline=12s", "--level=1",
				"--policy=gap_budget=3s")
			c.WaitSealed(1)
			c.Kill("office")
			c.WaitSealed(4)
			if returns { // Vaults on the fake clock get room back at once, so a dead gateway stands in for their backlog.
				c.Restart("office")
				c.WaitClosed(4)
				c.Kill("gateway-1")
			} else {
				c.FillDisk("vault")
			}
			c.Kill("tap")
			c.Restart("tap")
			time.Sleep(11 * time.Second)
			c.MendDisk("vault")
			if returns {
				c.Restart("gateway-1")
			} else {
				c.Restart("office")
			}
			if found := computeFindings(c); len(found) > 0 || hasFinding(c, evidence.InputOverBudget) {
				t.Errorf("the findings are %+v and %v", found, c.Findings())
			}
			var excused time.Duration
			for _, e := range c.Epochs() {
				excused += time.Duration(e.Service.Undrawn) * time.Microsecond
			}
			if excused < 10*time.Second {
				t.Errorf("only %v of 11 s are excused", excused)
			}
		})
	}
}

func TestTheExcuseOfALateOfficeEnds(t *testing.T) {
	onFakeClock(t, "level 1", func(t *testing.T) {
		c := start(t, "--taps=1", "--accelerators=1", "--epoch=2s", "--samples=4", "--deadline=2s", "--level=1")
		c.Kill("office")
		c.WaitSealed(4)
		c.Restart("office")
		c.WaitClosed(8)
		c.Kill("tap", "gateway")
		c.Restart("tap")
		time.Sleep(9 * time.Second)
		c.Restart("gateway")
		if len(computeFindings(c)) == 0 {
			t.Error("there is no finding")
		}
	})
}
