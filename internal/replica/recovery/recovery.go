// Package recovery says whom a replica waits for after a start, and why. It does no I/O.
//
// A disk that was put back from a copy looks like a sound one. While half of the replicas keep running, they make up
// for that. If fewer did, the start is cold, and only other nodes can know that the disks have gone back. So each
// [Action] waits until the nodes that might know better have been heard.
//
// The offices and the checkers are the replicas' memory. One of them holds a pledge before any slot is decided, and
// a copy before any fact is shown. So a cold start waits for all of them. It waits for taps and vaults too only if an
// office or a checker has itself restarted, and so might have an old disk.
//
// Package replica fills in a [View], and asks it with [View.Waits]. rules.go has every rule, in one table.
package recovery

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// An Action is something that a replica would do.
type Action uint8

const (
	// JoinWithoutAReplica is to catch up from replicas that are starting too, while another is absent.
	JoinWithoutAReplica Action = iota
	// GiveBookmark is to give other nodes a [Bookmark] to keep.
	GiveBookmark
	// Answer is to count in majorities, so that callers can save facts, and learn how far the ledger has come.
	Answer
	// Audit is to decide a slot that is not of the chain, to tell a reader what has been decided, or to let ledger time
	// run. So while this waits, the replicas have an outage, for which nobody else is late.
	Audit
	// Seal is to decide a seal or an amendment, or to give a tap a lane, a lease or room for its records. Those go
	// together, so that whatever is served can be sealed. Once nothing holds this up, the doubt from a cold start is over.
	Seal
	// SealWithoutAReplica is to propose a seal that lacks some replica's report.
	SealWithoutAReplica
	// Extend is to cosign a seal or an amendment, which make up the chain.
	Extend
	// Cosign is to let a cosignature leave the replica.
	Cosign
	// Show is to let any other node see a state, and so what the replicas have decided in it.
	Show
	// Accuse is to show a reader an exhibit.
	Accuse
	// Confirm is to tell a caller that a fact that a person has filed is saved.
	Confirm
)

// A Wait is one node that holds up an action.
type Wait struct {
	Node   string
	Reason Reason
}

// A View is all that the rules look at.
type View struct {
	Notes
	Nodes []Node // in the accord's order, without those that an amendment has retired, unless they are Retiring

	// Waited is for how long the replica could have taken reminders, since its cold start or else since its start.
	Waited time.Duration
	// Revision is that of the replica's store at which the fact to show or confirm was saved.
	Revision uint64
}

// Notes are what the replica's disk says.
type Notes struct {
	Founding bool // it is a genesis, which has yet to hear the office and the checkers
	Halted   bool // it has had a cold start, and has not served since
	InDoubt  bool // it has had a cold start, and a rollback is not ruled out
	HasPast  bool // the ledger had a lane or a seal at that start

	Pledging    bool          // a slot to which it is pledged has no certificate yet
	DoubtedFor  time.Duration // in ledger time
	Sealed      uint64        // the last epoch
	Pledged     uint64        // the count of the bookmark that a node must hold before a cosignature leaves
	Behind      bool          // a bookmark or a reminder has shown that the disk lacks something which the replica had synced
	ForgotChain bool          // and that this includes a pledge to a seal or an amendment, which no source had either
}

// A Node is one member of the accord, with what the replica knows of it.
type Node struct {
	Name string
	Role wire.Role
	Rack string

	Known    bool // it has been heard at some time, and so may remember something
	Barred   bool // its key has withdrawn itself, so that it cannot be heard
	Retiring bool // a tap that is retired, but only from a later epoch
	Serving  bool // a tap whose lane was live at the cold start
	Resumed  bool // a tap that has written since then, or has no need to
	Omitted  bool // a replica without which this one has caught up, and from which it has not copied since

	Word
}

// A Word is what a node has said since the cold start. The zero value stands for a node that is silent.
type Word struct {
	Heard     bool   // it has found nothing missing
	Remembers bool   // it has not lost its disk
	Epoch     uint64 // of the last seal that it knows
	Holds     uint64 // the count of the bookmark that it has from this replica
	Synced    uint64 // the revision up to which its copies of recent facts are on its disk

	// KeptRunning says that its process has heard from replicas that were in no doubt, so that this comes from no old disk.
	KeptRunning bool
	// InTouch says that those copies were up to date a moment ago.
	InTouch bool
	// KnowsMore says that it remembers something which the disks lack. Only a replica that has yet to catch up notes that.
	KnowsMore bool
	// Fresh says that it was heard after the action was begun.
	Fresh bool
	// Witnessed is the most epochs that an office's outside witnesses hold, or the highest number while it asks them.
	Witnessed uint64
}

// Waits returns the nodes that hold up an action, or none if the replica may go on. A node can have several reasons.
// It is sometimes enough to hear only some of them.
func (v *View) Waits(a Action) []Wait { return v.waitsBy(rules, a) }

func (v *View) waitsBy(table []rule, a Action) (waits []Wait) {
	for _, r := range table {
		if r.applies(&v.Notes, a) {
			for _, name := range r.awaited(v) {
				waits = append(waits, Wait{name, r.reason})
			}
		}
	}
	return waits
}

// MayWait reports false if nothing holds up an action, whatever the nodes have said. It saves filling in a [View].
func (n *Notes) MayWait(a Action) bool {
	return slices.ContainsFunc(rules, func(r rule) bool { return r.applies(n, a) })
}

// Names returns the nodes of some waits, each once.
func Names(waits []Wait) (names []string) {
	for _, w := range waits {
		if !slices.Contains(names, w.Node) {
			names = append(names, w.Node)
		}
	}
	return names
}

// A test picks nodes.
type test func(*Node) bool

func (v *View) names(such test) (names []string) {
	for i := range v.Nodes {
		if such(&v.Nodes[i]) {
			names = append(names, v.Nodes[i].Name)
		}
	}
	return names
}

func (v *View) any(such test) bool {
	for i := range v.Nodes {
		if such(&v.Nodes[i]) {
			return true
		}
	}
	return false
}

// parties counts such offices and checkers. The offices count as one, since one party runs them all.
func (v *View) parties(such test) int {
	offices, checkers := 0, 0
	for i := range v.Nodes {
		if n := &v.Nodes[i]; n.Role == wire.Office && such(n) {
			offices = 1
		} else if n.Role == wire.Checker && such(n) {
			checkers++
		}
	}
	return offices + checkers
}

func (n *Node) inspects() bool { return n.Role == wire.Office || n.Role == wire.Checker }

// isSilent reports whether the node may remember something, and has not said so.
func (n *Node) isSilent() bool { return n.Known && !n.Barred && !n.Heard }
