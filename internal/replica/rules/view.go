package rules

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
)

// This file keeps the notes by which package recovery decides whom a replica waits for.

// Recovery returns what the store says of that, with each node's word. size gives the size of a lane.
//
// It goes by the latest amendment, even one that is not yet in force. Retiring a node that is gone must end the wait
// for it, and no epoch ends before that.
func (s State) Recovery(said func(name string) recovery.Word, size func(wire.LaneID) uint64) *recovery.View {
	v := &recovery.View{Notes: recovery.Notes{
		Founding: s.isFounding(), Behind: behindKey.get(s) != "", ForgotChain: forgotKey.get(s) > 0,
		Halted: s.AwaitsReminders(), InDoubt: s.DoubtsItsDisk(), DoubtedFor: s.Now() - s.timeOf(coldAt),
		HasPast: s.LastSealed() > 0 || coldSizes.any(s), Sealed: s.LastSealed(), Pledged: s.Pledged(),
	}}
	for _, n := range s.Accord.Directory().StayingNodes() {
		node := recovery.Node{Name: n.Name, Role: n.Role, Rack: n.Rack, Known: s.HasReminded(n.Name), Word: said(n.Name)}
		if n.Role == wire.Checker && s.KeyWithdrawn(n) { // It can send no reminder any more.
			node.Known = false
		}
		if n.Role == wire.Tap && v.Halted {
			id := wire.LaneID{Tap: n.Name, Number: s.LatestLane(n.Name)}
			node.Serving, node.Resumed = s.IsOpen(id) && !s.HasGap(id), !s.UnheardSinceColdStart(n.Name, size)
		}
		node.Omitted = n.Role == wire.Replica && absent.named(n.Name).get(s) != ""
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

// DoubtsItsDisk reports whether this replica has had a cold start, and may publish no seal until a rollback is ruled out.
func (s State) DoubtsItsDisk() bool { return coldAt.exists(s) }

// beginDoubt returns the note that begins that. Another cold start does not prolong a doubt.
func (s State) beginDoubt() []kv.Entry {
	if s.DoubtsItsDisk() {
		return nil
	}
	return []kv.Entry{s.stamp(coldAt), behindKey.entry(""), forgotKey.entry(0)}
}

// EndDoubt returns the change that ends it.
func (s State) EndDoubt() kv.Txn {
	return kv.Txn{Put: s.NotePresent(s.AbsentReplicas()...).Put, DeletePrefix: []string{coldAt.name}}
}
