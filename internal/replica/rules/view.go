package rules

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
)

// This file keeps the notes by which package recovery decides whom a replica waits for.

// Recovery returns what the store says of that, with each node's word. size gives the size of a lane.
//
// It goes by the latest amendment, even one that is not yet in force. Retiring a node that is gone must end the wait
// for it, and no epoch ends before that.
func (s State) Recovery(said func(name string) recovery.Word, size func(wire.LaneID) uint64) *recovery.View {
	v := &recovery.View{Notes: s.RecoveryNotes()}
	for _, n := range s.Accord.Directory().StayingNodes() {
		node := recovery.Node{Name: n.Name, Role: n.Role, Rack: n.Rack, Known: s.HasReminded(n.Name), Word: said(n.Name)}
		node.Barred = s.KeyWithdrawn(n)
		if n.Role == wire.Tap && v.Halted {
			id := wire.LaneID{Tap: n.Name, Number: s.LatestLane(n.Name)}
			node.Serving, node.Resumed = s.IsOpen(id) && !s.HasGap(id), !s.UnheardSinceColdStart(n.Name, size)
		}
		node.Omitted = n.Role == wire.Replica && s.isAbsent(n.Name)
		v.Nodes = append(v.Nodes, node)
	}
	for _, tap := range s.tapsInService() {
		if !slices.ContainsFunc(v.Nodes, func(n recovery.Node) bool { return n.Name == tap }) {
			node := recovery.Node{Name: tap, Role: wire.Tap, Known: s.HasReminded(tap), Retiring: true, Word: said(tap)}
			v.Nodes = append(v.Nodes, node)
		}
	}
	return v
}

// RecoveryNotes returns the part of that which costs little.
func (s State) RecoveryNotes() recovery.Notes {
	return recovery.Notes{
		Founding: s.isFounding(), Behind: behindKey.get(s) != "", ForgotChain: forgotKey.get(s) > s.chainPledged(),
		Halted: s.AwaitsReminders(), InDoubt: s.DoubtsItsDisk(), DoubtedFor: s.Now() - s.timeOf(coldAt),
		HasPast: s.LastSealed() > 0 || coldSizes.any(s), Sealed: s.LastSealed(),
		Pledged: s.Pledged(), Pledging: cosigned.any(s),
	}
}

// DoubtsItsDisk reports whether this replica has had a cold start, and may take no record and publish no seal until a rollback is ruled out.
func (s State) DoubtsItsDisk() bool { return coldAt.exists(s) }

// beginDoubt returns the note that begins that. Another cold start does not prolong a doubt.
func (s State) beginDoubt() []kv.Entry {
	if s.DoubtsItsDisk() {
		return nil
	}
	return []kv.Entry{s.stamp(coldAt), behindKey.entry(""), forgotKey.entry(0)}
}

// EndDoubt returns the change that ends it.
func (s State) EndDoubt(size func(wire.LaneID) uint64) kv.Txn {
	return kv.Txn{Put: s.NoteCopied(size, s.AbsentReplicas()...).Put, DeletePrefix: []string{coldAt.name}}
}

// GivenUp returns those of the nodes that hold up a slot which its value retires, moves or gives a new key, if that is a valid
// amendment. Nothing else ends the wait for a node that is gone for good. Both parties have then signed that what it
// remembers is given up.
//
// It also reports whether that lets the amendment pass. If replicas are awaited it must give up one of those, since they may have a rival.
func (s State) GivenUp(slot evidence.Slot, value []byte, waits []recovery.Wait) (names []string, passes bool) {
	m, before := new(wire.Amendment), s.certifiedAccord()
	if slot != s.NextSlot(evidence.Chain, 0) || wire.Unmarshal(value, m) != nil || s.CheckAmendment(m) != nil {
		return nil, false
	}
	after, err := before.Amend(m)
	if err != nil {
		return nil, false
	}
	given := slices.DeleteFunc(slices.Clone(waits), func(w recovery.Wait) bool {
		was, _ := before.Directory().Node(w.Node)
		is, _ := after.Directory().StayingNode(w.Node)
		return is.Key == was.Key && is.Addr == was.Addr
	})
	isReplica := func(w recovery.Wait) bool { return w.Reason == recovery.MayRememberASlot }
	return recovery.Names(given), len(given) > 0 && slices.ContainsFunc(waits, isReplica) == slices.ContainsFunc(given, isReplica)
}
