package console

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var screens = flag.String("screens", "", "write a picture of each first screen, at each width, to this folder")

// Each of five real clusters must get a banner of its own, which fits a telephone's first screen together with its link.
// With -screens, this test also takes the documentation's pictures.
func TestFiveSituationsLookDifferentOnTheFirstScreen(t *testing.T) {
	if *screens == "" {
		longtest.Only(t)
	}
	chromium := findChromium(t)
	for _, s := range []struct {
		name, tone string
		flags      []string
	}{
		{"honest", "good", []string{"--accelerators=1"}},
		{"other-model", "bad", []string{"--accelerators=1", "--cheat=other-model=0.1"}},
		{"training", "over", []string{"--accelerators=1", "--cheat=covert-training=0.3"}},
		{"not-checked", "unknown", nil},
		{"maintenance", "warn", []string{"--accelerators=1"}},
	} {
		t.Run(s.name, func(t *testing.T) {
			c := harness.Start(t, append(s.flags, "--name=Example accord", "--taps=2", "--vaults=3", "--epoch=10s", "--samples=200", "--deadline=1m")...)
			c.StartLoad("--rate=20")
			c.WaitClosed(3)
			b := newBrowser(t, chromium)
			b.open(c.Console)
			if s.name == "maintenance" {
				c.Kill("tap-1")
				b.sees("Nothing is being heard from tap-1")
			}
			for width, height := range map[int64]int64{telephone: 780, desktop: 800} {
				b.do(chromedp.EmulateViewport(width, height))
				b.until(fmt.Sprintf(`innerWidth == %d && document.querySelector(".standing.%s")?.getBoundingClientRect().bottom < innerHeight`, width, s.tone))
				if *screens != "" {
					must(0, os.WriteFile(filepath.Join(*screens, fmt.Sprint(s.name, "-", width, ".png")), run(b, chromedp.CaptureScreenshot()), 0o644))
				}
			}
		})
	}
}
