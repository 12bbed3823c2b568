package console

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// withBreakdowns gives each epoch 100 requests and 3 challenges of nano on tap-1, which match. The other links have none.
func (w *world) withBreakdowns() *world {
	for i := range w.epochs {
		three := audit.Verdicts{Challenges: 3, Match: 3}
		w.epochs[i].Breakdown = &audit.Breakdown{
			Links:  []audit.LinkCount{{Tap: "tap-1", Totals: audit.Totals{Exchanges: 100}, Verdicts: three}},
			Models: []audit.ModelCount{{Model: "nano", Verdicts: three}},
		}
	}
	return w
}

// wantOnPage checks that a page has each of the texts.
func (c *console) wantOnPage(t *testing.T, path string, texts ...string) {
	t.Helper()
	page := c.do("GET", path, "")
	for _, text := range texts {
		if !strings.Contains(page.Body.String(), text) {
			t.Errorf("%s, with the status %d, lacks %q", path, page.Code, text)
		}
	}
}

func TestViewsByLinkAndModelCoverTheirPeriodAndSayWhatTheyLeaveOut(t *testing.T) {
	w := newWorld(100).withBreakdowns()
	w.epochs[0].Breakdown.Links[0].Verdicts = audit.Verdicts{Challenges: 3, Match: 1, Mismatch: 2}
	w.epochs[0].Breakdown.Unnamed = audit.Verdicts{Challenges: 4, Missed: 4}
	w.epochs[1].Breakdown = nil
	w.find(audit.Bypassed, "tap-2", 1, 2*day)
	c := w.console(t, Options{})

	all, recent := get[LinkList](t, c, "/links?period=all"), get[LinkList](t, c, "/links?period=day")
	if l := all.Links[1]; len(all.Links) != 64 || all.Unverified != 1 || l.Exchanges != 9900 || l.Mismatch != 2 || all.Links[2].Violations != 1 {
		t.Errorf("over all time, %d epochs are unverified, and the links begin with %+v, %+v", all.Unverified, l, all.Links[2])
	}
	if l := recent.Links[1]; recent.Unverified != 0 || l.Exchanges != 2400 || l.Match != 72 || l.Mismatch != 0 || recent.Links[2].Findings != 0 {
		t.Errorf("in a day, %d epochs are unverified, and the links begin with %+v, %+v", recent.Unverified, l, recent.Links[2])
	}
	if d := get[ModelDetail](t, c, "/models/nano?period=all"); d.Match != 297 || d.Epochs[0].Epoch != 100 || d.Next == "" {
		t.Errorf("nano has %+v", d.ModelSummary)
	}
	c.wantOnPage(t, "/links?period=all", "They leave out 1 epoch", "2 mismatched", "Concealment")
	c.wantOnPage(t, "/models?period=all", "They leave out 1 epoch", "No model named", "4 missed")
	c.wantOnPage(t, "/links/tap-0", "Not sampled")

	w.read = w.read.Add(-time.Minute)
	w.console(t, Options{}).wantOnPage(t, "/models/nano?period=day", "These figures may be incomplete", "not been able to read")
}

func TestTheAccordsPageHasTheTermsInForceAndEveryAmendment(t *testing.T) {
	w := newWorld(10).withBreakdowns()
	c := w.console(t, Options{})
	cluster := nodetest.New(t, nodetest.Counts{audit.Tap: 64})
	amend := func(from uint64, edit func(*audit.Terms)) {
		a := cluster.Accord
		m := &audit.Amendment{Number: uint64(len(a.Amendments()) + 1), From: from, Terms: a.Terms}
		edit(&m.Terms)
		m.Agree(a, cluster.Secrets[accord.OperatorName].SigningKey())
		cluster.Sign(m, "office-0")
		var err error
		if cluster.Accord, err = a.Amend(m); err != nil {
			t.Fatal(err)
		}
	}
	amend(11, func(terms *audit.Terms) {
		terms.Models, terms.Policy.Deadline.Duration = []audit.Model{nodetest.Model("lab/large")}, 150*time.Second
	})
	amend(12, func(terms *audit.Terms) { terms.Policy.Samples = 77 })
	c.self = cluster.Self("office-0")

	terms := get[Terms](t, c, "/terms")
	value := func(name string) string {
		return terms.Rules[slices.IndexFunc(terms.Rules, func(r Rule) bool { return r.Name == name })].Value
	}
	if value("Deadline") != "150 seconds" || value("Samples") != "20" || !slices.Equal(terms.Models, []string{"lab/large"}) {
		t.Errorf("in epoch 11, the models are %v and the rules %v", terms.Models, terms.Rules)
	}
	second, first := terms.Amendments[0], terms.Amendments[1]
	if !first.InForce || !first.Since.Equal(w.epochs[9].Time) || second.InForce || !slices.Equal(second.Changes, []string{"- samples = 20", "+ samples = 77"}) {
		t.Errorf("the amendments are %+v", terms.Amendments)
	}
	c.wantOnPage(t, "/accord", "Not yet in force", "samples = 77", "which began on "+date(w.epochs[9].Time), "64 taps")
	c.wantOnPage(t, "/models", "Withdrawn", "All 30 match", `href="/models/lab/large`)
	c.wantOnPage(t, "/models/lab/large", "Not sampled", "nothing is known")
}
