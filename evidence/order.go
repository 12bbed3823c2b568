package evidence

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file says how large a reserve is, and which orders a seal may have. See [wire.Order].

// reserveDensity is how many times more densely a reserve samples its link than the routine draw does.
const reserveDensity = 100

// MaxReserve is the most samples in a reserve. It bounds the work of an order, however few links a site has.
const MaxReserve = 128

// FollowUpQuota returns the policy's FollowUps, or its default.
func FollowUpQuota(p wire.Policy) int { return int(cmp.Or(p.FollowUps, 24)) }

// NewOrder returns the unsigned order for a link's reserve of a sealed epoch. The reserve may have no samples, and
// cannot then be opened. Its size does not depend on the draw, which may be zero if that is all that is wanted.
func NewOrder(a *wire.Accord, s *wire.Seal, d *wire.Draw, link string) *wire.Order {
	o := &wire.Order{Link: link}
	o.Draw = wire.Draw{Epoch: s.Epoch, Root: d.Root, Office: d.Office, Checkers: d.Checkers}
	var own wire.Totals
	for i := range s.Cut {
		if e := &s.Cut[i]; e.Head.Lane.Tap == link && e.Added().HasOutput() {
			head := wire.Head{Lane: e.Head.Lane, Size: e.Head.Size, Root: e.Head.Root}
			head.Counters.Totals = e.Head.Counters.Totals
			o.Lanes, own = append(o.Lanes, wire.Entry{Head: head, From: e.From}), own.Plus(e.Added())
		}
	}
	o.Counts = reserveCounts(a.InForce(s.Epoch).Policy, s.Totals(), own)
	return o
}

// reserveCounts returns the samples on each basis in the reserve of a link, given the epoch's traffic and the link's.
// It rounds down, or each request on a quiet link could be opened at will.
func reserveCounts(p wire.Policy, all, link wire.Totals) (counts [wire.BasisCount]uint8) {
	volume := all
	if p.DeclaresVolume() {
		volume = wire.Totals{Exchanges: p.VolumeRequests, Bytes: p.VolumeBytes}
	}
	for _, by := range []wire.Basis{wire.ByRequest, wire.ByByte} {
		if own := by.Population(link); own > 0 {
			n := wire.Scale(reserveDensity*p.SamplesPerVolume()/2, own, by.Population(volume))
			counts[by] = uint8(min(n, own, MaxReserve/2))
		}
	}
	// As in the routine draw, long prompts take up to a third from each.
	for _, by := range []wire.Basis{wire.ByRequest, wire.ByByte} {
		byWork := uint8(min(link.WorkSamples(uint32(counts[by])), link.Work/2))
		counts[by], counts[wire.ByWork] = counts[by]-byWork, counts[wire.ByWork]+byWork
	}
	return counts
}

// CheckOrder checks that the office signed o, and that it opens a whole reserve of the sealed epoch s.
func CheckOrder(a *wire.Accord, o *wire.Order, s *wire.Seal) error {
	want := NewOrder(a, s, &o.Draw, o.Link)
	if o.Draw.Root != s.Root() || !bytes.Equal(canon.Encode(o.Body), canon.Encode(want.Body)) {
		return fmt.Errorf("the order is not for the reserve that epoch %d has for %q", s.Epoch, o.Link)
	}
	if len(o.Bases()) == 0 {
		return fmt.Errorf("epoch %d has no reserve for %q", s.Epoch, o.Link)
	}
	_, err := o.Draw.Seed(a)
	return cmp.Or(err, o.Verify(a))
}

// CheckOrders checks a seal's orders, in every way but that no earlier seal has them. sealOf returns the verified seal
// of an earlier epoch, or nil.
func CheckOrders(a *wire.Accord, s *wire.Seal, sealOf func(epoch uint64) *wire.Seal) error {
	if quota := FollowUpQuota(a.InForce(s.Epoch).Policy); len(s.Orders) > quota {
		return fmt.Errorf("the seal opens %d reserves, and the accord allows %d", len(s.Orders), quota)
	}
	for i := range s.Orders {
		o, epoch := &s.Orders[i], s.Orders[i].Draw.Epoch
		switch {
		case i > 0 && s.Orders[i-1].Key() >= o.Key():
			return errors.New("the orders are repeated or out of order")
		case epoch >= s.Epoch || epoch <= a.Unheld(s.Epoch-1):
			return fmt.Errorf("epoch %d was not held when epoch %d was sealed", epoch, s.Epoch)
		}
		earlier := sealOf(epoch)
		if earlier == nil {
			return fmt.Errorf("the seal of epoch %d is missing", epoch)
		}
		if err := CheckOrder(a, o, earlier); err != nil {
			return err
		}
	}
	return nil
}

// ReopenedBy returns the epochs of which a seal opens any reserve, in order.
func ReopenedBy(s *wire.Seal) (epochs []uint64) {
	for i := range s.Orders {
		epochs = append(epochs, s.Orders[i].Draw.Epoch)
	}
	return slices.Compact(epochs)
}

// verifyOrders checks the seal's orders against the earlier seals that the bundle carries.
func (b *Bundle) verifyOrders(a *wire.Accord) error {
	seals, epochs := map[uint64]*wire.Seal{}, ReopenedBy(&b.Published.Seal)
	if !slices.EqualFunc(b.Reopened, epochs, func(p wire.Published, e uint64) bool { return p.Seal.Epoch == e }) {
		return errors.New("the earlier seals are not those that the orders name")
	}
	for i := range b.Reopened {
		if err := b.Reopened[i].Verify(a); err != nil {
			return err
		}
		seals[epochs[i]] = &b.Reopened[i].Seal
	}
	return CheckOrders(a, &b.Published.Seal, func(epoch uint64) *wire.Seal { return seals[epoch] })
}

// DrawnBy returns the basis under which a sample is shown and counted.
func DrawnBy(s wire.Sample) wire.Basis {
	if s.FollowsUp > 0 {
		return wire.ByFollowUp
	}
	return s.By
}
