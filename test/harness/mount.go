package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/internal/site"
	"github.com/tapseal/tapseal/lab/cluster"
)

// FitDisks moves a folder of each node's data ("" for all of it) to a disk that is mounted in its place, and restarts the nodes in turn.
// The mount is real, but only a process that the returned function starts sees it. After Restart, a node finds a bare mount point.
func (c *Cluster) FitDisks(folder string, names ...string) (startMounted func(names ...string)) {
	c.t.Helper()
	unshare := []string{"unshare", "--mount"}
	if os.Geteuid() != 0 {
		unshare = append(unshare, "--map-root-user")
	}
	mounting := func(disk, point string, argv ...string) []string {
		return slices.Concat(unshare, []string{"sh", "-c", `mount --bind "$0" "$1" && shift && exec "$@"`, disk, point}, argv)
	}
	if probe := mounting(c.Dir, c.Dir, "true"); exec.Command(probe[0], probe[1:]...).Run() != nil {
		c.t.Skip("needs a mount namespace")
	}
	startMounted = func(names ...string) {
		for _, name := range names {
			n := c.Node(name)
			c.StartByHand(name, mounting(n.Data+".disk", filepath.Join(n.Data, folder), n.Argv...))
		}
	}
	for _, name := range names {
		c.Stop(name)
		data := c.Node(name).Data
		c.check(os.Rename(filepath.Join(data, folder), data+".disk"))
		c.check(os.Mkdir(filepath.Join(data, folder), 0o700))
		startMounted(name)
		c.WaitReady(name)
	}
	return startMounted
}

// RunsWithoutDisk waits until a node that was started on a bare mount point is ready, or has refused to run there.
func (c *Cluster) RunsWithoutDisk(name string) (ready bool) {
	c.t.Helper()
	n := c.Node(name)
	Eventually(c.t, name+" to be ready, or to miss its disk", func() bool {
		ready = cluster.Ready(c.t.Context(), n.Monitor) == nil
		return ready || strings.Contains(cluster.LogTail(cluster.LogFile(site.Dir(c.Dir), name), 1), "no disk is mounted")
	})
	return ready
}
