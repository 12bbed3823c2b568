package rules

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A checker that has long failed to replay a challenge gives up, and votes [evidence.NotReplayable]. Without that, the
// challenge would never end (P3). But unlike other votes, this one depends on the checker's own machines, so honest
// checkers can differ. A liar could side with each in turn, and reverse a verdict (P4).
//
// So a challenge has no verdict until a slot of [evidence.Endings] decides one. A replica endorses NotReplayable only
// while it holds no two other votes that agree.

// votesOn returns all the saved votes on a challenge's reveal. A checker may have several.
func (s State) votesOn(epoch uint64, index uint32) (all []evidence.Vote) {
	reveal := s.Reveal(epoch, index)
	for v := range votes(epoch).under(fmt.Sprintf("%08d", index)).values(s) {
		if reveal != nil && v.Blob == reveal.Blob {
			all = append(all, *v)
		}
	}
	return all
}

func gaveUp(v evidence.Vote) bool { return v.Reason == evidence.NotReplayable }

// dueEnding returns the verdict that this replica would have a slot give a challenge, or Undecided if there is none.
func (s State) dueEnding(epoch uint64, index uint32) evidence.Reason {
	if endingKey(epoch, index).exists(s) {
		return evidence.Undecided
	}
	all := s.votesOn(epoch, index)
	if evidence.AwaitThirdVote(s.Accord, all) {
		return evidence.Undecided
	}
	return cmp.Or(evidence.Verdict(slices.DeleteFunc(slices.Clone(all), gaveUp)), evidence.Verdict(all))
}

// checkEndings checks a proposed value. The proposer's votes must have been copied.
func (s State) checkEndings(epoch uint64, value []byte) error {
	list, err := evidence.ParseEndings(value)
	if err != nil || len(list) == 0 || len(list) > MaxBatch {
		return errors.New("not a list of endings")
	}
	for i, e := range list {
		if s.dueEnding(epoch, e.Index) != e.Verdict || i > 0 && list[i-1].Index >= e.Index {
			return fmt.Errorf("this replica's votes do not end challenge %d as %s", e.Index, e.Verdict)
		}
	}
	return nil
}

func endingKey(epoch uint64, index uint32) key[evidence.Reason] {
	return endings.below(epoch).named(padded(uint64(index)))
}

// HasEnded reports whether each of some challenges of an epoch has a verdict, which need not be the one listed.
func (s State) HasEnded(epoch uint64, due []evidence.Ending) bool {
	return epoch <= s.LastArchived() ||
		!slices.ContainsFunc(due, func(e evidence.Ending) bool { return !endingKey(epoch, e.Index).exists(s) })
}

// noteEndings returns the notes that a certificate of endings adds.
func (s State) noteEndings(f *evidence.Certificate) (change kv.Txn) {
	list, err := evidence.ParseEndings(f.Value)
	mustParse(f.Key(), err)
	for _, e := range list {
		change.Put = append(change.Put, endingKey(f.Slot.Epoch, e.Index).entry(e.Verdict))
	}
	return change
}

// countedVotes returns, of all the votes on a challenge, the one of each checker's that counts. If a slot has ended the
// challenge, they give no other verdict than its.
func countedVotes(ending evidence.Reason, all []evidence.Vote) []evidence.Vote {
	// A checker's giving up replaces its judgement only if the challenge has ended so.
	replaced := func(v evidence.Vote) bool { return gaveUp(v) != (ending == evidence.NotReplayable) }
	kept := oneEach(slices.DeleteFunc(slices.Clone(all), func(v evidence.Vote) bool {
		return replaced(v) &&
			slices.ContainsFunc(all, func(w evidence.Vote) bool { return w.Signer == v.Signer && !replaced(w) })
	}))
	for i := len(kept) - 1; ending != evidence.Undecided && i >= 0; i-- {
		if verdict := evidence.Verdict(kept); verdict != ending && kept[i].Reason == verdict {
			kept = slices.Delete(kept, i, i+1)
		}
	}
	return kept
}

// firstVotes returns, of all the votes on a challenge, those for [evidence.Challenge.FirstVotes].
func firstVotes(all, counted []evidence.Vote) (first []evidence.Vote) {
	for _, last := range counted {
		i := slices.IndexFunc(all, func(v evidence.Vote) bool { return v.Signer == last.Signer && !gaveUp(v) })
		if gaveUp(last) && i >= 0 {
			first = append(first, all[i])
		}
	}
	return first
}

// checkEnded returns an error unless each of a bundle's verdicts that needs a slot is the slot's, and its votes of
// NotReplayable hide no vote that this replica has saved.
func (s State) checkEnded(b *evidence.Bundle) error {
	epoch := b.Published.Seal.Epoch
	for i := range b.Challenges {
		ending, verdict := endingKey(epoch, uint32(i)).get(s), b.Challenges[i].Verdict()
		if ending != evidence.Undecided && verdict != ending {
			return fmt.Errorf("the replicas have not ended challenge %d as %s", i, verdict)
		}
		if ch := &b.Challenges[i]; slices.ContainsFunc(ch.Votes, gaveUp) &&
			len(ch.FirstVotes) < len(firstVotes(s.votesOn(epoch, uint32(i)), ch.Votes)) {
			return fmt.Errorf("%w: the bundle lacks a first vote on challenge %d", ErrNotYet, i)
		}
	}
	return nil
}

// twoVotes returns the unsigned exhibit that a vote makes with another of its signer's, unless that topic has one.
func (s State) twoVotes(v *evidence.Vote) *evidence.Exhibit {
	for held := range votesLike(v).values(s) {
		if e := evidence.TwoVotes(held, v); e != nil && !s.HasSaved(e.Key()) {
			return e
		}
	}
	return nil
}

// saveVote returns the change that adds a verified vote, or else only the exhibit that it makes.
func (s State) saveVote(v *evidence.Vote) (change kv.Txn) {
	if key := s.keyFor(v); !s.HasSaved(key) {
		change = put(kv.Entry{Key: key, Value: wire.Marshal(v)})
	}
	if e := s.twoVotes(v); e != nil {
		s.Sign(e)
		change.Put = append(change.Put, keyOf(e).entry(e))
	}
	return change
}
