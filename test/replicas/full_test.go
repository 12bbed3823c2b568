package replicas

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
)

// reserve is the free space below which a replica with a small disk calls itself full.
const reserve = 32 << 20

// leaveFree fills the replicas' disks with a foreign file, until each has about that many bytes free.
func (c *testCluster) leaveFree(bytes int) {
	for _, n := range c.Nodes("replica") {
		var disk syscall.Statfs_t
		c.must(syscall.Statfs(n.Data, &disk))
		c.must(os.WriteFile(filepath.Join(n.Data, "filler"), make([]byte, int(disk.Bavail)*int(disk.Bsize)-bytes), 0o600))
	}
}

// waitFull waits until every replica says that its disk is full.
func (c *testCluster) waitFull() {
	harness.Eventually(c.t, "every replica to be full", func() bool {
		return !slices.ContainsFunc(c.replicas, func(name string) bool { return c.Metric(name, "lanes_disk_full") != 1 })
	})
}

// wantNoBlameForAFullDisk checks that the vaults, the taps and the office were not called late.
func (c *testCluster) wantNoBlameForAFullDisk() {
	for _, f := range c.Findings() {
		if f.Subject == "vaults" || f.Subject == "taps" || f.Subject == "office-0" {
			c.t.Errorf("the replicas were full, yet there is the finding %+v", f)
		}
	}
}

// Full disks must not deadlock the audit or get anyone blamed (P3, P7). Openings pile up while there are too few
// checkers for a verdict, until every replica is full. Nobody makes room, so once checkers return, the full
// replicas must accept their votes and free the openings.
func TestReplicasThatAreFullOfOpeningsResumeByThemselves(t *testing.T) {
	harness.NeedIsolation(t)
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
			t.Parallel()
			c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--policy=grace=2s")
			c.Kill("checker-1", "checker-2")
			c.leaveFree(reserve + 6<<20)
			tr := c.startTraffic()
			prompt := strings.Repeat("a long prompt ", 4000)
			harness.Eventually(t, "a refusal for lack of space", func() bool {
				answer := harness.Post(c.Links[0], harness.Request(prompt, 1000, false))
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
	}
}

// Every challenge gets its verdict (P3) even if the openings of one epoch are more than the replicas' disks can
// hold at once.
func TestAnEpochThatDoesNotFitIsAuditedInParts(t *testing.T) {
	harness.NeedIsolation(t)
	t.Parallel()
	c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--epoch=10s", "--samples=200")
	c.Stop("office-0")
	c.waitEpochs(1)
	answers := make([]harness.Answer, 32)
	var clients sync.WaitGroup
	for client := range 4 {
		clients.Go(func() {
			for i := client; i < len(answers); i += 4 {
				answers[i] = harness.Post(c.Links[0], harness.Request(fmt.Sprint(i, strings.Repeat("a", 2<<20)), 20, false))
			}
		})
	}
	clients.Wait()
	c.leaveFree(reserve + 6<<20) // 26 MiB for the oldest epoch, and afterwards room for the bundles, which stay
	c.Restart("office-0")

	c.WantClean()
	c.WantSealed(answers...)
	c.wantServing()
	c.wantNoBlameForAFullDisk()
	if log, _ := os.ReadFile(c.Node("replica-0").Log); !strings.Contains(string(log), "deleting openings that are no longer needed") {
		t.Error("the openings fitted, so this showed nothing")
	}
}

// Replicas that started at different times must still make room at the same time. If each swept by its own clock,
// the vaults' next attempt would refill it before the others had swept, and no opening would reach a majority.
// Nor may rival openings each take the room on a different replica.
func TestReplicasThatStartedApartMakeRoomTogether(t *testing.T) {
	harness.NeedIsolation(t)
	t.Parallel()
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
	var answers []harness.Answer
	for i := range 10 {
		answers = append(answers, harness.Post(c.Links[0], harness.Request(fmt.Sprint(i, strings.Repeat("a", 8e6)), 20, false)))
	}
	c.leaveFree(reserve * 3 / 4) // room for one opening of the oldest epoch at a time
	c.Restart("office-0")

	c.WantClean()
	c.WantSealed(answers...)
}

// A reveal is not missed if it is the replicas that cannot store it (P7). The test leaves them enough room to keep
// ledger time but none for an opening, and lets the deadline pass.
func TestNoRevealIsMissedWhileTheReplicasHaveNoRoomForIt(t *testing.T) {
	harness.NeedIsolation(t)
	t.Parallel()
	c := start(t, shape{replicas: 3, taps: 1, smallDisks: true}, "--policy=deadline=10s", "--policy=overdue=10s")
	tr := c.startTraffic()
	var vaults []string
	for _, n := range c.Nodes("vault") {
		vaults = append(vaults, n.Name)
	}
	c.Pause(vaults...)
	harness.Eventually(t, "a draw that waits for openings", func() bool {
		return c.Metric("replica-0", "replica_drawn_epoch") > c.Metric("replica-0", "replica_settled_epoch")
	})
	c.leaveFree(reserve / 4)
	c.waitFull()
	c.Resume(vaults...)
	ledgerTime := func() float64 { return c.Metric("replica-0", "replica_ledger_time_seconds") }
	until := ledgerTime() + 22
	harness.Eventually(t, "the deadline to pass, and then the time until reveals are overdue", func() bool { return ledgerTime() > until })
	if c.Metric("replica-0", "replica_drawn_epoch") == c.Metric("replica-0", "replica_settled_epoch") {
		t.Error("the epoch was settled, though there was no room for its openings")
	}

	for _, n := range c.Nodes("replica") {
		c.must(os.Remove(filepath.Join(n.Data, "filler")))
	}
	c.wantServing()
	tr.stop()
	c.wantAllKept(tr)
	c.wantNoBlameForAFullDisk()
}

// A replica that is stopped cleanly on a disk that another program has filled must still be able to record
// the stop. Otherwise, with one of three dead, restarting it would end service until the dead one returned.
func TestWithOneReplicaDeadAnotherIsRestartedOnAFullDisk(t *testing.T) {
	harness.NeedIsolation(t)
	t.Parallel()
	c := start(t, shape{replicas: 3, taps: 1, smallDisks: true})
	tr := c.startTraffic()
	c.waitEpochs(1)
	c.Kill("replica-0")
	makeRoom := c.fill("replica-1")
	c.Stop("replica-1")
	c.Restart("replica-1")
	makeRoom()
	c.wantServing()
	c.waitEpochs(1)
	tr.stop()
	c.wantAllKept(tr)
}

// A replica whose writes failed on a full disk must resume once there is room, with no commitment lost (P1). It
// cannot catch up from a majority of the others here, because one of those two is dead.
func TestWithOneReplicaDeadAnotherOutlivesAFullDisk(t *testing.T) {
	harness.NeedIsolation(t)
	t.Parallel()
	c := start(t, shape{replicas: 3, taps: 2, smallDisks: true})
	tr := c.startTraffic()
	c.waitEpochs(2)
	victim := c.Node("replica-1")
	c.Kill("replica-0")
	for range 2 {
		var fillers []string
		harness.Eventually(t, "a write of the lanes to fail", func() bool {
			// The replica may free something meanwhile, so keep taking every byte.
			fillers = append(fillers, filepath.Join(victim.Data, fmt.Sprint("filler-", len(fillers))))
			if err := os.WriteFile(fillers[len(fillers)-1], make([]byte, 256<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("filling the disk: %v", err)
			}
			why := fmt.Sprint(cluster.Ready(t.Context(), victim.Monitor))
			return strings.Contains(why, lanes.ErrCatchingUp.Error()) && strings.Contains(why, syscall.ENOSPC.Error())
		})
		c.wantRefusals()
		for _, filler := range fillers {
			c.must(os.Remove(filler))
		}
		c.wantServing()
		c.waitEpochs(2)
	}
	tr.stop()
	c.wantAllKept(tr)
	c.wantNoGap()
	c.Kill(victim.Name)
	if result := c.fsck(victim.Name); result.Exit != 0 {
		t.Errorf("fsck after the repair: %+v", result)
	}
}
