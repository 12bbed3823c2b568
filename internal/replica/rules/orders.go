package rules

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// The office opens a reserve of samples by saving a [wire.Order] on a majority. The order waits until a seal includes
// it, which is its commit point. An order's key names only its reserve, so rivals from two offices are one fact.
//
// No order can race with pruning, because both count in epochs. The seal of epoch f may reopen only the epochs after
// [wire.Accord.Unheld] of f-1, and the vaults keep those until f is settled, with its follow-ups.
//
// A replica endorses no seal that leaves out an order which came before the epoch was due, so a lying proposer cannot
// shield the operator. Later orders are optional, so the office cannot hold up a seal.
//
// An order names an old epoch, so it verifies under an office's replaced key, which may be stolen. The first seal after the amendment
// is therefore the last that may take that key's orders. It must take them all, even those that came late, so that none is lost.
// That holds up nothing for long, since the key can make no more calls. The same goes for the last seal before an office retires.

// WaitingOrders returns the saved orders that the next seal could include, oldest epoch first.
func (s State) WaitingOrders() (waiting []wire.Order) {
	for o := range orders.values(s) {
		if s.mayOpen(o) && o.Verify(s.certifiedAccord()) == nil {
			waiting = append(waiting, *o)
		}
	}
	return waiting
}

// mayOpen reports whether an order's reserve is still held, and no seal has opened it, and its key still counts.
func (s State) mayOpen(o *wire.Order) bool {
	return o.Draw.Epoch > s.unheld(s.LastSealed()) && !openedReserves.below(o.Draw.Epoch).named(o.Link).exists(s) && !s.keyHasEnded(o)
}

// keyHasEnded reports whether an order is signed with a key that the seal of the open epoch may not take.
func (s State) keyHasEnded(o *wire.Order) bool {
	if !s.keyIsEnding(o) {
		return false // as is usual, and then no seal need be read
	}
	a, last := s.certifiedAccord(), s.Seal(s.LastSealed())
	for last != nil && a.Version() != last.Version && a.Previous() != nil {
		a = a.Previous()
	}
	return evidence.CheckSigner(wire.LiveKeys{Accord: a, Progress: &wire.Progress{Sealed: s.LastSealed() + 1}}, o) != nil
}

// keyIsEnding reports whether an order is signed with a key that no seal after the open epoch's may take.
func (s State) keyIsEnding(o *wire.Order) bool {
	return evidence.CheckSigner(wire.LiveKeys{Accord: s.certifiedAccord(), Progress: &wire.Progress{Sealed: s.LastSealed() + 2}}, o) != nil
}

// lacksOrder reports whether an order would be news. One whose key is ending must not keep the office from ordering its reserve.
func (s State) lacksOrder(o *wire.Order) bool {
	held := keyOf(o).get(s)
	return s.mayOpen(o) && (held == nil || s.keyIsEnding(held) && !s.keyIsEnding(o))
}

// isWaiting reports whether some saved order for the same reserve is among [State.WaitingOrders].
func (s State) isWaiting(o *wire.Order) bool {
	held := keyOf(o).get(s)
	return held != nil && s.mayOpen(held)
}

func (s State) unheld(epoch uint64) uint64 { return s.certifiedAccord().Unheld(epoch) }

// droppable is like unheld, for what cannot be undone. While a replica catches up, a liar could show it seals before
// the certificate of an amendment that raised the hold.
func (s State) droppable(epoch uint64) uint64 { return min(s.unheld(epoch), s.Accord.Unheld(epoch)) }

// CheckHasReopened returns an error unless this replica has each earlier seal that a seal's orders name.
func (s State) CheckHasReopened(seal *wire.Seal) error {
	for _, epoch := range evidence.ReopenedBy(seal) {
		if !publishedSeals.at(epoch).exists(s) {
			return fmt.Errorf("this replica is catching up, and lacks the seal of epoch %d", epoch)
		}
	}
	return nil
}

// sealDue returns the ledger time at which the open epoch is to be sealed.
func (s State) sealDue() time.Duration { return s.SealedAt() + s.DueAfter() }

// admitOrder refuses an order that might never be included, so that the office learns of that at once.
func (s State) admitOrder(o *wire.Order) error {
	epoch, open := o.Draw.Epoch, s.LastSealed()+1
	switch quota := evidence.FollowUpQuota(s.OpenPolicy()); {
	case epoch <= s.unheld(open-1):
		return fmt.Errorf("epoch %d is no longer held", epoch)
	case epoch <= s.unheld(open) && s.mayOpen(o) && s.mayMissSeal(o):
		return fmt.Errorf("the last seal that could reopen epoch %d is already due", epoch)
	case s.keyIsEnding(o):
		return errors.New("an amendment has replaced this office's key, or retires it after this epoch: order with another")
	case !s.Lacks(o), s.isWaiting(o):
	case len(s.WaitingOrders()) >= quota:
		return fmt.Errorf("the quota of %d reserves for epoch %d is used up: order again after its seal", quota, open)
	}
	return nil
}

// mayMissSeal reports whether an order comes, or came, so late that this replica may endorse a seal without it.
func (s State) mayMissSeal(o *wire.Order) bool {
	if s.isWaiting(o) {
		return !s.cameInTime(o)
	}
	return s.isSealing(TickEvery)
}

// isSealing reports whether this replica has endorsed a seal of the open epoch, or one is due within some time.
func (s State) isSealing(within time.Duration) bool {
	return s.Now()+within >= s.sealDue() || endorsedKey.get(s) > s.LastSealed()
}

// noteOrder returns the note of the first seal that must take a new order. That is fixed at once, since ledger time can
// jump, and a seal can be brought forward, after the office has been told.
func (s State) noteOrder(o *wire.Order) kv.Txn {
	if s.isWaiting(o) {
		return kv.Txn{}
	}
	epoch := s.LastSealed() + 1
	if s.isSealing(0) {
		epoch++
	}
	return put(bindingFrom.below(o.Draw.Epoch).named(o.Link).entry(epoch))
}

// cameInTime reports whether a saved order binds the seal of the open epoch.
func (s State) cameInTime(o *wire.Order) bool {
	return bindingFrom.below(o.Draw.Epoch).named(o.Link).get(s) <= s.LastSealed()+1
}

// NoteEndorsing returns the change that must be synced before this replica endorses a seal that it has checked. It
// refuses the seal if an order has come since. Ledger time cannot stand in for the note, since after an outage a seal
// comes before it is due by that.
func (s State) NoteEndorsing(seal *wire.Seal) (change kv.Txn, _ error) {
	if seal.Epoch <= s.LastSealed() {
		return change, ErrDecided
	}
	if err := s.checkOrders(seal); err != nil || endorsedKey.get(s) == seal.Epoch {
		return change, err
	}
	return put(endorsedKey.entry(seal.Epoch)), nil
}

// checkOrder checks an order against the seal that it reopens.
func (s State) checkOrder(o *wire.Order) error {
	seal := s.Seal(o.Draw.Epoch)
	if seal == nil {
		return fmt.Errorf("%w: this replica lacks the seal of epoch %d", ErrNotYet, o.Draw.Epoch)
	}
	return evidence.CheckOrder(s.certifiedAccord(), o, seal)
}

// hasHeldSeals reports whether this replica knows which held reserves are open. It may not after it has been away.
func (s State) hasHeldSeals() bool {
	for epoch := s.unheld(s.LastSealed()) + 1; epoch <= s.LastSealed(); epoch++ {
		if !lengths.at(epoch).exists(s) {
			return false
		}
	}
	return true
}

// ordersFit reports whether a seal has room for its orders and some more. They get half of the bytes that its lanes
// leave, and the rest is for its header and reasons. Their true size must not count, since a liar can pad them.
func (s State) ordersFit(seal *wire.Seal, more ...wire.Order) bool {
	all, room := slices.Concat(seal.Orders, more), max(0, mostLanes-len(seal.Cut))*(wire.MaxSeal/mostLanes/2)
	for i := range all {
		room -= len(wire.Marshal(&all[i]))
	}
	return room >= 0 && len(all) <= evidence.FollowUpQuota(s.policy(seal.Epoch))
}

// includeOrders gives the next seal each waiting order that fits.
func (s State) includeOrders(seal *wire.Seal) {
	for _, o := range s.WaitingOrders() {
		if s.ordersFit(seal, o) {
			seal.Orders = append(seal.Orders, o)
		}
	}
	slices.SortFunc(seal.Orders, func(a, b wire.Order) int { return strings.Compare(a.Key(), b.Key()) })
}

// checkOrders checks the orders of a proposed seal.
func (s State) checkOrders(seal *wire.Seal) error {
	waiting := s.WaitingOrders()
	if len(seal.Orders)+len(waiting) > 0 && !s.hasHeldSeals() {
		return fmt.Errorf("%w: this replica lacks the seals of some held epochs", ErrNotYet)
	}
	if err := evidence.CheckOrders(s.certifiedAccord(), seal, s.Seal); err != nil {
		return err
	}
	if slices.ContainsFunc(seal.Orders, func(o wire.Order) bool { return s.keyHasEnded(&o) }) {
		return errors.New("the seal has an order that is signed with a replaced key")
	}
	if !s.ordersFit(seal) || slices.ContainsFunc(seal.Orders, func(o wire.Order) bool { return !s.mayOpen(&o) }) {
		return errors.New("the seal opens a reserve again, or has no room for its orders")
	}
	for _, o := range waiting {
		included := slices.ContainsFunc(seal.Orders, func(p wire.Order) bool { return p.Key() == o.Key() })
		if !included && (s.cameInTime(&o) || s.keyIsEnding(&o)) && s.ordersFit(seal, o) {
			return fmt.Errorf("the seal leaves out the order for %s in epoch %d", o.Link, o.Draw.Epoch)
		}
	}
	return nil
}
