package replicas

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/internal/health"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
)

// A replica that is nearly full still takes part in the ledger, so it could look well. The status command and its
// /readyz must both report it.
func TestStatusShowsAReplicaThatHasOnlyItsReserveLeft(t *testing.T) {
	t.Parallel()
	harness.NeedIsolation(t)
	c := start(t, shape{replicas: 3, taps: 1, smallDisks: true})
	victim := c.Node("replica-1")
	shows := func(state health.State) bool {
		return slices.ContainsFunc(harness.Lines[health.Line](t, c.Run("status", "--json").Stdout), func(l health.Line) bool {
			return l.Name == victim.Name && l.State == state
		})
	}
	var disk syscall.Statfs_t
	c.must(syscall.Statfs(victim.Data, &disk))
	filler := filepath.Join(victim.Data, "filler")
	c.must(os.WriteFile(filler, make([]byte, int(disk.Bavail)*int(disk.Bsize)-24<<20), 0o600)) // its ledger goes on
	harness.Eventually(t, "the status to show it, and the replica to say why", func() bool {
		why := cluster.Ready(t.Context(), victim.Monitor)
		return why != nil && strings.Contains(why.Error(), "the disk is full") && shows(health.NotReady)
	})
	c.must(os.Remove(filler))
	harness.Eventually(t, "the replica to be well", func() bool { return shows(health.OK) })
}
