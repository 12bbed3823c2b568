package retention

import (
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/harness"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func vault(i int) string { return fmt.Sprint("vault-", i) }

// total sums a metric over a role's nodes.
func total(c *harness.Cluster, role, name string) (sum float64) {
	for _, n := range c.Nodes(role) {
		sum += c.Metric(n.Name, name)
	}
	return sum
}

// disk returns the blocks that the vaults' folders take, in bytes, as du counts them.
func disk(c *harness.Cluster) (bytes float64) {
	for _, n := range c.Nodes("vault") {
		_ = filepath.WalkDir(n.Data, func(_ string, d fs.DirEntry, err error) error { // files come and go
			if err == nil && !d.IsDir() {
				if info, err := d.Info(); err == nil {
					bytes += float64(info.Sys().(*syscall.Stat_t).Blocks) * 512
				}
			}
			return nil
		})
	}
	return bytes
}

// awaitTraffic waits until about that many more requests of the reference load have been retained.
func awaitTraffic(t *testing.T, c *harness.Cluster, requests float64) {
	t.Helper()
	from := total(c, "gateway", "retention_text_bytes_total")
	harness.Eventually(t, "traffic", func() bool { return total(c, "gateway", "retention_text_bytes_total") > from+requests*5500 })
}

// awaitEpochs waits until that many more epochs are published.
func awaitEpochs(t *testing.T, c *harness.Cluster, n int) {
	t.Helper()
	want := len(c.Epochs()) + n
	harness.Eventually(t, "epochs", func() bool { return len(c.Epochs()) >= want })
}

func wantAllAnswered(t *testing.T, r *load.Result) {
	t.Helper()
	if n := r.Counts(); n.Answered == 0 || n.Answered != n.Sent {
		t.Errorf("requests ended as %+v: %v", n, r.Group(load.Ordinary).Reasons)
	}
}
