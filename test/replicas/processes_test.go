package replicas

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestMain(m *testing.M) {
	harness.Isolate()
	os.Exit(m.Run())
}

// inGroup returns a command prefix that runs a node under a Unix group id, by which the firewall can match its
// packets.
func inGroup(group int) string {
	if !harness.Isolated {
		return ""
	}
	return strings.Join(harness.InGroup(group), " ")
}

// withThreeAndFiveReal runs a long test with three replicas and with five.
func withThreeAndFiveReal(t *testing.T, test func(t *testing.T, n int)) {
	longtest.Only(t)
	t.Parallel()
	for _, n := range []int{3, 5} {
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			t.Parallel()
			test(t, n)
		})
	}
}

// A realCluster is a [testCluster] of real processes. Its methods check what those of the same name do there.
type realCluster struct {
	*harness.Cluster
	*rootWatch
	accord *wire.Accord
	group  int // replica-N runs in the Unix group group+N, by which the firewall knows it
}

// startReal starts a cluster of the given shape, and begins to check its roots.
func startReal(t *testing.T, s shape, flags ...string) *realCluster {
	t.Helper()
	c := &realCluster{Cluster: harness.New(t), rootWatch: &rootWatch{t: t}, group: harness.NextGroups(s.replicas)}
	hosts := fmt.Sprintf("127.0.0.1 tap-0..%d gateway-0..1 vault-0..8 office-0 checker-0..2 replayer-0..2 -- %s\n", s.taps-1, s.prefix)
	for i := range s.replicas {
		name := fmt.Sprint("replica-", i)
		hosts += fmt.Sprintf("127.0.0.1 %s -- %s %s\n", name, inGroup(c.group+i), s.prefix)
		if s.smallDisks {
			c.mountSmallDisk(site.Dir(c.Dir).Data(name))
		}
	}
	path := filepath.Join(t.TempDir(), "hosts")
	c.must(os.WriteFile(path, []byte(hosts), 0o644))
	c.Up(append(flags, "--hosts", path)...)
	var err error
	c.accord, err = config.LoadAccord(site.Dir(c.Dir).Accord())
	c.must(err)
	c.rootWatch = watchRoots(t, c.As("office-0"))
	return c
}

// realTraffic is the reference load, with every receipt recorded.
type realTraffic struct {
	history string
	stop    func() *load.Result
}

func (c *realCluster) startTraffic(flags ...string) realTraffic {
	history := filepath.Join(c.t.TempDir(), "history")
	tr := realTraffic{history, c.StartLoad(append([]string{"--rate=300", "--seed=1", "--history", history}, flags...)...)}
	harness.Eventually(c.t, "the load to be under way", func() bool {
		info, err := os.Stat(history)
		return err == nil && info.Size() > 0
	})
	return tr
}

var refusing = regexp.MustCompile(`.*"refusing requests".*\n`)

// wantNoFailure stops the traffic, and fails the test unless every request was answered.
func (c *realCluster) wantNoFailure(tr realTraffic) {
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
func (c *realCluster) wantAllKept(tr realTraffic) harness.Epoch {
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
		if c.Alive(n.Name) {
			harness.Eventually(c.t, n.Name+" to give every root", func() bool { return c.askRootsAfter(n.Name, 0) })
		}
	}
	return sum
}

// wantNoGap checks that no finding blames a tap, as none may if only replicas failed.
func (c *realCluster) wantNoGap() {
	c.t.Helper()
	for _, f := range c.Findings() {
		if strings.HasPrefix(f.Subject, "tap-") {
			c.t.Errorf("no tap failed, yet there is the finding %+v", f)
		}
	}
}

// wantRefusals checks that each link refuses within two seconds, and releases nothing.
func (c *realCluster) wantRefusals() {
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
func (c *realCluster) keepRefusing(d time.Duration) {
	for began := time.Now(); time.Since(began) < d && !c.t.Failed(); time.Sleep(200 * time.Millisecond) {
		c.wantRefusals()
	}
}

// wantServing waits until every link gives a whole answer.
func (c *realCluster) wantServing() {
	began := time.Now()
	for _, link := range c.Links {
		harness.WaitAnswer(c.t, link, harness.Request("Hello again", 20, true))
	}
	c.t.Logf("service resumed after %v", time.Since(began).Round(time.Millisecond))
}

// mountSmallDisk mounts a file system of 256 MiB at dir, so that a test can fill it.
func (c *realCluster) mountSmallDisk(dir string) {
	c.must(os.MkdirAll(dir, 0o700))
	c.must(exec.Command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", dir).Run())
	c.t.Cleanup(func() { exec.Command("umount", "--lazy", dir).Run() })
}

// fill takes every free byte of a replica's small disk, until makeRoom is called.
func (c *realCluster) fill(name string) (makeRoom func()) {
	path := filepath.Join(c.Node(name).Data, "filler")
	if err := os.WriteFile(path, make([]byte, 256<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		c.t.Fatalf("filling the disk: %v", err)
	}
	return func() { c.must(os.Remove(path)) }
}

// backUp copies a replica's folder at one instant. Call restore, once the replica is dead, to put that copy back.
func (c *realCluster) backUp(name string) (restore func()) {
	data, backup := c.Node(name).Data, filepath.Join(c.t.TempDir(), "backup")
	c.Pause(name)
	harness.Eventually(c.t, "a copy of "+name, func() bool { // a last rename may be under way
		return os.RemoveAll(backup) == nil && os.CopyFS(backup, os.DirFS(data)) == nil
	})
	c.Resume(name)
	return func() {
		c.must(os.RemoveAll(data))
		c.must(os.CopyFS(data, os.DirFS(backup)))
	}
}

// partition silently drops all of a replica's packets but those of its health checks, until heal is called.
func (c *realCluster) partition(name string) (heal func()) {
	n, _ := c.accord.Own().Node(name)
	_, port, _ := net.SplitHostPort(n.Addr)
	monitor := c.Node(name).Monitor
	group := c.group + slices.Index(c.replicas, name)
	return c.Drop("tcp dport "+port, fmt.Sprintf("meta skgid %d tcp sport != %s", group, monitor[strings.LastIndex(monitor, ":")+1:]))
}
