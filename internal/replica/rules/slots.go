package rules

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Most facts need no agreement. Those that can have valid rivals each get a slot (see [evidence.Slot]), which is decided in four steps:
//
//  1. Any replica proposes a value.
//  2. A majority endorses it, each after [State.CheckProposal], and after making sure that it holds the data behind the value.
//  3. Ballots choose one of the endorsed values (ballots.go).
//  4. Each replica cosigns the chosen value, with [State.Cosign]. A majority's cosignatures are the certificate, which is
//     a fact like any other.
//
// Nothing has any effect before its certificate, and a replica cosigns once. So even a fault in the ballots could not
// get a slot decided twice, or with a value that is not valid.

// ErrDecided refuses a proposal for a slot that has its certificate.
var ErrDecided = errors.New("the slot is decided")

// NextSlot returns the first undecided slot of a matter. Only reveals and endings need the epoch. If it is not under
// review, they have no next slot, and the result's Epoch is 0.
func (s State) NextSlot(m evidence.Matter, epoch uint64) evidence.Slot {
	switch m {
	case evidence.Chain:
		return evidence.Slot{Matter: m, Epoch: s.LastSealed() + 1, Number: s.AmendmentCount()}
	case evidence.Archive:
		return evidence.Slot{Matter: m, Epoch: s.LastArchived() + 1}
	case evidence.Time:
		return s.nextTimeSlot()
	}
	if r, drawn := reviews.at(epoch).lookup(s); drawn && m == evidence.Endings {
		return evidence.Slot{Matter: m, Epoch: epoch, Number: uint64(endingLists.below(epoch).count(s))}
	} else if drawn {
		return evidence.Slot{Matter: m, Epoch: epoch, Number: r.batches}
	}
	return evidence.Slot{Matter: m}
}

// OpenSlots returns the slots that could be decided next.
func (s State) OpenSlots() []evidence.Slot {
	slots := []evidence.Slot{s.NextSlot(evidence.Chain, 0), s.NextSlot(evidence.Archive, 0), s.nextTimeSlot()}
	for epoch := range reviews.epochs(s) {
		if s.Unrevealed(epoch) > 0 {
			slots = append(slots, s.NextSlot(evidence.Reveals, epoch))
		}
		if s.HasVotes(epoch) {
			slots = append(slots, s.NextSlot(evidence.Endings, epoch))
		}
	}
	return slots
}

// IsDecided reports whether this replica knows that a slot has a certificate, or can never get one.
func (s State) IsDecided(slot evidence.Slot) bool {
	next := s.NextSlot(slot.Matter, slot.Epoch)
	if slot.Matter == evidence.Chain {
		return slot.Epoch < next.Epoch || slot.Number < next.Number
	}
	if slot.Matter == evidence.Time {
		return slot.Epoch < next.Epoch || slot.Epoch == next.Epoch && slot.Number < next.Number
	}
	return slot.Epoch <= s.LastArchived() || slot.Number < next.Number
}

// checkNext returns an error unless a slot is the next of its matter.
func (s State) checkNext(slot evidence.Slot) error {
	if s.IsDecided(slot) {
		return fmt.Errorf("%s: %w", slot, ErrDecided)
	}
	if slot != s.NextSlot(slot.Matter, slot.Epoch) {
		return fmt.Errorf("%w: %s is not the next slot", ErrNotYet, slot)
	}
	return nil
}

// Data is what a replica must have on its own disk before it endorses a proposal.
type Data struct {
	Seal     *wire.Seal  // its records
	Openings []wire.Hash // blobs of the slot's epoch
	Archive  *Archive    // its bundle, which must also pass [State.CheckBundle]
}

// CheckProposal checks a value for a slot, and returns the data that it rests on.
func (s State) CheckProposal(slot evidence.Slot, value []byte) (d Data, err error) {
	if err := s.checkNext(slot); err != nil {
		return d, err
	}
	amendment := new(wire.Amendment)
	switch {
	case slot.Matter == evidence.Reveals:
		d.Openings, err = s.checkBatch(slot, value)
	case slot.Matter == evidence.Endings:
		err = s.checkEndings(slot.Epoch, value)
	case slot.Matter == evidence.Archive:
		d.Archive, err = archiveCodec.decode(value)
	case slot.Matter == evidence.Time:
		err = s.checkTiming(value)
	case wire.Unmarshal(value, amendment) == nil:
		err = s.CheckAmendment(amendment)
	default:
		d.Seal = new(wire.Seal)
		if err = wire.Unmarshal(value, d.Seal); err == nil {
			err = s.checkSeal(d.Seal)
		}
	}
	return d, err
}

// CheckAmendment lets terms change only for epochs that have not begun, so that a model cannot be declared after it was used.
// Seals and amendments share their slots, so no seal can come between this check and the decision.
func (s State) CheckAmendment(m *wire.Amendment) error {
	a := s.certifiedAccord()
	if next := a.AmendmentCount() + 1; m.Number != next {
		return fmt.Errorf("the next amendment is number %d", next)
	}
	if err := m.Verify(a); err != nil {
		return err
	}
	if _, err := evidence.CheckProposal(a, m); err != nil {
		return err
	}
	if earliest := evidence.EarliestEpoch(s.LastSealed()); m.From < earliest {
		return fmt.Errorf("these terms can start at epoch %d or later", earliest)
	}
	return nil
}

// Cosign returns this replica's cosignature of the proposal that was chosen for a slot, and the change that must be synced before
// anybody is shown that. It refuses unless a majority endorsed the proposal, and this replica has cosigned no other for the slot.
func (s State) Cosign(slot evidence.Slot, chosen *evidence.Certificate) (cosignature wire.Fact, change kv.Txn, _ error) {
	if err := s.checkNext(slot); err != nil {
		return nil, change, err
	}
	if chosen.Slot != slot || chosen.Verify(s.Accord) != nil {
		return nil, change, fmt.Errorf("%w: no majority endorsed what was chosen for %s", ErrLied, slot)
	}
	e := chosen.Endorsement()
	if before := cosigned.named(slot.String()).get(s); before != nil && before.Value != e.Value {
		return nil, change, fmt.Errorf("%w: two values were chosen for %s", ErrLied, slot)
	}
	e.Cosigned = true
	s.Sign(e)
	cosignature, change = e, put(cosigned.named(slot.String()).entry(e))
	if seal := sealIn(chosen); seal != nil {
		cosignature = seal.Cosignature()
		s.Sign(cosignature)
		change.Put = append(change.Put, s.Save(cosignature).Put...) // See [State.Contradiction].
	}
	return cosignature, change, nil
}

// ErrLied means that a slot may never be decided. One liar cannot bring that about without a second fault.
var ErrLied = errors.New(`a replica has lied; see "A lying replica" in docs/operate/replicas.md`)

// sealIn returns the seal that a proposal holds, or nil.
func sealIn(proposal *evidence.Certificate) *wire.Seal {
	if seal := new(wire.Seal); proposal.Slot.Matter == evidence.Chain && wire.Unmarshal(proposal.Value, seal) == nil {
		return seal
	}
	return nil
}

// SignatureIn returns the named replica's signature from its encoded endorsement or cosignature of f's value, whichever f needs.
func SignatureIn(a *wire.Accord, f *evidence.Certificate, replica string, data []byte) (wire.Signed, error) {
	e := f.Endorsement()
	want, signed := wire.Statement(e), &e.Signed
	if seal := sealIn(f); seal != nil && f.Cosigned {
		co := seal.Cosignature()
		want, signed = co, &co.Signed
	}
	signed.Signer = replica
	copy(signed.Signature[:], data[max(0, len(data)-len(signed.Signature)):]) // Every statement ends in its signature.
	return *signed, want.Verify(a)
}

// Certify returns the fact that a majority's cosignatures make of f.
func Certify(f *evidence.Certificate, signatures []wire.Signed) wire.Fact {
	f.SetSignatures(signatures)
	seal := sealIn(f)
	if seal == nil {
		return f
	}
	p := &wire.Published{Seal: *seal}
	for _, signed := range append(f.Others, f.Signed) {
		p.Cosignatures = append(p.Cosignatures, wire.Cosignature{Epoch: seal.Epoch, LogRoot: seal.LogRoot(), Signed: signed})
	}
	return p
}
