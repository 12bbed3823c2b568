package replicas

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
)

// These tests are about one rule: nothing is shown or confirmed until a node outside the replicas could give it back.

// The offices' and checkers' disks hang, so they hold the pledges, and can sync no copy.
func TestNoRootOrAmendmentIsShownUntilAnOfficeOrACheckerHasItOnItsDisk(t *testing.T) {
	longUnderRace(t)
	for name, shows := range map[string]func(*testCluster) bool{
		"a root": func(c *testCluster) bool {
			bubble.Eventually(c.t, "the seal", func() bool { return c.Metric("replica-0", "replica_published_epoch") >= 2 })
			_, err := c.Ledger().Seal(c.t.Context(), 2)
			return err == nil
		},
		"an amendment": func(c *testCluster) bool {
			_, err := c.ForceAmend(c.SetPolicy("samples=5"))
			c.must(err) // Nodes pass on what both parties have signed, so it spreads before it is confirmed.
			return c.Ledger().CatchUp(c.t.Context()) == nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=8s", "--policy=probe=1000h")
				c.WaitClosed(1)
				time.Sleep(2 * time.Second)
				c.HangDisk("office", "checker")
				if shows(c) {
					t.Error("it is shown")
				}
				c.MendDisk("office", "checker")
				c.WaitClosed(2)
			})
		})
	}
}

// Every node loses power in the moment in which the root is shown, and only the offices and the checkers keep their disks.
func TestAnEpochWhoseRootWasJustShownGetsNoOther(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=6s", "--policy=probe=1000h")
		c.AllowHalt()
		c.WaitClosed(1)
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica", "tap", "vault")
		c.SlowDisk(50*time.Millisecond, "office", "checker")
		for {
			if _, err := c.Ledger().Seal(t.Context(), 2); err == nil {
				break
			}
			time.Sleep(2 * time.Millisecond)
		}
		c.Crash(c.Names()...)
		restore()
		c.Restart(c.Names()...)
		c.wantSilentUntilStopped()
	})
}

func TestARestoreChangesNoBundle(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=30s", "--policy=grace=1s")
		c.Chat(3)
		c.Pause("replayer")
		bubble.Eventually(t, "the reveals", func() bool { return c.Progress().Settled == 1 })
		time.Sleep(time.Second)
		restore := c.backUpAll("replica")
		c.Resume("replayer-0", "replayer-1") // so that a second bundle would have more votes
		bubble.Eventually(t, "the bundle", func() bool { return c.Progress().Frozen >= 1 })
		first := c.Epochs()[0].Bundle
		restore()
		c.Resume("replayer-2")
		c.Restart("replica")
		c.WaitReady("replica")
		bubble.Eventually(t, "the bundle again", func() bool { return c.Progress().Frozen >= 1 })
		if second := c.Epochs()[0].Bundle; second != first {
			t.Errorf("the bundle's hash was %v, and is %v", first, second)
		}
		c.Bundle(1)
		c.WantClean()
	})
}

// The withdrawal's only copies are with the office and one checker, which are late.
func TestAWithdrawnKeyGetsNoLeaseFromRestoredReplicas(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--epoch=1h", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll("replica")
		c.Kill("checker-1", "checker-2")
		w := &evidence.Withdrawal{Node: "tap-0", NodeKey: c.Node("tap-0").Key}
		wire.Sign(c.Accord(), w, evidence.Operator, c.Secrets("operator").SigningKey())
		c.must(c.Ledger().Save(t.Context(), w))
		c.Kill("office", "checker")
		restore()
		c.Restart("replica", "checker-1", "checker-2")
		c.waitAnswering()
		wantNoLease := func() {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			if quorum.New(c.As("tap-0")).Leases(ctx, func(wire.Leases) bool { return false }) == nil {
				t.Fatal("the key has new leases")
			}
			c.refuseFor(3 * time.Second)
		}
		wantNoLease()
		c.Restart("office", "checker-0")
		c.WaitAnswer("tap-1", greeting)
		wantNoLease()
	})
}

func TestReplicasThatRestartWhileTheInspectionIsCutOffStillGiveATapItsLane(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=30s", "--policy=probe=1000h")
		c.WaitClosed(1)
		time.Sleep(3 * time.Second)
		c.Isolate("office", "checker")
		for _, name := range c.Names("replica") {
			c.Restart(name)
			c.WaitReady(name)
		}
		c.Restart("tap")
		c.wantServiceSoon()
	})
}
