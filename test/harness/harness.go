// Package harness runs a real cluster for a test, and drives it from
// outside: through the tapseal command, HTTP and signals.
//
// No process outlives the test. A node that panics or races fails the test,
// and a test that fails keeps its nodes' logs and says where.
//
// Read harness.go first, for starting a cluster and injecting faults. chat.go and load.go send
// requests, ask.go reads the results, and network.go partitions the network.
package harness

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// Timeout is how long a test waits for something that must happen. It is long
// enough for two busy cores under the race detector.
const Timeout = 2 * time.Minute

// A Cluster is a running "tapseal up". Its methods fail the test on any error.
type Cluster struct {
	Dir     string
	Links   []string // Links[N] is the URL of tap-N
	Console string
	Program string // runs its commands and "up", if that is not Binary

	t       testing.TB
	up      *cluster.Process
	metrics sync.Map // maps each metric that was asked for to whether any node ever had it

	mu     sync.Mutex
	byHand map[string]*cluster.Process // nodes that the test started from their argv
}

// Start runs "tapseal up" with the given flags, and returns once it is serving.
// Unless the flags say otherwise the cluster is small and quick (one tap, 20
// samples in each epoch of a second) and a node that dies stays dead
// ("--restart" undoes that).
func Start(t testing.TB, flags ...string) *Cluster {
	t.Helper()
	c := New(t)
	c.Up(flags...)
	return c
}

// New returns a cluster with an empty folder, for a test that fills the folder
// itself before it calls Up.
func New(t testing.TB) *Cluster {
	t.Helper()
	Binary(t)
	dir, err := os.MkdirTemp("", "tapseal-test-")
	if err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Dir: dir, t: t, byHand: map[string]*cluster.Process{}}
	t.Cleanup(c.cleanUp)
	c.check(os.Mkdir(filepath.Dir(c.upLog()), 0o755))
	return c
}

// Up starts the cluster, or resumes it after Down or KillUp.
func (c *Cluster) Up(flags ...string) {
	c.t.Helper()
	c.Launch(flags...)
	c.WaitServing()
}

// Launch is Up without the wait, for a host that needs others to start too.
func (c *Cluster) Launch(flags ...string) {
	c.t.Helper()
	c.check(os.RemoveAll(filepath.Join(c.Dir, "cluster.json")))
	argv := []string{cmp.Or(c.Program, Binary(c.t)), "up", "--dir", c.Dir, "--no-restart"}
	if _, err := os.Stat(site.Dir(c.Dir).Accord()); err != nil {
		argv = append(argv, "--taps=1", "--epoch=1s", "--samples=20")
	}
	var err error
	c.up, err = cluster.StartProcess(append(argv, flags...), c.upLog())
	c.check(err)
}

// WaitServing waits for the cluster.json that follows a Launch.
func (c *Cluster) WaitServing() {
	c.t.Helper()
	Eventually(c.t, "the cluster to serve", func() bool {
		select {
		case <-c.up.Done():
			c.t.Fatalf("up ended with %s:\n%s", c.up.Wait(), cluster.LogTail(c.upLog(), 20))
		default:
		}
		manifest, err := cluster.ReadManifest(site.Dir(c.Dir))
		c.Links, c.Console = manifest.Links, manifest.Console
		return err == nil
	})
}

// Down stops every node gracefully, and keeps their data.
func (c *Cluster) Down() {
	c.mu.Lock()
	defer c.mu.Unlock()
	var wg sync.WaitGroup
	if c.up != nil {
		wg.Go(c.up.Stop)
	}
	for _, process := range c.byHand {
		wg.Go(process.Interrupt)
	}
	wg.Wait()
	clear(c.byHand)
}

// KillUp kills the supervisor, and with it the nodes that it started.
func (c *Cluster) KillUp() {
	c.t.Helper()
	c.check(syscall.Kill(c.up.PID(), syscall.SIGKILL))
	c.up.Wait()
}

func (c *Cluster) upLog() string { return cluster.LogFile(site.Dir(c.Dir), "up") }

var crash = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: |.*serving only saved evidence)(.*\n){0,40}`)

func (c *Cluster) cleanUp() {
	c.Down()
	logs, _ := filepath.Glob(cluster.LogFile(site.Dir(c.Dir), "*"))
	for _, log := range logs {
		text, _ := os.ReadFile(log)
		if report := crash.Find(text); report != nil {
			c.t.Errorf("%s:\n%s", log, report)
		}
	}
	for name, found := range c.metrics.Range {
		if found == false {
			c.t.Errorf("no node had the metric %s", name)
		}
	}
	if !c.t.Failed() {
		os.RemoveAll(c.Dir)
		return
	}
	os.RemoveAll(filepath.Join(c.Dir, "data"))
	c.t.Logf("the nodes' logs are kept in %s", filepath.Dir(c.upLog()))
}

// Nodes returns the nodes with any of the given roles, or all of them.
func (c *Cluster) Nodes(roles ...string) []cluster.Node {
	c.t.Helper()
	manifest, err := cluster.ReadManifest(site.Dir(c.Dir))
	c.check(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	var nodes []cluster.Node
	for _, node := range manifest.Nodes {
		if process := c.byHand[node.Name]; process != nil {
			node.PID = process.PID()
		}
		if len(roles) == 0 || slices.Contains(roles, node.Role) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// Node returns one node, with the pid of its latest process.
func (c *Cluster) Node(name string) cluster.Node {
	c.t.Helper()
	nodes := c.Nodes()
	i := slices.IndexFunc(nodes, func(node cluster.Node) bool { return node.Name == name })
	if i < 0 {
		c.t.Fatalf("the cluster has no %s", name)
	}
	return nodes[i]
}

// Kill ends nodes with SIGKILL, if they are running, and waits until they are gone.
func (c *Cluster) Kill(names ...string) { c.t.Helper(); c.end(syscall.SIGKILL, names) }

// Stop ends nodes cleanly, with SIGINT, and waits until they are gone.
func (c *Cluster) Stop(names ...string) { c.t.Helper(); c.end(syscall.SIGINT, names) }

// Drain is Stop with SIGTERM, which lets long answers end first.
func (c *Cluster) Drain(names ...string) { c.t.Helper(); c.end(syscall.SIGTERM, names) }

// Pause freezes nodes with SIGSTOP.
func (c *Cluster) Pause(names ...string) { c.t.Helper(); c.signal(syscall.SIGSTOP, names) }

// Resume wakes paused nodes.
func (c *Cluster) Resume(names ...string) { c.t.Helper(); c.signal(syscall.SIGCONT, names) }

// Wipe kills nodes and removes their data. They stay down until Restart.
func (c *Cluster) Wipe(names ...string) {
	c.t.Helper()
	c.Kill(names...)
	for _, name := range names {
		c.check(os.RemoveAll(c.Node(name).Data))
	}
}

// Restart starts nodes again from their argv, first killing any that still run.
// It does not wait for them to be ready.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.RestartWith(name)
	}
}

// RestartWith is Restart for one node, with further flags of "tapseal node".
func (c *Cluster) RestartWith(name string, flags ...string) {
	c.t.Helper()
	c.Kill(name)
	node := c.Node(name)
	c.StartByHand(name, append(node.Argv, flags...))
}

// StartByHand runs a node's command beside the supervisor, until Down.
func (c *Cluster) StartByHand(name string, argv []string) {
	c.t.Helper()
	process, err := cluster.StartProcess(argv, cluster.LogFile(site.Dir(c.Dir), name))
	c.check(err)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.byHand[name] = process
}

// WaitReady waits until nodes say that they are ready for work.
func (c *Cluster) WaitReady(names ...string) {
	c.t.Helper()
	for _, name := range names {
		monitor := c.Node(name).Monitor
		Eventually(c.t, name+" to be ready", func() bool { return cluster.Ready(c.t.Context(), monitor) == nil })
	}
}

// signal sends a signal to the named nodes, and returns the pids that it signalled. A dead node's pid may
// have been reused, so it signals only children of this test or of its supervisor.
func (c *Cluster) signal(signal syscall.Signal, names []string) (pids []int) {
	c.t.Helper()
	for _, name := range names {
		if pid := c.Node(name).PID; c.owns(pid) {
			pids = append(pids, pid)
			if err := syscall.Kill(pid, signal); !errors.Is(err, syscall.ESRCH) {
				c.check(err)
			}
		}
	}
	return pids
}

func (c *Cluster) end(signal syscall.Signal, names []string) {
	c.t.Helper()
	for _, pid := range c.signal(signal, names) {
		Eventually(c.t, "a node to end", func() bool { return !Running(pid) })
	}
}

func (c *Cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// Eventually waits until done returns true, and fails the test if that takes longer than [Timeout]. The
// failure's message is "gave up waiting for " followed by what.
func Eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	deadline := time.Now().Add(Timeout)
	for pause := 2 * time.Millisecond; !done(); pause = min(2*pause, 200*time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
		time.Sleep(pause)
	}
}
