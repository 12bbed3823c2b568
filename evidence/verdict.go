package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file defines what follows from a sample that was drawn, which is then called a [Challenge]. The
// operator hands a tap an opening, which is the sampled exchange's text and metadata, and the tap posts it encrypted
// to the checkers. A [wire.Reveal] records that, or that the operator was too late. Each checker then runs the model
// again and casts a [Vote], and the replicas certify two equal votes as the verdict.

// An Outcome is how a challenge ends.
type Outcome uint8

const (
	Pending Outcome = iota
	Match
	Mismatch
	RevealMissed
)

func (o Outcome) String() string {
	return [...]string{"pending", "match", "mismatch", "reveal-missed"}[o]
}

// A Reason is what a checker found when it judged a challenge. It is a code and not free text, so that
// a vote cannot leak users' text.
type Reason uint8

const (
	Undecided          Reason = iota // there is no verdict yet; never the reason of a vote
	Replayed                         // the replay gave the committed text and metadata
	TextDiffers                      // the replay gave different text, or another ending or token counts
	MetadataDiffers                  // the text is the same, but the engine's state differs
	UndeclaredModel                  // the answer names a profile that the accord has not yet declared for the requested model
	ImpossibleMetadata               // no run of the model could have had the committed metadata, or answered the request at all
	DeadlinePassed                   // the operator posted no opening in time
	BadOpening                       // a tap posted something that does not match the committed hash, which only a tap that was tampered with does
	WorkDiffers                      // the drawn unit of idle work has another result than the committed one
	NotReplayable                    // the checker's engines kept failing on it, or its opening is lost; this accuses nobody

	LastReason = NotReplayable
)

var reasons = [...]struct {
	name    string
	outcome Outcome
}{
	Undecided:          {"", Pending},
	Replayed:           {"replayed", Match},
	TextDiffers:        {"text-differs", Mismatch},
	MetadataDiffers:    {"state-differs", Mismatch},
	UndeclaredModel:    {"undeclared-model", Mismatch},
	ImpossibleMetadata: {"impossible-metadata", Mismatch},
	DeadlinePassed:     {"deadline-passed", RevealMissed},
	BadOpening:         {"bad-opening", RevealMissed},
	WorkDiffers:        {"work-differs", Mismatch},
	NotReplayable:      {"not-replayable", RevealMissed},
}

func (r Reason) String() string { return reasons[r].name }

// Outcome returns the outcome that follows from r.
func (r Reason) Outcome() Outcome { return reasons[r].outcome }

// Contradicts reports whether two honest checkers can never give these reasons for one challenge.
func (r Reason) Contradicts(other Reason) bool {
	judged := func(r Reason) bool { return r != Undecided && r != NotReplayable }
	return r != other && judged(r) && judged(other)
}

// A Vote is one checker's judgement of one challenge. The ledger takes only one from each checker.
type Vote struct {
	Epoch  uint64
	Index  uint32
	Blob   wire.Hash // the same as the reveal's, to show which opening was judged
	Reason Reason
	Model  uint16 // which model and profile answered, as [ModelNumber] gives it, or 0; it never affects a verdict
	Tags   Tags   // show that the checker really replayed; see [LazyVoters]

	// Provisional says that the vote makes a verdict only with a certificate of [Endings]. Checkers have set it since
	// format 4. Since they sign it, no replica can pass a new epoch off as an old one, which has no such certificates.
	Provisional bool
	form        voteForm
	wire.Signed
}

func (*Vote) Kind() string                  { return "vote" }
func (v *Vote) KeyEpoch() uint64            { return v.Epoch }
func (v *Vote) Verify(a *wire.Accord) error { return cmp.Or(v.checkForm(a), a.CheckSigned(v)) }

func (v *Vote) Key() string {
	return fmt.Sprintf("%svote/%08d/%s", wire.EpochPrefix(v.Epoch), v.Index, v.Signer)
}

func (v *Vote) Body(c *canon.Coder) {
	v.codeEpoch(c)
	c.U32(&v.Index)
	v.Blob.Code(c)
	reason := uint8(v.Reason)
	if v.Model != 0 {
		reason |= namesModel
	}
	if v.Provisional {
		reason |= provisional
	}
	c.U8(&reason)
	if c.Reading() {
		v.Reason, v.Model, v.Provisional = Reason(reason&^(namesModel|provisional)), 0, reason&provisional != 0
		c.Require(v.Reason <= LastReason, "unknown code")
	}
	c.Require(v.Reason != Undecided, "a vote needs a reason")
	if reason&namesModel != 0 {
		codeU16(c, &v.Model)
		c.Require(v.Model != 0, "models are numbered from 1")
	}
	v.Tags.code(c)
}

// The flags in the byte of a vote's reason.
const (
	namesModel  = 0x80 // a model's number follows
	provisional = 0x40
)

// ModelNumber returns the first position, from 1, among the [numberedModels] of these terms that has a name and a profile. If
// the profile is not declared, that is the first with the name, or else 0. A vote has this number and not the name, so
// that it cannot repeat anything that a client wrote.
func ModelNumber(a *wire.Accord, name string, profile wire.Hash) (first uint16) {
	for number, m := range numberedModels(a) {
		if m.name == name && m.profile == profile {
			return number
		} else if m.name == name {
			first = cmp.Or(first, number)
		}
	}
	return first
}

// A numberedModel is one name with one of its profiles.
type numberedModel struct {
	name    string
	profile wire.Hash
}

// numberedModels yields the models in some terms, and then in each of the earlier terms, newest first. A
// follow-up may be of a model that has since been withdrawn.
func numberedModels(a *wire.Accord) iter.Seq2[uint16, numberedModel] {
	return func(yield func(uint16, numberedModel) bool) {
		number := uint16(0)
		for terms := a; ; terms = terms.Previous() {
			for profile, m := range terms.Models() {
				number++
				if !yield(number, numberedModel{m.Name, profile}) || number == math.MaxUint16 {
					return
				}
			}
			if terms.AmendmentCount() == 0 {
				return
			}
		}
	}
}

// Verdict returns the reason on which two different checkers agree, or [Undecided] if there is none.
// The votes must all be on one challenge. Their agreement is not yet its verdict: see [Challenge.Verdict].
func Verdict(votes []Vote) Reason {
	for i, v := range votes {
		for _, w := range votes[:i] {
			if v.Reason == w.Reason && v.Signer != w.Signer {
				return v.Reason
			}
		}
	}
	return Undecided
}

// A Challenge is what is known so far about one sample.
type Challenge struct {
	Proof  wire.Proof
	Reveal *wire.Reveal // nil until the operator answers or the deadline passes
	Votes  []Vote       // in the order of their signers' names

	// FirstVotes has, in the same order, the judgements of checkers whose vote in Votes is a later [NotReplayable].
	// They count for nothing, and are kept because no saved vote may vanish (P9).
	FirstVotes []Vote

	// Ended says that a certificate of [Endings] names the challenge. A bundle sets it from its own.
	Ended bool
}

func (ch *Challenge) code(c *canon.Coder) {
	ch.Proof.Code(c)
	canon.Optional(c, &ch.Reveal, wire.CodeSigned)
	// The first votes follow in the same list, from where the signers' names stop rising.
	all := slices.Concat(ch.Votes, ch.FirstVotes)
	canon.List(c, &all, wire.CodeSigned)
	if c.Reading() {
		ch.Votes, ch.FirstVotes = all, nil
		for i := 1; i < len(ch.Votes); i++ {
			if all[i].Signer <= all[i-1].Signer {
				ch.Votes, ch.FirstVotes = all[:i:i], all[i:]
			}
		}
	}
}

// Verdict returns the challenge's verdict, or Undecided. A checker that forgets its vote may later give the challenge
// up. So votes make a verdict only once the replicas have certified it, unless they are from before checkers gave up.
func (ch *Challenge) Verdict() Reason {
	if ch.Ended {
		return Verdict(ch.Votes)
	}
	return Verdict(slices.DeleteFunc(slices.Clone(ch.Votes), func(v Vote) bool {
		return v.Provisional || v.Reason == NotReplayable
	}))
}

// Model returns the name of the declared model that the sampled exchange asked for, if two checkers agree on one, and
// otherwise "". The challenge must have been verified.
func (ch *Challenge) Model(a *wire.Accord) string {
	return seconded(ch.Votes, func(v *Vote) string { return v.named(a).name })
}

// Profile is like [Challenge.Model], for the digest of the declared profile that answered. The challenge must be under
// [wire.Format6Rules], since earlier votes name a model's first profile whichever answered.
func (ch *Challenge) Profile(a *wire.Accord) wire.Hash {
	return seconded(ch.Votes, func(v *Vote) (profile wire.Hash) {
		if v.Reason == UndeclaredModel {
			return profile
		}
		return v.named(a).profile
	})
}

// named returns the model that has the vote's number, or the zero value.
func (v *Vote) named(a *wire.Accord) (none numberedModel) {
	for number, m := range numberedModels(a.At(v.Epoch)) {
		if number == v.Model {
			return m
		} else if number > v.Model {
			break
		}
	}
	return none
}

// seconded returns what two of the votes say, other than the zero value, or else that.
func seconded[T comparable](votes []Vote, says func(*Vote) T) (none T) {
	var said []T
	for i := range votes {
		one := says(&votes[i])
		if one != none && slices.Contains(said, one) {
			return one
		}
		said = append(said, one)
	}
	return none
}

// Idle reports whether the sample fell in idle work, and not in an answer.
func (ch *Challenge) Idle() bool { return ch.Proof.Record.Finish == wire.Worked }

// Verify checks that the proof, the reveal and the votes are all valid, and all about the sample.
func (ch *Challenge) Verify(a *wire.Accord, s *wire.Seal, sample wire.Sample) error {
	return ch.verify(a, s, sample, nothingKnown)
}

func (ch *Challenge) verify(a *wire.Accord, s *wire.Seal, sample wire.Sample, verified func(wire.Fact) bool) error {
	checkSigned := func(f wire.Fact) error {
		if verified(f) {
			return nil
		}
		return f.Verify(a)
	}
	if err := ch.Proof.Check(s, sample); err != nil {
		return err
	}
	if ch.Reveal == nil {
		if len(ch.Votes)+len(ch.FirstVotes) > 0 {
			return errors.New("it has votes but no reveal")
		}
		return nil
	}
	if ch.Reveal.Epoch != sample.Epoch || ch.Reveal.Index != sample.Index {
		return errors.New("the reveal is for another challenge")
	}
	if err := checkSigned(ch.Reveal); err != nil {
		return err
	}
	for _, v := range ch.FirstVotes {
		gaveUp := func(w Vote) bool { return w.Signer == v.Signer && w.Reason == NotReplayable }
		if len(ch.Votes) > wire.Checkers || v.Reason == NotReplayable || !slices.ContainsFunc(ch.Votes, gaveUp) {
			return errVoteOrder
		}
	}
	return cmp.Or(ch.verifyVotes(ch.Votes, checkSigned), ch.verifyVotes(ch.FirstVotes, checkSigned))
}

var errVoteOrder = errors.New("its votes are repeated or out of order")

// verifyVotes checks that some votes are on the challenge's reveal, and in the order of their signers.
func (ch *Challenge) verifyVotes(votes []Vote, checkSigned func(wire.Fact) error) error {
	for i, v := range votes {
		if v.Epoch != ch.Reveal.Epoch || v.Index != ch.Reveal.Index || v.Blob != ch.Reveal.Blob {
			return fmt.Errorf("the vote of %s is for another challenge or reveal", v.Signer)
		}
		if i > 0 && votes[i-1].Signer >= v.Signer {
			return errVoteOrder
		}
		if err := checkSigned(&votes[i]); err != nil {
			return err
		}
	}
	return nil
}
