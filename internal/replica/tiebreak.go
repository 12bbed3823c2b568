package replica

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file is all that the replica does with Raft, which keeps the first proposal for each slot. A lying replica can write anything
// there. So one function reads it, and nothing follows from the result but which endorsed value a replica cosigns.

// tieKey returns one of a slot's keys in Raft. Only the first is used, unless a liar has put rubbish there.
func tieKey(slot evidence.Slot, n int) string {
	if n == 0 {
		return slot.String()
	}
	return fmt.Sprintf("%s+%d", slot, n)
}

// chosen returns the first proposal for a slot that this replica's copy of Raft has, and that a majority endorsed, or nil. The
// channel is closed once that may have changed.
func (r *replica) chosen(slot evidence.Slot) (*evidence.Certificate, <-chan struct{}) {
	proposal, _, changed := r.readTie(slot)
	return proposal, changed
}

// readTie is like chosen, and also says how many of the slot's keys it has passed over.
func (r *replica) readTie(slot evidence.Slot) (_ *evidence.Certificate, rubbish int, _ <-chan struct{}) {
	for ; ; rubbish++ {
		value, ok, changed := r.raft.Get(tieKey(slot, rubbish))
		if !ok {
			return nil, rubbish, changed
		}
		if proposal := new(evidence.Certificate); wire.Unmarshal(value, proposal) == nil && proposal.Slot == slot && proposal.Verify(r.self.Accord()) == nil {
			return proposal, rubbish, changed
		}
	}
}

// awaitChosen is like chosen, but waits for a proposal.
func (r *replica) awaitChosen(ctx context.Context, slot evidence.Slot) (*evidence.Certificate, error) {
	for {
		proposal, changed := r.chosen(slot)
		if proposal != nil {
			return proposal, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("the Raft log has nothing for %s: %w", slot, cmp.Or(r.raft.Err(), ctx.Err()))
		}
	}
}

// breakTie writes a proposal unless its slot has one, and returns the slot's. It removes the proposals whose slots a majority knows
// to be decided.
func (r *replica) breakTie(ctx context.Context, proposal *evidence.Certificate) (*evidence.Certificate, error) {
	slot := proposal.Slot
	for {
		_, seen, _ := r.readTie(slot)
		if seen > 0 { // A proposal also looks like rubbish to a replica that lacks the amendment with a signer's new key.
			if _, err := r.fresh(ctx); err != nil {
				return nil, err
			}
		}
		chosen, rubbish, _ := r.readTie(slot)
		switch {
		case chosen != nil:
			return chosen, nil
		case rubbish != seen:
			continue
		case rubbish > 0:
			r.refusals.Do(func() { r.self.Log.Warn("passing over rubbish in Raft", "slot", slot, "reason", rules.ErrLied) })
		}
		if err := cmp.Or(ctx.Err(), r.raft.Create(ctx, tieKey(slot, rubbish), wire.Marshal(proposal), r.isSpent)); err != nil {
			return nil, err
		}
	}
}

func (r *replica) isSpent(key string, value []byte) bool {
	var f evidence.Certificate
	first, _, _ := strings.Cut(key, "+")
	return wire.Unmarshal(value, &f) == nil && first == f.Key() && r.spreadState.Load().IsDecided(f.Slot)
}
