package console

import (
	"cmp"
	"fmt"
	"html/template"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// This file builds the console's front page, its technical page, and their JSON form. The first shows the standing, which is the
// office's overall judgement of the operator ([standing.Standing]), and a list of what needs attention.

// A Period is how far back the overview looks.
type Period struct {
	Name   string    `json:"name"`
	From   time.Time `json:"from"` // never before the inspection began
	To     time.Time `json:"to"`
	Label  string    `json:"-"`
	length time.Duration
}

// Query returns the parameters that ask for the period again.
func (p Period) Query() template.URL {
	if p.Name != "" {
		return template.URL("period=" + p.Name)
	}
	return (&PeriodReport{From: p.From, To: p.To}).Query()
}

const day = 24 * time.Hour

var periods = []Period{
	{Name: "hour", Label: "Last hour", length: time.Hour},
	{Name: "day", Label: "Last day", length: day},
	{Name: "week", Label: "Last week", length: 7 * day},
	{Name: "month", Label: "Last 30 days", length: 30 * day},
	{Name: "all", Label: "All time"},
}

// An Overview is the state of the inspection over one period.
type Overview struct {
	Accord wire.Hash `json:"accord"`
	Read   time.Time `json:"read,omitzero"`
	Period Period    `json:"period"`
	standing.Standing
	Summary   Summary           `json:"summary"`
	Attention []Item            `json:"attention"`
	Totals    *Totals           `json:"totals"`
	Assurance []standing.Bounds `json:"assurance"` // the claim about answers, at several levels of confidence
	Links     []Link            `json:"links"`
	Checkers  []Checker         `json:"checkers"`
	Replicas  []Replica         `json:"replicas"`
	Log       EpochLog          `json:"log"`
	Failing   Where             `json:"-"`
}

// An Item is something that needs attention.
type Item struct {
	Severity Severity `json:"severity"`
	Text     string   `json:"text"`
	Detail   string   `json:"detail,omitempty"`
	Page     string   `json:"page,omitempty"`
	Advice   string   `json:"advice,omitempty"`
	Tag      string   `json:"-"` // the key in labels that marks it
}

// A Checker says whether one checker is keeping up.
type Checker struct {
	Name    string `json:"name"`
	Backlog uint64 `json:"backlog"` // reveals on which it has yet to vote
	Behind  bool   `json:"behind"`  // some of those votes are overdue
}

// period returns the period that q asks for, and its start. The argument otherwise names the default
// period. The start is zero for the inspection's whole life.
func (q *query) period(otherwise string) (p Period, start time.Time, err error) {
	i := slices.IndexFunc(periods, func(p Period) bool { return p.Name == cmp.Or(q.FormValue("period"), otherwise) })
	if i < 0 {
		return p, start, badRequest("period must be hour, day, week, month or all.")
	}
	if periods[i].length > 0 {
		start = q.now.Add(-periods[i].length)
	}
	return periods[i], start, nil
}

// assess returns the standing, as of a snapshot, for the period from start until now.
func (c *console) assess(s *snapshot, start, now time.Time) standing.Standing {
	return s.Standing(c.self.Accord(), start, cmp.Or(c.refusalToDraw(), s.Doubt(now)))
}

// refusalToDraw returns a sentence that says why the office has stopped drawing, or "" if it has not.
func (c *console) refusalToDraw() string {
	if err := c.alarm(); err != nil {
		return fmt.Sprintf("The office has stopped drawing challenges: %v.", err)
	}
	return ""
}

func (q *query) standing() (any, error) {
	from, to, err := q.dates()
	if err != nil {
		return nil, err
	}
	return q.assessBetween(from, to), nil
}

func (q *query) overview() (any, error) {
	p, start, err := q.period("month")
	if err != nil {
		return nil, err
	}
	s := q.snapshot
	judged := q.console.assess(s, start, q.now)
	var findings []*Finding
	for _, f := range s.findings {
		if f.isIn(judged.Range) || f.Undated() {
			findings = append(findings, f)
		}
	}
	epochs := judged.Range.Of(s.Epochs)
	p.From, p.To = judged.Claims.Coverage.From, q.now
	if p.From.IsZero() {
		p.From = q.now.Add(-q.accord.InForce(q.snapshot.Last() + 1).Policy.Epoch.Duration)
	}
	due := standing.Due(q.accord, epochs, s.Age(s.Last()))
	o := &Overview{
		Accord: q.accord.ID(), Read: s.Read.UTC(), Period: p, Standing: judged,
		Totals: s.totalsOf(judged.Range), Links: q.links(judged.Claims.Coverage, p.From), Checkers: q.checkers(), Replicas: *q.console.replicas.Load(),
	}
	o.Assurance = []standing.Bounds{} // A bound on no traffic would be 0, and would read as a pass.
	if answers := judged.Claims.Answers; answers.Unread == 0 && (answers.Requests > 0 || answers.Bytes > 0) {
		for _, confidence := range []float64{0.5, 0.8, 0.9, 0.95, 0.99, 0.999} {
			o.Assurance = append(o.Assurance, standing.Bound(confidence, due...))
		}
	}
	o.Log, err = q.console.epochLog()
	if err != nil {
		return nil, err
	}
	o.Attention = append([]Item{}, slices.Concat(q.currentProblems(o), attention(findings), q.casesToAttend(),
		cautionItems(q.judge(judged, start, time.Time{})))...) // never null
	o.Failing = s.failing(judged.Range)
	// An outage of the inspection, or failing probes, make coverage unconfirmed without any finding, so
	// list that here.
	if c := judged.Claims.Coverage; c.State == standing.Unconfirmed && !slices.ContainsFunc(o.Attention, func(i Item) bool { return i.Severity == Warning }) {
		o.Attention = append(o.Attention, problem("/technical#links", "Some traffic may have gone unrecorded.", callEngineer))
	}
	slices.SortStableFunc(o.Attention, func(a, b Item) int { return rank(a.Severity) - rank(b.Severity) })
	o.Summary = Summarise(q.accord, judged, o.Attention...)
	return o, nil
}

const callEngineer = "Ask the office's engineer to find out why."

func problem(page, text, advice string) Item {
	return Item{Severity: Warning, Tag: string(Warning), Text: text, Page: page, Advice: advice}
}

// rank orders severities, most serious first.
func rank(s Severity) int { return slices.Index([]Severity{Violation, Warning, Notice}, s) }

// currentProblems lists what is wrong at this moment, whatever the period.
func (q *query) currentProblems(o *Overview) (items []Item) {
	add := func(page, text, advice string) { items = append(items, problem(page, text, advice)) }
	const askParty = "Ask whoever runs it to start it again."
	named := func(nodes []string) string {
		for i := range nodes {
			nodes[i] = who(q.accord, nodes[i])
		}
		return listNames(nodes)
	}
	s := q.snapshot
	if refusal := q.console.refusalToDraw(); refusal != "" {
		add("/technical#replicas", refusal, "Call the office's engineer at once: the record may have been rewritten.")
	}
	if doubt := s.Doubt(q.now); doubt != "" {
		add("/technical#replicas", doubt, callEngineer)
	}
	if s.Read.IsZero() {
		return items
	}
	if stalled := standing.Stalled(q.accord, s.Epochs, s.Age(s.Last())); stalled != "" {
		add("/epochs", stalled, callEngineer)
	}
	if silent := names(o.Links, func(l Link) (string, bool) { return l.Tap, l.Silent }); len(silent) > 0 {
		add("/technical#links", "Nothing is being heard from "+listNames(silent)+".", "Ask the operator why the link is down, and when it will be back.")
	}
	if behind := names(o.Checkers, func(c Checker) (string, bool) { return c.Name, c.Behind }); len(behind) > 0 {
		add("/technical#checkers", "Votes from "+named(behind)+" are overdue.", askParty)
	}
	if down := names(o.Replicas, func(r Replica) (string, bool) { return r.Name, !r.Running }); len(down) > 0 {
		add("/technical#replicas", fmt.Sprintf("No answer from %s. Service needs %d of the %d replicas.", named(down), q.accord.Majority(), len(o.Replicas)), askParty)
	}
	return items
}

// names returns the names of the elements that pick selects.
func names[T any](all []T, pick func(T) (string, bool)) (picked []string) {
	for _, one := range all {
		if name, ok := pick(one); ok {
			picked = append(picked, name)
		}
	}
	return picked
}

// attention makes one item for each cause among some findings, which are given newest first. It leaves out notices.
func attention(findings []*Finding) (items []Item) {
	for _, g := range groups(findings) {
		item := Item{Severity: g.Severity, Tag: g.Tag(), Text: g.Title, Detail: g.Extent(), Page: "/findings/" + g.ID}
		item.Advice = wordings[g.Cause].Advice
		switch {
		case g.Severity == Notice:
			continue
		case g.Handling == explained:
			item.Severity, item.Tag, item.Page, item.Advice = Notice, explained, casePage(g.Case), ""
		case g.Handling == inCase:
			item.Detail += " The office has asked about this."
			item.Page, item.Advice = casePage(g.Case), "The office has asked the operator to explain. Follow the case."
		}
		items = append(items, item)
	}
	return items
}

// cautionItems returns an item for each of a judgement's cautions, but for those that the choice of period explains.
func cautionItems(j *recount.Judgement) (items []Item) {
	for _, c := range j.Cautions {
		switch c.Kind {
		case recount.OtherHistory:
			items = append(items, problem("/technical#witnesses", c.Text, callEngineer))
		case recount.ViolationsOutside:
			items = append(items, Item{Severity: Notice, Tag: string(Notice), Text: c.Text, Page: "/?period=all"})
		case recount.Unread:
			items = append(items, Item{Severity: Notice, Tag: string(Notice), Text: c.Text, Page: "/technical"})
		}
	}
	return items
}

// checkers returns each checker's backlog, over the epochs that still take votes.
func (q *query) checkers() (checkers []Checker) {
	for _, name := range q.accord.Checkers() {
		c := Checker{Name: name}
		for _, e := range q.snapshot.Epochs[q.snapshot.Archived:] {
			missing := e.Reveals
			if i := slices.IndexFunc(e.Participation, func(p evidence.Participation) bool { return p.Checker == name }); i >= 0 {
				missing -= min(e.Participation[i].Votes, missing)
			}
			if missing > 0 && !e.Archived() {
				c.Backlog += uint64(missing)
				c.Behind = c.Behind || standing.Overdue(q.accord, e, q.snapshot.Age(e.Epoch))
			}
		}
		checkers = append(checkers, c)
	}
	return checkers
}
