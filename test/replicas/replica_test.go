package replicas

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// A fault is something that happens to one replica. The function that it returns ends the fault, but repairs
// nothing: the replica must do that itself.
type fault func(c *testCluster, name string) (end func())

func killed(c *testCluster, name string) func() {
	c.Kill(name)
	return func() { c.Restart(name) }
}

func paused(c *testCluster, name string) func() {
	c.Pause(name)
	return func() { c.Resume(name) }
}

func wiped(c *testCluster, name string) func() {
	c.Wipe(name)
	return func() { c.Restart(name) }
}

// restored kills a replica, and replaces its folder with a copy that is two epochs old.
func restored(c *testCluster, name string) func() {
	restore := c.Backup(name)
	c.waitEpochs(2)
	c.Kill(name)
	restore()
	return func() { c.Restart(name) }
}

func flippedAtRest(c *testCluster, name string) func() {
	c.Kill(name)
	c.flipBits(name)
	return func() { c.Restart(name) }
}

func flippedWhileRunning(c *testCluster, name string) func() {
	c.Pause(name)
	c.flipBits(name)
	c.Resume(name)
	return func() {
		bubble.Eventually(c.t, "the scrubbers to repair every file", func() bool {
			c.Pause(name)
			defer c.Resume(name)
			return c.fsck(name) == nil
		})
	}
}

func diskFull(c *testCluster, name string) func() {
	c.leaveFree(0, name)
	return func() { c.makeRoom(name) }
}

func restartedOnAFullDisk(c *testCluster, name string) func() {
	c.Kill(name)
	makeRoom := diskFull(c, name)
	c.Restart(name)
	return makeRoom
}

// A fault of one replica fails no request, loses no commitment (P1) and changes no root (P2). Each fault hits the
// sealing replica under load. Afterwards the test kills other replicas until the victim is needed for a majority,
// which shows that it has really caught up.
func TestOneFaultyReplicaFailsNoRequest(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name   string
		fault  fault
		epochs int // how long the fault lasts
		needs  func(testing.TB)
	}{
		{"none", func(*testCluster, string) func() { return func() {} }, 8, longtest.Only},
		{"old copy", restored, 1, func(testing.TB) {}},
		{"killed", killed, 8, longtest.Only},
		{"paused", paused, 8, longtest.Only},
		{"wiped", wiped, 3, longtest.Only},
		{"bits flipped at rest", flippedAtRest, 1, longtest.Only},
		{"bits flipped while running", flippedWhileRunning, 3, longtest.Only},
		{"partitioned", bothWays, 20, longtest.Only}, // until its connections time out
		{"partitioned briefly", bothWays, 4, longtest.Only},
		{"cannot call", cannotCall, 8, longtest.Only},
		{"cannot be called", cannotBeCalled, 8, longtest.Only},
		{"unheard", unheard, 8, longtest.Only},
		{"partitioned from the taps", fromTaps, 12, longtest.Only},
		{"disk full", diskFull, 8, longtest.Only},
		{"restarted on a full disk", restartedOnAFullDisk, 5, longtest.Only},
	} {
		t.Run(test.name, func(t *testing.T) {
			test.needs(t)
			withThreeAndFive(t, func(t *testing.T, n int) {
				c := start(t, shape{replicas: n, taps: 2, smallDisks: strings.Contains(test.name, "full")})
				tr := c.startTraffic()
				c.waitEpochs(2)
				victim, others := c.leader()
				end := test.fault(c, victim)
				c.waitEpochs(test.epochs)
				switch test.name {
				case "none", "bits flipped while running":
				case "disk full": // its ledger may live on in the space that old blobs give up
					if c.askRoots(victim) && c.Metric(victim, "lanes_disk_full") != 1 {
						t.Error("the replica has not noticed")
					}
				default:
					if c.askRoots(victim) {
						t.Error("the replica still answers, so the fault had no effect")
					}
				}
				end()
				began := time.Now()
				c.WaitReady(victim)
				bubble.Eventually(t, victim+" to answer", func() bool { return c.askRoots(victim) })
				t.Logf("it answered %v after the fault ended", time.Since(began).Round(time.Millisecond))

				// From here on there is no majority without it.
				c.waitConnected(victim)
				c.Kill(others[:(n-1)/2]...)
				c.waitEpochs(2)
				c.wantNoFailure(tr)
				c.wantAllKept(tr)
				c.wantNoGap()
				c.Kill(victim)
				if err := c.fsck(victim); err != nil {
					t.Errorf("fsck after the repair: %v", err)
				}
			})
		})
	}
}

// Five replicas tolerate one that is dead and one that is restarting, even with an old or empty disk, and fail no
// request. Each restart leaves a bare majority running, so the replica that restarted before must be back in full.
func TestFiveReplicasWithOneDeadRestartInTurn(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 5, taps: 2})
		tr := c.startTraffic()
		c.waitEpochs(1)
		dead, others := c.leader()
		c.Kill(dead)
		for i, fault := range longtest.Pick([]fault{killed, restored, wiped, killed}, []fault{killed, killed, killed, killed, restored, wiped, flippedAtRest, restored}) {
			name := others[i%len(others)]
			fault(c, name)()
			c.WaitReady(name)
		}
		c.waitEpochs(2)
		c.wantNoFailure(tr)
		c.wantAllKept(tr)
		c.wantNoGap()
	})
}

// With four replicas, which is what the deployment guide recommends, losing one fails no request either.
func TestLosingOneReplicaOfFourFailsNoRequest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 4, taps: 2})
		tr := c.startTraffic()
		c.waitEpochs(1)
		victim, _ := c.leader()
		c.waitConnected(victim)
		c.Kill(victim)
		c.waitEpochs(2)
		c.wantNoFailure(tr)
		c.wantAllKept(tr)
		c.wantNoGap()
	})
}

// waitConnected waits until every tap gets acknowledgements from all the replicas again, including the named one.
func (c *testCluster) waitConnected(name string) {
	for _, tap := range c.Names("tap") {
		bubble.Eventually(c.t, tap+" to hear from "+name, func() bool {
			return c.Metric(tap, "tap_replicas_in_step") == float64(len(c.replicas))
		})
	}
}

// wantRefusals checks that each link refuses within two seconds, and releases nothing.
func (c *testCluster) wantRefusals() {
	var clients sync.WaitGroup
	taps := c.Names("tap")
	for i := range 4 * len(taps) {
		clients.Go(func() {
			began := time.Now()
			a := c.Post(taps[i/4], bubble.Request("Hello", 50, i%2 == 0))
			if took := time.Since(began); a.Status != http.StatusServiceUnavailable || a.Receipt != "" || took > 2*time.Second {
				c.t.Errorf("with no majority, status %d after %v: %s", a.Status, took, a.Response)
			}
		})
	}
	clients.Wait()
}

// keepRefusing repeats wantRefusals for the given time.
func (c *testCluster) keepRefusing(d time.Duration) {
	for began := time.Now(); time.Since(began) < d && !c.t.Failed(); time.Sleep(200 * time.Millisecond) {
		c.wantRefusals()
	}
}

// wantServing waits until every link gives a whole answer.
func (c *testCluster) wantServing() {
	began := time.Now()
	for _, tap := range c.Names("tap") {
		c.WaitAnswer(tap, bubble.Request("Hello again", 20, true))
	}
	c.t.Logf("service resumed after %v", time.Since(began).Round(time.Millisecond))
}

// Without a majority of replicas, taps refuse promptly and release nothing (P1). Service resumes by itself
// afterwards, and the outage is not held against the operator or its taps (P7).
func TestWithoutAMajorityTapsRefuseAndThenResume(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, fault := range map[string]fault{"killed": killed, "paused": paused, "partitioned": bothWays, "disks full": diskFull} {
		t.Run(name, func(t *testing.T) {
			withThreeAndFive(t, func(t *testing.T, n int) {
				c := start(t, shape{replicas: n, taps: 2, smallDisks: name == "disks full"})
				tr := c.startTraffic(everyRelease)
				c.waitEpochs(2)
				var ends []func()
				for _, name := range c.replicas[:n/2+1] {
					ends = append(ends, fault(c, name))
				}
				if name == "disks full" { // there is room for a while in files that are open
					bubble.Eventually(t, "a refusal", func() bool { return !c.Post("tap-0", bubble.Request("Hello", 5, false)).Whole() })
				}
				c.keepRefusing(12 * time.Second) // longer than a lane may be silent, and than a reveal's deadline
				for _, end := range ends {
					end()
				}
				c.wantServing()
				tr.stop()
				c.wantAllKept(tr)
				c.wantNoGap()
			})
		})
	}
}

// A replica with an old or empty disk must not help to form a majority that has forgotten something (P1, P2). The
// newest records and roots are on a bare majority. All of that majority die, and all but one lose them. The others
// must neither serve nor answer until that one is back.
func TestForgetfulReplicasWaitForTheOneThatRemembers(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 2})
		remembers, forgetful, behind := c.replicas[0], c.replicas[1:n/2+1], c.replicas[n/2+1:]
		tr := c.startTraffic()
		restore := c.Backup(forgetful[0])
		c.Kill(behind...)
		c.waitEpochs(3)
		c.Kill(c.replicas[:n/2+1]...)
		restore()
		c.Wipe(forgetful[1:]...)
		c.Restart(c.replicas[1:]...)
		c.keepRefusing(5 * time.Second)
		for _, name := range c.replicas[1:] {
			if epochs, err := c.Reader().Pinned(name).Epochs(t.Context(), 1); err == nil {
				t.Errorf("%s answered with %d epochs while only %s knew the latest roots", name, len(epochs), remembers)
			}
		}
		c.Restart(remembers)
		c.wantServing()
		tr.stop()
		c.wantAllKept(tr)
	})
}

// After every node is killed at the same instant, the cluster resumes unaided, and every piece that a client
// received is sealed (P1).
func TestEverythingKilledAtOnceComesBackByItself(t *testing.T) {
	longtest.Only(t)
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 4}, "--pace=400")
		tr := c.startTraffic(everyRelease)
		all := c.Names()
		for range 3 {
			c.waitEpochs(2)
			c.Pause(all...) // so that none sees another go
			c.Kill(all...)
			c.Restart(all...)
			c.wantServing()
		}
		tr.stop()
		c.wantAllKept(tr)
	})
}

// Someone who can stop the sealing, but not the commits, must not get to serve unaudited (P6). The test partitions
// the replicas from each other but not from the taps, which must stop serving once a seal is overdue.
func TestServiceStopsWhenReplicasCannotSeal(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 2}, "--policy=overdue=3s")
		tr := c.startTraffic()
		for _, name := range c.replicas {
			fromReplicas(c, name)
		}
		time.Sleep(5 * time.Second) // an epoch, the time until it is overdue, and a second
		c.keepRefusing(6 * time.Second)
		c.Heal()
		c.wantServing()
		tr.stop()
		c.waitFinding(evidence.SealOverdue, "replicas")
		c.wantAllKept(tr)
		c.wantNoGap()
	})
}

// Replicas never create state by themselves, because a second history would have other roots (P2).
func TestReplicasThatAreAllWipedDoNotStartAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := start(t, shape{replicas: 3, taps: 1})
		c.waitEpochs(2)
		c.Wipe(c.replicas...)
		c.Restart(c.replicas...)
		for _, name := range c.replicas {
			c.waitReason(name, "genesis")
		}
		c.keepRefusing(3 * time.Second)
	})
}
