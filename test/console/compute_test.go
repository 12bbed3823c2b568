package console

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/harness"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// An inspector with a telephone sees training on the first screen, and follows its finding to the epoch's account, to a
// sample by credit, and to evidence that verifies with no network.
func TestTrainingShowsInTheBannerAndLeadsToItsEvidence(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	chromium := findChromium(t)
	c := harness.Start(t, "--vaults=3", "--epoch=3s", "--samples=100", "--deadline=1m", "--accelerators=1", "--cheat=covert-training=0.3")
	b := newBrowser(t, chromium)
	b.do(chromedp.Navigate(c.Console))
	b.do(chromedp.EmulateViewport(telephone, 700))
	b.sees("compute is over budget, and the cause is not known")
	b.until(`document.querySelector(".standing.over .button").getBoundingClientRect().bottom < innerHeight`)

	// On a busy machine an epoch can be within budget, or have no credit at all. So look for one that is neither.
	var epoch struct {
		Epoch, Challenges int
		ByCredit          int `json:"by_credit"`
		Compute           standing.ComputeAccount
	}
	next := 2
	harness.Eventually(t, "an epoch that has credit and is over budget", func() bool {
		must(0, json.Unmarshal(get(t, fmt.Sprint(c.Console, "/api/v1/epochs/", next), ""), &epoch))
		if epoch.Compute.Closed {
			next++
		}
		// The first short epochs give no finding, since one stall could explain them.
		status, _ := harness.Get(fmt.Sprint(c.Console, "/api/v1/findings/unexplained-compute/operator/", epoch.Epoch))
		return status == http.StatusOK && epoch.Compute.Closed && epoch.Compute.OverBudget() && epoch.ByCredit > 0
	})
	b.do(chromedp.Navigate(fmt.Sprint(c.Console, "/findings/unexplained-compute/operator/", epoch.Epoch)))
	b.sees("compute is over budget", "What to do")
	if got := verify(t, c, get(t, fmt.Sprint(c.Console, "/api/v1/epochs/", epoch.Epoch, "/bundle"), "")); got != "3 OVER BUDGET" {
		t.Errorf("the epoch's evidence gives %q", got)
	}
	b.follow("the account of epoch")
	b.sees("were picked by credit", "accelerator-hours", "Over budget")
	b.do(chromedp.Navigate(fmt.Sprint(c.Console, "/epochs/", epoch.Epoch, "/challenges/", epoch.Challenges-1))) // the samples by credit come last
	b.sees("all the work that the operator claimed", "Signed votes")
}
