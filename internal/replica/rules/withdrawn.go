package rules

import (
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// A tap's key that the operator has withdrawn counts as replaced (replaced.go), by none. A replica's or a checker's that has
// withdrawn itself is cut off, and what it has signed stands.

// withdrawal/NODE/KEY holds each [evidence.Withdrawal], for good.
var withdrawals = prefix[*evidence.Withdrawal]{"withdrawal/", statement[evidence.Withdrawal]()}

// ErrWithdrawn refuses what such a key has signed.
var ErrWithdrawn = errors.New("the operator has withdrawn this key of the tap's, so an amendment must replace it")

// Withdrawn reports whether a statement is signed with such a key.
func (s State) Withdrawn(st wire.Statement) bool {
	for w := range withdrawals.values(s) {
		if w.Covers(s.Accord, st) {
			return true
		}
	}
	// Others refuse a tap's old key as soon as an amendment replaces it, so it must not convict until that epoch either.
	latest := s.certifiedAccord()
	for terms := range latest.Since(s.LastSealed() + 1) {
		if terms == latest {
			continue
		}
		for _, was := range terms.Own().Nodes {
			now, listed := latest.Own().Node(was.Name)
			replaced := evidence.Withdrawal{Node: was.Name, NodeKey: was.Key}
			if was.Role == wire.Tap && listed && now.Key != was.Key && replaced.Covers(s.Accord, st) {
				return true
			}
		}
	}
	return false
}

// KeyWithdrawn reports whether a node's key is such a key.
func (s State) KeyWithdrawn(n wire.Node) bool {
	return s.HasSaved((&evidence.Withdrawal{Node: n.Name, NodeKey: n.Key}).Key())
}

// SelfWithdrawn returns the checkers and then the replicas whose newest keys are withdrawn, in the accord's order.
func (s State) SelfWithdrawn() (nodes []wire.Node) {
	for _, name := range slices.Concat(s.Accord.Checkers(), s.Accord.Replicas()) {
		if n, _ := s.Accord.Directory().Node(name); s.KeyWithdrawn(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// CheckLeasable returns an error unless a tap's key is in force, so that it may have a [wire.Lease].
func (s State) CheckLeasable(tap wire.Node) error {
	listed, _ := s.Accord.Directory().Node(tap.Name)
	retirement, retires := s.Accord.Retirement(tap.Name)
	switch {
	case s.KeyWithdrawn(tap):
		return ErrWithdrawn
	case listed.Key != tap.Key:
		return errors.New("an amendment has replaced this key")
	case retires && !retirement.Admitted(wire.Progress{Sealed: s.LastSealed()}):
		return errors.New("an amendment has retired this tap")
	}
	return nil
}

// MustEnd reports whether a lane's tap has lied about it, or the key that may be writing it is withdrawn.
func (s State) MustEnd(id wire.LaneID) bool {
	tap, _ := s.Accord.Directory().StayingNode(id.Tap)
	for w := range withdrawals.under(id.Tap).values(s) {
		if claim := s.LaneClaim(id); w.NodeKey == tap.Key || claim != nil && w.Covers(s.Accord, claim) {
			return true
		}
	}
	return s.ProvesLie(id)
}
