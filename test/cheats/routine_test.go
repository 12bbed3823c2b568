package cheats

import (
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Taps credit the epoch before a higher rate at that rate. The account must neither blame that nor hide training in it.
func TestTheEpochBeforeAHigherRateIsJudgedAtItsOwn(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1", "--accelerators=2", "--epoch=4s", "--samples=10", "--cheat=covert-training=0.2")
		c.WaitSealed(1)
		from := c.Amend(func(terms *wire.Terms) {
			terms.Policy.Compute.Accelerators, terms.Policy.Compute.Rate = 1, 2*terms.Policy.Compute.Rate
		})
		c.WaitClosed(from - 1)
		missing := -1.0
		for _, account := range standing.ComputeAccounts(c.Accord(), c.Reading().Epochs) {
			if account.LastEpoch == from-1 {
				missing = account.Missing
			}
		}
		if missing < 0.15 || missing > 0.3 {
			t.Errorf("%.2f of epoch %d is missing, and 0.2 went to training", missing, from-1)
		}
	})
}

func TestADrainingGatewayGoesOnWithIdleWork(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1", "--gateways=1", "--accelerators=1", "--epoch=4s", "--samples=10", "--pace=5",
			"--node-flag=gateway=--drain=1m")
		c.WaitSealed(1)
		var streaming sync.WaitGroup
		defer streaming.Wait()
		streaming.Go(func() {
			c.Post("tap-0", `{"model":"nano","stream":true,"max_tokens":60,"ignore_eos":true,`+
				`"messages":[{"role":"user","content":"Hello"}]}`)
		})
		time.Sleep(time.Second)
		during := c.Progress().Sealed + 2
		c.Stop("gateway-0")
		if earned := c.WaitClosed(during)[during-1].Service.IdleCredit; earned < 3_500_000 {
			t.Errorf("idle work earned %d µs in an epoch of 4 s", earned)
		}
	})
}

// Under an accord that declares no share. The next test has the others.
func TestVaultsThatAnAbsentOfficeFilledGiveNoFindingOfCompute(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	bubble.Test(t, func(t *testing.T) {
		c := start(t, "--taps=1", "--accelerators=1", "--epoch=4s", "--samples=10", "--policy=compute.engine_percent=0")
		c.WaitSealed(1)
		c.Kill("office")
		c.FillDisk("vault")
		time.Sleep(9 * time.Second)
		c.MendDisk("vault")
		c.Restart("office")
		c.WaitClosed(4)
		if found := standing.ComputeFindings(c.Accord(), c.Reading().Epochs); len(found) > 0 {
			t.Error("an honest operator has a finding: " + found[0].Detail())
		}
	})
}

// An operator can fill its vaults at will, so at level 1, only late draws excuse that beyond the share that is declared.
func TestFullVaultsExcuseMoreThanTheDeclaredShareOnlyWhileDrawsAreLate(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	for name, test := range map[string]struct {
		term string
		late bool
	}{
		"late":                  {"engine_percent=35", true},
		"in time":               {"engine_percent=35", false},
		"late, on old terms":    {"serving_percent=1", true},
		"in time, on old terms": {"serving_percent=1", false},
	} {
		t.Run(name, func(t *testing.T) {
			late := test.late
			bubble.Test(t, func(t *testing.T) {
				c := start(t, "--taps=1", "--accelerators=1", "--epoch=2s", "--samples=10", "--policy=compute."+test.term, "--level=1")
				c.WaitSealed(1)
				if late {
					c.Kill("office")
					c.WaitSealed(3)
				}
				c.FillDisk("vault")
				time.Sleep(7 * time.Second)
				c.MendDisk("vault")
				if late {
					c.Restart("office")
				}
				c.WaitClosed(c.Progress().Sealed + 1)
				if found := standing.ComputeFindings(c.Accord(), c.Reading().Epochs); len(found) == 0 != late {
					t.Errorf("the findings are %+v", found)
				}
			})
		})
	}
}
