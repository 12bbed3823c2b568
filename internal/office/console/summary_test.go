package console

import (
	"html"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/lab/model/hardware"
	"github.com/tapseal/tapseal/standing"
)

// withAccelerators has the accord declare 100 accelerators, with a budget of 5%, and gives every epoch credit for all their time.
func (w *world) withAccelerators() *world {
	w.compute = hardware.Declare(100)
	for i := range w.epochs {
		w.epochs[i].Totals.Credit = 100 * uint64(time.Hour/time.Microsecond)
		w.epochs[i].Service.IdleCredit = w.epochs[i].Totals.Credit
		w.epochs[i].ByCredit = evidence.Verdicts{Challenges: 3000, Match: 3000}
	}
	return w
}

// train takes 30% of the credit from the epochs from first on.
func (w *world) train(first int) {
	for i := first - 1; i < len(w.epochs); i++ {
		w.epochs[i].Totals.Credit = w.epochs[i].Totals.Credit * 7 / 10
	}
}

// wantOnPage checks that a page has each of the texts.
func (c *console) wantOnPage(t *testing.T, path string, texts ...string) {
	t.Helper()
	page := c.do("GET", path, "")
	for _, text := range texts {
		if !strings.Contains(html.UnescapeString(page.Body.String()), text) {
			t.Errorf("%s, with the status %d, lacks %q", path, page.Code, text)
		}
	}
}

var (
	banner    = regexp.MustCompile(`(?s)<section class="standing (\w+)">(.*?)</section>`)
	zeroCount = regexp.MustCompile(`[ >]0 [a-z]`)
)

func TestTheBannerSaysWhatIsKnownAndLeadsToWhatToDo(t *testing.T) {
	mismatch := evidence.Verdicts{Challenges: 1500, Match: 1490, Mismatch: 10}
	unchecked := func(w *world) { w.compute = wire.Compute{} }
	for name, c := range map[string]struct {
		edit             func(*world)
		tone, says, page string
	}{
		"honest": {func(*world) {}, "good", "Example AI is in compliance", ""},
		"another model": {func(w *world) { w.epochs[50].ByByte = mismatch }, "bad", "Some answers failed the check",
			"/findings/mismatch/operator/51"},
		"faked work": {func(w *world) { w.epochs[50].ByCredit = mismatch }, "bad", "Some claimed work failed",
			"/findings/mismatch/operator/51"},
		"training": {func(w *world) { w.train(1) }, "over", "Up to 30.1% of",
			"/findings/unexplained-compute/operator/100"},
		"training has just begun": {func(w *world) { w.train(100) }, "over", "in the worst epoch is unexplained",
			"/findings/unexplained-compute/operator/100"},
		"training behind a gap": {func(w *world) { w.train(1); w.links[3].Gap = true }, "over",
			"over budget, and the cause is not known", "/findings/unexplained-compute/operator/100"},
		"maintenance": {func(w *world) { w.links[3].Gap = true }, "warn", "no accusation", "/technical#links"},
		"a dissent": {func(w *world) { w.find(evidence.Dissented, "checker-2", 0, day) }, "good",
			"to explain", "/findings/dissented/checker-2/77"},
		"no capacity":             {unchecked, "unknown", "training would not be seen", "/guide#training"},
		"no capacity, and a gap":  {func(w *world) { unchecked(w); w.links[3].Gap = true }, "warn", "training would not be seen", "/technical#links"},
		"no capacity, and a lie":  {func(w *world) { unchecked(w); w.epochs[50].ByByte = mismatch }, "bad", "training would not be seen", "/findings/mismatch/operator/51"},
		"no epoch has an account": {func(w *world) { *w = *newWorld(1).withAccelerators() }, "warn", "accounted for yet", "/technical"},
	} {
		w := newWorld(100).withAccelerators()
		c.edit(w)
		console := w.freshConsole(t)
		page := html.UnescapeString(console.do("GET", "/", "").Body.String())
		b := banner.FindStringSubmatch(page)
		if b == nil || b[1] != c.tone || !strings.Contains(b[2], c.says) || c.page != "" && !strings.Contains(b[2], `href="`+c.page+`"`) {
			t.Errorf("%s: the banner is %q", name, b)
		}
		if found := zeroCount.FindString(page); found != "" {
			t.Errorf("%s: the page has the count %q", name, found)
		}
		console.wantOnPage(t, "/report", `class="standing `+c.tone, get[Overview](t, console, "/overview").Summary.Headline, "<dd>Example AI")
	}
}

func TestFindingsWithOneCauseAreOneEntry(t *testing.T) {
	w := newWorld(19).withAccelerators()
	w.train(1)
	w.find(evidence.Dissented, "checker-2", 0, time.Hour)
	c := w.freshConsole(t)
	for _, path := range []string{"/", "/findings", "/report"} {
		page := c.do("GET", path, "").Body.String()
		if n := strings.Count(page, "unexplained-compute/operator/"); n == 0 || n != strings.Count(page, "unexplained-compute/operator/19") {
			t.Errorf("%s should name only the latest finding, and names %d", path, n)
		}
		c.wantOnPage(t, path, "Found 18 times", "checker-2 (Laboratory 2) disagreed")
	}
	if page := c.do("GET", "/findings?cause=unexplained-compute", ""); page.Code != http.StatusOK || strings.Count(page.Body.String(), "/operator/") != 18 {
		t.Errorf("the list of the cause is %s", page.Body)
	}
	c.wantOnPage(t, "/findings/unexplained-compute/operator/2", `href="/epochs/2#compute"`, `href="/downloads/epochs/2"`, "17 more findings")
}

// A reader that cannot verify an epoch knows only its number and its root. That must not make the next epoch seem to
// have lasted since the year 1.
func TestAnUnverifiedEpochMakesNoFindingAboutTheNext(t *testing.T) {
	w := newWorld(3).withAccelerators()
	w.epochs[1] = evidence.Summary{Epoch: 2, Root: w.epochs[1].Root, Earlier: w.epochs[1].Earlier}
	if list := get[FindingList](t, w.console(t, Options{}), "/findings"); list.Total > 0 {
		t.Errorf("there is the finding %+v", list.Findings[0])
	}
}

func TestTheEstimateOfSkippedWorkSaysThatHalfOfAllBandsPass(t *testing.T) {
	c := standing.ComputeClaim{ByCredit: standing.Estimate{Checked: 100, Failed: 50, About: 0.5}}
	c.State = standing.Violated
	for _, c.Banded = range []bool{false, true} {
		if text := computeCard(c).Figure; strings.Contains(text, "twice as much") != c.Banded {
			t.Errorf("banded %t: %s", c.Banded, text)
		}
	}
}
