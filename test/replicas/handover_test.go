package replicas

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
	"github.com/tapseal/tapseal/internal/replica/handover"
	"github.com/tapseal/tapseal/lab/cluster"
	"github.com/tapseal/tapseal/test/harness"
)

// With a minority of the replicas dead, a survivor that restarts has too few others to catch up from. If it was
// stopped cleanly, it must resume all the same, with no commitment lost (P1).
func TestABareMajorityResumesAfterEachCleanRestart(t *testing.T) {
	longtest.Variant(t) // the ledger's tests and the lanes' simulation have this too
	withThreeAndFive(t, func(t *testing.T, n int) {
		c := start(t, shape{replicas: n, taps: 2})
		dead, survivors := c.replicas[:n/2], c.replicas[n/2:]
		tr := c.startTraffic()
		c.Kill(dead...)
		for _, name := range slices.Repeat(survivors, 2) {
			c.Stop(name)
			c.Restart(name)
			c.WaitReady(name)
			c.wantServing()
			c.waitEpochs(1)
		}
		tr.stop()
		c.wantAllKept(tr)
	})
}

// A replica that is stopped cleanly again while it is still starting must resume too. The third replica is paused,
// like a host that has lost power: it refuses no connection, so each attempt to reach it runs into a timeout.
func TestACleanRestartThatIsItselfInterruptedResumesBesideASilentReplica(t *testing.T) {
	longtest.Variant(t) // the ledger's tests and the lanes' simulation have this too
	t.Parallel()
	c := start(t, shape{replicas: 3, taps: 1})
	tr := c.startTraffic()
	c.Pause("replica-0")
	c.waitEpochs(1)
	c.Stop("replica-1")
	c.Restart("replica-1")
	harness.Eventually(t, "replica-1 to be starting", func() bool {
		err := cluster.Ready(t.Context(), c.Node("replica-1").Monitor)
		return err == nil || strings.Contains(err.Error(), "catching up")
	})
	c.Stop("replica-1")
	c.Restart("replica-1")
	c.wantServing()
	c.Resume("replica-0")
	tr.stop()
	c.wantAllKept(tr)
}

// A replica may trust its own disk only if that is exactly as its last clean stop left it (P1). With replica-0
// dead, only replica-1 and replica-2 have the latest records, so trusting an old disk of replica-1 would leave
// those records on one replica. replica-1 must wait until replica-0 is back, and its /readyz must say why.
func TestWithOneDeadADiskThatMayBeOldWaitsAndSaysWhy(t *testing.T) {
	t.Parallel()
	const name = "replica-1"
	for what, test := range map[string]struct {
		reason  error
		variant bool
		spoil   func(c *testCluster, data, earlier string)
	}{
		"a copy from an earlier clean stop": {handover.ErrVoid, false, func(c *testCluster, data, earlier string) {
			c.Stop(name)
			c.must(os.RemoveAll(data))
			c.must(os.CopyFS(data, os.DirFS(earlier)))
		}},
		"a copy of the lanes alone": {handover.ErrVoid, true, func(c *testCluster, data, earlier string) {
			c.Stop(name)
			c.must(os.RemoveAll(filepath.Join(data, "lanes")))
			c.must(os.CopyFS(filepath.Join(data, "lanes"), os.DirFS(filepath.Join(earlier, "lanes"))))
		}},
		"damage while stopped": {handover.ErrChanged, true, func(c *testCluster, _, _ string) {
			c.Stop(name)
			c.flipBits(name)
		}},
		"a kill": {handover.ErrNoNote, true, func(c *testCluster, _, _ string) { c.Kill(name) }},
	} {
		t.Run(what, func(t *testing.T) {
			if test.variant {
				longtest.Variant(t) // the ledger's tests and the lanes' simulation have these too
			}
			t.Parallel()
			c := start(t, shape{replicas: 3, taps: 1})
			data, earlier := c.Node(name).Data, filepath.Join(t.TempDir(), "earlier")
			tr := c.startTraffic()
			c.Kill("replica-0")
			c.Stop(name)
			c.must(os.CopyFS(earlier, os.DirFS(data)))
			c.Restart(name)
			c.wantServing()
			c.waitEpochs(1)

			test.spoil(c, data, earlier)
			c.Restart(name)
			harness.Eventually(t, name+" to say why it waits", func() bool {
				return strings.Contains(fmt.Sprint(cluster.Ready(t.Context(), c.Node(name).Monitor)), test.reason.Error())
			})
			if answer := harness.Post(c.Links[0], harness.Request("Hello", 5, false)); answer.Whole() || answer.Receipt != "" {
				t.Errorf("a request was served: %s", answer.Response)
			}
			c.Restart("replica-0")
			c.wantServing()
			tr.stop()
			c.wantAllKept(tr)
		})
	}
}
