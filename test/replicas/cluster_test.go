package replicas

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// withThreeAndFive runs a test on the fake clock with three replicas and, in the long tests, with five.
func withThreeAndFive(t *testing.T, test func(t *testing.T, n int)) {
	t.Parallel()
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			if n > 3 {
				longtest.Only(t)
			}
			bubble.Test(t, func(t *testing.T) { test(t, n) })
		})
	}
}

// longUnderRace makes a test a long one if the race detector is on, under which it takes a minute or more.
func longUnderRace(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
}

// A testCluster is a cluster on the fake clock, whose roots are watched.
type testCluster struct {
	*bubble.Cluster
	*rootWatch
}

// A shape describes what a cluster needs beyond the flags of "tapseal up".
type shape struct {
	replicas, taps int
	smallDisks     bool   // each replica has a disk of 256 MiB
	prefix         string // for the command of every real process
}

// inspector is the machine from which the roots are watched. It is on the network, so partitions affect it.
const inspector = "inspector"

// start starts a cluster of the given shape, and begins to check its roots.
func start(t *testing.T, s shape, flags ...string) *testCluster {
	t.Helper()
	c := bubble.New(t, append(flags, fmt.Sprint("--replicas=", s.replicas), fmt.Sprint("--taps=", s.taps), "--gateways=2")...)
	if s.smallDisks {
		for _, name := range c.Names("replica") {
			free, total, _ := c.Disk(name).Space()
			c.Disk(name).SetFree(256<<20 - (total - free))
		}
	}
	c.Restart(c.Names()...)
	c.WaitReady(c.Names()...)
	office, err := node.NewOn(c.Machine(inspector), c.Accord(), "office-0", c.Secrets("office-0"), "", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(office.Close)
	return &testCluster{c, watchRoots(t, office)}
}

// traffic is the reference load, with every receipt recorded.
type traffic struct {
	history *bytes.Buffer // to be read only after stop
	stop    func() *load.Result
}

func everyRelease(config *load.Config) { config.EveryRelease = true }

func (c *testCluster) firstLinkOnly(config *load.Config) {
	config.Links = []string{c.Node("tap-0").Public}
}

// startTraffic returns once the load is under way.
func (c *testCluster) startTraffic(options ...func(*load.Config)) traffic {
	history := new(bytes.Buffer)
	var answered atomic.Int64
	config := load.Config{
		Rate: longtest.Pick(40.0, 300), Seed: 1, Unstreamed: 0.2, History: history,
		Progress: func(n load.Counts) { answered.Store(n.Answered) },
	}
	for _, option := range options {
		option(&config)
	}
	tr := traffic{history, c.StartReferenceLoad(config)}
	bubble.Eventually(c.t, "the load to be under way", func() bool { return answered.Load() > 0 })
	return tr
}

// answers returns every response of the stopped traffic that had a receipt, whole or not.
func (c *testCluster) answers(tr traffic) (answers []bubble.Answer) {
	for lines := json.NewDecoder(bytes.NewReader(tr.history.Bytes())); lines.More(); {
		var a bubble.Answer
		c.must(lines.Decode(&a.Answer))
		answers = append(answers, a)
	}
	return answers
}

// wantNoFailure stops the traffic, and fails the test unless every request was answered.
func (c *testCluster) wantNoFailure(tr traffic) {
	c.t.Helper()
	result := tr.stop()
	if n := result.Counts(); n.Refused+n.Failed > 0 || n.Answered == 0 {
		c.t.Errorf("%+v: %v", n, result.Group(load.Ordinary).Reasons)
	}
}

// wantAllKept checks what must hold after any honest failure, once the traffic has stopped: every
// receipt is sealed, every challenge matched, nobody is accused, and the replicas that are running
// agree on every root.
func (c *testCluster) wantAllKept(tr traffic) bubble.Sum {
	c.t.Helper()
	sum := c.WantClean()
	c.WantSealed(c.answers(tr)...)
	c.wantNoFinding("the cluster is honest", func(f *evidence.Finding) bool { return f.Kind() == "concealment" || f.Kind() == "dissent" })
	for _, name := range c.replicas {
		if c.Self(name) != nil {
			bubble.Eventually(c.t, name+" to give every root", func() bool { return c.askRootsAfter(name, 0) })
		}
	}
	return sum
}

// wantNoFinding fails the test if there is a finding that is wrong, for the given reason.
func (c *testCluster) wantNoFinding(why string, wrong func(*evidence.Finding) bool) {
	c.t.Helper()
	for _, f := range c.Findings() {
		if wrong(f) {
			c.t.Errorf("%s, yet there is the finding %s about %s: %s", why, f.Cause, f.Subject, f.Detail())
		}
	}
}

// wantNoGap checks that no finding blames a tap, as none may if only replicas failed.
func (c *testCluster) wantNoGap() {
	c.t.Helper()
	c.wantNoFinding("no tap failed", func(f *evidence.Finding) bool { return strings.HasPrefix(f.Subject, "tap-") })
}

// waitFinding waits for a finding with the given cause and subject, and checks that readers accept it.
func (c *testCluster) waitFinding(cause evidence.Cause, subject string) *evidence.Finding {
	c.t.Helper()
	found := c.waitInLedger(cause, subject)
	if !slices.ContainsFunc(c.Findings(), func(f *evidence.Finding) bool {
		return f.Key() == found.Key() && f.Length >= found.Length && f.Count >= found.Count
	}) {
		c.t.Errorf("readers do not list the finding %s about %s: %s", cause, subject, found.Detail())
	}
	return found
}

// waitReason waits until a node's /readyz gives a reason that contains the given words.
func (c *testCluster) waitReason(name, words string) {
	c.t.Helper()
	bubble.Eventually(c.t, fmt.Sprintf("%s to say %q", name, words), func() bool { return strings.Contains(fmt.Sprint(c.Ready(name)), words) })
}

// waitAnswering waits until each of some replicas, or else all, tells how far the ledger has come. It may still be
// waiting for some node, and take no records.
func (c *testCluster) waitAnswering(names ...string) {
	c.t.Helper()
	if names == nil {
		names = c.Names("replica")
	}
	for _, name := range names {
		bubble.Eventually(c.t, name+" to answer", func() bool {
			_, err := c.Ledger().Pinned(name).Status(c.t.Context())
			return err == nil
		})
	}
}
