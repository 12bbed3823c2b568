package audit

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/internal/canon"
)

// A Reveal settles whether a challenge was answered in time: a vault signs the hash of the
// blob that it posted, or a replica signs that the deadline passed.
type Reveal struct {
	Epoch uint64
	Index uint32
	Blob  Hash // zero if the deadline passed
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
}

func (r *Reveal) Verify(a *Accord) error {
	if r.Missed() {
		return a.checkSigned(r, r.Epoch, Replica)
	}
	return a.checkSigned(r, r.Epoch, Vault)
}

// MaxOpening is at least the size of the largest blob that can open a sample: a whole prompt,
// an answer of tokens with 255 bytes and a step each, a full frame's leaves, and the fixed fields.
func (p *Policy) MaxOpening() int {
	return int(p.MaxBody) + int(p.MaxTokens)*(255+3) + MaxPieces*36 + 1024
}

// LargestOpening is at least the MaxOpening of any valid policy.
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

// A Reason is what a checker found. It is a code, never text, so it cannot carry plaintext.
type Reason uint8

const (
	Undecided Reason = iota
	Replayed
	TextDiffers
	MetadataDiffers // the text is the same, but not the tokens' lengths, the ending or the model's state
	UndeclaredModel
	ImpossibleMetadata
	DeadlinePassed
	BadOpening // what was posted does not open the commitment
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
}

func (r Reason) String() string { return reasons[r].name }

// Outcome returns the outcome that follows from r.
func (r Reason) Outcome() Outcome { return reasons[r].outcome }

// A Vote is one checker's final word on one challenge.
type Vote struct {
	Epoch  uint64
	Index  uint32
	Blob   Hash // that of the reveal
	Reason Reason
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
	canon.Enum(c, &v.Reason, BadOpening)
	c.Require(v.Reason != Undecided, "a vote needs a reason")
}

// Verdict returns the reason that two different checkers gave for one challenge, or Undecided.
// There are three checkers and each votes once, so a further vote can never change a verdict.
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
	Reveal *Reveal // nil until it is settled
	Votes  []Vote  // in the order of their signers' names
}

// By returns the half of the draw that the challenge is from, which the kind of its record shows.
func (ch *Challenge) By() Basis {
	if ch.Proof.Record.Kind == FrameRecord {
		return ByByte
	}
	return ByRequest
}

func (ch *Challenge) code(c *canon.Coder) {
	ch.Proof.code(c)
	canon.Optional(c, &ch.Reveal, codeSigned)
	canon.List(c, &ch.Votes, codeSigned)
}

// Verdict returns the challenge's verdict, or Undecided.
func (ch *Challenge) Verdict() Reason { return Verdict(ch.Votes) }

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
