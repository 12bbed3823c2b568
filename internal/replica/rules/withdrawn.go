package rules

import (
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file gives [wire.LiveKeys] what the ledger knows: the withdrawals, the certified amendments and the last seal.

// withdrawal/NODE/KEY holds each [evidence.Withdrawal], for good.
var withdrawals = prefix[*evidence.Withdrawal]{"withdrawal/", statement[evidence.Withdrawal]()}

// LiveKeys says which keys may start something new in this state.
func (s State) LiveKeys() wire.LiveKeys {
	return wire.LiveKeys{Accord: s.Accord, Progress: &wire.Progress{Sealed: s.LastSealed()}, Withdrawn: s.KeyWithdrawn}
}

// KeyWithdrawn reports whether the store has the withdrawal of a node's key.
func (s State) KeyWithdrawn(n wire.Node) bool {
	return s.HasSaved((&evidence.Withdrawal{Node: n.Name, NodeKey: n.Key}).Key())
}

// Withdrawn returns the nodes whose newest keys are withdrawn, in the order of their names.
func (s State) Withdrawn() (nodes []wire.Node) {
	for w := range withdrawals.values(s) {
		if n, _ := s.Accord.Directory().Node(w.Node); n.Key == w.NodeKey {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// TapWithdrawals returns those of the taps' newest keys. The operator signed them, so its nodes learn nothing from them. A checker's
// would tell the operator which probes are about to stop.
func (s State) TapWithdrawals() (all evidence.Withdrawals) {
	for w := range withdrawals.values(s) {
		if n, _ := s.Accord.Directory().Node(w.Node); n.Role == wire.Tap && n.Key == w.NodeKey {
			all = append(all, *w)
		}
	}
	return all
}

// DecidingPage is like [State.SavedPage], for a withdrawn replica. It leaves out the cases, the notes, the roster and the probes.
func (s State) DecidingPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.page(after, limit, func(e kv.Entry) bool {
		if strings.HasPrefix(e.Key, own) || oldWatches.contains(e.Key) {
			return false
		}
		switch f, _ := evidence.ParseFact(e.Value); f.(type) {
		case *evidence.Probe, *evidence.ProbeReport, *evidence.Note, evidence.CaseFact, *evidence.RosterNotice:
			return false
		}
		return true
	})
}

// Disowned reports whether a statement's key may be in a thief's hands, because it is withdrawn or a certified amendment has
// replaced it. A retirement says no such thing.
func (s State) Disowned(st wire.Statement) bool { return s.disownedUnder(s.certifiedAccord(), st) }

func (s State) disownedUnder(a *wire.Accord, st wire.Statement) bool {
	return evidence.CheckSigner(wire.LiveKeys{Accord: a, Progress: new(wire.Progress), Withdrawn: s.KeyWithdrawn}, st) != nil
}

// checkCaller returns an error if the named node's key is dead, unless a fact withdraws that very key. The holder must be able to
// send that twice, as every write is.
func (s State) checkCaller(name string, f wire.Fact) error {
	if w, ok := f.(*evidence.Withdrawal); ok && w.Signer == name {
		return nil
	}
	n, _ := s.Accord.Directory().Node(name)
	return s.LiveKeys().Check(n)
}

// checkPassedOn returns an error if a party's own word, which reaches the replicas under another's key, is signed with a dead one.
func (s State) checkPassedOn(f wire.Fact) error {
	switch f.(type) {
	case *evidence.Reply, *evidence.Opinion:
	case *evidence.Withdrawal:
		if wire.SignerOf(f) != evidence.Operator { // It touches only the key that signed it.
			return nil
		}
	default:
		return nil
	}
	return evidence.CheckSigner(s.LiveKeys(), f)
}

// MarkDisowned marks, in this replica's report, each lane that was claimed with a key which is now withdrawn: see [evidence.Disowned].
func (s State) MarkDisowned(report *wire.HeadReport) {
	if s.Accord.InForce(report.Epoch).Level < 2 {
		return
	}
	for i, l := range report.Lanes {
		for w := range withdrawals.under(l.Lane.Tap).values(s) {
			if claim := s.LaneClaim(l.Lane); claim != nil && w.Covers(s.Accord, claim) {
				report.Lanes[i].Disowned = true
			}
		}
	}
}

// mayBeDisowned reports whether a vote is on a missed reveal, which checkers need not wait to give up if its lane is disowned.
func (s State) mayBeDisowned(v *evidence.Vote) bool {
	return v.Blob == wire.Hash{} && s.Accord.InForce(v.Epoch).Level >= 2 && withdrawals.any(s)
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
