package replicas

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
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

func partitioned(how []string) fault {
	return func(c *testCluster, name string) func() { return c.partition(how, name) }
}

func wiped(c *testCluster, name string) func() {
	c.Wipe(name)
	return func() { c.Restart(name) }
}

// restored kills a replica, and replaces its folder with a copy that is two epochs old.
func restored(c *testCluster, name string) func() {
	restore := c.backUp(name)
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
		harness.Eventually(c.t, "the scrubbers to repair every file", func() bool {
			c.Pause(name)
			defer c.Resume(name)
			return c.fsck(name).Exit == 0
		})
	}
}

func diskFull(c *testCluster, name string) func() { return c.fill(name) }

func restartedOnAFullDisk(c *testCluster, name string) func() {
	c.Kill(name)
	makeRoom := c.fill(name)
	c.Restart(name)
	return makeRoom
}

// A fault of one replica fails no request, loses no commitment (P1) and changes no root (P2). Each fault hits the
// Raft leader under load. Afterwards the test kills other replicas until the victim is needed for a majority,
// which shows that it has really caught up.
func TestOneFaultyReplicaFailsNoRequest(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name   string
		fault  fault
		epochs int // how long the fault lasts
		needs  func(testing.TB)
	}{
		{"none", func(*testCluster, string) func() { return func() {} }, 8, longtest.Only}, // if this fails, the machine is too busy
		{"old copy", restored, 1, func(testing.TB) {}},
		{"killed", killed, 8, longtest.Only},
		{"paused", paused, 8, longtest.Only},
		{"wiped", wiped, 3, longtest.Only},
		{"bits flipped at rest", flippedAtRest, 1, longtest.Only},
		{"bits flipped while running", flippedWhileRunning, 3, longtest.Only},
		{"partitioned", partitioned(bothWays), 20, harness.NeedIsolation}, // until its connections time out
		{"partitioned briefly", partitioned(bothWays), 4, harness.NeedIsolation},
		{"cannot call", partitioned(cannotCall), 8, harness.NeedIsolation},
		{"cannot be called", partitioned(cannotBeCalled), 8, harness.NeedIsolation},
		{"unheard", partitioned(unheard), 8, harness.NeedIsolation},
		{"partitioned from the taps", partitioned(fromTaps), 12, harness.NeedIsolation},
		{"disk full", diskFull, 8, harness.NeedIsolation},
		{"restarted on a full disk", restartedOnAFullDisk, 5, harness.NeedIsolation},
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
				harness.Eventually(t, victim+" to answer", func() bool { return c.askRoots(victim) })
				t.Logf("it answered %v after the fault ended", time.Since(began).Round(time.Millisecond))

				// From here on there is no majority without it.
				c.waitConnected(victim)
				c.Kill(others[:(n-1)/2]...)
				c.waitEpochs(2)
				c.wantNoFailure(tr)
				c.wantAllKept(tr)
				c.wantNoGap()
				c.Kill(victim)
				if result := c.fsck(victim); result.Exit != 0 {
					t.Errorf("fsck after the repair: %+v", result)
				}
			})
		})
	}
}

// With four replicas, which is what the deployment guide recommends, losing one fails no request either.
func TestLosingOneReplicaOfFourFailsNoRequest(t *testing.T) {
	longtest.Variant(t) // the lanes' simulation has four replicas too
	t.Parallel()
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
}

// waitConnected waits until every tap gets acknowledgements from all the replicas again, including the named one.
func (c *testCluster) waitConnected(name string) {
	for _, tap := range c.Nodes("tap") {
		harness.Eventually(c.t, tap.Name+" to hear from "+name, func() bool {
			return c.Metric(tap.Name, "tap_replicas_in_step") == float64(len(c.replicas))
		})
	}
}

// wantRefusals checks that each link refuses within two seconds, and releases nothing.
func (c *testCluster) wantRefusals() {
	var clients sync.WaitGroup
	for i := range 4 * len(c.Links) {
		clients.Go(func() {
			began := time.Now()
			a := harness.Post(c.Links[i/4], harness.Request("Hello", 50, i%2 == 0))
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
	for _, link := range c.Links {
		harness.WaitAnswer(c.t, link, harness.Request("Hello again", 20, true))
	}
	c.t.Logf("service resumed after %v", time.Since(began).Round(time.Millisecond))
}

// Without a majority of replicas, taps refuse promptly and release nothing (P1). Service resumes by itself
// afterwards, and the outage is not held against the operator or its taps (P7).
func TestWithoutAMajorityTapsRefuseAndThenResume(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for name, fault := range map[string]fault{"killed": killed, "paused": paused, "partitioned": partitioned(bothWays), "disks full": diskFull} {
		t.Run(name, func(t *testing.T) {
			if name == "partitioned" || name == "disks full" {
				harness.NeedIsolation(t)
			}
			withThreeAndFive(t, func(t *testing.T, n int) {
				c := start(t, shape{replicas: n, taps: 2, smallDisks: name == "disks full"})
				tr := c.startTraffic("--every-release")
				c.waitEpochs(2)
				var ends []func()
				for _, name := range c.replicas[:n/2+1] {
					ends = append(ends, fault(c, name))
				}
				if name == "disks full" { // there is room for a while in files that are open
					harness.Eventually(t, "a refusal", func() bool { return !harness.Post(c.Links[0], harness.Request("Hello", 5, false)).Whole() })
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
		restore := c.backUp(forgetful[0])
		c.Kill(behind...)
		c.waitEpochs(3)
		c.Kill(c.replicas[:n/2+1]...)
		restore()
		c.Wipe(forgetful[1:]...)
		c.Restart(c.replicas[1:]...)
		c.keepRefusing(5 * time.Second)
		for _, name := range c.replicas[1:] {
			if result := c.Run("epochs", "--replica", name); result.Exit != 2 {
				t.Errorf("%s answered while only %s knew the latest roots: %+v", name, remembers, result)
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
		c := start(t, shape{replicas: n, taps: 4}, "--restart", "--pace=400")
		tr := c.startTraffic("--every-release")
		var all []string
		for _, node := range c.Nodes() {
			all = append(all, node.Name)
		}
		for range 3 {
			c.waitEpochs(2)
			c.Pause(all...) // so that none sees another go
			c.Kill(all...)
			c.wantServing()
		}
		tr.stop()
		c.wantAllKept(tr)
	})
}

// Someone who can stop the sealing, but not the commits, must not get to serve unaudited (P6). The test partitions
// the replicas from each other but not from the taps, which must stop serving once a seal is overdue.
func TestServiceStopsWhenReplicasCannotSeal(t *testing.T) {
	harness.NeedIsolation(t)
	t.Parallel()
	c := start(t, shape{replicas: 3, taps: 2}, "--policy=overdue=3s")
	tr := c.startTraffic()
	heal := c.partition(fromReplicas, c.replicas...)
	time.Sleep(5 * time.Second) // an epoch, the time until it is overdue, and a second
	c.keepRefusing(6 * time.Second)
	heal()
	c.wantServing()
	tr.stop()
	c.waitFinding(audit.SealOverdue, "replicas")
	c.wantAllKept(tr)
	c.wantNoGap()
}

// Replicas never create state by themselves, because a second history would have other roots (P2).
func TestReplicasThatAreAllWipedDoNotStartAgain(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := start(t, shape{replicas: 3, taps: 1})
	c.waitEpochs(2)
	c.Wipe(c.replicas...)
	c.Restart(c.replicas...)
	for _, n := range c.Nodes("replica") {
		harness.Eventually(t, n.Name+" to say why it refuses", func() bool {
			return strings.Contains(fmt.Sprint(cluster.Ready(t.Context(), n.Monitor)), "genesis")
		})
	}
	c.keepRefusing(3 * time.Second)
}
