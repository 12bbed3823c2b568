package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file is all that the replica does with Raft, which keeps the first proposal for each slot. A lying replica can write anything
// there. So one function reads it, and nothing follows from the result but which endorsed value a replica cosigns.

// chosen returns the proposal that this replica's copy of Raft has for a slot, unverified, or nil. The channel is closed once that
// may have changed.
func (r *replica) chosen(slot evidence.Slot) (*evidence.Certificate, <-chan struct{}) {
	value, ok, changed := r.raft.Get(slot.String())
	if !ok {
		return nil, changed
	}
	proposal := new(evidence.Certificate)
	if wire.Unmarshal(value, proposal) != nil || proposal.Slot != slot {
		proposal = &evidence.Certificate{Slot: slot} // Nobody will cosign it.
	}
	return proposal, changed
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
	err := r.raft.Create(ctx, proposal.Key(), wire.Marshal(proposal), func(key string, value []byte) bool {
		var f evidence.Certificate
		return wire.Unmarshal(value, &f) == nil && key == f.Key() && r.spreadState.Load().IsDecided(f.Slot)
	})
	if err != nil {
		return nil, err
	}
	return r.awaitChosen(ctx, proposal.Slot)
}
