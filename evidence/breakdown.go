package evidence

import (
	"cmp"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Breakdown says where one epoch's challenges fell.
type Breakdown struct {
	Failed []Failure // in the order of their indexes

	// These count all the other challenges, and are in the order of their names. The model "" has those for which no two
	// checkers name one, such as idle work.
	Links, Models []Part
	// Profiles is like Models, and names each by its digest. It is empty under rules before [wire.Format6Rules].
	Profiles []Part
}

// A Failure is a challenge that ended as anything but a match.
type Failure struct {
	Index      uint32
	Reason     Reason
	By         wire.Basis
	Tap, Model string
	Profile    string // its digest, as in Breakdown.Profiles

	// InAnswer says that it is a violation, and fell in an answer. NewAnswer says that it was also drawn as a whole, and
	// for the first time. Only the checkers learn in which answer a sampled byte lies.
	InAnswer, NewAnswer bool
}

// A Part counts the challenges of one link, model or profile that have not failed.
type Part struct {
	Name           string
	Requests       uint64 // known only for a link
	Match, Pending uint32
	FollowUpMatch  uint32 // which Match leaves out
}

// Code encodes or decodes the breakdown, without its profiles.
func (d *Breakdown) Code(c *canon.Coder) {
	canon.List(c, &d.Failed, func(f *Failure, c *canon.Coder) {
		c.U32(&f.Index)
		canon.Enum(c, &f.Reason, LastReason)
		c.U8((*uint8)(&f.By))
		c.Name(&f.Tap)
		c.Name(&f.Model)
		c.Bool(&f.InAnswer)
		c.Bool(&f.NewAnswer)
	})
	canon.List(c, &d.Links, (*Part).code)
	canon.List(c, &d.Models, (*Part).code)
}

// CodeProfiles encodes or decodes what [Breakdown.Code] leaves out, and must come after that.
func (d *Breakdown) CodeProfiles(c *canon.Coder) {
	for i := range d.Failed {
		c.Name(&d.Failed[i].Profile)
	}
	canon.List(c, &d.Profiles, (*Part).code)
}

func (p *Part) code(c *canon.Coder) {
	c.Name(&p.Name)
	codeCount(c, &p.Requests)
	c.U32(&p.Match)
	c.U32(&p.Pending)
	c.U32(&p.FollowUpMatch)
}

// Cause returns that of the finding to which the failure belongs.
func (f Failure) Cause() string {
	if f.Reason == NotReplayable {
		return f.Reason.String()
	}
	return f.Reason.Outcome().String()
}

// FailedItems returns the epoch's failures as a case would list them, with one item for each cause. Unless pick is nil,
// it has only those that pick selects.
func (s *Summary) FailedItems(pick func(Failure) bool) (items []CaseItem) {
	for _, f := range s.Where.Failed {
		if pick != nil && !pick(f) {
			continue
		}
		at := slices.IndexFunc(items, func(item CaseItem) bool { return item.Cause == f.Cause() })
		if at < 0 {
			at, items = len(items), append(items, CaseItem{Cause: f.Cause(), Subject: Operator, Number: s.Epoch})
		}
		if f.Reason == NotReplayable {
			items[at].Subject = Inspection
		}
		items[at].Challenges = append(items[at].Challenges, f.Index)
	}
	return items
}

// breakdown counts the challenges of a bundle that has been verified.
func (b *Bundle) breakdown(a *wire.Accord) (d Breakdown) {
	for i := range b.Published.Seal.Cut {
		if entry := &b.Published.Seal.Cut[i]; entry.Added().Exchanges > 0 {
			partNamed(&d.Links, entry.Head.Lane.Tap).Requests += entry.Added().Exchanges
		}
	}
	type record struct {
		lane  wire.LaneID
		index uint64
	}
	seen, namesProfiles := map[record]bool{}, b.Published.Seal.Rules.Since(wire.Format6Rules)
	samples, _ := b.Draw.Samples(a, &b.Published.Seal) // Verifying the bundle has shown that this succeeds.
	for i, sample := range samples {
		ch := &b.Challenges[i]
		sample.By = DrawnBy(sample)
		verdict, model, profile := ch.Verdict(), ch.Model(a), ""
		if digest := ch.Profile(a); namesProfiles && digest != (wire.Hash{}) {
			profile = digest.String()
		}
		if verdict == Undecided || verdict.Outcome() == Match {
			partNamed(&d.Links, sample.Lane.Tap).count(verdict, sample.By)
			partNamed(&d.Models, model).count(verdict, sample.By)
			if namesProfiles {
				partNamed(&d.Profiles, profile).count(verdict, sample.By)
			}
			continue
		}
		f := Failure{Index: uint32(i), Reason: verdict, By: sample.By, Tap: sample.Lane.Tap, Model: model, Profile: profile}
		f.InAnswer = verdict != NotReplayable && !ch.Idle() && ch.Proof.Record.Size > 0
		whole := sample.By != wire.ByByte && sample.By != wire.ByFollowUp // Another epoch may have that answer.
		if r := (record{sample.Lane, ch.Proof.Index}); f.InAnswer && whole && !seen[r] {
			seen[r], f.NewAnswer = true, true
		}
		d.Failed = append(d.Failed, f)
	}
	return d
}

func (p *Part) count(verdict Reason, by wire.Basis) {
	switch {
	case verdict == Undecided:
		p.Pending++
	case by == wire.ByFollowUp:
		p.FollowUpMatch++
	default:
		p.Match++
	}
}

// partNamed returns the part with the given name, which it adds if need be.
func partNamed(parts *[]Part, name string) *Part {
	at, found := slices.BinarySearchFunc(*parts, name, func(p Part, name string) int { return cmp.Compare(p.Name, name) })
	if !found {
		*parts = slices.Insert(*parts, at, Part{Name: name})
	}
	return &(*parts)[at]
}
