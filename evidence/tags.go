package evidence

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file catches a lazy checker, which votes for a match without replaying. While the operator is honest, such a
// checker always agrees with the others, so the reasons in its votes never give it away.
//
// A replay also gives a trace: a hash of the answer's text and the engine's state, which are in no opening. From the trace, a checker can compute
// a tag for each of the three checkers. Its vote shows its own tag, and only the hashes of the other two. So each vote
// can be used to check the other two tags, but not to copy them, even by a checker that votes last.

// A Tag is a MAC that only a replay gives, or the hash of one. Both are cut to 96 bits.
type Tag [12]byte

// Tags has an entry for each checker, in the order of their names: the voter's own tag, and the hashes of the others'
// tags. It never affects a verdict. It is zero where honest checkers might not all get the same trace, or there is none.
type Tags [wire.Checkers]Tag

func (ts *Tags) code(c *canon.Coder) {
	for i := range ts {
		c.Fixed(ts[i][:])
	}
}

func (t Tag) hash() Tag {
	sum := sha256.Sum256(append([]byte(wire.TagPrefix+"replay-tag-hash\n"), t[:]...))
	return Tag(sum[:len(t)])
}

// A Trace is the secret from which tags are made. The salt keeps the office from using a tag to test a guess at the text.
type Trace struct {
	Salt  wire.Salt // the exchange's salt for metadata, which not even its client learns
	State wire.Hash // what the replay gave
}

// Tags returns the tags for the named checker's vote on a challenge.
func (t *Trace) Tags(a *wire.Accord, epoch uint64, index uint32, voter string) (tags Tags) {
	for i, checker := range slices.Sorted(slices.Values(a.Checkers())) {
		mac := hmac.New(sha256.New, t.Salt[:])
		mac.Write(canon.Append(a.Domain("replay-tag"), func(c *canon.Coder) {
			c.U64(&epoch)
			c.U32(&index)
			c.Name(&checker)
			t.State.Code(c)
		}))
		copy(tags[i][:], mac.Sum(nil))
		if checker != voter {
			tags[i] = tags[i].hash()
		}
	}
	return tags
}

// LazyVoters returns the checkers that voted for a match without the tag that both of the others expect. The votes must be
// those of one challenge, in the order of their signers' names.
//
// It takes two checkers to name the third, since one alone might be lying.
func LazyVoters(votes []Vote) (names []string) {
	if len(votes) != wire.Checkers || slices.ContainsFunc(votes, func(v Vote) bool { return v.Reason != Replayed }) {
		return nil
	}
	for i, v := range votes {
		expected, alsoExpected := votes[(i+1)%wire.Checkers].Tags[i], votes[(i+2)%wire.Checkers].Tags[i]
		if expected == alsoExpected && expected != (Tag{}) && expected != v.Tags[i].hash() {
			names = append(names, v.Signer)
		}
	}
	return names
}

// AwaitThirdVote reports whether just two checkers have voted on a challenge, both for a match, and their tags differ.
// One of them has then not replayed, or lies about the other, and only the third can show which.
func AwaitThirdVote(a *wire.Accord, votes []Vote) bool {
	checkers, voted, differ := slices.Sorted(slices.Values(a.Checkers())), [wire.Checkers]bool{}, false
	for n, v := range votes {
		i := slices.Index(checkers, v.Signer)
		voted[i] = true
		for _, w := range votes[:n] {
			j := slices.Index(checkers, w.Signer)
			if i == j || v.Reason != Replayed || w.Reason != Replayed {
				continue
			}
			untagged := v.Tags == Tags{} && w.Tags == Tags{}
			if untagged || v.Tags[j] == w.Tags[j].hash() && w.Tags[i] == v.Tags[i].hash() {
				return false
			}
			differ = true
		}
	}
	return differ && slices.Contains(voted[:], false)
}
