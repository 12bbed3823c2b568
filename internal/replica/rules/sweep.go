package rules

import (
	"crypto/sha256"
	"errors"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// An epoch's openings are stored as blobs, and are usually deleted together when the epoch is archived. If they do not
// all fit on the replicas' disks, the epoch never gets that far. So when the replicas have no room even for the oldest
// epoch, they sweep each epoch that is drawn and not frozen. A sweep deletes the openings on which every checker has
// voted, and the blobs that no reveal names.
//
// The danger is a reveal that is still on its way to the ledger, and names a blob that is being deleted. To rule that
// out, each swept epoch has a salt in the ledger: random bytes that a replica appends to an opening before storing it,
// and that therefore change the blob's hash. (This is not the salt that a tap mixes into an exchange's hashes.) A
// reveal is written only if the epoch's salt is still the one with which its opening was stored. A replica sweeps in
// three steps:
//
// 1. It lists the blobs that it holds.
// 2. It writes a new salt.
// 3. It reads from the ledger which of the listed blobs are needed, and deletes the others.
//
// A reveal that is written before the new salt is seen in step 3, so its blob is kept. A reveal that is written after
// the new salt has a blob whose hash is not on the list, even if a vault sends the same bytes again.
//
// An epoch that has never been swept has no salt, and its openings are stored as they come.

// SaltSize is the length of a sweep's salt in bytes.
const SaltSize = 16

// ErrSwept refuses a reveal because a sweep changed the salt after the reveal's opening was stored.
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

// WithStoredOpening completes t, the transaction that writes the reveal r. It makes t fail if there has been another
// sweep since s. If the opening was salted, it also has t record stored, the hash of the salted blob, since r itself
// names only the hash of the plain opening.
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
	for _, ch := range s.challenges(epoch) {
		if ch.Reveal != nil && len(ch.Votes) < checkers {
			hash, _ := s.StoredOpening(ch.Reveal)
			needed[hash] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(held), func(hash audit.Hash) bool { return needed[hash] })
}
