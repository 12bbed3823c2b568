package rules

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// A proof that the replicas have gone back stops them for good (loss.go), and a key that was replaced verifies for its own epochs
// for ever. So whoever collected enough old keys could stop them at any time. This file says which proofs count.
//
// Replicas that have sealed up to an amendment hold all that its old keys truly signed. So no signature of those keys can show that
// something is missing, and neither can one of a withdrawn key. A proof needs enough other signers that one is honest.

// Believed returns those parts of a verified reminder that may contradict the store.
func (s State) Believed(r *wire.Reminder) *wire.Reminder {
	believed := *r
	if !hasHonestSigner(s, r.Milestones) {
		believed.Milestones = nil
	}
	if r.Seal != nil && !s.BelievesCosigned(r.Seal.Cosignatures) {
		believed.Seal = nil
	}
	if believed.Seal == nil || r.Permit != nil && s.disownedUnder(s.reachedAccord(), r.Permit) {
		believed.Permit = nil
	}
	return &believed
}

// BelievesCosigned is like [State.Believed], for the verified cosignatures of a root.
func (s State) BelievesCosigned(all []wire.Cosignature) bool { return hasHonestSigner(s, all) }

func hasHonestSigner[T any, S interface {
	*T
	wire.Statement
}](s State, verified []T) bool {
	a := s.reachedAccord()
	var signers []string
	for i := range verified {
		if st := S(&verified[i]); !slices.Contains(signers, wire.SignerOf(st)) && !s.disownedUnder(a, st) {
			signers = append(signers, wire.SignerOf(st))
		}
	}
	return len(signers) >= a.Overlap()
}

// reachedAccord returns the accord with the amendments up to which the store has every seal. A store that has gone back may have
// been handed a later one, whose old keys are then just those that can show what it lacks.
func (s State) reachedAccord() *wire.Accord {
	var reached uint64
	for f := range amendments.values(s) {
		if f.Slot.Epoch <= s.LastSealed()+1 {
			reached++
		}
	}
	return s.Accord.UpTo(reached)
}
