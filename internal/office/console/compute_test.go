package console

import (
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/lab/model/hardware"
)

// withAccelerators has the accord declare 100 accelerators, with a budget of 5%, and gives every epoch credit for all their time.
func (w *world) withAccelerators() *world {
	w.compute = hardware.Declare(100)
	for i := range w.epochs {
		w.epochs[i].Totals.Credit = 100 * uint64(time.Hour/time.Microsecond)
		w.epochs[i].Service.IdleCredit = w.epochs[i].Totals.Credit
		w.epochs[i].ByCredit = audit.Verdicts{Challenges: 3000, Match: 3000}
	}
	return w
}

func TestTheComputeChartTellsEveryKindOfEpochApart(t *testing.T) {
	w := newWorld(5).withAccelerators()
	w.epochs[2].Totals.Credit = w.epochs[2].Totals.Credit * 7 / 10
	w.epochs[3].ByCredit = audit.Verdicts{Challenges: 3000, Match: 2990, Mismatch: 10}
	w.epochs[4].ByCredit.Match, w.epochs[4].Bundle = 0, audit.Hash{}
	c := w.console(t, Options{})

	bars := get[Overview](t, c, "/overview").Compute
	if len(bars) != 5 {
		t.Fatalf("five epochs have the bars %+v", bars)
	}
	for i, want := range []struct {
		state, mark                     string
		capacity, verified, unexplained float64
	}{
		{notAccounted, "?", 0, 0, 1},
		{accounted, "", 100, 99.9, 0.001},
		{accounted, "!", 100, 69.9, 0.301},
		{accounted, "×", 100, 99.4, 0.006},
		{beingChecked, "", 0, 0, 1},
	} {
		b := bars[i]
		if b.State != want.state || b.mark() != want.mark || b.CapacityHours != want.capacity ||
			math.Abs(b.VerifiedHours-want.verified) > 0.1 || math.Abs(b.Unexplained-want.unexplained) > 0.001 {
			t.Errorf("epoch %d has the bar %+v, marked %q", i+1, b, b.mark())
		}
	}

	page := c.do("GET", "/", "").Body.String()
	for text, want := range map[string]int{
		`<rect class="verified" y=`: 3, `<rect class="not-accounted" y=`: 1, `<rect class="being-checked" y=`: 1,
		`<rect class="unexplained" y="159" width="100%" height="61"/>`: 1, `<line class="budget" x2="100%" y1="210"`: 3,
		"claimed credit for work that it had not done": 1, "answers did not match": 0,
	} {
		if got := strings.Count(page, text); got != want {
			t.Errorf("the overview has %s %d times, not %d", text, got, want)
		}
	}
}

func TestComputeThatIsNotAccountedForNeverLooksVerified(t *testing.T) {
	for name, w := range map[string]*world{
		"no capacity is declared": newWorld(100),
		"only the first epoch":    newWorld(1).withAccelerators(),
		"no epoch":                newWorld(0).withAccelerators(),
	} {
		c := w.console(t, Options{})
		for _, step := range get[Overview](t, c, "/overview").Compute {
			if step.State != notAccounted || step.Unexplained != 1 || step.VerifiedHours != 0 {
				t.Errorf("%s: the history has %+v", name, step)
			}
		}
		page := c.do("GET", "/", "").Body.String()
		if !strings.Contains(page, "<strong>Not accounted for") || strings.Contains(page, `<rect class="verified" y=`) {
			t.Errorf("%s: the overview is\n%s", name, page)
		}
	}
}

func TestOneBadEpochShowsInAYearOfCompute(t *testing.T) {
	w := newWorld(365 * 24).withAccelerators()
	w.epochs[4000].Totals.Credit /= 2
	c := w.console(t, Options{})
	next, marked := uint64(1), 0
	bars := get[Overview](t, c, "/overview?period=all").Compute
	for _, b := range bars {
		if b.FirstEpoch != next {
			t.Fatalf("the bar after epoch %d begins at %d", next-1, b.FirstEpoch)
		}
		next = b.LastEpoch + 1
		if b.mark() == "!" {
			marked++
			if b.FirstEpoch > 4001 || b.LastEpoch < 4001 || b.Unexplained > b.Budget {
				t.Errorf("the marked bar is %+v", b)
			}
		}
	}
	if next != 8761 || marked != 1 || len(bars) > computeSteps+2 {
		t.Errorf("%d bars end before epoch %d, and %d are marked", len(bars), next, marked)
	}
	if first := bars[0]; first.State != notAccounted || first.LastEpoch != 1 {
		t.Errorf("epoch 1 has no account, and should have a bar of its own: %+v", first)
	}
	if day := get[Overview](t, c, "/overview?period=day").Compute; len(day) != 24 || day[23].LastEpoch != 8760 {
		t.Errorf("the last day has the steps %+v", day)
	}
}

func TestUnexplainedComputeHasAPageAndAReport(t *testing.T) {
	w := newWorld(2).withAccelerators()
	w.epochs[1].Totals.Credit /= 2
	c := w.console(t, Options{})
	for path, want := range map[string]string{
		"/findings": "Unexplained compute",
		"/findings/unexplained-compute/operator/2": `href="/epochs/2#compute"`,
		"/reports/unexplained-compute/operator/2":  "tapseal findings",
	} {
		if page := c.do("GET", path, ""); page.Code != http.StatusOK || !strings.Contains(page.Body.String(), want) {
			t.Errorf("%s has status %d, and should say %s", path, page.Code, want)
		}
	}
}

// A reader that cannot verify an epoch knows only its number and its root. That must not make the next epoch seem to
// have lasted since the year 1.
func TestAnUnverifiedEpochMakesNoFindingAboutTheNext(t *testing.T) {
	w := newWorld(3).withAccelerators()
	w.epochs[1] = audit.Summary{Epoch: 2, Root: w.epochs[1].Root, Earlier: w.epochs[1].Earlier}
	if list := get[FindingList](t, w.console(t, Options{}), "/findings"); list.Total > 0 {
		t.Errorf("there is the finding %+v", list.Findings[0])
	}
}
