// Package nodetest makes an accord whose nodes all live in the test's own process. Within [sim.Test] they run on
// simulated machines. Otherwise they use the loopback network and real folders.
package nodetest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/build"
	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/allkeys"
	"github.com/tapseal/tapseal/test/support/disktest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// Counts says how many nodes of each role there are. A role that is left out gets the fewest that an accord
// allows.
type Counts map[wire.Role]int

// A Cluster is an accord with everybody's secrets.
type Cluster struct {
	Accord  *wire.Accord
	Secrets map[string]config.Secrets

	// RealFolders makes the nodes that start from now on keep their files in Self.Dir even within [sim.Test], for a
	// test that reads or damages them with package os.
	RealFolders bool

	t   testing.TB
	dir string

	machines *sync.Map // a *sim.Machine for each name
}

// New makes an accord with nodes named ROLE-N, and starts none of them. Their addresses share a random
// loopback host, so that tests can run at once on the same ports. Epochs last a second. Each edit may
// change the terms before the keys are made.
func New(t testing.TB, counts Counts, edits ...func(*wire.Terms)) *Cluster {
	t.Helper()
	least := Counts{wire.Replica: 3, wire.Checker: wire.Checkers}
	count := func(role wire.Role) int { return max(counts[role], least[role], 1) }
	terms := wire.Terms{
		Name:   "test",
		Level:  build.Newest,
		Policy: accord.DefaultPolicy(time.Second, 20, 10*time.Second),
		Models: []wire.Model{Model("nano")},
	}
	host, port := fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250)), 7000
	for _, role := range wire.Roles {
		for i := range count(role) {
			port++
			n := wire.Node{Name: fmt.Sprintf("%s-%d", role, i), Role: role, Addr: fmt.Sprintf("%s:%d", host, port)}
			if role == wire.Tap || role == wire.Office {
				n.Addr, n.Public = "", "http://"+n.Addr
			}
			if role == wire.Tap {
				n.Addr = fmt.Sprintf("%s:%d", host, port+1000)
			}
			for g := 0; role == wire.Tap && g < count(wire.Gateway); g++ {
				n.Gateways = append(n.Gateways, fmt.Sprintf("gateway-%d", g))
			}
			terms.Nodes = append(terms.Nodes, n)
		}
	}
	for _, edit := range edits {
		edit(&terms)
	}
	c := &Cluster{Secrets: allkeys.Generate(&terms), t: t, dir: t.TempDir(), machines: new(sync.Map)}
	var err error
	if c.Accord, err = wire.NewAccord(terms); err != nil {
		t.Fatal(err)
	}
	return c
}

// Self returns the named node as if it had just started: with new connections and metrics, and with the
// same data folder as before.
func (c *Cluster) Self(name string) *node.Self {
	c.t.Helper()
	return c.start(name, c.Secrets[name])
}

// Replayer is like [Cluster.Self], for a replayer of the named checker.
func (c *Cluster) Replayer(checker string) *node.Self {
	c.t.Helper()
	return c.start(checker, c.Secrets[checker].Replayer())
}

func (c *Cluster) start(name string, secrets config.Secrets) *node.Self {
	c.t.Helper()
	log := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name)
	self, err := node.NewOn(c.Machine(name), c.Accord, name, secrets, filepath.Join(c.dir, name), log)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(self.Close)
	return self
}

// Machine returns what the named node runs on. The name may also be that of a machine of the test's own.
func (c *Cluster) Machine(name string) node.Machine {
	if sim.NetworkOf(c.t) == nil {
		return node.System{}
	}
	process := c.simulated(name).NewProcess()
	if c.RealFolders {
		return realFolders{process}
	}
	return process
}

// realFolders is a simulated machine whose drive is hidden, so that its files are the operating system's.
type realFolders struct{ node.Machine }

func (realFolders) ReadFile(path string) ([]byte, error) { return node.System{}.ReadFile(path) }
func (realFolders) RemoveFile(path string) error         { return node.System{}.RemoveFile(path) }

func (realFolders) ReplaceFile(path string, data []byte) error {
	return node.System{}.ReplaceFile(path, data)
}

// Wipe empties the data folder of a node that has stopped.
func (c *Cluster) Wipe(name string) {
	c.t.Helper()
	if err := os.RemoveAll(filepath.Join(c.dir, name)); err != nil {
		c.t.Fatal(err)
	}
	if sim.NetworkOf(c.t) != nil {
		c.simulated(name).Drive.Restore(disktest.New())
	}
}

func (c *Cluster) simulated(name string) *sim.Machine {
	machine, ok := c.machines.Load(name)
	if !ok {
		machine, _ = c.machines.LoadOrStore(name, sim.NetworkOf(c.t).Add(name, filepath.Join(c.dir, name)))
	}
	return machine.(*sim.Machine)
}

// Sign signs a statement in place, as the named node.
func (c *Cluster) Sign(s wire.Statement, name string) {
	wire.Sign(c.Accord, s, name, c.Secrets[name].SigningKey())
}

// Amend makes the accord's next amendment, and returns the amended accord. Nodes that start from now on have it, and
// those that have started are not told.
func (c *Cluster) Amend(edit func(*wire.Terms)) *wire.Accord {
	c.t.Helper()
	number := uint64(len(c.Accord.Amendments())) + 1
	m := &wire.Amendment{Number: number, From: number + 1, Terms: *c.Accord.Latest()}
	m.Terms.Nodes = slices.Clone(m.Terms.Nodes)
	edit(&m.Terms)
	m.Agree(c.Accord, c.Secrets[accord.OperatorName].SigningKey())
	c.Sign(m, "office-0")
	amended, err := c.Accord.Amend(m)
	if err != nil {
		c.t.Fatal(err)
	}
	c.Accord = amended
	return amended
}

// Successor returns a cluster under another accord with the same terms, keys and machines, as after a declared loss.
func (c *Cluster) Successor() *Cluster {
	c.t.Helper()
	next, terms := *c, *c.Accord.Latest()
	terms.Nonce[0]++
	var err error
	if next.Accord, err = wire.NewAccord(terms); err != nil {
		c.t.Fatal(err)
	}
	return &next
}

// Eventually waits until done returns true, and fails the test if that takes a minute.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting: %s", what)
		}
	}
}

// Justify completes a seal that a test has made by hand, before it is signed. It adds the reports of a
// majority that agrees with the seal's cut and time. prev is the seal before, or nil.
func (c *Cluster) Justify(seal, prev *wire.Seal) { Justify(c.Accord, seal, prev, c.Sign) }

// Justify is [Cluster.Justify] for a test that has its own accord and keys.
func Justify(a *wire.Accord, seal, prev *wire.Seal, sign func(s wire.Statement, name string)) {
	report := wire.HeadReport{Epoch: seal.Epoch, Previous: seal.Previous, Length: seal.Length, UnixMilli: seal.UnixMilli}
	for _, e := range seal.Cut {
		report.Lanes = append(report.Lanes, wire.HeldLane{Lane: e.Head.Lane, Size: e.Head.Size, Fenced: e.Closed})
	}
	seal.Version, seal.Reports = a.Version(), nil
	for _, name := range a.Replicas()[:a.Majority()] {
		sign(&report, name)
		seal.Reports = append(seal.Reports, report)
	}
	evidence.DeriveSeal(seal, prev)
}

// Model returns a model that accepts every feature, for tests that need a valid declaration and no engine.
// Each name gives a different profile.
func Model(name string) wire.Model {
	return wire.Model{Name: name, Profile: wire.Profile{
		Engine: "none", Build: name, Context: 1 << 22, Accepts: wire.Features, MetadataPerToken: 1,
		KnownAnswers: []wire.KnownAnswer{{MaxTokens: 1}},
	}}
}

// Compute returns a small declaration of compute, under which a unit of idle work earns exactly a millisecond, and
// no seed expires while a test runs.
func Compute() wire.Compute {
	shape := wire.IdleShape{Rows: 1, Width: 64, Steps: 2}
	return wire.Compute{Accelerators: 2, Rate: 1000 * shape.Operations(), Idle: shape, Expiry: wire.Duration{Duration: time.Minute}, Budget: 0.05, ServedCap: 0.3}
}

// Reminder returns the milestones that some replicas would sign under the latest accord. The default is a majority.
func (c *Cluster) Reminder(sealed, settled uint64, replicas ...string) *wire.Reminder {
	if replicas == nil {
		replicas = c.Accord.Replicas()[:c.Accord.Majority()]
	}
	r, m := new(wire.Reminder), wire.Milestone{Version: c.Accord.Version()}
	m.Reach = wire.Reach{Sealed: sealed, Settled: settled, Amendments: c.Accord.AmendmentCount()}
	for _, name := range replicas {
		c.Sign(&m, name)
		r.Milestones = append(r.Milestones, m)
	}
	return r
}
