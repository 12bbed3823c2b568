package retention

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/lab/load"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func wantRatio(t *testing.T, c metered, stored, most float64) {
	t.Helper()
	text := total(c, "gateway", "retention_text_bytes_total")
	ratio := stored / text
	t.Logf("%.0f MB of text takes %.3f times that on disk", text/1e6, ratio)
	if !(ratio <= most) {
		t.Errorf("want at most %.2f", most)
	}
}

func TestTheReferenceLoadTakesThreeQuartersOfItsTextAndIsFreed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t)
		c.Stop("office-0")
		stop := c.StartReferenceLoad(reference(1000, 5))
		awaitTraffic(t, c, 3000)
		stop()
		wantRatio(t, c, disk(c), 0.75)

		stored := disk(c)
		c.Restart("office-0")
		c.WantClean()
		bubble.Eventually(t, "the disks to be freed", func() bool { return disk(c) < stored/10 })
	})
}

// At this rate nearly every request has stripes of its own, and paced it has several.
func TestAQuietClusterKeepsWithinTheSameLimits(t *testing.T) {
	longtest.Only(t)
	for pace, most := range map[string]float64{"--pace=0": 0.75, "--pace=20": 1} {
		for layout, gateways := range map[string][]string{"a gateway for each link": {"--gateways=4"}, "the default": nil} {
			t.Run(pace+", "+layout, func(t *testing.T) {
				c := startProcesses(t, append(gateways, "--taps=4", "--epoch=10s", pace)...)
				c.Stop("office-0")
				wantAllAnswered(t, c.Load("--rate=200", "--duration=10s", pace, "--timeout=2m", "--seed=6"))
				wantRatio(t, c, c.disk(), most)
				c.Restart("office-0")
				c.WantClean()
			})
		}
	}
}

// The gateways die with segments open, and no request or probe follows that would move the lane on.
// One is outlived by another gateway; the other by none, until a gateway starts.
func TestAKilledGatewaysLastFilesGoFromAnIdleLane(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--pace=20", "--policy=probe=1000h")
		for _, step := range []func(){
			func() { c.Kill("gateway-0") },
			func() { c.Kill("gateway-1"); c.Restart("gateway-0") },
		} {
			c.WaitAnswer("tap-0", bubble.Request("anyone there?", 2, true))
			endless, err := c.HTTP.Post(c.Node("tap-0").Public+"/v1/chat/completions", "application/json", strings.NewReader(bubble.Request("go on", 30_000, true)))
			check(t, err)
			defer endless.Body.Close()
			awaitEpochs(t, c, 1)
			if onlyNotes(c) {
				t.Fatal("an open stream is not on disk")
			}
			step()
			c.WantClean()
			bubble.Eventually(t, "empty disks", func() bool { return onlyNotes(c) && total(c, "vault", "vault_repair_backlog") == 0 })
		}
	})
}

func TestAPacedLoadTakesNoMoreThanItsText(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t, "--taps=4", "--gateways=4", "--pace=20", "--epoch=10s")
	c.Stop("office-0")
	wantAllAnswered(t, c.Load("--rate=800", "--duration=20s", "--pace=20", "--timeout=2m", "--seed=6"))
	wantRatio(t, c, c.disk(), 1)
	c.Restart("office-0")
	c.WantClean()
}

// Vaults spread their reveals over time on purpose, so an epoch is pruned about half an epoch after its end. With the files that
// straddle a cut, the peak is then about 1.7 epochs' worth, and each second of delay would add 0.2.
func TestDiskUseIsFlatFromEpochToEpoch(t *testing.T) {
	longtest.Only(t)
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=4", "--gateways=4", "--epoch=5s", "--samples=50")
		stop := c.StartReferenceLoad(reference(2000, 7))
		awaitEpochs(t, c, 1)
		wantFlatDiskUse(t, c, func() float64 { return disk(c) }, stop)
	})
}

// Only real processes show that revealing and pruning keep up with the load. This test needs idle cores.
func TestRealVaultsPruneAsFastAsTheyFill(t *testing.T) {
	longtest.Only(t)
	c := startProcesses(t, "--taps=4", "--gateways=4", "--epoch=5s", "--samples=50")
	stop := c.StartLoad("--rate=2000", "--seed=7")
	before := len(c.Epochs())
	harness.Eventually(t, "an epoch", func() bool { return len(c.Epochs()) > before })
	wantFlatDiskUse(t, c, c.disk, stop)
}

// wantFlatDiskUse watches the disks for eight epochs of five seconds, and then stops the load.
func wantFlatDiskUse(t *testing.T, c metered, disk func() float64, stop func() *load.Result) {
	const epochs = 8
	written := total(c, "gateway", "retention_shard_bytes_total")
	var peaks, troughs []float64
	for range epochs {
		var seen []float64
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			seen = append(seen, disk())
		}
		peaks, troughs = append(peaks, slices.Max(seen)), append(troughs, slices.Min(seen))
	}
	epoch := (total(c, "gateway", "retention_shard_bytes_total") - written) / epochs
	wantAllAnswered(t, stop())
	for i := range peaks {
		peaks[i], troughs[i] = peaks[i]/epoch, troughs[i]/epoch
	}
	t.Logf("in epochs' worth of %.0f MB: peaks %.2f, troughs %.2f", epoch/1e6, peaks, troughs)
	if slices.Max(peaks) > 2 || slices.Max(troughs) > 1 {
		t.Error("the disks should hold about one epoch, and fall after each")
	}
}
