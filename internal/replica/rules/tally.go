package rules

import (
	"errors"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has the statements of ballots.go. They pass only between replicas, and are in no evidence.

// A Step is half of a round: twice its number for preparing, and one more for locking.
type Step uint64

// Preparing returns a round's first step.
func Preparing(round uint64) Step { return Step(2 * round) }

// Locking returns a round's second step.
func Locking(round uint64) Step { return Preparing(round) + 1 }

func (p Step) Round() uint64 { return uint64(p / 2) }
func (p Step) Locks() bool   { return p%2 == 1 }

// A Ballot is one replica's signature of a proposal in a step.
type Ballot struct {
	Of   evidence.Endorsement // unsigned
	Step Step
	wire.Signed
}

func (*Ballot) Kind() string                  { return "ballot" }
func (b *Ballot) KeyEpoch() uint64            { return b.Of.Slot.Epoch }
func (b *Ballot) Verify(a *wire.Accord) error { return a.CheckSigned(b) }

func (b *Ballot) Body(c *canon.Coder) {
	b.Of.Body(c)
	c.U64((*uint64)(&b.Step))
}

// A Tally is an endorsed proposal, with a majority's ballots for it in one step.
type Tally struct {
	Step    Step
	Ballots []wire.Signed
	evidence.Certificate
}

func (*Tally) Kind() string { return "tally" }

func (t *Tally) Body(c *canon.Coder) {
	c.U64((*uint64)(&t.Step))
	canon.List(c, &t.Ballots, func(s *wire.Signed, c *canon.Coder) {
		c.Name(&s.Signer)
		c.Fixed(s.Signature[:])
	})
	t.Certificate.Body(c)
}

// Marshal returns the tally's encoding, or nothing if t is nil.
func (t *Tally) Marshal() []byte {
	if t == nil {
		return nil
	}
	return wire.Marshal(t)
}

// ParseTally reverses [Tally.Marshal], and returns nil for anything else. It verifies nothing.
func ParseTally(data []byte) *Tally {
	if t := new(Tally); wire.Unmarshal(data, t) == nil {
		return t
	}
	return nil
}

// Counts reports whether a signature is a replica's ballot for the tally's proposal and step.
func (t *Tally) Counts(a *wire.Accord, signed wire.Signed) bool {
	return (&Ballot{Of: *t.Endorsement(), Step: t.Step, Signed: signed}).Verify(a) == nil
}

// Verify checks that a majority endorsed the proposal, and that the ballots are those of exactly a majority.
func (t *Tally) Verify(a *wire.Accord) error {
	signers := map[string]bool{}
	for _, signed := range t.Ballots {
		if len(t.Ballots) == a.Majority() && t.Counts(a, signed) {
			signers[signed.Signer] = true
		}
	}
	if len(signers) < a.Majority() {
		return errors.New("the tally lacks a majority's ballots")
	}
	return t.Certificate.Verify(a)
}

// Chooses reports whether t, which may be nil, shows that a majority has locked its proposal for a slot.
func (t *Tally) Chooses(a *wire.Accord, slot evidence.Slot) bool {
	return t != nil && t.Slot == slot && t.Step.Locks() && t.Verify(a) == nil
}
