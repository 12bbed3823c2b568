package rules

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A challenge can have several valid reveals: openings that different taps encrypted, and a miss. The replicas decide on an epoch's
// reveals in batches, one after another, and no batch may have a challenge that an earlier one had. Checkers vote only on what a
// certificate names, so each challenge has one reveal and one verdict.

// MaxBatch is the most reveals in a batch.
const MaxBatch = 1024

// A review says how far a drawn epoch's reveals have come.
type review struct {
	challenges, unrevealed uint32
	revealed               wire.ChallengeSet
	batches                uint64
	restarts               uint64 // of its window, by openings of this epoch or an earlier one
}

func (r *review) code(c *canon.Coder) {
	c.U32(&r.challenges)
	c.U32(&r.unrevealed)
	c.Bytes((*[]byte)(&r.revealed))
	c.U64(&r.batches)
	c.U64(&r.restarts)
}

// ChallengeCount returns how many samples an epoch's draw picked, or 0 if the epoch is not drawn or is archived.
func (s State) ChallengeCount(epoch uint64) uint32 { return reviews.at(epoch).get(s).challenges }

// Unrevealed returns how many of an epoch's challenges have neither an opening nor a miss.
func (s State) Unrevealed(epoch uint64) int { return int(reviews.at(epoch).get(s).unrevealed) }

// Revealed returns, for each epoch that is drawn and not settled, the [wire.ChallengeSet] of those that have a reveal.
func (s State) Revealed() map[uint64][]byte {
	sets := map[uint64][]byte{}
	for epoch, drawn := s.LastSettled()+1, s.LastDrawn(); epoch <= drawn; epoch++ {
		sets[epoch] = reviews.at(epoch).get(s).revealed
	}
	return sets
}

func revealKey(epoch uint64, index uint32) key[*wire.Reveal] {
	return indexedReveals.below(epoch).named(padded(uint64(index)))
}

// Reveal returns a challenge's certified reveal, or nil.
func (s State) Reveal(epoch uint64, index uint32) *wire.Reveal {
	return revealKey(epoch, index).get(s)
}

// unrevealed yields the indexes of an epoch's challenges that have no reveal.
func (s State) unrevealed(epoch uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		r := reviews.at(epoch).get(s)
		for index := range r.challenges {
			if !r.revealed.Has(index) && !yield(index) {
				return
			}
		}
	}
}

// AdmitReveal decides on a reveal that the named tap offers with the given blob, which is nil if none has the reveal's hash.
// Replicas cannot decrypt the opening, so they check only its size. The error is [ErrConflict] if the challenge has another reveal.
func (s State) AdmitReveal(caller string, r *wire.Reveal, blob []byte) error {
	if err := s.CheckUnderReview(r.Epoch); err != nil {
		return err
	}
	switch held := s.Reveal(r.Epoch, r.Index); {
	case r.Signer != caller:
		return fmt.Errorf("%s may not submit what %s signed", caller, r.Signer)
	case r.Index >= s.ChallengeCount(r.Epoch):
		return fmt.Errorf("epoch %d has no challenge %d", r.Epoch, r.Index)
	case len(blob) == 0:
		return errors.New("the reveal does not name a blob that came with it")
	case len(blob) > s.Accord.MaxOpening():
		return errors.New("the blob is larger than any opening")
	case held != nil && held.Blob != r.Blob:
		return ErrConflict
	case held == nil && s.Disowned(r):
		return wire.ErrKeyWithdrawn
	}
	return nil
}

// checkBatch checks a proposed batch, and returns the blobs that it names. An empty batch only uses up a slot (see sweep.go in
// package replica), and there is a limit to those.
func (s State) checkBatch(slot evidence.Slot, value []byte) (openings []wire.Hash, _ error) {
	batch, err := evidence.ParseBatch(value)
	if err != nil {
		return nil, err
	}
	state := reviews.at(slot.Epoch).get(s)
	if len(batch) > MaxBatch || state.unrevealed == 0 || len(batch) == 0 && slot.Number > MaxBatch+4*uint64(state.challenges) {
		return nil, errors.New("the epoch takes no such batch")
	}
	for i := range batch {
		r := &batch[i]
		if r.Epoch != slot.Epoch || r.Index >= state.challenges || state.revealed.Has(r.Index) || i > 0 && batch[i-1].Index >= r.Index {
			return nil, fmt.Errorf("%s does not belong in the batch", r.Key())
		}
		if len(r.Lapses) > s.Accord.Majority() {
			return nil, errors.New("a miss has more lapses than it needs")
		}
		if err := r.Verify(s.Accord); err != nil {
			return nil, err
		}
		if !r.Missed() {
			openings = append(openings, r.Blob)
		}
	}
	return openings, nil
}

func batchIn(f *evidence.Certificate) evidence.Batch {
	batch, err := evidence.ParseBatch(f.Value)
	mustParse(f.Key(), err)
	return batch
}

// noteReveals returns the notes that a batch's certificate adds.
func (s State) noteReveals(f *evidence.Certificate) (change kv.Txn) {
	epoch, opened := f.Slot.Epoch, false
	r := reviews.at(epoch).get(s)
	r.batches, r.revealed = r.batches+1, slices.Clone(r.revealed)
	for _, reveal := range batchIn(f) {
		r.unrevealed--
		r.revealed.Add(reveal.Index)
		change.Put, opened = append(change.Put, revealKey(epoch, reveal.Index).entry(&reveal)), opened || !reveal.Missed()
	}
	if opened {
		r.restarts++
		change.Put = append(append(change.Put, s.stamp(openingTimes.at(epoch))), s.restartWindows(epoch)...)
	}
	change.Put = append(change.Put, reviews.at(epoch).entry(r))
	return change
}

// restartWindows applies rule 2 of deadline.go to the epochs after one that has had an opening.
func (s State) restartWindows(after uint64) (entries []kv.Entry) {
	for epoch := range reviews.epochs(s) {
		if r := reviews.at(epoch).get(s); epoch > after && r.unrevealed > 0 {
			r.restarts++
			entries = append(entries, reviews.at(epoch).entry(r), s.stamp(openingTimes.at(epoch)))
		}
	}
	return entries
}

// Unvoted returns the reveals on which the named checker has not voted, from the batches that were saved after a revision. Each
// batch's certificate comes before its reveals, and all are encoded. It also returns the revision up to which it has looked.
func (s State) Unvoted(checker string, after uint64) (page [][]byte, cursor uint64) {
	size := 0
	for e := range s.View.Since(after) {
		if !batches.contains(e.Key) {
			continue
		}
		unvoted := [][]byte{e.Value}
		for _, r := range batchIn(batches.parse(e)) {
			vote := &evidence.Vote{Epoch: r.Epoch, Index: r.Index, Signed: wire.Signed{Signer: checker}}
			if !votesLike(vote).any(s) {
				unvoted = append(unvoted, wire.Marshal(&r))
			}
		}
		if len(unvoted) > 1 {
			page, size = append(page, unvoted...), size+len(e.Value)
		}
		if len(page) >= MaxBatch || size >= evidence.MaxPageBytes {
			return page, e.Revision
		}
	}
	return page, s.View.Revision()
}

// SortOpenings sorts some of an epoch's blobs, for a replica that must make room. It returns those on whose challenges every checker
// has voted, the others whose challenges all have verdicts, and those that no reveal names.
func (s State) SortOpenings(epoch uint64, held []wire.Hash) (voted, judged, unnamed []wire.Hash) {
	type lack struct{ vote, verdict bool }
	lacks := map[wire.Hash]lack{}
	for _, ch := range s.Challenges(epoch) {
		if ch.Reveal != nil {
			l := lacks[ch.Reveal.Blob]
			lacks[ch.Reveal.Blob] = lack{l.vote || len(ch.Votes) < wire.Checkers, l.verdict || ch.Verdict() == evidence.Undecided}
		}
	}
	for _, hash := range held {
		switch l, named := lacks[hash]; {
		case !named:
			unnamed = append(unnamed, hash)
		case !l.vote:
			voted = append(voted, hash)
		case !l.verdict:
			judged = append(judged, hash)
		}
	}
	return voted, judged, unnamed
}
