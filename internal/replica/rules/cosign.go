package rules

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Any replica can write anything to the ledger, and a lying Raft leader can even show each replica a different ledger. So a
// cosigner takes only the order of events from its ledger, and checks everything else for itself:
//
//   - The seal is the one that a majority's signed reports call for (see reasons.go in package audit).
//   - It follows a seal that this replica cosigned, or that a majority did.
//   - It names this replica's terms, and no amendment that the ledger should have refused as too late.
//   - This replica holds every record that the seal covers.
//   - This replica has never cosigned another seal for that epoch.
//
// Any two majorities of four or six replicas share an honest one, so at most one seal of an epoch is ever published. Honest
// replicas all have the same ledger, so they never cosign different seals unless a liar has split them. Then the audit stops.

// ErrFalseSeal means that the ledger holds a seal that no honest replica will ever cosign.
var ErrFalseSeal = errors.New("a replica has lied")

// Cosigned is a replica's memory of the last seal that it cosigned. It is kept on the replica's own disk, because
// a liar can erase the cosignatures in the ledger. The zero value means none.
type Cosigned struct {
	Epoch uint64
	Root  audit.Hash
}

// NextToCosign returns the first seal that the named replica has not cosigned in the ledger, or nil if there is none. If
// that seal must not be cosigned, it also returns an error. Otherwise the replica must do three things, in order: make sure
// that it holds the seal's records, durably save last.After(seal), and commit [State.Cosign].
func (s State) NextToCosign(name string, last Cosigned) (*audit.Seal, error) {
	epoch, frozen := s.LastSealed()+1, s.LastFrozen()
	for epoch-1 > frozen && !keyOf(&audit.Cosignature{Epoch: epoch - 1, Signed: audit.Signed{Signer: name}}).exists(s) {
		epoch--
	}
	seal := s.Seal(epoch)
	if seal == nil {
		return nil, nil
	}
	if err := s.checkSeal(seal, epoch, name, last); err != nil {
		return seal, fmt.Errorf("refusing to cosign epoch %d: %w: %w", epoch, ErrFalseSeal, err)
	}
	return seal, nil
}

// After returns what a replica must remember before it cosigns seal.
func (last Cosigned) After(seal *audit.Seal) Cosigned {
	if seal.Epoch <= last.Epoch {
		return last
	}
	return Cosigned{seal.Epoch, seal.Root()}
}

// checkSeal checks the seal that the ledger has for an epoch, in every way but that this replica holds its records.
func (s State) checkSeal(seal *audit.Seal, epoch uint64, name string, last Cosigned) error {
	if seal.Epoch != epoch {
		return fmt.Errorf("the ledger has a seal of epoch %d in its place", seal.Epoch)
	}
	if err := errors.Join(seal.Verify(s.Accord), s.checkDue(seal)); err != nil {
		return err
	}
	if err := seal.Follows(s.Seal(epoch - 1)); err != nil {
		return err
	}
	if err := audit.CheckAmendedInTime(s.Accord, s.Seal(epoch-1), seal); err != nil {
		return err
	}
	if epoch <= last.Epoch {
		// The cosignature was lost on its way to the ledger. It may be made again only if it is the same one.
		if !s.leadsTo(seal, last) {
			return errors.New("this replica has cosigned another history")
		}
		return nil
	}
	if epoch == 1 || last == (Cosigned{epoch - 1, seal.Previous}) {
		return nil
	}
	// The replica has been away, or has lost its disk. In that case the ledger may have its own cosignature from before.
	own := keyOf(&audit.Cosignature{Epoch: epoch - 1, Signed: audit.Signed{Signer: name}}).get(s)
	if own != nil && own.Signer == name && own.LogRoot == s.Seal(epoch-1).LogRoot() && own.Verify(s.Accord) == nil {
		return nil
	}
	_, err := s.VerifiedSeal(epoch - 1)
	return err
}

// leadsTo reports whether the ledger's seals form a chain from seal to the one that was last cosigned.
func (s State) leadsTo(seal *audit.Seal, last Cosigned) bool {
	for epoch := seal.Epoch; epoch < last.Epoch; epoch++ {
		next := s.Seal(epoch + 1)
		if next == nil || next.Previous != seal.Root() {
			return false
		}
		seal = next
	}
	return seal.Root() == last.Root
}

// Cosign returns the transaction that cosigns a seal from [State.NextToCosign].
func (s State) Cosign(seal *audit.Seal) kv.Txn {
	return unlessFrozen(seal.Epoch, create(s.signed(seal.Cosignature())))
}

// VerifiedSeal returns an epoch's seal if a majority's valid cosignatures publish it. Other rules only count the
// cosignatures, which is enough to decide what to do next. Whatever cannot be undone must rest on this one.
func (s State) VerifiedSeal(epoch uint64) (*audit.Seal, error) {
	p := s.CosignedSeal(epoch)
	if p == nil || p.Seal.Epoch != epoch {
		return nil, fmt.Errorf("the ledger lacks the seal of epoch %d", epoch)
	}
	if err := p.Verify(s.Accord); err != nil {
		return nil, err
	}
	return &p.Seal, nil
}

// FalseSealExhibit returns the unsigned proof that the signer of a refused seal has lied, or nil if the seal does not prove that.
func (s State) FalseSealExhibit(seal *audit.Seal) *audit.Exhibit {
	evidence := audit.SealFault(s.Accord, s.Seal(seal.Epoch-1), seal)
	if evidence == nil {
		return nil
	}
	return &audit.Exhibit{Topic: audit.Topic{Cause: audit.FalseSeal, Subject: seal.Signer, Number: seal.Epoch}, Seals: evidence}
}
