package evidence

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has the statements by which the replicas decide between rivals: two seals of one epoch, a seal and an amendment,
// an opening and a miss, or two bundles. Each decision has a [Slot]. A replica cosigns one value for each slot, and a majority's
// cosignatures are a [Certificate]. Two majorities of four or six share an honest replica, so a slot has at most one.

// A Matter says what kind of value a slot takes.
type Matter uint8

const (
	// Chain is the next seal or the next amendment. The slot's Epoch is the open one, and its Number counts the amendments so
	// far. A seal's certificate is its [wire.Published], and not a [Certificate].
	Chain Matter = iota
	// Reveals is a batch of an epoch's reveals. The slot's Number counts that epoch's earlier batches.
	Reveals
	// Archive is an epoch's final bundle. The slot's Number is 0.
	Archive
	// Endings is an [EndingList] for some of an epoch's challenges. The slot's Number counts that epoch's earlier lists.
	Endings
	// Time is a [Timing]. The slot's Epoch is the first with no timesheet, and its Number counts the slots since the last
	// one.
	Time
)

// A Slot names one decision.
type Slot struct {
	Matter Matter
	Epoch  uint64
	Number uint64
}

func (s Slot) String() string {
	if s.Matter == Archive { // This key is kept for ever, and there is only one Number to sort.
		return fmt.Sprintf("archive/%010d/%d", s.Epoch, s.Number)
	}
	names := [...]string{Chain: "chain", Reveals: "reveals", Endings: "endings", Time: "time"}
	return fmt.Sprintf("%s/%010d/%010d", names[s.Matter], s.Epoch, s.Number)
}

func (s *Slot) Code(c *canon.Coder) {
	canon.Enum(c, &s.Matter, Time)
	c.U64(&s.Epoch)
	c.U64(&s.Number)
}

// An Endorsement is one replica's statement that a value would be valid in a slot, and that the replica holds the data behind it.
// A replica may endorse rival values. If Cosigned is set, it is the replica's one cosignature for the slot instead.
type Endorsement struct {
	Slot     Slot
	Value    wire.Hash // the SHA-256 of the value
	Cosigned bool
	wire.Signed
}

func (*Endorsement) Kind() string       { return "endorsement" }
func (e *Endorsement) KeyEpoch() uint64 { return e.Slot.Epoch }
func (e *Endorsement) Key() string      { return "endorsement/" + e.Slot.String() + "/" + e.Signer }
func (e *Endorsement) Verify(a *wire.Accord) error {
	return a.CheckSigned(e)
}

func (e *Endorsement) Body(c *canon.Coder) {
	e.Slot.Code(c)
	e.Value.Code(c)
	c.Bool(&e.Cosigned)
}

// A Certificate is a value with a majority's signatures of one [Endorsement]. It decides its slot if Cosigned is set.
// Otherwise it is only a proposal.
type Certificate struct {
	Slot     Slot
	Value    []byte
	Cosigned bool
	Others   []wire.Signed // the signatures in the order of their names, all but the last
	wire.Signed
}

func (*Certificate) Kind() string { return "certificate" }

// Key returns the slot's name, except that a timesheet is found by its epoch alone.
func (f *Certificate) Key() string {
	if f.IsTimesheet() {
		return fmt.Sprintf("timesheet/%010d", f.Slot.Epoch)
	}
	return f.Slot.String()
}

func (f *Certificate) Body(c *canon.Coder) {
	f.Slot.Code(c)
	c.Bytes(&f.Value)
	c.Bool(&f.Cosigned)
	canon.List(c, &f.Others, func(s *wire.Signed, c *canon.Coder) {
		c.Name(&s.Signer)
		c.Fixed(s.Signature[:])
	})
}

// Endorsement returns the statement that the certificate's signers sign, unsigned.
func (f *Certificate) Endorsement() *Endorsement {
	return &Endorsement{Slot: f.Slot, Value: sha256.Sum256(f.Value), Cosigned: f.Cosigned}
}

// SetSignatures gives the certificate a majority's signatures, which may come in any order.
func (f *Certificate) SetSignatures(signatures []wire.Signed) {
	sorted := slices.SortedFunc(slices.Values(signatures), func(x, y wire.Signed) int { return strings.Compare(x.Signer, y.Signer) })
	f.Others, f.Signed = sorted[:len(sorted)-1], sorted[len(sorted)-1]
}

// Verify checks that exactly a majority of the replicas signed. It leaves the value unchecked, since an honest one has checked that.
func (f *Certificate) Verify(a *wire.Accord) error {
	signatures, e := append(slices.Clone(f.Others), f.Signed), f.Endorsement()
	if len(signatures) != a.Majority() {
		return fmt.Errorf("%s has %d signatures, and must have %d", f.Slot, len(signatures), a.Majority())
	}
	for i := range signatures {
		if i > 0 && signatures[i-1].Signer >= signatures[i].Signer {
			return errors.New("the signatures are repeated or out of order")
		}
		e.Signed = signatures[i]
		if err := e.Verify(a); err != nil {
			return err
		}
	}
	return nil
}

// Decides reports whether the certificate is cosigned, and of the given matter. It does not verify it.
func (f *Certificate) Decides(m Matter) bool { return f.Cosigned && f.Slot.Matter == m }

// A Batch is the value of a slot of [Reveals]: some of one epoch's reveals, in the order of their challenges.
type Batch []wire.Reveal

func (b *Batch) code(c *canon.Coder) { canon.List(c, (*[]wire.Reveal)(b), wire.CodeSigned) }

// Marshal returns the batch's encoding.
func (b Batch) Marshal() []byte { return canon.Encode(b.code) }

// ParseBatch reverses [Batch.Marshal]. It verifies nothing.
func ParseBatch(data []byte) (b Batch, err error) {
	err = canon.Decode(data, b.code)
	return b, err
}
