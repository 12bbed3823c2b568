package replicas

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// reserve is the free space below which a replica with a small disk calls itself full.
const reserve = 32 << 20

// waitFull waits until every replica says that its disk is full.
func (c *testCluster) waitFull() {
	bubble.Eventually(c.t, "every replica to be full", func() bool {
		return !slices.ContainsFunc(c.replicas, func(name string) bool { return c.Metric(name, "lanes_disk_full") != 1 })
	})
}

// wantNoBlameForAFullDisk checks that the vaults, the taps and the office were not called late.
func (c *testCluster) wantNoBlameForAFullDisk() {
	c.wantNoFinding("the replicas were full", func(f *evidence.Finding) bool {
		return slices.Contains([]string{"vaults", "taps", "office-0"}, f.Subject)
	})
}

// Full disks must not deadlock the audit or get anyone blamed (P3, P7). Openings pile up while there are too few
// checkers for a verdict, until every replica is full. Nobody makes room, so once checkers return, the full
// replicas must accept their votes and free the openings.
func TestReplicasThatAreFullOfOpeningsResumeByThemselves(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, test := range map[string]struct {
		restart   bool
		returning []string
	}{
		"both checkers return":     {false, []string{"checker-1", "checker-2"}},
		"restarted while full":     {true, []string{"checker-1", "checker-2"}},
		"one checker stays absent": {false, []string{"checker-1"}}, // so the grace period must pass on full disks
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--policy=grace=2s")
				c.Kill("checker-1", "checker-2")
				c.leaveFree(reserve+6<<20, "replica")
				tr := c.startTraffic()
				prompt := strings.Repeat("a long prompt ", 4000)
				bubble.Eventually(t, "a refusal for lack of space", func() bool {
					answer := c.Post("tap-0", bubble.Request(prompt, 1000, false))
					return !answer.Whole() && c.Metric("replica-0", "lanes_disk_full") == 1
				})
				c.waitFull()
				if test.restart {
					c.Kill(c.replicas...)
					c.Restart(c.replicas...)
					c.waitFull()
				}
				c.wantRefusals()

				c.Restart(test.returning...)
				c.wantServing()
				tr.stop()
				c.wantAllKept(tr)
				c.wantNoGap()
				c.wantNoBlameForAFullDisk()
			})
		})
	}
}

// Every challenge gets its verdict (P3) even if the openings of one epoch are more than the replicas' disks can
// hold at once.
func TestAnEpochThatDoesNotFitIsAuditedInParts(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--epoch=10s", "--samples=200")
		c.Stop("office-0")
		c.waitEpochs(1)
		answers := make([]bubble.Answer, 32)
		var clients sync.WaitGroup
		for client := range 4 {
			clients.Go(func() {
				for i := client; i < len(answers); i += 4 {
					answers[i] = c.Post("tap-0", bubble.Request(fmt.Sprint(i, strings.Repeat("a", 2<<20-1000)), 20, false)) // 2 MiB in an opening
				}
			})
		}
		clients.Wait()
		c.leaveFree(reserve+6<<20, "replica") // 26 MiB for the oldest epoch, and afterwards room for the bundles, which stay
		c.Restart("office-0")

		c.WantClean()
		c.WantSealed(answers...)
		c.wantServing()
		c.wantNoBlameForAFullDisk()
		if !strings.Contains(c.Log("replica-0"), "deleting openings that are no longer needed") {
			t.Error("the openings fitted, so this showed nothing")
		}
	})
}

// Replicas that started at different times must still make room at the same time. If each swept by its own clock,
// the vaults' next attempt would refill it before the others had swept, and no opening would reach a majority.
// Nor may rival openings each take the room on a different replica.
func TestReplicasThatStartedApartMakeRoomTogether(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--epoch=10s", "--samples=200")
		c.Stop("office-0")
		// Spread the replicas' starts evenly over the two seconds between sweeps.
		const between = 2 * time.Second
		first := time.Now()
		for i, name := range c.replicas {
			c.Stop(name)
			time.Sleep((between + time.Duration(i)*between/3 - time.Since(first)%between) % between)
			c.Restart(name)
			c.WaitReady(name)
		}
		c.wantServing()
		c.waitEpochs(1)
		var answers []bubble.Answer
		for i := range 10 {
			key := fmt.Sprint("client-", i) // One client may not have so much of the room.
			answers = append(answers, c.PostAs(key, "tap-0", bubble.Request(fmt.Sprint(i, strings.Repeat("a", 8e6)), 20, false)))
		}
		c.leaveFree(reserve*3/4, "replica") // room for one opening of the oldest epoch at a time
		c.Restart("office-0")

		c.WantClean()
		c.WantSealed(answers...)
	})
}

// A reveal is not missed if it is the replicas that cannot store it (P7). The test leaves them enough room to keep
// ledger time but none for an opening, and lets the deadline pass.
func TestNoRevealIsMissedWhileTheReplicasHaveNoRoomForIt(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--policy=deadline=10s", "--policy=overdue=10s")
		tr := c.startTraffic()
		c.Pause("vault")
		bubble.Eventually(t, "a draw that waits for openings", func() bool {
			return c.Metric("replica-0", "replica_drawn_epoch") > c.Metric("replica-0", "replica_settled_epoch")
		})
		c.leaveFree(reserve/4, "replica")
		c.waitFull()
		c.Resume("vault")
		ledgerTime := func() float64 { return c.Metric("replica-0", "replica_ledger_time_seconds") }
		until := ledgerTime() + 22
		bubble.Eventually(t, "the deadline to pass, and then the time until reveals are overdue", func() bool { return ledgerTime() > until })
		if c.Metric("replica-0", "replica_drawn_epoch") == c.Metric("replica-0", "replica_settled_epoch") {
			t.Error("the epoch was settled, though there was no room for its openings")
		}

		c.makeRoom("replica")
		c.wantServing()
		tr.stop()
		c.wantAllKept(tr)
		c.wantNoBlameForAFullDisk()
	})
}

// A replica that is stopped cleanly on a disk that another program has filled must still be able to record
// the stop. Otherwise, with one of three dead, restarting it would end service until the dead one returned.
func TestWithOneReplicaDeadAnotherIsRestartedOnAFullDisk(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true})
		tr := c.startTraffic()
		c.waitEpochs(1)
		c.Kill("replica-0")
		c.leaveFree(0, "replica-1")
		c.Stop("replica-1")
		c.Restart("replica-1")
		c.makeRoom("replica-1")
		c.wantServing()
		c.waitEpochs(1)
		tr.stop()
		c.wantAllKept(tr)
	})
}

// A replica whose writes failed on a full disk must resume once there is room, with no commitment lost (P1). It
// cannot catch up from a majority of the others here, because one of those two is dead.
func TestWithOneReplicaDeadAnotherOutlivesAFullDisk(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 2, smallDisks: true})
		tr := c.startTraffic()
		c.waitEpochs(2)
		const victim = "replica-1"
		c.Kill("replica-0")
		for range 2 {
			bubble.Eventually(t, "a write of the lanes to fail", func() bool {
				c.leaveFree(0, victim) // again, since the replica may free something meanwhile
				why := fmt.Sprint(c.Ready(victim))
				return strings.Contains(why, lanes.ErrCatchingUp.Error()) && strings.Contains(why, syscall.ENOSPC.Error())
			})
			c.wantRefusals()
			c.makeRoom(victim)
			c.wantServing()
			c.waitEpochs(2)
		}
		tr.stop()
		c.wantAllKept(tr)
		c.wantNoGap()
		c.Kill(victim)
		if err := c.fsck(victim); err != nil {
			t.Errorf("fsck after the repair: %v", err)
		}
	})
}

// A replica that is nearly full still takes part in the ledger, so it could look well. The status and its /readyz must
// both report it.
func TestStatusShowsAReplicaThatHasOnlyItsReserveLeft(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true})
		const victim = "replica-1"
		shows := func(state health.State) bool {
			return slices.ContainsFunc(c.Status(), func(l health.Line) bool { return l.Name == victim && l.State == state })
		}
		c.leaveFree(24<<20, victim) // its ledger goes on
		bubble.Eventually(t, "the status to show it, and the replica to say why", func() bool {
			return strings.Contains(fmt.Sprint(c.Ready(victim)), "the disk is full") && shows(health.NotReady)
		})
		c.makeRoom(victim)
		bubble.Eventually(t, "the replica to be well", func() bool { return shows(health.OK) })
	})
}

// Two checkers make a verdict, so full replicas must not wait for the third. Nor is it called absent for openings that it could not get.
func TestAnEpochThatDoesNotFitIsAuditedWithOneCheckerDown(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--vaults=3", "--epoch=5s", "--samples=30", "--policy=grace=2s", "--policy=probe=1000h")
		c.Stop("office-0", "checker-2")
		var answers []bubble.Answer
		for i := range 6 {
			answers = append(answers, c.Post("tap-0", bubble.Request(fmt.Sprint(i, strings.Repeat("a", 1<<20)), 5, false)))
		}
		c.leaveFree(reserve*3/8+3<<20, "replica")
		c.Restart("office-0")

		c.WantClean()
		c.makeRoom("replica")
		c.WantSealed(answers...)
		if !strings.Contains(c.Log("replica-0"), "deleting openings that are no longer needed") {
			t.Error("the openings fitted, so this showed nothing")
		}
		c.wantNoFinding("its openings were deleted", func(f *evidence.Finding) bool { return f.Cause == evidence.CheckerAbsent && f.Epoch == 1 })
	})
}

// The runbook has the parties replace the key and the host of a replica that is named so.
func TestAFullReplicaNamesNoLiar(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 1, smallDisks: true}, "--vaults=3")
		stop := c.StartLoad(bubble.Load{Rate: 5})
		c.leaveFree(4<<20, "replica-3")
		time.Sleep(6 * time.Second)
		stop()
		if log := c.Log("replica-3"); strings.Contains(log, "refusing to endorse") || !strings.Contains(log, "cannot check a proposal") {
			t.Errorf("the full replica says:\n%s", log)
		}
	})
}
