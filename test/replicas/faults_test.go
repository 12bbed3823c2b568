package replicas

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/test/harness"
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

// These are the ways to partition a replica. Each is a list of nftables matches for packets to drop. PORT
// stands for the replica's port, GROUP for its Unix group, and ALL for the groups of all the replicas.
// MONITOR is the port of its health checks, which stays within reach.
var (
	cannotBeCalled = []string{"tcp dport PORT", "tcp sport PORT"}
	cannotCall     = []string{"meta skgid GROUP tcp sport != { PORT, MONITOR }"}
	bothWays       = slices.Concat(cannotBeCalled, cannotCall)
	unheard        = []string{"meta skgid GROUP tcp sport != MONITOR"}
	fromTaps       = []string{"meta skgid != ALL tcp dport PORT"}
	fromReplicas   = []string{"meta skgid ALL tcp dport PORT"}
)

// partition silently drops the named replicas' packets that match how, until heal is called.
func (c *testCluster) partition(how []string, names ...string) (heal func()) {
	var matches []string
	for _, name := range names {
		n, _ := c.accord.Node(name)
		_, port, _ := net.SplitHostPort(n.Addr)
		monitor := c.Node(name).Monitor
		fill := strings.NewReplacer(
			"PORT", port, "MONITOR", monitor[strings.LastIndex(monitor, ":")+1:],
			"GROUP", fmt.Sprint(c.group+slices.Index(c.replicas, name)), "ALL", fmt.Sprintf("%d-%d", c.group, c.group+len(c.replicas)-1),
		)
		for _, match := range how {
			matches = append(matches, fill.Replace(match))
		}
	}
	return c.Drop(matches...)
}

// mountSmallDisk mounts a file system of 256 MiB at dir, so that a test can fill it.
func (c *testCluster) mountSmallDisk(dir string) {
	c.must(os.MkdirAll(dir, 0o700))
	c.must(exec.Command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", dir).Run())
	c.t.Cleanup(func() { exec.Command("umount", "--lazy", dir).Run() })
}

// fill takes every free byte of a replica's small disk, until makeRoom is called.
func (c *testCluster) fill(name string) (makeRoom func()) {
	path := filepath.Join(c.Node(name).Data, "filler")
	if err := os.WriteFile(path, make([]byte, 256<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		c.t.Fatalf("filling the disk: %v", err)
	}
	return func() { c.must(os.Remove(path)) }
}

// backUp copies a replica's folder at one instant. Call restore, once the replica is dead, to put that copy back.
func (c *testCluster) backUp(name string) (restore func()) {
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

// flipBits flips one bit in each of a replica's files, and checks that fsck notices. It avoids the zeros at the
// end of a file, which may be unused space. The replica must be dead or paused.
func (c *testCluster) flipBits(name string) {
	rng := rand.New(rand.NewPCG(1, 2))
	c.must(filepath.WalkDir(c.Node(name).Data, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		f, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		var content bytes.Buffer
		content.ReadFrom(f)
		if used := bytes.TrimRight(content.Bytes(), "\x00"); len(used) > 0 {
			at := rng.IntN(len(used))
			_, err = f.WriteAt([]byte{used[at] ^ 1<<rng.IntN(8)}, int64(at))
		}
		return err
	}))
	if result := c.fsck(name); result.Exit != 1 {
		c.t.Errorf("fsck of a damaged folder: %+v", result)
	}
}

// fsck checks the folder of a replica that is not running.
func (c *testCluster) fsck(name string) harness.Result {
	return harness.Run(c.t, "fsck", "--accord", site.Dir(c.Dir).Accord(), c.Node(name).Data)
}
