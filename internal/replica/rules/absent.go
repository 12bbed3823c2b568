package rules

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/recovery"
)

// Three of four replicas may start together while the fourth is dead. They then serve, but their disks could be old
// copies, with the fourth's the only current one. This file keeps what follows from that.
//
//   - They decide no slot until they have copied from the fourth, or a rollback is ruled out: see package recovery.
//   - A node that remembers more than they do is not heard meanwhile, and they take no more records. It stops them for good
//     only if the fourth has no more either.
//   - They take records only in lanes of which the fourth can know nothing: those with a dated number, claimed since they
//     started. It may have sealed any other lane, or another history of it. Only a tap that is sure to have missed no seal goes on in its lane.
//   - They take the seals and the lanes that the fourth brings, as any replica does that has lagged. What they have served
//     goes into the next epoch.
//   - A number is safe if the tap's clock or any of theirs is right. If all are wrong alike, it can be taken, or have been
//     skipped. That lane's records are lost, and it is no fork.

// SkipTo returns this replica's date for a tap's next lane while a replica is awaited, and otherwise 0. If the clock is
// behind the last seal, it or the others' are wrong. The date is then 1, which is too early for any lane.
func (s State) SkipTo() uint64 {
	switch {
	case !s.LacksAReplica():
		return 0
	case uint64(s.Wall.UnixMilli())+uint64(time.Minute.Milliseconds()) < s.lastSeal().UnixMilli:
		return 1
	}
	return wire.DatedLane(s.Wall)
}

// checkNumber returns an error unless a tap may claim a lane with a new number. After [ErrConflict] it asks for another.
func (s State) checkNumber(id wire.LaneID) error {
	tooLate := id.Number > s.LatestLane(id.Tap)+1 && id.Number > wire.DatedLane(s.Wall.Add(evidence.LongestPutOff))
	if id.Number < s.LatestLane(id.Tap) || tooLate || s.LacksAReplica() && !id.IsDated() {
		return ErrConflict
	}
	return nil
}

// IsOfTheWait reports whether an awaited replica can know nothing of a lane.
func (s State) IsOfTheWait(id wire.LaneID) bool {
	return id.IsDated() && id.Number > beforeWait.named(id.Tap).get(s)
}

// AbsentReplicas names those without which this replica has caught up, and from which it has not copied since.
func (s State) AbsentReplicas() []string {
	if !absent.any(s) {
		return nil
	}
	present := func(name string) bool { return absent.named(name).get(s) == "" }
	return slices.DeleteFunc(s.Accord.Directory().NamesSince(wire.Replica, s.LastSealed()+1), present)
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

// ReplacesAnAbsentReplica reports whether a slot's value is an amendment that gives one of them a new key. Nothing else
// ends the wait for a replica whose key is gone. Both parties have then signed that what it remembers is given up.
func (s State) ReplacesAnAbsentReplica(value []byte) bool {
	m, before := new(wire.Amendment), s.certifiedAccord()
	if wire.Unmarshal(value, m) != nil {
		return false
	}
	after, err := before.Amend(m)
	return err == nil && slices.ContainsFunc(s.AbsentReplicas(), func(name string) bool {
		was, _ := before.Directory().Node(name)
		is, _ := after.Directory().Node(name)
		return is.Key != was.Key
	})
}

// NoteBehind returns the change after which nothing but the absent replicas' return ends the wait for them.
func NoteBehind() kv.Txn { return put(behindKey.entry("yes")) }

// oweIfServed returns the note that a lane's records are owed, if it has taken any during the wait. They are here now, but
// a forgotten seal may yet displace them.
func (s State) oweIfServed(end recovery.LaneEnd) []kv.Entry {
	if !s.LacksAReplica() || end.Size <= max(coldSizes.at(end.Lane).get(s), owed.at(end.Lane).get(s).Size) {
		return nil
	}
	return []kv.Entry{owed.at(end.Lane).entry(debt{Debt: recovery.Debt{LaneEnd: end, Epoch: s.LastSealed() + 1}})}
}

// isDisplaced reports, at the end of the wait, whether a forgotten seal has another history of a lane, or has skipped it.
func (s State) isDisplaced(id wire.LaneID) bool {
	return s.IsReopened(id) && s.IsSkipped(id) || s.wasUsedTwice(id) && (s.hasEnded(id) || HeadIn(s.Seal(s.LastSealed()), id).Size > 0)
}

// IsReopened reports whether a lane was claimed while a replica was awaited.
func (s State) IsReopened(id wire.LaneID) bool { return reopened.at(id).exists(s) }

// wasUsedTwice reports whether such a lane has a second claim, so that an honest tap may have written two histories of it.
func (s State) wasUsedTwice(id wire.LaneID) bool {
	return s.IsReopened(id) && rivalClaims.at(id).exists(s)
}
