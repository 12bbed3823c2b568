package audit

import (
	"slices"

	"github.com/tapseal/tapseal/core/canon"
)

// A Breakdown divides one epoch's traffic and verdicts among the links, and its verdicts among the models. Records do not
// name their model, so there is no count of a model's traffic.
type Breakdown struct {
	Links   []LinkCount  // each tap that has a lane in the epoch, in order of name
	Models  []ModelCount // each model that the epoch's terms declare, in their order
	Idle    Verdicts     // the challenges that fell in idle work
	Unnamed Verdicts     // the others for which no two checkers name a model, such as those that were not revealed
}

// A LinkCount is one link's part of an epoch.
type LinkCount struct {
	Tap    string
	Totals Totals
	Verdicts
}

// A ModelCount has the verdicts of an epoch's challenges of one model.
type ModelCount struct {
	Model string
	Verdicts
}

// BreakdownOf returns each link's traffic in an epoch that has not been drawn. The seal must have been verified.
func BreakdownOf(s *Seal) *Breakdown {
	d := new(Breakdown)
	for i := range s.Cut { // A tap's lanes are next to each other.
		if tap := s.Cut[i].Head.Lane.Tap; i == 0 || s.Cut[i-1].Head.Lane.Tap != tap {
			d.Links = append(d.Links, LinkCount{Tap: tap})
		}
		link := &d.Links[len(d.Links)-1]
		link.Totals = link.Totals.Plus(s.Cut[i].Added())
	}
	return d
}

// Breakdown counts the bundle's traffic and verdicts by link and by model. The bundle must have been verified.
func (b *Bundle) Breakdown(a *Accord) (*Breakdown, error) {
	seal := &b.Published.Seal
	samples, err := b.Draw.Samples(a, seal)
	if err != nil {
		return nil, err
	}
	d := BreakdownOf(seal)
	for _, m := range a.At(seal.Epoch).Models {
		d.Models = append(d.Models, ModelCount{Model: m.Name})
	}
	for i := range b.Challenges {
		ch := &b.Challenges[i]
		outcome, model := ch.Verdict().Outcome(), ch.Model(a)
		link := slices.IndexFunc(d.Links, func(l LinkCount) bool { return l.Tap == samples[i].Lane.Tap })
		d.Links[link].count(outcome)
		switch {
		case ch.Idle():
			d.Idle.count(outcome)
		case model == "":
			d.Unnamed.count(outcome)
		default:
			d.Models[slices.IndexFunc(d.Models, func(m ModelCount) bool { return m.Model == model })].count(outcome)
		}
	}
	return d, nil
}

// Code describes the encoding with which a reader caches a breakdown.
func (d *Breakdown) Code(c *canon.Coder) {
	canon.List(c, &d.Links, func(l *LinkCount, c *canon.Coder) {
		c.Name(&l.Tap)
		l.Totals.Code(c)
		l.Verdicts.code(c)
	})
	canon.List(c, &d.Models, func(m *ModelCount, c *canon.Coder) {
		c.Name(&m.Model)
		m.Verdicts.code(c)
	})
	d.Idle.code(c)
	d.Unnamed.code(c)
}
