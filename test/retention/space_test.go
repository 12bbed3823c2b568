package retention

import (
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/internal/cluster/clustertest"
	"github.com/tapseal/tapseal/internal/longtest"
)

func wantRatio(t *testing.T, c *clustertest.Cluster, most float64) {
	t.Helper()
	text := total(c, "gateway", "retention_text_bytes")
	ratio := disk(c) / text
	t.Logf("%.0f MB of text takes %.3f times that on disk", text/1e6, ratio)
	if !(ratio <= most) {
		t.Errorf("want at most %.2f", most)
	}
}

func TestTheReferenceLoadTakesThreeQuartersOfItsTextAndIsFreed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	c.Stop("office-0")
	stop := c.StartLoad("--rate=1000", "--seed=5")
	awaitTraffic(t, c, 3000)
	stop()
	wantRatio(t, c, 0.75)

	stored := disk(c)
	c.Restart("office-0")
	c.WantClean()
	clustertest.Eventually(t, "the disks to be freed", func() bool { return disk(c) < stored/10 })
}

func TestAPacedLoadTakesNoMoreThanItsText(t *testing.T) {
	longtest.Only(t)
	c := clustertest.Start(t, "--taps=4", "--pace=20", "--epoch=10s")
	c.Stop("office-0")
	wantAllAnswered(t, c.Load("--rate=800", "--duration=20s", "--pace=20", "--timeout=2m", "--seed=6"))
	wantRatio(t, c, 1)
	c.Restart("office-0")
	c.WantClean()
}

func TestDiskUseIsFlatFromEpochToEpoch(t *testing.T) {
	longtest.Only(t)
	const epochs = 8
	c := clustertest.Start(t, "--taps=4", "--epoch=5s", "--samples=50")
	stop := c.StartLoad("--rate=2000", "--seed=7")
	awaitEpochs(t, c, 1)
	written := total(c, "gateway", "retention_shard_bytes")
	var peaks, troughs []float64
	for range epochs {
		var seen []float64
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			seen = append(seen, disk(c))
		}
		peaks, troughs = append(peaks, slices.Max(seen)), append(troughs, slices.Min(seen))
	}
	epoch := (total(c, "gateway", "retention_shard_bytes") - written) / epochs
	wantAllAnswered(t, stop())
	for i := range peaks {
		peaks[i], troughs[i] = peaks[i]/epoch, troughs[i]/epoch
	}
	t.Logf("in epochs' worth of %.0f MB: peaks %.2f, troughs %.2f", epoch/1e6, peaks, troughs)
	if slices.Max(peaks) > 2 || slices.Max(troughs) > 1 {
		t.Error("the disks should hold about one epoch, and fall after each")
	}
}
