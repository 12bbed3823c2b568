package console

import (
	"cmp"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file has the views by link and by model. Their figures are sums of each epoch's [audit.Breakdown], which the
// office made itself from the taps' signed heads and the checkers' signed votes.

// A Scope says what a view by link or by model covers.
type Scope struct {
	Period     Period `json:"period"`
	Unverified int    `json:"unverified_epochs"` // epochs of the period that are left out, since their evidence could not be fetched
	Doubt      string `json:"doubt,omitempty"`   // why the figures may be incomplete

	epochs   []*audit.Summary // the others, oldest first
	coverage audit.CoverageClaim
}

func (q *query) scope() (Scope, error) {
	p, start, err := q.period("month")
	if err != nil {
		return Scope{}, err
	}
	standing := q.console.assess(q.snapshot, start, q.now)
	coverage := standing.Claims.Coverage
	p.From, p.To = cmp.Or(coverage.From, q.now), q.now
	s := Scope{Period: p, Doubt: q.snapshot.Doubt(q.now), coverage: coverage}
	if standing.UnreadThrough > 0 {
		s.Doubt = standing.Because
	}
	for _, e := range coverage.EpochsSince(q.snapshot.Epochs, start) {
		if e.Breakdown == nil {
			s.Unverified++
		} else {
			s.epochs = append(s.epochs, e)
		}
	}
	for epoch, saved := range q.snapshot.Salvaged {
		if e, err := q.snapshot.epoch(epoch); err != nil || e.Failures() < saved.Failures() {
			s.Doubt = "Some failed verdicts are missing from the ledger, and are not counted here. They are among the findings."
		}
	}
	return s, nil
}

// Through returns the time up to which the replicas have reported on the links.
func (s Scope) Through() time.Time { return s.coverage.Through }

// A LinkSummary is one link's record over a period.
type LinkSummary struct {
	Link
	Coverage audit.LinkCoverage `json:"coverage"`
	Totals
	Findings   int `json:"findings"`
	Violations int `json:"violations"` // the findings of concealment among them
}

// A LinkList has every link that the accord had in a period.
type LinkList struct {
	Scope
	Links []*LinkSummary `json:"links"`
}

func (q *query) summariseLinks() (LinkList, error) {
	s, err := q.scope()
	list, byTap := LinkList{s, []*LinkSummary{}}, map[string]*LinkSummary{}
	summaryOf := func(tap string) *LinkSummary {
		if byTap[tap] == nil {
			byTap[tap] = &LinkSummary{Link: Link{Tap: tap, Gaps: []Gap{}}}
			list.Links = append(list.Links, byTap[tap])
		}
		return byTap[tap]
	}
	for i, l := range q.links(s.coverage, s.Period.From) {
		summary := summaryOf(l.Tap)
		summary.Link, summary.Coverage = l, s.coverage.Links[i]
	}
	for _, e := range s.epochs {
		for _, l := range e.Breakdown.Links {
			summaryOf(l.Tap).add(l.Totals, l.Verdicts)
		}
	}
	for _, f := range q.snapshot.findings {
		if l := byTap[f.Subject]; l != nil && s.coverage.Includes(f.Epoch, f.Time) {
			l.Findings++
			if f.Severity == Violation {
				l.Violations++
			}
		}
	}
	return list, err
}

func (q *query) linkList() (any, error) { return q.summariseLinks() }

// A LinkDetail is one link's record, with a page of the epochs in which it had a lane, newest first.
type LinkDetail struct {
	Scope
	*LinkSummary
	Address string      `json:"address"`
	Epochs  []LinkEpoch `json:"epochs"`
	Next    string      `json:"next,omitempty"`
}

// A LinkEpoch is one link's part of an epoch.
type LinkEpoch struct {
	Epoch uint64    `json:"epoch"`
	Ended time.Time `json:"ended"`
	Totals
}

func (q *query) link() (any, error) {
	list, err := q.summariseLinks()
	if err != nil {
		return nil, err
	}
	tap := q.PathValue("tap")
	i := slices.IndexFunc(list.Links, func(l *LinkSummary) bool { return l.Tap == tap })
	if i < 0 {
		return nil, notFound("The accord had no such link in this period.")
	}
	node, _ := q.accord.Node(tap)
	d := LinkDetail{Scope: list.Scope, LinkSummary: list.Links[i], Address: node.Public, Epochs: []LinkEpoch{}}
	for _, e := range slices.Backward(list.epochs) {
		for _, l := range e.Breakdown.Links {
			if l.Tap == tap {
				row := LinkEpoch{Epoch: e.Epoch, Ended: e.Time.UTC()}
				row.add(l.Totals, l.Verdicts)
				d.Epochs = append(d.Epochs, row)
			}
		}
	}
	d.Epochs, d.Next = paginate(q, d.Epochs)
	return d, nil
}

// LatestGaps returns as many of the link's gaps as its page shows, newest first.
func (d LinkDetail) LatestGaps() []Gap { return newestFirst(d.Gaps[max(len(d.Gaps)-itemsOnPage, 0):]) }

// A ModelSummary has the verdicts of one model's challenges over a period.
type ModelSummary struct {
	Name     string `json:"name"`
	Declared bool   `json:"declared"` // whether the terms in force declare it
	Verdicts

	latest *audit.Model // its last declaration
}

// A ModelList has every model that the accord has ever declared. With Idle and Unnamed, they add up to all the
// challenges of the period.
type ModelList struct {
	Scope
	Models  []*ModelSummary `json:"models"`
	Idle    Verdicts        `json:"idle_work"`
	Unnamed Verdicts        `json:"no_model"`
}

// model returns the named model's summary, or nil.
func (l *ModelList) model(name string) *ModelSummary {
	if i := slices.IndexFunc(l.Models, func(m *ModelSummary) bool { return m.Name == name }); i >= 0 {
		return l.Models[i]
	}
	return nil
}

func (q *query) summariseModels() (ModelList, error) {
	s, err := q.scope()
	list := ModelList{Scope: s}
	for i, terms := range q.versions() {
		for _, m := range terms.Models {
			if list.model(m.Name) == nil {
				list.Models = append(list.Models, &ModelSummary{Name: m.Name, Declared: i == 0, latest: &m})
			}
		}
	}
	for _, e := range s.epochs {
		list.Idle.add(e.Breakdown.Idle)
		list.Unnamed.add(e.Breakdown.Unnamed)
		for _, counted := range e.Breakdown.Models {
			// The list lacks a model only if the office has lost its copy of an amendment, and not yet fetched it again.
			if m := list.model(counted.Model); m != nil {
				m.add(counted.Verdicts)
			} else {
				list.Unnamed.add(counted.Verdicts)
			}
		}
	}
	return list, err
}

func (q *query) modelList() (any, error) { return q.summariseModels() }

// A ModelDetail is one model, with a page of the epochs in which it was challenged, newest first.
type ModelDetail struct {
	Scope
	*ModelSummary
	Profile Profile      `json:"profile"`
	Epochs  []ModelEpoch `json:"epochs"`
	Next    string       `json:"next,omitempty"`
}

// A Profile is how the accord describes a model: see [audit.Profile].
type Profile struct {
	Digest    audit.Hash `json:"digest"`
	Engine    string     `json:"engine"`
	Build     string     `json:"build"`
	Flags     string     `json:"flags"`
	Hardware  string     `json:"hardware"`
	Context   uint64     `json:"context"`
	Weights   audit.Hash `json:"weights"`
	Tokenizer audit.Hash `json:"tokenizer"`
	Template  audit.Hash `json:"template"`
}

// A ModelEpoch is one model's part of an epoch.
type ModelEpoch struct {
	Epoch uint64    `json:"epoch"`
	Ended time.Time `json:"ended"`
	Verdicts
}

func (q *query) model() (any, error) {
	list, err := q.summariseModels()
	if err != nil {
		return nil, err
	}
	summary := list.model(q.PathValue("name"))
	if summary == nil {
		return nil, notFound("The accord has never declared such a model.")
	}
	m := summary.latest
	d := ModelDetail{
		Scope: list.Scope, ModelSummary: summary, Epochs: []ModelEpoch{},
		Profile: Profile{m.Digest(), m.Engine, m.Build, m.Flags, m.Hardware, uint64(m.Context), m.Weights, m.Tokenizer, m.Template},
	}
	for _, e := range slices.Backward(list.epochs) {
		for _, counted := range e.Breakdown.Models {
			if counted.Model == m.Name && counted.Challenges > 0 {
				row := ModelEpoch{Epoch: e.Epoch, Ended: e.Time.UTC()}
				row.add(counted.Verdicts)
				d.Epochs = append(d.Epochs, row)
			}
		}
	}
	d.Epochs, d.Next = paginate(q, d.Epochs)
	return d, nil
}
