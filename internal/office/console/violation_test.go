package console

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// fail has n of an epoch's 200 samples by request end in a mismatch, all on tap-2, and two of them in one answer.
func (w *world) fail(epoch int, n uint32) *world {
	e := &w.epochs[epoch-1]
	e.ByRequest = evidence.Verdicts{Challenges: 200, Match: 200 - n, Mismatch: n}
	e.Where = evidence.Breakdown{
		Links:  []evidence.Part{{Name: "tap-1", Requests: 1e6, Match: 100}, {Name: "tap-2", Requests: 1e9, Match: 100 - n}},
		Models: []evidence.Part{{Name: "nano", Match: 200 - n}},
	}
	for i := range n {
		e.Where.Failed = append(e.Where.Failed, evidence.Failure{
			Index: i, Reason: evidence.TextDiffers, Tap: "tap-2", Model: "nano", InAnswer: true, NewAnswer: i != 1,
		})
	}
	return w
}

func TestALinksPageHasItsMismatches(t *testing.T) {
	c := newWorld(3).fail(2, 3).freshConsole(t)
	c.wantOnPage(t, "/findings?subject=tap-2", "Findings about tap-2", "/findings/mismatch/operator/2")
	c.wantOnPage(t, "/findings?subject=tap-1", "There are none")
	c.wantOnPage(t, "/findings?cause=mismatch", "tap-2 (3)")
}

func TestAViolationIsGivenWithItsSize(t *testing.T) {
	c := newWorld(1).fail(1, 10).freshConsole(t)
	for _, path := range []string{"/", "/report"} {
		c.wantOnPage(t, path, "10 of 200 samples by request failed: about 5% of the requests, and at least 1.6%.",
			"at least 9 different answers")
	}
	newWorld(2).freshConsole(t).wantOnPage(t, "/report", "6,000 samples were checked.")
}

func TestAReportSaysHowMuchOfItsPeriodWasInspected(t *testing.T) {
	w := newWorld(1)
	w.find(evidence.TapReturned, "tap-1", 1, 30*time.Minute)
	w.freshConsole(t).wantOnPage(t, "/report?period=month",
		"Inspected: "+date(w.read.Add(-w.life)), "with epoch 1.", "99.72% of the time that was inspected")
}

func TestEachBannerHasAGradeOfItsOwn(t *testing.T) {
	for want, edit := range map[string]func(*world){
		"compliant passed":          func(*world) {},
		"answers-only answers-only": func(w *world) { w.compute = wire.Compute{} },
		"unconfirmed unconfirmed":   func(w *world) { w.links[3].Gap = true },
		"unconfirmed over-budget":   func(w *world) { w.train(1) },
		"not-compliant violation":   func(w *world) { w.fail(2, 1) },
	} {
		w := newWorld(5).withAccelerators()
		edit(w)
		s := get[standing.Standing](t, w.freshConsole(t), "/standing")
		if got := fmt.Sprint(s.Overall, " ", s.Grade); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
