package rules

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// An epoch's openings are usually deleted together, when the epoch is archived. If they do not all fit on
// the replicas' disks, the epoch never gets that far. So replicas that have no room even for the oldest epoch
// sweep it: they delete the openings on which every checker has voted, and the blobs that no reveal names.
//
// The danger is a reveal that is still on its way to the ledger, and names a blob that is being deleted.
// To rule that out, a replica sweeps in three steps: it lists its blobs, it writes a new random salt for
// the epoch, and only then does it read which of the listed blobs are needed.
//
// A reveal is written only if the salt is still the one that was appended to its opening when that was
// stored. So a reveal is either in the ledger before the new salt, where the sweep
// sees it, or its blob has a hash that is not on the list, even if a vault sends the same bytes again.
// An epoch that has never been swept has no salt, and its openings are stored as they come.

// SaltSize is the length of a sweep's salt in bytes.
const SaltSize = 16

// ErrSwept refuses a reveal that a sweep overtook.
var ErrSwept = errors.New("the replicas were making room: offer the opening again")

// StartSweep returns the transaction that gives an epoch a new salt, which must be random.
func StartSweep(epoch uint64, salt []byte) kv.Txn {
	return unlessFrozen(epoch, put(saltKey(epoch).entry(salt)))
}

// WasSwept reports whether an epoch has a salt.
func (s State) WasSwept(epoch uint64) bool { return saltKey(epoch).exists(s) }

// SaltOpenings returns the blobs to store for openings under the salt in s,
// and a map from the hash of each opening to the hash of its blob.
func (s State) SaltOpenings(epoch uint64, openings BlobSet) (BlobSet, map[audit.Hash]audit.Hash) {
	salt, swept := saltKey(epoch).lookup(s)
	blobs, stored := BlobSet{}, map[audit.Hash]audit.Hash{}
	for opening, blob := range openings {
		hash := opening
		if swept {
			blob = slices.Concat(blob, salt)
			hash = sha256.Sum256(blob)
		}
		blobs[hash], stored[opening] = blob, hash
	}
	return blobs, stored
}

// WithStoredOpening adds to a reveal's transaction the hash of the blob that stores
// its opening, and makes the transaction fail if there has been another sweep since s.
func (s State) WithStoredOpening(t kv.Txn, r *audit.Reveal, stored audit.Hash) kv.Txn {
	t.Unchanged = append(t.Unchanged, saltKey(r.Epoch).unchanged(s))
	if s.WasSwept(r.Epoch) {
		t.Create = append(t.Create, saltedKey(r).entry(stored))
	}
	return t
}

// StoredOpening returns the hash of the blob that holds a reveal's opening, and how many bytes of salt end that blob.
func (s State) StoredOpening(r *audit.Reveal) (hash audit.Hash, saltBytes int) {
	if salted, ok := saltedKey(r).lookup(s); ok {
		return salted, SaltSize
	}
	return r.Blob, 0
}

// UnneededBlobs returns those of a drawn epoch's blobs that a sweep may delete. It keeps
// the epoch's proofs, and each opening on which some checker has yet to vote.
func (s State) UnneededBlobs(epoch uint64, held []audit.Hash) []audit.Hash {
	needed := map[audit.Hash]bool{}
	for _, hash := range s.ProofChunks(epoch) {
		needed[hash] = true
	}
	checkers := len(s.Accord.Names(audit.Checker))
	for index, cast := range s.votesByChallenge(epoch) {
		if r := s.Reveal(epoch, uint32(index)); r != nil && len(cast) < checkers {
			hash, _ := s.StoredOpening(r)
			needed[hash] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(held), func(hash audit.Hash) bool { return needed[hash] })
}
