package rules

import (
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// If a majority of the replicas' disks is restored from old copies, the replicas look healthy but may have forgotten a
// published seal. Other nodes therefore remind them of what they know. This file compares the store with those
// reminders, and marks it if they differ. loss.go in package replica acts on the mark. Each replica marks only itself.

// Reach returns how far the store has come.
func (s State) Reach() wire.Reach {
	return wire.Reach{Sealed: s.LastSealed(), Settled: s.LastSettled(), Amendments: s.AmendmentCount()}
}

// Milestone returns this replica's signed milestone. A majority must have saved all of s.
func (s State) Milestone() *wire.Milestone {
	m := &wire.Milestone{Reach: s.Reach(), Released: s.Released(), Version: s.certifiedAccord().Version()}
	if origin := s.Origin(); origin != 0 {
		m.Origins = []uint64{origin}
	}
	if seal := s.Seal(m.Sealed); seal != nil {
		m.Root = seal.Root()
	}
	s.Sign(m)
	return m
}

// Contradiction says how the store differs from a reminder, or returns "" if it does not. If the reminder is sound, and
// s has all that a majority had saved after it was made, a difference means that most disks are old copies.
func (s State) Contradiction(r *wire.Reminder) (why string) {
	if r.Permit != nil && r.Permit.Epoch > s.LastSettled() {
		return fmt.Sprintf("epoch %d was settled, and the replicas have now settled only %d", r.Permit.Epoch, s.LastSettled())
	}
	for _, m := range r.Milestones {
		why = s.contradictsMilestone(&m)
		if why == "" { // Only the whole majority's word counts.
			break
		}
	}
	if why == "" && r.Seal != nil {
		return s.ContradictsCosigned(r.Seal.Seal.Epoch, r.Seal.Seal.Root(), r.Seal.Seal.LogRoot())
	}
	return why
}

// ContradictsCosigned is like [State.Contradiction], for a root that a majority has cosigned.
//
// A liar can gather a seal's cosignatures, and show the result only to the office. But each honest cosigner saved its
// cosignature first, so that is no difference.
func (s State) ContradictsCosigned(epoch uint64, root, logRoot wire.Hash) string {
	if epoch > s.LastSealed() {
		for co := range cosignatures.below(epoch).values(s) {
			if co.LogRoot == logRoot {
				return ""
			}
		}
	}
	return s.contradictsRoot(epoch, root)
}

func (s State) contradictsMilestone(m *wire.Milestone) string {
	terms := s.certifiedAccord()
	for terms.AmendmentCount() > m.Amendments {
		terms = terms.Previous()
	}
	switch why := s.contradictsRoot(m.Sealed, m.Root); {
	case why != "":
		return why
	case terms.AmendmentCount() < m.Amendments || terms.Version() != m.Version:
		return fmt.Sprintf("amendment %d was certified, and the replicas lack it", m.Amendments)
	case m.Settled > s.LastSettled(): // The vaults have pruned it, and would miss its reveals.
		return fmt.Sprintf("epoch %d was settled, and the replicas have now settled only %d", m.Settled, s.LastSettled())
	}
	return ""
}

func (s State) contradictsRoot(epoch uint64, root wire.Hash) string {
	if epoch > s.LastSealed() {
		return fmt.Sprintf("epoch %d was published, and the replicas now have only %d", epoch, s.LastSealed())
	}
	held := root
	if seal := s.decodedSeal(epoch); seal != nil {
		held = seal.root()
	} else if archive := s.Archive(epoch); archive != nil {
		held = archive.Summary.Root
	}
	if held != root {
		return fmt.Sprintf("epoch %d had the root %s, and now has %s", epoch, root, held)
	}
	return ""
}

// RecordRollback returns the change that marks the store as an old copy, for good.
func RecordRollback(why string) kv.Txn { return put(lostKey.entry(why)) }

// RolledBack reports whether the store is marked as an old copy, and why.
func (s State) RolledBack() (why string, marked bool) { return lostKey.lookup(s) }

// NoteColdStart returns the change that makes this replica wait for reminders, and notes how far each tap's lanes then reached.
// It has caught up without the absent replicas.
func (s State) NoteColdStart(sizes map[wire.LaneID]uint64, absent ...string) kv.Txn {
	change, size := s.noteFound(sizes), func(id wire.LaneID) uint64 { return sizes[id] }
	change.Put = slices.Concat(change.Put, []kv.Entry{waitingKey.entry("yes")},
		s.beginDoubt(), s.awaitBookmarks(), s.awaitRecords(), noteAbsent(absent...), s.noteColdEnds(size))
	return change
}

// noteColdEnds returns the notes of how far each open lane, and each tap's last, reaches by the word of disks alone.
func (s State) noteColdEnds(size func(wire.LaneID) uint64) (notes []kv.Entry) {
	lanes := s.OpenLanes()
	for _, tap := range s.tapsInService() {
		if latest := s.LatestLane(tap); latest > 0 || s.LastSealed() > 0 { // The first start of all is cold too, and puts no lane in doubt.
			lanes = append(lanes, wire.LaneID{Tap: tap, Number: latest})
		}
	}
	for _, id := range lanes {
		closed, _ := s.Closed(id)
		notes = append(notes, coldSizes.at(id).entry(max(size(id), closed.Size)), coldEpochs.at(id).entry(s.coldEpoch()))
	}
	return notes
}

// coldEpoch returns the epoch by which to date a cold start that happens now. An amendment that this replica has only heard of may
// have been decided in the lost time, so the date is no earlier than that could be decided again.
func (s State) coldEpoch() uint64 {
	if s.Accord.AmendmentCount() > s.AmendmentCount() {
		return max(s.LastSealed()+1, s.Accord.LastAmendment().From)
	}
	return s.LastSealed() + 1
}

// AwaitsReminders reports whether this replica has had a cold start, and must not yet count in any majority.
func (s State) AwaitsReminders() bool { return waitingKey.get(s) != "" }

// EndWait returns the change after which it no longer does.
func EndWait() kv.Txn { return put(waitingKey.entry(""), foundingKey.entry("over")) }

// NoteReminder returns the change after which this replica waits for the named node at a cold start.
func (s State) NoteReminder(name string) kv.Txn {
	if reminders.named(name).exists(s) {
		return kv.Txn{}
	}
	return put(reminders.named(name).entry(""))
}

// HasReminded reports whether a node has ever sent this replica a reminder, or for a vault, shown a tap one.
func (s State) HasReminded(name string) bool { return reminders.named(name).exists(s) }

// UnheardSinceColdStart reports whether a tap has no lane, or has neither opened one nor added a record since the last cold start.
// Only then can the replicas lack records that it knows to be committed.
func (s State) UnheardSinceColdStart(tap string, size func(wire.LaneID) uint64) bool {
	id := wire.LaneID{Tap: tap, Number: s.LatestLane(tap)}
	was, noted := coldSizes.at(id).lookup(s)
	if id.Number == 0 {
		return true // It may have been added since the copies were made.
	}
	if closed, ok := s.Closed(id); ok {
		return noted && closed.Size <= was
	}
	return noted && size(id) <= was
}

// MayHaveLost reports whether a proof that a record is missing could also follow from old copies that nobody noticed. That is so if it
// rests on the end of a lane that has not grown since a cold start, or if it is about any later lane of that tap. The tap may have
// opened others in the lost time, whose numbers it has since used again, and a release names its lane by nothing else.
//
// A key that the tap was given after the cold start has signed nothing in the lost time, so there is no such doubt about its releases.
func (s State) MayHaveLost(p *evidence.NonInclusionProof) bool {
	id := p.Release.Lane
	return slices.ContainsFunc(coldSizes.lanes(s), func(cold wire.LaneID) bool {
		if cold.Tap != id.Tap {
			return false
		}
		end, _ := s.Closed(cold)
		if cold == id && p.Closing != nil {
			end.Size = HeadIn(&p.Closing.Seal, id).Size
		}
		affected := cold.Number < id.Number || cold == id && p.Head == nil
		return affected && end.Size <= coldSizes.at(cold).get(s) && !s.hasLaterKey(&p.Release, cold)
	})
}

// hasLaterKey reports whether a verified release's key was first listed by an amendment that was decided in a later epoch than a lane's cold start.
func (s State) hasLaterKey(release *wire.Release, cold wire.LaneID) bool {
	epoch, dated := coldEpochs.at(cold).lookup(s)
	for f := range amendments.values(s) {
		if dated && f.Slot.Epoch > epoch {
			known := s.Accord
			for known.AmendmentCount() > f.Slot.Number {
				known = known.Previous()
			}
			return release.Verify(known) != nil
		}
	}
	return false
}

// TidyColdNotes deletes the notes on lanes that have grown since the cold start, and so cannot have lost their ends in it. It gives
// the present date to those that have none. Growth shows nothing during the doubt, in which no tap can cause it.
func (s State) TidyColdNotes(size func(wire.LaneID) uint64) (change kv.Txn) {
	for _, id := range coldSizes.lanes(s) {
		if s.IsOpen(id) && !coldTap(id.Tap).exists(s) && !s.DoubtsItsDisk() && size(id) > coldSizes.at(id).get(s) {
			change.DeletePrefix = append(change.DeletePrefix, coldSizes.at(id).name, coldEpochs.at(id).name)
		} else if !coldEpochs.at(id).exists(s) {
			change.Put = append(change.Put, coldEpochs.at(id).entry(s.coldEpoch()))
		}
	}
	return change
}
