package replica

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file is all that the replica does with Raft, which keeps the first proposal for each slot. A lying replica can write anything
// there. So one function reads it, and nothing follows from the result but which endorsed value a replica cosigns.

// chosen returns the proposal that this replica's copy of Raft has for a slot, unverified, or nil. The channel is closed once that
// may have changed.
func (r *replica) chosen(slot audit.Slot) (*audit.Certificate, <-chan struct{}) {
	view := r.raft.Local()
	e, ok := view.Get(slot.String())
	if !ok {
		return nil, view.Changed()
	}
	proposal := new(audit.Certificate)
	if audit.Unmarshal(e.Value, proposal) != nil || proposal.Slot != slot {
		proposal = &audit.Certificate{Slot: slot} // Nobody will cosign it.
	}
	return proposal, view.Changed()
}

// awaitChosen is like chosen, but waits for a proposal.
func (r *replica) awaitChosen(ctx context.Context, slot audit.Slot) (*audit.Certificate, error) {
	for {
		proposal, changed := r.chosen(slot)
		if proposal != nil {
			return proposal, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, fmt.Errorf("Raft has nothing for %s: %w", slot, cmp.Or(r.raft.Err(), ctx.Err()))
		}
	}
}

// breakTie writes a proposal unless its slot has one, and returns the slot's.
func (r *replica) breakTie(ctx context.Context, proposal *audit.Certificate) (*audit.Certificate, error) {
	txn := kv.Txn{Create: []kv.Entry{{Key: proposal.Slot.String(), Value: audit.Marshal(proposal)}}}
	for e := range r.raft.Local().Range("", "") {
		var f audit.Certificate
		if audit.Unmarshal(e.Value, &f) == nil && e.Key == f.Key() && r.spreadState.Load().IsDecided(f.Slot) {
			txn.DeletePrefix = append(txn.DeletePrefix, e.Key)
		}
	}
	if _, err := r.raft.Commit(ctx, txn); err != nil {
		return nil, err
	}
	return r.awaitChosen(ctx, proposal.Slot)
}
