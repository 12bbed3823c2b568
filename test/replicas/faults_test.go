package replicas

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/tapseal/tapseal/internal/replica"
	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// notReplicas are the roles and machines that call the replicas, apart from the replicas themselves.
var notReplicas = []string{"tap", "gateway", "vault", "office", "checker", "replayer", inspector}

// together returns a function that calls all of the given ones.
func together(ends []func()) func() {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

// The faults from here to fromReplicas are the ways to partition a replica.

func bothWays(c *testCluster, name string) func() { return c.Isolate(name) }

func cannotBeCalled(c *testCluster, name string) func() {
	return together([]func(){fromTaps(c, name), fromReplicas(c, name)})
}

func cannotCall(c *testCluster, name string) func() {
	var heals []func()
	for _, n := range c.Accord().Own().Nodes {
		if n.Name != name && n.Addr != "" {
			heals = append(heals, c.CutPort(n.Addr, name))
		}
	}
	return together(heals)
}

func unheard(c *testCluster, name string) func() {
	heals := []func(){c.Cut(name, "replica")}
	for _, who := range notReplicas {
		heals = append(heals, c.Cut(name, who))
	}
	return together(heals)
}

func fromTaps(c *testCluster, name string) func() {
	return c.CutPort(c.Node(name).Addr, notReplicas...)
}

func fromReplicas(c *testCluster, name string) func() { return c.CutPort(c.Node(name).Addr, "replica") }

// filler is another program's file on a replica's disk.
const filler = "filler"

// leaveFree grows the filler on some replicas' disks, until each has at most that many bytes free.
func (c *testCluster) leaveFree(bytes uint64, who ...string) {
	for _, name := range c.Names(who...) {
		d := c.Disk(name)
		for free, _, _ := d.Space(); free > bytes; free, _, _ = d.Space() {
			size, _ := d.Size(filler)
			if err := d.Write(filler, size+int64(free-bytes)-1, []byte{0}); !errors.Is(err, syscall.ENOSPC) { // the replica writes too
				c.must(err)
			}
		}
	}
}

// makeRoom removes the filler from some replicas' disks.
func (c *testCluster) makeRoom(who ...string) {
	for _, name := range c.Names(who...) {
		c.must(c.Disk(name).Remove(filler))
	}
}

// flipBits flips one bit in each of a replica's files, and checks that fsck notices. It avoids the zeros at the
// end of a file, which may be unused space. The replica must be dead or paused.
func (c *testCluster) flipBits(name string) {
	rng, files := rand.New(rand.NewPCG(1, 2)), c.Files(name)
	for _, file := range slices.Sorted(maps.Keys(files)) {
		if used := bytes.TrimRight(files[file], "\x00"); len(used) > 0 {
			c.Disk(name).Flip(file, 8*rng.IntN(len(used))+rng.IntN(8))
		}
	}
	if c.fsck(name) == nil {
		c.t.Error("fsck passes a damaged folder")
	}
}

// fsck makes the checks of "tapseal fsck" on a copy of a replica's disk, and returns the problems.
func (c *testCluster) fsck(name string) error {
	dir := c.t.TempDir()
	defer os.RemoveAll(dir)
	for file, content := range c.Files(name) {
		path := filepath.Join(dir, file)
		c.must(os.MkdirAll(filepath.Dir(path), 0o700))
		c.must(os.WriteFile(path, content, 0o600))
	}
	report, inLanes := lanes.Check(dir, c.Accord())
	_, inFacts := replica.CheckFacts(dir, c.Accord())
	return errors.Join(append(report.Problems, inLanes, inFacts)...)
}
