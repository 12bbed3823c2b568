package replicas

import (
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/tap/lanewriter"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// flood kills a tap and opens a lane with its key. It returns a function that commits the given number of records,
// at no more than 100,000 a second. The records are heartbeats, which cost a replica as much as any record but are
// never drawn.
func (c *realCluster) flood(tap string) func(records int) {
	c.Kill(tap)
	self := c.As(tap)
	id, err := ledger.New(self).OpenLane(c.t.Context())
	c.must(err)
	w := lanewriter.New(c.t.Context(), self, id)
	batch := make([]wire.Record, 2000)
	for i := range batch {
		batch[i].Kind = wire.HeartbeatRecord
	}
	return func(records int) {
		ticker := time.NewTicker(20 * time.Millisecond)
		defer ticker.Stop()
		for range records / len(batch) {
			<-ticker.C
			end := w.Append(batch, wire.Counters{Oldest: 1}) + uint64(len(batch))
			harness.Eventually(c.t, "a commit", func() bool { return w.Wait(c.t.Context(), end) == nil })
		}
	}
}

// peaks calls f steps times, and measures every replica after each call. It returns the highest measurement, in
// MiB.
func (c *realCluster) peaks(measure func(name string) float64, steps int, f func()) (peak float64) {
	for range steps {
		f()
		for _, name := range c.replicas {
			peak = max(peak, measure(name)/(1<<20))
		}
	}
	return peak
}

// A real epoch lasts an hour, so a replica cannot keep an epoch's records in memory. The test commits five million
// records in one epoch, and compares the memory used early and late.
func TestAReplicasMemoryDoesNotGrowWithTheEpoch(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startReal(t, shape{replicas: 3, taps: 2}, "--epoch=1h")
	tr := c.startTraffic("--links", c.Links[0])
	commit := c.flood("tap-1")
	resident := func(name string) float64 { return c.Metric(name, "process_resident_memory_bytes") }
	early := c.peaks(resident, 10, func() { commit(100_000) })
	late := c.peaks(resident, 40, func() { commit(100_000) })
	c.wantNoFailure(tr)
	// The last four million records are 317 MiB, and their hashes alone 122.
	t.Logf("%.0f MiB in the first million records, %.0f in the next four", early, late)
	if early == 0 || late > early+40 {
		t.Error("it grew")
	}
}

// Replicas prune records that are older than the receipt window, so their disks stop growing. A pruned receipt
// must be reported as expired, not as missing (P7), and old bundles must still verify.
func TestAReplicasDiskHoldsOnlyTheReceiptWindow(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	c := startReal(t, shape{replicas: 3, taps: 2}, "--policy=receipt_window=3s")
	first := c.Chat(1)
	tr := c.startTraffic("--links", c.Links[0])
	commit := c.flood("tap-1")
	used := func(name string) (bytes float64) {
		filepath.WalkDir(c.Node(name).Data, func(_ string, entry fs.DirEntry, err error) error {
			if err == nil {
				if info, err := entry.Info(); err == nil {
					bytes += float64(info.Size())
				}
			}
			return nil
		})
		return bytes
	}
	early := c.peaks(used, 20, func() { commit(100_000) })
	late := c.peaks(used, 40, func() { commit(100_000) })
	c.wantNoFailure(tr)
	t.Logf("%.0f MiB in the first two million records, %.0f in the next four", early, late)
	if early == 0 || late > early+60 {
		t.Error("it grew")
	}

	// What is gone is only expired, and the evidence stays, even for a replica that starts again from nothing.
	if got := c.Receipts(c.History(first...)); got["expired"] != 1 {
		t.Errorf("the first receipt: %v", got)
	}
	c.Wipe("replica-0")
	c.Restart("replica-0")
	c.WaitReady("replica-0")
	c.Wipe("replica-1")
	c.Restart("replica-1")
	c.WaitReady("replica-1")
	c.Kill("replica-2")
	bundle := filepath.Join(t.TempDir(), "bundle")
	c.Must("export", "--epoch=2", "--out", bundle)
	harness.Must(t, "verify", "--accord", filepath.Join(c.Dir, "accord.toml"), bundle)
}
