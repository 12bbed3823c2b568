package console

import (
	"encoding/csv"
	"encoding/json"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/cases"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/evidencetest"
)

func explainedCase(t *testing.T, items ...string) []wire.Fact {
	parsed, err := cases.ParseItems(items)
	if err != nil {
		t.Fatal(err)
	}
	return evidencetest.New(t).ExplainedCase(parsed...)
}

func TestAClosedCaseCoversOnlyWhatItListsAndNeverReadsCompliant(t *testing.T) {
	then := func() *world { return newWorld(9).fail(2, 3).fail(4, 2) }
	closed := explainedCase(t, "mismatch/operator/2:0,1,2", "mismatch/operator/4:0,1", "bypassed/tap-7/1")
	refused := *closed[3].(*evidence.Closure)
	refused.Explained = false
	bypassed, stalled := then(), newWorld(200).fail(2, 3).fail(4, 2)
	bypassed.find(evidence.Bypassed, "tap-7", 1, 2*time.Hour)
	stalled.epochs[5].ByByte.Match--
	for name, c := range map[string]struct {
		now   *world
		facts []wire.Fact
		open  []uint64 // the epochs of the findings that are not explained
	}{
		"nothing is new":           {then(), closed, nil},
		"a later epoch":            {then().fail(8, 1), closed, []uint64{8}},
		"more in its own epoch":    {then().fail(4, 3), closed, []uint64{4}},
		"a late verdict before it": {then().fail(3, 1), closed, []uint64{3}},
		"the closure is lost":      {then(), closed[:3], []uint64{4, 2}},
		"the reply was refused":    {then(), append(closed[:3:3], &refused), []uint64{4, 2}},
		"concealment":              {bypassed, closed, []uint64{8}},
		"a verdict is held back":   {stalled, closed, nil},
	} {
		console := c.now.freshConsole(t)
		before := get[standing.Standing](t, console, "/standing")
		var open []uint64
		for _, f := range console.publish(nil, c.facts...).findings {
			if f.Handling != explained {
				open = append(open, f.Epoch)
			}
		}
		s, want := get[standing.Standing](t, console, "/standing"), name == "nothing is new"
		red := strings.Contains(console.do("GET", "/", "").Body.String(), `class="standing bad"`)
		if !slices.Equal(open, c.open) || s.Explained != want || red == want {
			t.Errorf("%s: epochs %v are open, explained is %v, and red is %v", name, open, s.Explained, red)
		}
		if name == "a later epoch" {
			console.wantOnPage(t, "/", "Not explained: 1 failure, beyond the 5 in closed cases.")
		}
		if s.Overall != standing.NotCompliant || s.Grade != before.Grade || s.Claims.Answers != before.Claims.Answers {
			t.Errorf("%s: the case changed the standing to %+v", name, s)
		}
	}
}

func TestAnExplainedEpochOverBudgetStaysUnconfirmed(t *testing.T) {
	for first, want := range map[int]bool{5: true, 4: false} {
		w := newWorld(5).withAccelerators()
		w.train(first)
		c := w.freshConsole(t)
		c.publish(nil, explainedCase(t, "unexplained-compute/operator/5")...)
		if s := get[standing.Standing](t, c, "/standing"); s.Explained != want || s.Grade != standing.GradeOverBudget {
			t.Errorf("with training from epoch %d: %s, with %d open", first, s.Grade, s.Open)
		}
	}
}

func TestANewCaseListsOnlyWhatItsPageShowed(t *testing.T) {
	page := newWorld(3).fail(2, 2).freshConsole(t).do("GET", "/cases/new?link=tap-2", "").Body.String()
	form := url.Values{"author": {"Ada"}}
	for _, field := range regexp.MustCompile(`name="item" value="(.*?)"`).FindAllStringSubmatch(page, -1) {
		form.Add("item", field[1])
	}
	later := newWorld(3).fail(2, 5).fail(3, 1).freshConsole(t) // while the question is being typed
	q := later.query(&http.Request{PostForm: form})
	d := draftIn(q.Request)
	items, _ := cases.ParseItems(d.Items)
	question, err := cases.Ask(later.self, q.snapshot.Reading, items, "", q.remark(d))
	if err != nil || len(question.Items) != 1 || cases.FormatItem(question.Items[0]) != "mismatch/operator/2:0,1" {
		t.Errorf("%+v: %v", question, err)
	}
	for _, item := range []string{"mismatch/operator/2:7", "mismatch/operator/2", "mismatch/operator/1:0", "2"} {
		form.Set("item", item)
		if w := later.do("POST", "/cases", form.Encode()); w.Code != http.StatusBadRequest {
			t.Errorf("%s gets the status %d", item, w.Code)
		}
	}
}

func TestWhatPeopleTypeStaysText(t *testing.T) {
	const author, text = `=HYPERLINK("x")<i>`, "<script>Genève</script>;=1+1\n @SUM(A1)"
	c := newWorld(2).fail(2, 1).freshConsole(t)
	question := explainedCase(t, "mismatch/operator/2:0")[0].(*evidence.Question)
	question.Author, question.Text = author, text
	c.publish(nil, question, &evidence.Closure{Case: question.CaseID(), Remark: evidence.Remark{Author: "007"}})
	for _, path := range []string{"/cases", casePage(question.CaseID().String()), "/report", apiPrefix + "/report/file"} {
		c.wantOnPage(t, path, author)
		if page := c.do("GET", path, "").Body.String(); strings.Contains(page, "<i>") || strings.Contains(page, text) {
			t.Errorf("%s has the markup", path)
		}
	}
	data, marked := strings.CutPrefix(c.do("GET", "/cases.csv", "").Body.String(), "\uFEFF")
	rows, err := csv.NewReader(strings.NewReader(data)).ReadAll()
	for _, want := range []string{"'" + author, "<script>Genève</script>;'=1+1\n' @SUM(A1)", "'007"} {
		if err != nil || !marked || !slices.Contains(rows[1], want) {
			t.Errorf("the sheet lacks %q: %q, %v", want, rows, err)
		}
	}
}

func TestOnlyTheOperatorsKeyReadsTheCasesWithoutTheToken(t *testing.T) {
	c := newWorld(2).fail(2, 1).console(t, Options{Token: "a-long-random-token"})
	pass := &cases.Pass{Unix: time.Now().Unix()}
	wire.Sign(c.self.Accord(), pass, evidence.Operator, c.self.Key)
	body, _ := json.Marshal(map[string][]byte{"pass": wire.Marshal(pass)})
	if w := c.do("POST", apiPrefix+"/docket", string(body)); w.Code != http.StatusForbidden {
		t.Errorf("status %d: %s", w.Code, w.Body)
	}
}

func TestFailuresAreCountedByLinkAndModel(t *testing.T) {
	w := newWorld(4).fail(1, 0).fail(2, 0).fail(3, 10).fail(4, 30)
	for i := range w.epochs {
		w.epochs[i].Totals.Exchanges = 20_000
	}
	c := w.freshConsole(t)
	where := get[Where](t, c, "/where?steps=2")
	bad, clean, model := where.Links[0], where.Links[1], where.Models[0]
	if bad.Name != "tap-2" || bad.Routine != (standing.Rate{Checked: 400, Failed: 40, Rate: 0.1}) || bad.About != 4000 ||
		bad.Trend[0].Failed() != 0 || bad.Trend[1].Routine.Rate != 0.2 {
		t.Errorf("the bad link has %+v", bad)
	}
	whole := get[standing.Standing](t, c, "/standing").Claims.Answers.ByRequest.AtLeast * 80_000
	if float64(bad.AtLeast) > whole || float64(bad.AtLeast) < whole-1 {
		t.Errorf("the only bad link has at least %d, and the whole %v", bad.AtLeast, whole)
	}
	if clean.Routine != (standing.Rate{Checked: 400}) || clean.About != 0 || model.Routine.Rate != 0.05 {
		t.Errorf("the other link has %+v, and the model %+v", clean, model)
	}
	for _, path := range []string{"/", "/where", "/report"} {
		c.wantOnPage(t, path, "40 of 400 (10%)", "About 4,000, at least")
	}
	c.wantOnPage(t, "/where.csv?by=model", "\nnano,1,4,", ",,800,40,0.05,")
	c.wantOnPage(t, "/where.csv?steps=4", "\ntap-2,4,4,", ",100,30,0.3,")
}

// BenchmarkAMonthOfFailures has 8,640 epochs of 250 samples on 64 links, and 500 closed cases.
func BenchmarkAMonthOfFailures(b *testing.B) {
	for _, failures := range []uint32{4, 250} {
		w, p := newWorld(8640), evidencetest.New(b)
		var facts []wire.Fact
		for i := range w.epochs {
			e := &w.epochs[i]
			e.ByRequest.Match, e.ByRequest.Mismatch = e.ByRequest.Match-failures, failures
			for _, l := range w.links {
				e.Where.Links = append(e.Where.Links, evidence.Part{Name: l.Tap, Requests: 1e6, Match: 4})
			}
			for n := range failures {
				f := evidence.Failure{Index: n, Reason: evidence.TextDiffers, Tap: w.links[n/4].Tap}
				e.Where.Failed = append(e.Where.Failed, f)
			}
			if i < 500 {
				facts = append(facts, p.ExplainedCase(e.FailedItems(nil)...)...)
			}
		}
		c := w.console(b, Options{})
		c.publish(nil, facts...)
		for _, path := range []string{"/", "/where", "/cases", "/report"} {
			b.Run(number(failures)+path, func(b *testing.B) {
				for b.Loop() {
					c.do("GET", path+"?period=all", "")
				}
			})
		}
	}
}
