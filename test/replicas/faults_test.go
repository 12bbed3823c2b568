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

// inGroup returns the prefix of a command that the firewall can tell from others.
func inGroup(group int) string {
	if !harness.Isolated {
		return ""
	}
	return strings.Join(harness.InGroup(group), " ")
}

// The ways to cut a replica off. Each is a list of packets to drop, where PORT is the replica's,
// GROUP is its group, and ALL is the groups of all replicas. Its monitor stays within reach.
var (
	cannotBeCalled = []string{"tcp dport PORT", "tcp sport PORT"}
	cannotCall     = []string{"meta skgid GROUP tcp sport != { PORT, MONITOR }"}
	bothWays       = slices.Concat(cannotBeCalled, cannotCall)
	unheard        = []string{"meta skgid GROUP tcp sport != MONITOR"}
	fromTaps       = []string{"meta skgid != ALL tcp dport PORT"}
	fromReplicas   = []string{"meta skgid ALL tcp dport PORT"}
)

// cut silently drops packets until heal is called.
func (c *trial) cut(how []string, names ...string) (heal func()) {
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

func (c *trial) mountSmallDisk(dir string) {
	c.must(os.MkdirAll(dir, 0o700))
	c.must(exec.Command("mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", dir).Run())
	c.t.Cleanup(func() { exec.Command("umount", "--lazy", dir).Run() })
}

// fill takes every free byte of a replica's small disk, until makeRoom is called.
func (c *trial) fill(name string) (makeRoom func()) {
	path := filepath.Join(c.Node(name).Data, "filler")
	if err := os.WriteFile(path, make([]byte, 256<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		c.t.Fatalf("filling the disk: %v", err)
	}
	return func() { c.must(os.Remove(path)) }
}

// backUp copies a replica's folder at one instant. restore puts that copy back, once it is dead.
func (c *trial) backUp(name string) (restore func()) {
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

// flipBits changes a bit of each of a replica's files, short of any zeros that the file ends in.
// The replica is dead or paused.
func (c *trial) flipBits(name string) {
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
func (c *trial) fsck(name string) harness.Result {
	return harness.Run(c.t, "fsck", "--accord", site.Dir(c.Dir).Accord(), c.Node(name).Data)
}
