package rules

import (
	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// An attestation is a checker's statement of whether it can replay a model's profile. The replicas only keep them.
// It is the taps that act on them, by audit.Attestations.CheckServable.

// admitAttestation takes the next version of a checker's attestation.
func (s State) admitAttestation(t *audit.Attestation) (*kv.Txn, error) {
	held, exists := keyOf(t).lookup(s)
	if exists && t.Version != held.Version+1 {
		return nil, ConflictError(t, factEntry(held))
	}
	if !exists && t.Version != 1 {
		return nil, ErrConflict
	}
	txn := put(factEntry(t))
	txn.Unchanged = []kv.Entry{keyOf(t).unchanged(s)}
	return &txn, nil
}

// Attestations returns every attestation, encoded, and the revision at which the last of them was written.
func (s State) Attestations() (all [][]byte, revision uint64) {
	for e := range s.View.Range(attestations.name, "") {
		all, revision = append(all, e.Value), max(revision, e.Revision)
	}
	return all, revision
}
