package replicas

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
)

// withThreeAndFive runs a test with three replicas and, in the long tests, with five.
func withThreeAndFive(t *testing.T, test func(t *testing.T, n int)) {
	t.Parallel()
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			if n > 3 {
				longtest.Only(t)
			}
			t.Parallel()
			test(t, n)
		})
	}
}

// A testCluster is a cluster that is checked for P2 throughout the test: each replica is asked for its roots ten
// times a second. The test fails if two answers differ, or if an answer lacks an epoch that was already published.
type testCluster struct {
	*harness.Cluster
	t        *testing.T
	accord   *audit.Accord
	ledger   *ledger.Client
	replicas []string
	group    int // replica-N runs in the Unix group group+N, by which the firewall knows it

	stopWatching func() // stops checking the roots

	mu    sync.Mutex
	roots []audit.Hash // roots[i] is the root of epoch i+1
}

// A shape describes what a testCluster needs beyond the flags of "tapseal up".
type shape struct {
	replicas, taps int
	prefix         string // for every node's command
	smallDisks     bool   // each replica's folder is a file system of its own
}

// start starts a cluster of the given shape, and begins to check its roots.
func start(t *testing.T, s shape, flags ...string) *testCluster {
	t.Helper()
	c := &testCluster{Cluster: harness.New(t), t: t, group: harness.NextGroups(s.replicas)}
	hosts := fmt.Sprintf("127.0.0.1 tap-0..%d gateway-0..1 vault-0..8 office-0 checker-0..2 replayer-0..2 -- %s\n", s.taps-1, s.prefix)
	for i := range s.replicas {
		name := fmt.Sprint("replica-", i)
		c.replicas = append(c.replicas, name)
		hosts += fmt.Sprintf("127.0.0.1 %s -- %s %s\n", name, inGroup(c.group+i), s.prefix)
		if s.smallDisks {
			c.mountSmallDisk(site.Dir(c.Dir).Data(name))
		}
	}
	path := filepath.Join(t.TempDir(), "hosts")
	c.must(os.WriteFile(path, []byte(hosts), 0o644))
	c.Up(append(flags, "--hosts", path)...)
	var err error
	c.accord, err = accord.Load(site.Dir(c.Dir).Accord())
	c.must(err)
	c.ledger = ledger.New(c.As("office-0"))

	var watchers sync.WaitGroup
	watching, stop := context.WithCancel(t.Context())
	c.stopWatching = func() { stop(); watchers.Wait() }
	t.Cleanup(c.stopWatching)
	for _, name := range c.replicas {
		watchers.Go(func() {
			for ; watching.Err() == nil; time.Sleep(100 * time.Millisecond) {
				c.askRoots(name)
			}
		})
	}
	return c
}

func (c *testCluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// published returns the number of epochs whose roots any replica has reported.
func (c *testCluster) published() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.roots)
}

// askRoots checks one replica's latest roots, and reports whether it answered.
func (c *testCluster) askRoots(name string) bool {
	return c.askRootsAfter(name, max(0, c.published()-5))
}

// askRootsAfter checks one replica's roots of the epochs after the given one, and reports whether it answered.
func (c *testCluster) askRootsAfter(name string, after int) bool {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	known := c.published()
	epochs, err := c.ledger.Pinned(name).Epochs(ctx, uint64(after+1), 0)
	if err != nil {
		return false
	}
	if after+len(epochs) < known {
		c.t.Errorf("%s answered with %d epochs after %d were published", name, after+len(epochs), known)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, e := range epochs {
		if after+i == len(c.roots) {
			c.roots = append(c.roots, e.Root)
		} else if c.roots[after+i] != e.Root {
			c.t.Errorf("%s gives epoch %d the root %s, but it was %s", name, e.Epoch, e.Root, c.roots[after+i])
		}
	}
	return true
}

// waitEpochs waits until n more epochs are published.
func (c *testCluster) waitEpochs(n int) {
	c.t.Helper()
	want := c.published() + n
	harness.Eventually(c.t, fmt.Sprint("epoch ", want), func() bool { return c.published() >= want })
}

// leader returns the Raft leader, whose failure disturbs the cluster most, and the other replicas.
func (c *testCluster) leader() (leader string, others []string) {
	i := -1
	harness.Eventually(c.t, "a leader", func() bool {
		i = slices.IndexFunc(c.replicas, func(name string) bool { return c.Metric(name, "raft_leader") == 1 })
		return i >= 0
	})
	return c.replicas[i], slices.Delete(slices.Clone(c.replicas), i, i+1)
}

// traffic is the reference load, with every receipt recorded.
type traffic struct {
	history string
	stop    func() *load.Result
}

func (c *testCluster) startTraffic(flags ...string) traffic {
	history, rate := filepath.Join(c.t.TempDir(), "history"), "--rate=40"
	if longtest.On() {
		rate = "--rate=300"
	}
	tr := traffic{history, c.StartLoad(append([]string{rate, "--seed=1", "--history", history}, flags...)...)}
	harness.Eventually(c.t, "the load to be under way", func() bool {
		info, err := os.Stat(history)
		return err == nil && info.Size() > 0
	})
	return tr
}

var refusing = regexp.MustCompile(`.*"refusing requests".*\n`)

// wantNoFailure stops the traffic, and fails the test unless every request was answered.
func (c *testCluster) wantNoFailure(tr traffic) {
	c.t.Helper()
	result := tr.stop()
	if n := result.Counts(); n.Refused+n.Failed > 0 || n.Answered == 0 {
		c.t.Errorf("%+v", n)
		for _, n := range c.Nodes("tap", "gateway") {
			log, _ := os.ReadFile(n.Log)
			c.t.Logf("%s", bytes.Join(refusing.FindAll(log, -1), nil))
		}
	}
	for _, group := range result.Groups {
		c.t.Logf("%d answered; slowest first token %v; %v", group.Answered, group.FirstToken.At(100), group.Reasons)
	}
}

// wantAllKept checks what must hold after any honest failure, once the traffic has stopped: every
// receipt is sealed, every challenge matched, nobody is accused, and the replicas that are running
// agree on every root.
func (c *testCluster) wantAllKept(tr traffic) harness.Epoch {
	c.t.Helper()
	sum := c.WantClean()
	if got := c.Receipts(tr.history); len(got) != 1 || got["sealed"] == 0 {
		c.t.Errorf("receipts: %v", got)
	}
	for _, f := range c.Findings() {
		if f.Kind == "concealment" || f.Kind == "dissent" {
			c.t.Errorf("an honest cluster got the finding %+v", f)
		}
	}
	for _, n := range c.Nodes("replica") {
		if harness.Running(n.PID) {
			harness.Eventually(c.t, n.Name+" to give every root", func() bool { return c.askRootsAfter(n.Name, 0) })
		}
	}
	return sum
}

// wantNoGap checks that no finding blames a tap, as none may if only replicas failed.
func (c *testCluster) wantNoGap() {
	c.t.Helper()
	for _, f := range c.Findings() {
		if strings.HasPrefix(f.Subject, "tap-") {
			c.t.Errorf("no tap failed, yet there is the finding %+v", f)
		}
	}
}

// waitFinding waits for a finding with the given cause and subject.
func (c *testCluster) waitFinding(cause audit.Cause, subject string) (found audit.Finding) {
	c.t.Helper()
	harness.Eventually(c.t, fmt.Sprintf("the finding %s about %s", cause, subject), func() bool {
		findings, _, _ := c.ledger.Findings(c.t.Context(), 0)
		i := slices.IndexFunc(findings, func(f audit.Finding) bool { return f.Cause == cause && f.Subject == subject })
		if i >= 0 {
			found = findings[i]
		}
		return i >= 0
	})
	if listed := (harness.Finding{Kind: found.Kind(), Cause: cause.String(), Subject: subject, Detail: found.Detail()}); !slices.Contains(c.Findings(), listed) {
		c.t.Errorf("tapseal findings does not list %+v", listed)
	}
	return found
}
