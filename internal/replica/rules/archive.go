package rules

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// An epoch leaves the ledger in three steps. Each step commits in one transaction, and takes the epochs in
// order. If the coordinator crashes between two steps, its successor sees from the ledger which is next.
//
//  1. Freeze. A marker shuts out every later fact, so the epoch's evidence bundle can no longer change.
//  2. Archive. Once a majority holds the bundle, a summary replaces the epoch's facts. Replicas then delete its openings.
//  3. Forget. After the receipt window, replicas prune the epoch's records, and its seal remains only in the bundle.

// forgetAfter is how long a seal stays in the ledger after its records have expired.
// It gives every running replica time to read which lanes the seal closed.
const forgetAfter = 5 * time.Second

// MayFreeze reports whether an epoch may be frozen. Every challenge must have its verdict, for which two equal votes
// are enough. If the third checker's votes are not all in, the epoch also waits for them for the policy's Grace.
// decidedFor is how long ago the epoch got its last verdict.
func (s State) MayFreeze(epoch uint64, c *VoteCount, decidedFor time.Duration) bool {
	votesMissing := slices.ContainsFunc(c.Participation, func(p audit.Participation) bool { return p.Votes < c.Challenges })
	return c.Pending() == 0 && (!votesMissing || decidedFor >= s.policy(epoch).Grace.Duration)
}

// Freeze returns the transaction that freezes an epoch.
func Freeze(epoch uint64) kv.Txn {
	return unlessFrozen(epoch, create(frozenEpochs.at(epoch).entry(nil)))
}

// Bundle assembles and signs the evidence so far of an epoch that is drawn and not archived. proofs has each
// challenge's proof of inclusion, in the order of their indexes.
func (s State) Bundle(epoch uint64, proofs []audit.Proof) *audit.Bundle {
	bundle := &audit.Bundle{
		Amendments: s.Accord.Amendments(), Previous: s.CosignedSeal(epoch - 1),
		Published: *s.CosignedSeal(epoch), Draw: *s.Draw(epoch), Challenges: s.challenges(epoch),
	}
	for i := range bundle.Challenges {
		bundle.Challenges[i].Proof = proofs[i]
	}
	s.Sign(bundle)
	return bundle
}

// Archive replaces a frozen epoch's facts with its summary. hash is the hash of the epoch's encoded bundle, and stored names
// the blobs that hold it. A majority must already have those blobs.
func (s State) Archive(epoch uint64, hash audit.Hash, stored Chunks) kv.Txn {
	summary := s.Summary(epoch, s.CountVotes(epoch))
	summary.Bundle = hash
	t := create(s.signed(summary), archives.at(epoch).entry(stored))
	t.DeletePrefix = []string{audit.EpochPrefix(epoch), frozenEpochs.at(epoch).name, noRoomTimes.at(epoch).name}
	return t
}

// LastExpired returns the last epoch whose receipt window has been over for at least the duration ago. The window runs
// from the epoch's seal, and is the time in which users can still check receipts against the epoch's records.
//
// Only archived epochs expire. The latest archived epoch never does, because the next epoch's bundle needs its seal.
func (s State) LastExpired(ago time.Duration) uint64 {
	epoch, archived, now := s.LastForgotten(), s.LastArchived(), s.Now()
	for epoch+1 < archived && now-s.SealedAt(epoch+1) >= s.policy(epoch+1).ReceiptWindow.Duration+ago {
		epoch++
	}
	return epoch
}

// Forget deletes the seals and cosignatures of the epochs that have expired.
func (s State) Forget() (txns []kv.Txn) {
	for epoch, last := s.LastForgotten()+1, s.LastExpired(forgetAfter); epoch <= last; epoch++ {
		txns = append(txns, kv.Txn{DeletePrefix: []string{seals.at(epoch).name, sealTimes.at(epoch).name}})
	}
	return txns
}

// ClosedHeads returns the final head of each lane that the published seal of epoch after+1, or a later one, has closed. It
// leaves out the seals that are forgotten. It verifies each seal that it takes a head from, since closing a lane discards
// any later records.
func (s State) ClosedHeads(after uint64) (heads []audit.Head, _ error) {
	closes := func(e audit.Entry) bool { return e.Closed }
	for epoch, last := max(after, s.LastForgotten())+1, s.LastPublished(); epoch <= last; epoch++ {
		if seal := s.Seal(epoch); seal != nil && !slices.ContainsFunc(seal.Cut, closes) {
			continue
		}
		seal, err := s.VerifiedSeal(epoch)
		if err != nil {
			return nil, err
		}
		for _, e := range seal.Cut {
			if e.Closed {
				heads = append(heads, e.Head)
			}
		}
	}
	return heads, nil
}

// MiscountExhibit returns the unsigned proof that an archived epoch's verified bundle disproves its summary, or nil if it does not.
func (s State) MiscountExhibit(bundle *audit.Bundle) *audit.Exhibit {
	summary := summaries.at(bundle.Published.Seal.Epoch).get(s)
	if summary == nil {
		return nil
	}
	votes := bundle.Miscount(summary)
	if votes == nil || summary.Epoch != bundle.Published.Seal.Epoch || !summary.Archived() || summary.Verify(s.Accord) != nil {
		return nil
	}
	return &audit.Exhibit{Topic: audit.Topic{Cause: audit.Miscounted, Subject: summary.Signer, Number: summary.Epoch}, Summary: summary, Votes: votes}
}

// ExpiredHeads returns how many of each lane's records may be pruned once the epochs from after+1 to through have
// expired. Only Lane and Size are set in each head.
//
// It cannot read those epochs' own seals, which may be gone already: an epoch that is archived after the end of its
// receipt window is forgotten as soon as it expires. So it takes the lanes that went on from where the next seal
// starts them, and the lanes that ended from closed/TAP/LANE.
func (s State) ExpiredHeads(after, through uint64) (heads []audit.Head) {
	for _, e := range s.Seal(through + 1).Cut {
		heads = append(heads, audit.Head{Lane: e.Head.Lane, Size: e.FromSize})
	}
	for _, id := range closedLanes.lanes(s) {
		if closed, _ := s.Closed(id); after < closed.Epoch && closed.Epoch <= through {
			heads = append(heads, audit.Head{Lane: id, Size: closed.Size})
		}
	}
	return heads
}
