package console

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// An inspector with a telephone sees training in the chart, and follows its finding to the epoch's account and to a sample
// by credit. With -screenshot, this test also takes the documentation's picture of the chart.
func TestTrainingShowsInTheChartAndLeadsToItsEpoch(t *testing.T) {
	if *screenshot == "" {
		longtest.Only(t)
	}
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--vaults=3", "--epoch=3s", "--samples=100", "--deadline=1m", "--accelerators=1", "--cheat=covert-training=0.3")
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console))
	if *screenshot != "" {
		b.until(`document.querySelectorAll("#compute .plot rect.verified").length >= 12`)
		err := os.WriteFile(*screenshot, run(b, chromedp.Screenshot("#compute")), 0o644)
		if err != nil {
			t.Error(err)
		}
	}

	b.do(chromedp.EmulateViewport(390, 800))
	b.sees("Compute over time", "Too much of the operator's compute is unexplained")
	b.until(`[...document.querySelectorAll("#compute .plot .mark")].some(mark => mark.textContent == "!")`)
	b.until(`document.querySelector("#compute .plot rect.not-accounted").getBoundingClientRect().width > 4`)
	b.until(`document.documentElement.scrollWidth <= 390 && document.getElementById("compute").scrollWidth <= 390`)

	// On a busy machine an epoch can be within budget, or have no credit at all. So look for one that is neither.
	var epoch struct {
		Epoch, Challenges int
		ByCredit          int `json:"by_credit"`
		Compute           audit.ComputeAccount
	}
	next := 2
	harness.Eventually(t, "an epoch that has credit and is over budget", func() bool {
		must(0, json.Unmarshal(get(t, fmt.Sprint(c.Console, "/api/v1/epochs/", next), ""), &epoch))
		if epoch.Compute.Closed {
			next++
		}
		return epoch.Compute.Closed && epoch.Compute.OverBudget() && epoch.ByCredit > 0
	})
	b.do(chromedp.Navigate(fmt.Sprint(c.Console, "/findings/unexplained-compute/operator/", epoch.Epoch)))
	b.sees("Unexplained compute", "What to do")
	b.follow("the account of epoch")
	b.sees("were picked by credit", "accelerator-hours", "Over budget")
	b.do(chromedp.Navigate(fmt.Sprint(c.Console, "/epochs/", epoch.Epoch, "/challenges/", epoch.Challenges-1))) // the samples by credit come last
	b.sees("of all the work that the operator claimed", "Signed votes")
}
