package replicas

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/test/bubble"
)

// These tests are about how the wait after a cold start ends.

// allBut names every node but some.
func (c *testCluster) allBut(absent ...string) []string {
	return slices.DeleteFunc(c.Names(), func(name string) bool { return slices.Contains(absent, name) })
}

// proposeOnce submits an accord's first amendment, and gives the replicas eight seconds.
func (c *testCluster) proposeOnce(change bubble.Change) error {
	m := &wire.Amendment{Number: 1, From: c.Progress().Sealed + 10, Terms: *c.Accord().Latest()}
	m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
	change(&m.Terms)
	m.Agree(c.Accord(), c.Secrets("operator").SigningKey())
	c.As("office-0").Sign(m)
	ctx, cancel := context.WithTimeout(c.t.Context(), 8*time.Second)
	defer cancel()
	return c.Ledger().Amend(ctx, m)
}

// The power fails while the replicas are pledged to a seal, which must be finished before any amendment can follow it.
func TestANewKeyForAnAwaitedNodeGetsPastASealThatWasHalfDecided(t *testing.T) {
	longUnderRace(t)
	for _, gone := range []string{"replica-3", "checker-2"} {
		t.Run(gone, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := startImpatient(t)
				answers := c.Chat(2)
				c.WaitClosed(1)
				heal := c.Isolate("office", "checker")
				c.waitReason("replica-0", "until an office or a checker answers")
				c.Crash(c.Names()...)
				heal()
				c.Wipe(gone)
				c.Restart(c.allBut(gone)...)
				c.refuseFor(15 * time.Second)

				terms := *c.Accord().Latest()
				terms.Nodes = slices.Clone(terms.Nodes)
				terms.Nodes[slices.IndexFunc(terms.Nodes, func(n wire.Node) bool { return n.Name == gone })].Key[0]++
				c.must(health.CheckReplicasToSpare(t.Context(), c.As("office-0"), terms))
				if err := c.proposeOnce(c.SetPolicy("samples=5")); err == nil || !strings.Contains(err.Error(), gone) {
					t.Fatalf("another amendment gives %v", err)
				}
				_, err := c.ForceAmend(c.NewKey(gone))
				c.must(err)
				c.Restart(gone)
				answers = append(answers, c.wantServiceSoon())
				c.WantClean()
				c.WantSealed(answers...)
			})
		})
	}
}

func TestAColdStartDoesNotWaitForAReplicaWhoseKeyIsWithdrawn(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t)
		c.WaitSealed(1)
		c.must(c.Ledger().Save(t.Context(), c.withdrawalOf("replica-3")))
		c.restartWithout("replica-3")
		c.wantServiceSoon()
		c.serveFor(10 * time.Second)
	})
}

// The checker is heard by three replicas, and dies before it reaches the fourth.
func TestAReplicaEndsItsWaitOnceAMajorityHas(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t)
		c.CutPort(c.Node("replica-3").Addr, "checker-2")
		c.restartWithout()
		c.wantServiceSoon()
		c.Kill("checker-2")
		c.WaitReady("replica-3")
		c.Kill("replica-0")
		c.serveFor(10 * time.Second)
	})
}

// The tap is releasing text without its slow disk. The empty replicas catch up from those that are already in doubt.
func TestEmptyDisksAreNotTakenForDisksThatLostRecords(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--replicas=6", "--taps=1", "--vaults=3", "--samples=2", "--epoch=1m", "--policy=probe=1000h")
		c.SlowDisk(200*time.Millisecond, "tap-0")
		stop := c.StartLoad(bubble.Load{Rate: 20})
		time.Sleep(3 * time.Second)
		lost := []string{"replica-4", "replica-5"}
		c.Crash(c.Names()...)
		answers := stop().Whole()
		c.MendDisk("tap-0")
		c.Wipe(lost...)
		c.Restart(c.allBut(lost...)...)
		c.waitAnswering("replica-0", "replica-1", "replica-2", "replica-3")
		c.Restart(lost...)
		c.WaitReady("replica")
		c.WaitClosed(1)
		c.WantSealed(answers...)
		c.wantNoRecordsLost("no disk went back")
	})
}

// The fourth replica's copy is two seconds later than the others', and lacks the answer too.
func TestRecordsThatALateReplicaBringsEndNoDoubtAboutTheLanesEnd(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=20s", "--policy=probe=1000h")
		time.Sleep(2 * time.Second)
		restore := c.backUpAll(c.allBut("replica-3")...)
		c.Chat(3)
		time.Sleep(time.Second)
		restoreFourth := c.backUpAll("replica-3")
		lost := c.receipt(0).Release
		c.Crash(c.Names()...)
		restore()
		restoreFourth()
		c.startThreeAfterAPowerCut()
		c.Restart("replica-3")
		c.wantServiceSoon()
		c.WaitClosed(1)
		if cause := c.causeOfComplaint(lost); cause != evidence.ReceiptUnproven {
			t.Errorf("a true receipt gives %v", cause)
		}
	})
}

// No test can put a process back. So a checker brings the bookmarks that the replicas would have made in a lost hour.
func TestReplicasThatHaveForgottenTheirOwnBookmarksAwaitAStoppedTapsRecords(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=2", "--vaults=3", "--samples=2", "--epoch=6s", "--policy=probe=1000h")
		lane := c.receipt(0).Release.Lane
		time.Sleep(2 * time.Second)
		c.Kill("tap-0")
		for _, name := range c.Names("replica") {
			lost := (&recovery.Bookmark{Count: uint64(time.Hour)}).Sign(c.Accord(), c.Secrets(name).Signing)
			_, _ = quorum.New(c.As("checker-0")).Pinned(name).Remind(t.Context(), wire.Reminder{}, &pb.Reminder{Bookmark: lost})
		}
		c.WaitSealed(c.Progress().Sealed + 3)
		seal, err := c.Ledger().Seal(t.Context(), c.Progress().Sealed)
		c.must(err)
		if e := seal.Seal.Entry(lane); e == nil || e.Closed {
			t.Error("the lane is closed, though its tap may have more records")
		}
		c.Restart("tap-0")
		c.wantServiceSoon()
		c.WantClean()
	})
}

// The parties keep their copies of the accord, and follow the runbook.
func TestARestoredSiteTakesAnAmendmentAgainThatItsPartiesHaveFetched(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=4s", "--policy=probe=1000h")
		c.WaitClosed(1)
		restore := c.backUpAll(c.Names()...)
		from := c.Amend(c.SetPolicy("samples=5"))
		restore()
		c.BackupAccord()(c.Names()...)
		c.Restart(c.Names()...)
		bubble.Eventually(t, "the office to enact it again", func() bool {
			return ledger.New(c.As("office-0")).Amend(t.Context(), c.Accord().LastAmendment()) == nil
		})
		c.WaitClosed(from)
	})
}

// Ledger time falls behind on slow disks, and is all that a new process would know of the epoch.
func TestReplicasThatRestartAfterASlowSpellKnowTheEpochsAge(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := unwatched(t, "--taps=1", "--vaults=3", "--samples=2", "--epoch=40s", "--policy=probe=1000h")
		began := time.Now()
		c.SlowDisk(500*time.Millisecond, "replica")
		time.Sleep(32 * time.Second)
		c.MendDisk("replica")
		for _, name := range c.Names("replica") {
			c.Restart(name)
			c.WaitReady(name)
		}
		c.WaitSealed(1)
		if took := time.Since(began); took > 43*time.Second {
			t.Errorf("an epoch of %v was sealed after %v", c.Epochs()[0].Length, took)
		}
	})
}

// The other checker may remember a rival of that seal.
func TestGivingUpOneOfTwoAwaitedNodesFinishesNoSeal(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t)
		c.WaitClosed(1)
		heal := c.Isolate("office", "checker")
		c.waitReason("replica-0", "until an office or a checker answers")
		c.Crash(c.Names()...)
		heal()
		c.Restart(c.allBut("checker-1", "checker-2")...)
		c.waitAnswering()
		sealed := c.Progress().Sealed
		if err := c.proposeOnce(c.NewKey("checker-2")); err == nil || c.Progress().Sealed > sealed {
			t.Fatalf("the amendment gives %v, and epoch %d is sealed", err, c.Progress().Sealed)
		}
		c.Restart("checker-1")
		c.waitReason("replica-0", "hear from checker-2:")
		_, err := c.ForceAmend(c.NewKey("checker-2"))
		c.must(err)
		c.Restart("checker-2")
		c.wantServiceSoon()
	})
}

func TestAReplicaAndACheckerThatAreGoneCanBeReplacedInTurnBehindAHalfDecidedSeal(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := startImpatient(t)
		c.WaitClosed(1)
		heal := c.Isolate("office", "checker")
		c.waitReason("replica-0", "until an office or a checker answers")
		c.Crash(c.Names()...)
		heal()
		c.Restart(c.allBut("replica-3", "checker-2")...)
		c.waitAnswering("replica-0", "replica-1", "replica-2")
		_ = c.proposeOnce(c.NewKey("replica-3"))
		_ = c.proposeOnce(c.NewKey("checker-2")) // With that the seal can be finished.
		for _, gone := range []string{"replica-3", "checker-2"} {
			_, err := c.ForceAmend(c.NewKey(gone))
			c.must(err)
			c.Restart(gone)
		}
		c.wantServiceSoon()
	})
}
