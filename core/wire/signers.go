package wire

import (
	"fmt"
	"math"
	"slices"
)

// This file says who may sign each kind of statement, and with which of the keys that it has had. That matters once an amendment has
// replaced a key, since the old one may be stolen, and yet what it signed in its time must verify for ever.

// A KeyRule says which of its signer's keys make a statement valid.
type KeyRule uint8

const (
	// OfItsEpoch is the key that was in force in the statement's [Dated.KeyEpoch], or a later one, since a node may work on an old
	// epoch with its new key. A replaced key can thus sign only about its own time.
	OfItsEpoch KeyRule = iota + 1
	// NewestKey is the key in the last amendment, even before that amendment's epoch. It is for statements that nobody keeps.
	NewestKey
	// AnyKey is any that the signer has had. It is for statements that are kept, and belong to no epoch.
	AnyKey
	// OfItsParts is for a statement that only gathers others. Its own Verify checks each of those.
	OfItsParts
)

// A Dated statement is one whose rule is [OfItsEpoch].
type Dated interface {
	Statement
	KeyEpoch() uint64
}

// OperatorRole signs with the accord's key Operator, and under this same name. It belongs to no node.
const OperatorRole Role = "operator"

// A Signing is how one kind of statement is signed.
type Signing struct {
	By  []Role
	Key KeyRule

	// HeldByTwo is set if a replaced key could still make a valid statement that has some effect. Nothing in one shows its age, but a
	// true one reached the replicas while its key was in force. So under a replaced key it is believed only from two replicas, of
	// which one is honest: see evidence.RestsOnReplacedKeys.
	HeldByTwo bool
}

const heldByTwo, alone = true, false

var byTap, byReplica, byOffice, byChecker, byOperator = []Role{Tap}, []Role{Replica}, []Role{Office}, []Role{Checker}, []Role{OperatorRole}

// signings has a row for every kind of statement. Where a replaced key is stopped in some other way, the row says how.
var signings = map[string]Signing{
	// Serving.
	"lane":       {byTap, AnyKey, heldByTwo},
	"head":       {byTap, AnyKey, alone}, // Replicas take it only under a key that is in force, or that claimed the lane.
	"release":    {byTap, AnyKey, alone}, // A new answer needs leases, a saved one a proof, and a complaint a key in force.
	"connection": {byTap, NewestKey, alone},
	"voucher":    {byReplica, AnyKey, alone}, // It is worth nothing without a release.
	"lease":      {byReplica, NewestKey, alone},
	"extension":  {byReplica, NewestKey, alone},
	"inclusion":  {byOffice, OfItsEpoch, alone},

	// The replicas' decisions.
	"amendment":   {byOffice, OfItsEpoch, alone},
	"head-report": {byReplica, OfItsEpoch, alone},
	"seal":        {byReplica, OfItsEpoch, alone},
	"cosignature": {byReplica, OfItsEpoch, alone},
	"published":   {nil, OfItsParts, alone},
	"endorsement": {byReplica, OfItsEpoch, alone},
	"certificate": {nil, OfItsParts, heldByTwo}, // That matters only for a finding's date, which may be in any epoch.
	"ballot":      {byReplica, OfItsEpoch, alone},
	"tally":       {nil, OfItsParts, alone},
	"milestone":   {byReplica, OfItsEpoch, alone},

	// An epoch's audit.
	"draw":         {byReplica, OfItsEpoch, alone},
	"order":        {byOffice, OfItsEpoch, alone}, // No seal takes it after the first that follows the amendment.
	"standby":      {byTap, OfItsEpoch, alone},
	"reveal":       {[]Role{Tap, Replica}, OfItsEpoch, alone}, // A replica signs only one that is missed.
	"lapse":        {byReplica, OfItsEpoch, alone},
	"vote":         {byChecker, OfItsEpoch, alone},
	"verdicts":     {byReplica, OfItsEpoch, alone},
	"prune-permit": {byTap, OfItsEpoch, alone},
	"summary":      {byReplica, OfItsEpoch, alone},
	"bundle":       {byReplica, OfItsEpoch, alone},
	"testimony":    {byReplica, OfItsEpoch, alone},
	"dossier":      {[]Role{Office, Checker, Replica}, OfItsEpoch, alone},

	// Observations and findings.
	"attestation":  {byChecker, AnyKey, heldByTwo},
	"probe":        {byChecker, AnyKey, heldByTwo},
	"probe-report": {byChecker, OfItsEpoch, alone},
	"epoch-watch":  {byReplica, OfItsEpoch, alone},
	"measurement":  {byReplica, OfItsEpoch, heldByTwo},
	"incident":     {nil, OfItsParts, heldByTwo},
	"exhibit":      {byReplica, AnyKey, heldByTwo}, // That goes by the keys of its proof, which any replica may sign for.

	// The parties' own words.
	"bulletin":      {byOffice, NewestKey, alone},
	"roster-notice": {byOffice, AnyKey, heldByTwo},
	"withdrawal":    {[]Role{OperatorRole, Replica, Checker}, AnyKey, heldByTwo},
	"note":          {byOffice, AnyKey, heldByTwo},
	"question":      {byOffice, OfItsEpoch, heldByTwo},
	"reply":         {byOperator, OfItsEpoch, heldByTwo},
	"opinion":       {byChecker, OfItsEpoch, heldByTwo},
	"closure":       {byOffice, OfItsEpoch, heldByTwo},
	"filing":        {byOffice, OfItsEpoch, heldByTwo},
	"pass":          {byOperator, NewestKey, alone},
}

// SigningOf returns the row for a kind of statement. Under the zero value, which an unknown kind gets, nothing verifies.
func SigningOf(kind string) Signing { return signings[kind] }

// AnyEpoch comes before every amendment, so every key that a node has had is of that epoch or a later one.
const AnyEpoch = 0

// CheckSigned verifies that s is signed as its kind must be.
func (a *Accord) CheckSigned(s Statement) error {
	switch dated, isDated := s.(Dated); {
	case signings[s.Kind()].Key == OfItsEpoch && isDated:
		return a.CheckSignedSince(s, dated.KeyEpoch())
	case signings[s.Kind()].Key == NewestKey:
		return a.CheckSignedSince(s, math.MaxUint64)
	case signings[s.Kind()].Key == AnyKey:
		return a.CheckSignedSince(s, AnyEpoch)
	}
	return fmt.Errorf("nothing says which key signs a %s", s.Kind())
}

// CheckSignedSince is like CheckSigned, for a caller with a rule of its own: the key must be of the given epoch, or a later one.
func (a *Accord) CheckSignedSince(s Statement, epoch uint64) error {
	return a.checkSignedAs(s, epoch, signings[s.Kind()].By)
}

func (a *Accord) checkSignedAs(s Statement, epoch uint64, roles []Role) error {
	sig, message := s.signed(), a.message(s)
	for _, key := range a.keysSince(sig.Signer, epoch, roles) {
		if key.signs(message, sig.Signature) {
			return nil
		}
	}
	return fmt.Errorf("the %s lacks a valid signature by %q as %s", s.Kind(), sig.Signer, roles)
}

// SignedWithReplacedKey reports whether s is signed with a key that its signer once had, and that was retired before the given epoch.
func (a *Accord) SignedWithReplacedKey(s Statement, epoch uint64) bool {
	sig, roles := s.signed(), signings[s.Kind()].By
	current := a.keysSince(sig.Signer, epoch, roles)
	return slices.ContainsFunc(a.keysSince(sig.Signer, AnyEpoch, roles), func(key Key) bool {
		return !slices.Contains(current, key) && key.signs(a.message(s), sig.Signature)
	})
}

// SignedWith reports whether s is signed with the given key.
func (a *Accord) SignedWith(s Statement, key Key) bool {
	return key.signs(a.message(s), s.signed().Signature)
}

// KeysOf returns every key that a node has had in a role, newest first. The node may be retired.
func (a *Accord) KeysOf(name string, role Role) []Key {
	return a.keysSince(name, AnyEpoch, []Role{role})
}

// keysSince returns the keys that the named node has had in one of the roles, from the given epoch on.
// The latest comes first, since most statements are new. Each key is listed only once, so that the cost
// of verifying an old statement does not grow with amendments that left its signer's key alone.
func (a *Accord) keysSince(name string, epoch uint64, roles []Role) (keys []Key) {
	oldest := a.At(epoch)
	for terms := a; ; terms = terms.previous {
		n, ok := terms.byName[name]
		if name == string(OperatorRole) && slices.Contains(roles, OperatorRole) {
			n, ok = Node{Role: OperatorRole, Key: terms.terms.Operator}, true
		}
		if ok && slices.Contains(roles, n.Role) && !slices.Contains(keys, n.Key) {
			keys = append(keys, n.Key)
		}
		if terms == oldest {
			return keys
		}
	}
}
