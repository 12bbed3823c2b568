package replicas

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestTapsGiveBackTheRecordsThatRestoredReplicasLack(t *testing.T) {
	longUnderRace(t)
	for name, test := range map[string]struct {
		lanes   int           // that the tap opens after the copy
		crashes bool          // with the replicas
		late    time.Duration // by which it then starts after them
	}{
		"it keeps running":             {},
		"it loses power too":           {crashes: true},
		"its lanes were never claimed": {lanes: 2, crashes: true},
		"it is away for two seals":     {crashes: true, late: 45 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=20s")
				time.Sleep(2 * time.Second)
				restore := c.backUpAll("replica")
				answers := c.Chat(4)
				for range test.lanes {
					c.Restart("tap-0")
					answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
				}
				time.Sleep(2 * time.Second)
				restore()
				if test.crashes {
					time.Sleep(2 * time.Second) // for its last sync
					c.Crash("tap-0")
				}
				c.Restart("replica")
				time.Sleep(test.late)
				for _, a := range answers {
					if r, _ := evidence.ParseReceipt(a.Receipt); test.late > 0 && a.Tap == "tap-0" {
						found, err := c.Ledger().Pinned("replica-0").Releases(t.Context(), []wire.Release{r.Release})
						if err == nil && found[0].State == ledger.Missing {
							t.Error("a true receipt reads as missing while its tap is awaited")
						}
					}
				}
				if test.crashes {
					c.Restart("tap-0")
				}
				answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
				c.Settle()
				c.WantSealed(answers...)
				c.wantNoFinding("nothing is lost", func(f *evidence.Finding) bool { return f.Cause == evidence.RecordsLost })
			})
		})
	}
}

func TestNoEpochIsSealedAgainWhileTheOneNodeThatRemembersIsAway(t *testing.T) {
	longUnderRace(t)
	for _, keeper := range []string{"office-0", "checker-2", "vault-0", "tap-1"} {
		t.Run(keeper, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=4s")
				c.AllowHalt()
				c.WaitSealed(1)
				time.Sleep(2 * time.Second)
				rest := slices.DeleteFunc(c.Names(), func(name string) bool { return name == keeper })
				restore := c.backUpAll(rest...)
				c.WaitSealed(2)
				time.Sleep(3 * time.Second)
				c.Kill(keeper)
				restore()
				c.Restart(rest...)
				c.waitAnswering()
				c.refuseFor(3 * time.Second)
				if bubble.Within(12*time.Second, func() bool { return c.Progress().Published > 1 }) {
					t.Fatal("epoch 2 has a second root")
				}
				c.Restart(keeper)
				c.waitReason("replica-0", "went back in time")
			})
		})
	}
}

func TestANodeThatStartsEmptyEndsTheWaitAfterAPowerCut(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=2s")
		c.WaitSealed(2)
		c.Crash(c.Names()...)
		c.Wipe("checker-2")
		c.Restart(slices.DeleteFunc(c.Names(), func(name string) bool { return name == "checker-2" })...)
		c.waitReason("replica-0", "hear from checker-2:")
		c.Restart("checker-2")
		c.WaitSealed(4)
	})
}

func TestANodeThatStartsEmptyBesideASecondGenesisDoesNotStopTheOriginalDisks(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--epoch=1h")
		c.AllowHalt()
		c.Chat(2)
		time.Sleep(2 * time.Second)
		c.Kill(c.Names()...)
		restore := c.backUpAll("replica")
		c.WipeToGenesis("replica")
		c.Wipe("checker-2")
		c.Restart("replica", "checker-2")
		time.Sleep(6 * time.Second)
		restore()
		c.Restart(c.Names()...)
		time.Sleep(5 * time.Second)
		c.must(c.Ready("replica-0"))
		c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false))
	})
}

func TestVotesThatRestoredReplicasLackAreCastAgain(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=4", "--epoch=15s")
		c.Chat(3)
		c.Pause("replayer")
		bubble.Eventually(t, "the reveals", func() bool { return c.Progress().Settled == 1 })
		time.Sleep(time.Second)
		restore := c.backUpAll("replica")
		c.Resume("replayer")
		c.WaitClosed(1)
		restore()
		c.Restart("replica")
		c.WaitReady("replica")
		bubble.Eventually(t, "the verdicts again", func() bool { return c.Progress().Frozen >= 1 })
	})
}

func TestAReplicaStartsOnSlowDisksWhateverTheBacklog(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=200ms", "--policy=overdue=10m")
		c.Kill("replayer-1", "replayer-2")
		stop := c.StartLoad(bubble.Load{Rate: 20})
		for epoch := uint64(50); epoch <= 400; epoch += 50 {
			c.WaitSealed(epoch)
		}
		stop()
		c.SlowDisk(300*time.Millisecond, "replica")
		c.Restart("replica-3")
		if !bubble.Within(time.Minute, func() bool { return c.Ready("replica-3") == nil }) {
			t.Error(c.Ready("replica-3"))
		}
	})
}
