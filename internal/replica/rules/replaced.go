package rules

import (
	"crypto/sha256"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file keeps a key that an amendment has replaced from adding anything new. evidence/replaced.go has the idea.

// NeedsVouching returns the parts of a verified fact that this replica may take only from two others.
//
// A store that has lost its facts takes them from any one, since a second may have lost them too. So does one of three or five, where
// a fact may be on just one of the others.
func (s State) NeedsVouching(f wire.Fact) []wire.Hash {
	if !s.IsWhole() || s.Accord.Overlap() < 2 {
		return nil
	}
	parts := evidence.RestsOnReplacedKeys(s.Accord, s.LastSealed()+1, f)
	if e, ok := f.(*evidence.Exhibit); ok && slices.ContainsFunc(e.TapsStatements(), s.Disowned) || s.checkPassedOn(f) != nil {
		parts = []wire.Hash{sha256.Sum256([]byte(f.Key()))}
	}
	if len(parts) == 0 || !s.Lacks(f) {
		return nil
	}
	if f, ok := f.(*evidence.Certificate); ok && !s.IsDecided(f.Slot) {
		return nil // It comes in its turn, like any other certificate, and those after it cannot be saved without it.
	}
	if e, ok := f.(*evidence.Exhibit); ok && e.NonInclusion != nil && e.Cause != evidence.ReceiptMissing && s.ByLanesKey(e.NonInclusion.Release.Lane, &e.NonInclusion.Release) {
		return nil // It convicts nobody, and touches only a lane of the replaced key itself.
	}
	if in := evidence.IncidentOf(f); in != nil && s.incident(in.Topic) != nil {
		held := evidence.RestsOnReplacedKeys(s.Accord, s.LastSealed()+1, s.incident(in.Topic))
		parts = slices.DeleteFunc(parts, func(part wire.Hash) bool { return slices.Contains(held, part) })
	}
	return parts
}

// InForce reports whether a verified statement is signed with a key that is neither withdrawn, nor replaced before
// the open epoch.
func (s State) InForce(st wire.Statement) bool {
	return !s.Accord.SignedWithReplacedKey(st, s.LastSealed()+1) && !s.Disowned(st)
}

// ByLanesKey reports whether a verified statement about a lane is signed with a key that is in force, or that claimed the lane.
func (s State) ByLanesKey(id wire.LaneID, st wire.Statement) bool {
	return s.InForce(st) || s.claimByKeyOf(id, st) != nil
}

// claimByKeyOf returns a claim to a lane that is signed with the same key as a statement, or nil. The first claim need not be the
// one that opened the lane: it may have reached only one replica before the tap's key was replaced.
func (s State) claimByKeyOf(id wire.LaneID, st wire.Statement) *wire.LaneClaim {
	for _, claim := range s.claims(id) {
		if claim != nil && evidence.SignedWithOneKey(s.Accord, claim, st, wire.Tap) {
			return claim
		}
	}
	return nil
}

// claims returns a lane's first claim, its first rival and any others. The first two may be nil.
func (s State) claims(id wire.LaneID) []*wire.LaneClaim {
	return slices.AppendSeq([]*wire.LaneClaim{s.LaneClaim(id), rivalClaims.at(id).get(s)}, rivalClaims.below(id).values(s))
}

// MaskingClaim returns the claim that has the mask of a release, or nil. Each key has a mask of its own.
func (s State) MaskingClaim(release *wire.Release) *wire.LaneClaim {
	if !rivalClaims.at(release.Lane).exists(s) { // as is usual, and then no signature need be checked
		return s.LaneClaim(release.Lane)
	}
	return s.claimByKeyOf(release.Lane, release)
}

// hasOnlyLanesKeys reports whether each head in a verified seal is either its lane's own, or was in the previous seal.
func (s State) hasOnlyLanesKeys(seal, previous *wire.Seal) bool {
	var heads []wire.Head
	for _, e := range seal.Cut {
		heads = append(heads, e.Head)
	}
	for _, f := range seal.Forks {
		heads = append(heads, f.Short, f.Long)
	}
	return !slices.ContainsFunc(heads, func(h wire.Head) bool { return h != HeadIn(previous, h.Lane) && !s.ByLanesKey(h.Lane, &h) })
}
