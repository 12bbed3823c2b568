package wire

import (
	"cmp"
	"fmt"

	"github.com/tapseal/tapseal/core/canon"
)

// An epoch's draw also fixes a reserve of further samples for each link. The office opens one with an [Order]. A later
// seal includes the order, and the reserve's samples are then further challenges of that seal's epoch, called
// follow-ups. The office chooses no sample, so it cannot aim at a request.

// An Order opens one link's reserve of one epoch. Its other fields follow from that epoch's seal and draw. Replicas
// check that before they cosign a seal with it, and so does whoever verifies the bundle: see [evidence.NewOrder].
type Order struct {
	Draw   Draw // without its times and signature
	Link   string
	Counts [BasisCount]uint8 // how many samples are on each basis
	Lanes  []Entry           // the link's that have output, with only their sizes, roots and totals
	Signed
}

func (*Order) Kind() string             { return "order" }
func (o *Order) KeyEpoch() uint64       { return o.Draw.Epoch }
func (o *Order) Key() string            { return fmt.Sprintf("order/%010d/%s", o.Draw.Epoch, o.Link) }
func (o *Order) Verify(a *Accord) error { return a.CheckSigned(o) }

func (o *Order) Body(c *canon.Coder) {
	o.Draw.CodeInput(c)
	c.Fixed(o.Draw.Office[:])
	c.Fixed(o.Draw.Checkers[:])
	c.Name(&o.Link)
	c.Fixed(o.Counts[:])
	canon.List(c, &o.Lanes, func(e *Entry, c *canon.Coder) {
		e.Head.Lane.Code(c)
		c.U64(&e.Head.Size)
		e.Head.Root.Code(c)
		e.From.Code(c)
		e.Head.Counters.Totals.Code(c)
	})
	for by, n := range o.Counts {
		c.Require(uint64(n) <= Basis(by).Population(o.part().Totals()), "an order has too little to draw from")
	}
}

// part returns the link's part of the earlier seal.
func (o *Order) part() *Seal { return &Seal{Cut: o.Lanes} }

// Bases returns the basis of each of the reserve's samples.
func (o *Order) Bases() (bases []Basis) {
	for by, n := range o.Counts {
		for range n {
			bases = append(bases, Basis(by))
		}
	}
	return bases
}

// appendFollowUps appends the samples of the seal's orders to the epoch's own.
func (s *Seal) appendFollowUps(a *Accord, samples []Sample) ([]Sample, error) {
	for i := range s.Orders {
		o := &s.Orders[i]
		seed, err := o.Draw.Seed(a)
		if err := cmp.Or(err, o.Verify(a)); err != nil {
			return nil, err
		}
		for _, sample := range o.part().Pick(append(seed, "reserve\n"+o.Link...), o.Bases()) {
			sample.Epoch, sample.Index, sample.FollowsUp = s.Epoch, uint32(len(samples)), o.Draw.Epoch
			samples = append(samples, sample)
		}
	}
	return samples, nil
}

// EntryOf returns the entry from which one of the epoch's samples was drawn, or nil.
func (s *Seal) EntryOf(sample Sample) *Entry {
	for i := range s.Orders {
		if o := &s.Orders[i]; o.Draw.Epoch == sample.FollowsUp && o.Link == sample.Lane.Tap {
			return o.part().Entry(sample.Lane)
		}
	}
	return s.Entry(sample.Lane)
}

// Unheld returns the last epoch that no seal after the given epoch's may reopen. So once the given epoch is settled,
// the text up to that one can go. It depends on no later terms, and never falls: raising [Policy.Hold] reopens nothing.
func (a *Accord) Unheld(epoch uint64) (unheld uint64) {
	for epoch > unheld {
		terms := a.At(epoch)
		unheld = max(unheld, epoch-min(epoch, uint64(terms.terms.Policy.Hold)))
		if terms.amendment == nil {
			break
		}
		epoch = terms.amendment.From - 1
	}
	return unheld
}
