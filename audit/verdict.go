package audit

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines what follows from a sample that was drawn, which is then called a [Challenge]. The
// operator hands a tap an opening, which is the sampled exchange's text and metadata, and the tap posts it encrypted
// to the checkers. A [Reveal] records that, or that the operator was too late. Each checker then runs the model
// again and casts a [Vote], and two equal votes are the [Verdict].

// A Reveal records whether the operator answered a challenge in time. Either a tap signs the hash of
// the encrypted opening that it posted, or a replica gathers a majority's signatures that the deadline
// passed. The ledger keeps whichever comes first.
type Reveal struct {
	Epoch  uint64
	Index  uint32
	Blob   Hash     // the SHA-256 of the encrypted opening; zero if the deadline passed
	Lapses []Signed // only if the deadline passed: the signatures of the challenge's [Lapse], in the order of their names
	Signed
}

func (*Reveal) kind() string  { return "reveal" }
func (r *Reveal) Key() string { return fmt.Sprintf("%sreveal/%08d", EpochPrefix(r.Epoch), r.Index) }

// Missed reports whether the deadline passed.
func (r *Reveal) Missed() bool { return r.Blob == Hash{} }

func (r *Reveal) body(c *canon.Coder) {
	c.U64(&r.Epoch)
	c.U32(&r.Index)
	r.Blob.code(c)
	if r.Missed() {
		canon.List(c, &r.Lapses, func(s *Signed, c *canon.Coder) {
			c.Name(&s.Signer)
			c.Fixed(s.Signature[:])
		})
	}
}

// Verify checks that a tap signed the reveal or, if it was missed, that a majority of replicas says so.
func (r *Reveal) Verify(a *Accord) error {
	if !r.Missed() {
		return a.checkSigned(r, r.Epoch, Tap)
	}
	if err := a.checkSigned(r, r.Epoch, Replica); err != nil {
		return err
	}
	return r.checkLapses(a)
}

// MaxOutput returns the most bytes of text that an answer of the given number of tokens may have. A tap
// has no tokenizer, so this is how it enforces max_tokens.
func MaxOutput(tokens uint32) int { return 256 * int(tokens) }

// MaxMetadata returns the most bytes of replay metadata that an answer of the given number of tokens may
// have, under a profile that allows perToken for each. There is room for a final hash as well.
func MaxMetadata(tokens uint32, perToken uint8) int { return int(perToken)*int(tokens) + len(Hash{}) }

// MaxOpening returns an upper bound on the size of an encrypted opening. The terms of the sum are the
// largest prompt; the longest answer, with its metadata; a 36-byte [Leaf] for each piece of the fullest
// frame; and the fixed fields.
func (p *Policy) MaxOpening() int {
	return int(p.MaxBody) + MaxOutput(p.MaxTokens) + MaxMetadata(p.MaxTokens, MaxMetadataPerToken) + MaxPieces*36 + 1024
}

// LargestOpening is an upper bound on [Policy.MaxOpening] for any valid policy.
const LargestOpening = 21 << 20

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
	UndeclaredModel                  // the answer names a profile that the accord does not declare for the requested model
	ImpossibleMetadata               // no run of the model could have had the committed metadata, or answered the request at all
	DeadlinePassed                   // the operator posted no opening in time
	BadOpening                       // a tap posted something that does not match the committed hash, which only a tap that was tampered with does
	WorkDiffers                      // the drawn unit of idle work has another result than the committed one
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
}

func (r Reason) String() string { return reasons[r].name }

// Outcome returns the outcome that follows from r.
func (r Reason) Outcome() Outcome { return reasons[r].outcome }

// A Vote is one checker's judgement of one challenge. The ledger takes only one from each checker.
type Vote struct {
	Epoch  uint64
	Index  uint32
	Blob   Hash // the same as the reveal's, to show which opening was judged
	Reason Reason
	Model  uint16 // which model the exchange asked for, as [Accord.ModelNumber] gives it, or 0; it never affects a verdict
	Tags   Tags   // show that the checker really replayed; see [LazyVoters]
	Signed
}

func (*Vote) kind() string             { return "vote" }
func (v *Vote) Verify(a *Accord) error { return a.checkSigned(v, v.Epoch, Checker) }

func (v *Vote) Key() string {
	return fmt.Sprintf("%svote/%08d/%s", EpochPrefix(v.Epoch), v.Index, v.Signer)
}

func (v *Vote) body(c *canon.Coder) {
	c.U64(&v.Epoch)
	c.U32(&v.Index)
	v.Blob.code(c)
	reason := uint8(v.Reason)
	if v.Model != 0 {
		reason |= namesModel
	}
	c.U8(&reason)
	if c.Reading() {
		v.Reason, v.Model = Reason(reason&^namesModel), 0
		c.Require(v.Reason <= WorkDiffers, "unknown code")
	}
	c.Require(v.Reason != Undecided, "a vote needs a reason")
	if reason&namesModel != 0 {
		c.U16(&v.Model)
		c.Require(v.Model != 0, "models are numbered from 1")
	}
	v.Tags.code(c)
}

// namesModel is set in the byte of a vote's reason if a model's number follows.
const namesModel = 0x80

// ModelNumber returns the position of the named model in these terms, from 1, or 0 if they do not declare it. A vote
// has this number and not the name, so that it cannot repeat anything that a client wrote.
func (a *Accord) ModelNumber(name string) uint16 {
	number := slices.IndexFunc(a.Models, func(m Model) bool { return m.Name == name }) + 1
	if number > math.MaxUint16 {
		return 0
	}
	return uint16(number)
}

// Verdict returns the reason on which two different checkers agree, or [Undecided] if there is none.
// The votes must all be on one challenge. There are three checkers and each votes once, so a further
// vote can never change a verdict.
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
	Proof  Proof
	Reveal *Reveal // nil until the operator answers or the deadline passes
	Votes  []Vote  // in the order of their signers' names
}

func (ch *Challenge) code(c *canon.Coder) {
	ch.Proof.code(c)
	canon.Optional(c, &ch.Reveal, codeSigned)
	canon.List(c, &ch.Votes, codeSigned)
}

// Add merges verified reveals and votes of the challenge into it, and reports whether that changed it. If there are
// several reveals, it keeps the one that most checkers voted on. It does not modify the old list of votes.
func (ch *Challenge) Add(reveals []*Reveal, votes []Vote) (changed bool) {
	old, all := *ch, slices.Concat(votes, ch.Votes)
	slices.SortStableFunc(all, func(v, w Vote) int { return strings.Compare(v.Signer, w.Signer) })
	if old.Reveal != nil {
		reveals = slices.Concat([]*Reveal{old.Reveal}, reveals)
	}
	for i, r := range reveals {
		cast := slices.DeleteFunc(slices.Clone(all), func(v Vote) bool { return v.Blob != r.Blob })
		cast = slices.CompactFunc(cast, func(v, w Vote) bool { return v.Signer == w.Signer })
		if i == 0 || len(cast) > len(ch.Votes) {
			ch.Reveal, ch.Votes = r, cast
		}
	}
	return ch.Reveal != old.Reveal || !slices.Equal(ch.Votes, old.Votes)
}

// Verdict returns the challenge's verdict, or Undecided.
func (ch *Challenge) Verdict() Reason { return Verdict(ch.Votes) }

// Model returns the name of the declared model that the sampled exchange asked for, if two checkers agree on one, and
// otherwise "". The challenge must have been verified.
func (ch *Challenge) Model(a *Accord) string {
	for i, v := range ch.Votes {
		models := a.At(v.Epoch).Models
		seconded := slices.ContainsFunc(ch.Votes[:i], func(w Vote) bool { return w.Model == v.Model })
		if seconded && v.Model != 0 && int(v.Model) <= len(models) {
			return models[v.Model-1].Name
		}
	}
	return ""
}

// Idle reports whether the sample fell in idle work, and not in an answer.
func (ch *Challenge) Idle() bool { return ch.Proof.Record.Finish == Worked }

// Verify checks that the proof, the reveal and the votes are all valid, and all about the sample.
func (ch *Challenge) Verify(a *Accord, s *Seal, sample Sample) error {
	if err := ch.Proof.Check(s, sample); err != nil {
		return err
	}
	if ch.Reveal == nil {
		if len(ch.Votes) > 0 {
			return errors.New("it has votes but no reveal")
		}
		return nil
	}
	if ch.Reveal.Epoch != sample.Epoch || ch.Reveal.Index != sample.Index {
		return errors.New("the reveal is for another challenge")
	}
	if err := ch.Reveal.Verify(a); err != nil {
		return err
	}
	for i, v := range ch.Votes {
		if v.Epoch != sample.Epoch || v.Index != sample.Index || v.Blob != ch.Reveal.Blob {
			return fmt.Errorf("the vote of %s is for another challenge or reveal", v.Signer)
		}
		if i > 0 && ch.Votes[i-1].Signer >= v.Signer {
			return errors.New("its votes are repeated or out of order")
		}
		if err := v.Verify(a); err != nil {
			return err
		}
	}
	return nil
}
