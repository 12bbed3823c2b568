package rules

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Three of four replicas may start together while the fourth is dead. Their disks could be old copies, with the
// fourth's the only current one. This file keeps what follows from that.
//
//   - They take no record and decide no slot until they have copied from the fourth, or a rollback is ruled out: see
//     package recovery. They start all the same, so that an amendment can replace the fourth's key.
//   - A node that remembers more than they do is not heard meanwhile. It stops them for good only if the fourth has no more either.
//   - They take the seals and the lanes that the fourth brings, as any replica does that has lagged.

// AbsentReplicas names those without which this replica has caught up, and from which it has not copied since.
func (s State) AbsentReplicas() []string {
	if !absent.any(s) {
		return nil
	}
	present := func(name string) bool { return !s.isAbsent(name) }
	return slices.DeleteFunc(s.Accord.Directory().NamesSince(wire.Replica, s.LastSealed()+1), present)
}

// isAbsent reports whether a replica is one of those. One whose key is withdrawn has been refused ever since, so a disk
// that has the withdrawal has no use for it.
func (s State) isAbsent(replica string) bool {
	if absent.named(replica).get(s) == "" {
		return false
	}
	n, _ := s.Accord.Directory().Node(replica)
	return !s.KeyWithdrawn(n)
}

// LacksAReplica reports whether there are any.
func (s State) LacksAReplica() bool { return len(s.AbsentReplicas()) > 0 }

func noteAbsent(replicas ...string) (notes []kv.Entry) {
	for _, name := range replicas {
		notes = append(notes, absent.named(name).entry("yes"))
	}
	return notes
}

// NotePresent returns the change after which some replicas are no longer awaited.
func (s State) NotePresent(replicas ...string) (change kv.Txn) {
	for _, name := range replicas {
		if absent.named(name).get(s) != "" {
			change.Put = append(change.Put, absent.named(name).entry(""))
		}
	}
	return change
}

// NoteCopied is like NotePresent, after the cold start has been noted. Those replicas' disks may be old copies too, so the
// records that they have brought are no sign that a lane's end is whole. They count as there at the cold start.
func (s State) NoteCopied(size func(wire.LaneID) uint64, replicas ...string) kv.Txn {
	change := s.NotePresent(replicas...)
	if len(change.Put) > 0 {
		change.Put = append(change.Put, s.noteColdEnds(size)...)
	}
	return change
}

// NoteBehind returns the change after which nothing but the absent replicas' return ends the wait for them.
func NoteBehind() kv.Txn { return put(behindKey.entry("yes")) }
