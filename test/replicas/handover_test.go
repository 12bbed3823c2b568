package replicas

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// With a minority of the replicas dead, a survivor that restarts has too few others to catch up from. If it was
// stopped cleanly, it must resume all the same, with no commitment lost (P1).
func TestABareMajorityResumesAfterEachCleanRestart(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 2})
		dead, survivors := c.replicas[:n/2], c.replicas[n/2:]
		tr := c.startTraffic()
		c.Kill(dead...)
		for _, name := range slices.Repeat(survivors, 2) {
			c.Stop(name)
			c.Restart(name)
			c.WaitReady(name)
			c.wantServing()
			c.waitEpochs(1)
		}
		tr.stop()
		c.wantAllKept(tr)
	})
}

// A replica that is stopped cleanly again while it is still starting must resume too. The third replica is paused,
// like a host that has lost power: it refuses no connection, so each attempt to reach it runs into a timeout.
func TestACleanRestartThatIsItselfInterruptedResumesBesideASilentReplica(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1})
		tr := c.startTraffic()
		c.Pause("replica-0")
		c.waitEpochs(1)
		c.Stop("replica-1")
		c.Restart("replica-1")
		bubble.Eventually(t, "replica-1 to be starting", func() bool {
			err := c.Ready("replica-1")
			return err == nil || strings.Contains(err.Error(), "catching up")
		})
		c.Stop("replica-1")
		c.Restart("replica-1")
		c.wantServing()
		c.Resume("replica-0")
		tr.stop()
		c.wantAllKept(tr)
	})
}

// A replica may trust its own disk only if that is exactly as its last clean stop left it (P1). With replica-0
// dead, only replica-1 and replica-2 have the latest records, so trusting an old disk of replica-1 would leave
// those records on one replica. replica-1 must wait until replica-0 is back, and its /readyz must say why.
func TestWithOneDeadADiskThatMayBeOldWaitsAndSaysWhy(t *testing.T) {
	t.Parallel()
	const name = "replica-1"
	for what, test := range map[string]struct {
		reason error
		long   bool
		spoil  func(c *testCluster, earlier *disktest.Disk)
	}{
		"a copy from an earlier clean stop": {handover.ErrVoid, false, func(c *testCluster, earlier *disktest.Disk) {
			c.Stop(name)
			c.Disk(name).Restore(earlier)
		}},
		"a copy of the lanes alone": {handover.ErrChanged, true, func(c *testCluster, earlier *disktest.Disk) {
			c.Stop(name)
			d, now := c.Disk(name), c.Files(name)
			d.Restore(earlier)
			for file := range c.Files(name) {
				if !strings.HasPrefix(file, "lanes/") {
					c.must(d.Remove(file))
				}
			}
			for file, content := range now {
				if !strings.HasPrefix(file, "lanes/") {
					c.must(d.Write(file, 0, content))
				}
			}
		}},
		"damage while stopped": {handover.ErrChanged, true, func(c *testCluster, _ *disktest.Disk) {
			c.Stop(name)
			c.flipBits(name)
		}},
		"a kill": {handover.ErrNoNote, true, func(c *testCluster, _ *disktest.Disk) { c.Kill(name) }},
	} {
		t.Run(what, func(t *testing.T) {
			if test.long {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) {
				c := start(t, shape{replicas: 3, taps: 1})
				tr := c.startTraffic()
				c.Kill("replica-0")
				c.Stop(name)
				earlier := c.Disk(name).Copy()
				c.Restart(name)
				c.wantServing()
				c.waitEpochs(1)

				test.spoil(c, earlier)
				c.Restart(name)
				c.waitReason(name, test.reason.Error())
				if answer := c.Post("tap-0", bubble.Request("Hello", 5, false)); answer.Whole() || answer.Receipt != "" {
					t.Errorf("a request was served: %s", answer.Response)
				}
				c.Restart("replica-0")
				c.wantServing()
				tr.stop()
				c.wantAllKept(tr)
			})
		})
	}
}

// Of four replicas, any two that keep running hold everything. So a third can come back from them, whatever the age of its disk.
func TestWithOneOfFourDeadAnotherComesBackFromACrashOrAnOldCopy(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 1}, "--vaults=3", "--samples=4", "--epoch=2s")
		restore := c.Backup("replica-0")
		heal := c.Isolate("replica-2")
		answers := c.Chat(3) // Of the two that keep running, only replica-1 is given these.
		c.Crash("replica-3")
		restore()
		heal()
		for _, name := range []string{"replica-0", "replica-1", "replica-2"} {
			c.Crash(name)
			c.Restart(name)
			c.WaitReady(name)
			c.wantServing()
		}
		c.WantClean()
		c.WantSealed(answers...)
	})
}

// Half are too few for a disk that shows a loss, and a second start must not make it pass for a sound one.
func TestWithOneOfFourDeadAnEmptyOrDamagedDiskWaitsThroughRestarts(t *testing.T) {
	longUnderRace(t)
	const name = "replica-0"
	for what, spoil := range map[string]func(*testCluster){
		"empty":   func(c *testCluster) { c.Wipe(name) },
		"damaged": func(c *testCluster) { c.flipBits(name) },
	} {
		t.Run(what, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				c := start(t, shape{replicas: 4, taps: 1}, "--vaults=3", "--samples=4", "--epoch=2s")
				answers := c.Chat(3)
				c.Kill("replica-3", name)
				spoil(c)
				for run := range 2 {
					c.Restart(name)
					if bubble.Within(6*time.Second, func() bool { return c.Ready(name) == nil }) {
						t.Fatalf("it has caught up from two replicas, after %d earlier starts", run)
					}
				}
				c.Restart("replica-3")
				c.WaitReady("replica")
				c.wantServing()
				c.WantSealed(answers...)
			})
		})
	}
}

// Each of two clean stops needs two witnesses that keep running, and with a third replica dead there is only one.
func TestWithOneOfFourDeadTwoOthersComeBackFromCleanStops(t *testing.T) {
	longUnderRace(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 1}, "--vaults=3", "--samples=4", "--epoch=2s")
		c.Kill("replica-3")
		answers := c.Chat(2)
		c.Stop("replica-0")
		c.Stop("replica-1")
		c.Restart("replica-0", "replica-1")
		c.WaitReady("replica-0", "replica-1")
		answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))

		c.Stop("replica-1", "replica-2") // at the same moment
		c.Restart("replica-1", "replica-2")
		c.WaitReady("replica-1", "replica-2")
		answers = append(answers, c.WaitAnswer("tap-0", bubble.Request("Hello", 5, false)))
		c.WantClean()
		c.WantSealed(answers...)
	})
}
