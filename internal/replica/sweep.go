package replica

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// An epoch's openings are usually deleted together, when it is archived. If they do not all fit on the
// replicas' disks, that never happens. So replicas that have no room even for the oldest epoch sweep it:
// they delete the openings on which every checker has voted, and those that no reveal names.
//
// The danger is a reveal that is on its way and names a blob that is being deleted. To rule that out, a
// replica lists its blobs, then writes a new random salt for the epoch, and only then reads which are needed.
// A reveal is written only if the salt is the one that it was admitted under, and its opening is stored
// with that salt at its end. So no later reveal can need a blob of the list, even if a vault sends the same
// bytes again. An epoch that has never been swept has no salt, and its openings are stored as they come.

const (
	sweepEvery = 2 * time.Second // each sweep makes the vaults repeat the calls that were under way
	saltSize   = 16
)

var errSwept = errors.New("the replicas were making room: offer the opening again")

func saltKey(epoch uint64) string { return audit.EpochPrefix(epoch) + "salt" }

// saltedKey holds the hash under which a reveal's opening is stored, if that was with a salt.
func saltedKey(r *audit.Reveal) string {
	return fmt.Sprintf("%ssalted/%06d", audit.EpochPrefix(r.Epoch), r.Index)
}

// salt returns the blobs to store for openings that are admitted under this book, and for each opening's hash, its blob's.
func (b book) salt(epoch uint64, openings blobSet) (blobSet, map[audit.Hash]audit.Hash) {
	salt, swept := b.Get(saltKey(epoch))
	blobs, stored := blobSet{}, map[audit.Hash]audit.Hash{}
	for opening, blob := range openings {
		hash := opening
		if swept {
			blob = slices.Concat(blob, salt.Value)
			hash = sha256.Sum256(blob)
		}
		blobs[hash], stored[opening] = blob, hash
	}
	return blobs, stored
}

// storedAs adds to a reveal's transaction where its opening is stored, and makes it fail after another sweep.
func (b book) storedAs(t kv.Txn, r *audit.Reveal, stored audit.Hash) kv.Txn {
	salt, swept := b.Get(saltKey(r.Epoch))
	t.Unchanged = append(t.Unchanged, kv.Entry{Key: saltKey(r.Epoch), Revision: salt.Revision})
	if swept {
		t.Create = append(t.Create, kv.Entry{Key: saltedKey(r), Value: stored[:]})
	}
	return t
}

// stored returns the hash of the blob that holds a reveal's opening, and how many bytes of salt end that blob.
func (b book) stored(r *audit.Reveal) (hash audit.Hash, salt int) {
	if e, ok := b.Get(saltedKey(r)); ok {
		return audit.Hash(e.Value), saltSize
	}
	return r.Blob, 0
}

// unneeded returns those of a drawn epoch's blobs that are not its proofs, nor an opening that a checker has yet to vote on.
func (b book) unneeded(epoch uint64, held []audit.Hash) []audit.Hash {
	needed := map[audit.Hash]bool{}
	for _, hash := range b.samples(epoch).proofs {
		needed[hash] = true
	}
	checkers := len(b.accord.Names(audit.Checker))
	for index, votes := range b.votes(epoch) {
		if r := b.reveal(epoch, uint32(index)); r != nil && len(votes) < checkers {
			hash, _ := b.stored(r)
			needed[hash] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(held), func(hash audit.Hash) bool { return needed[hash] })
}

// sweep is every replica's duty of making room when not even the oldest epoch's openings fit. One that is
// catching up sweeps an epoch that has been swept before, since it may be copying what the others no longer need.
func (r *replica) sweep(ctx context.Context, b book) error {
	oldest := b.archived() + 1
	refused := b.has(epochKey("full", oldest)) && b.now()-b.refusedAt(oldest) <= 2*sweepEvery
	for epoch, drawn := b.frozen()+1, b.drawn(); epoch <= drawn; epoch++ {
		if refused || r.lanes.Err() != nil && b.has(saltKey(epoch)) {
			if err := r.sweepEpoch(ctx, b, epoch); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *replica) sweepEpoch(ctx context.Context, b book, epoch uint64) error {
	held := r.lanes.ListBlobs(epoch)
	if len(b.unneeded(epoch, held)) == 0 {
		return nil
	}
	salt := kv.Entry{Key: saltKey(epoch), Value: make([]byte, saltSize)}
	rand.Read(salt.Value)
	results, err := r.apply(ctx, unfrozen(epoch, kv.Txn{Put: []kv.Entry{salt}}))
	if err != nil || !results[0].OK {
		return err
	}
	b = r.local() // which includes the new salt, and so every reveal that can name one of held
	if epoch <= b.archived() {
		return nil
	}
	unneeded := b.unneeded(epoch, held)
	r.self.Log.Info("deleting openings that are no longer needed, to make room", "epoch", epoch, "blobs", len(unneeded))
	return r.lanes.FreeBlobs(epoch, unneeded)
}
