package rules

import (
	"iter"
	"sort"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A release is a tap's signed statement that it let out one frame of output, and is the signed part of a client's
// receipt. It names the frame's record by its lane and index. An honest tap signs a release only after a majority of
// the replicas holds that record. So a release whose record is not in its lane proves that the tap let out text which
// the audit will never see.
//
// If the lane has another record at the release's index, that record is the proof. If the lane is merely too short,
// there is no proof yet, because the lane could still grow. The release is then saved as a complaint, which gets the
// lane fenced and closed (see gaps.go). The seal that closes the lane is the proof.

// A Location says where the seals put one record of a lane.
type Location struct {
	Unopened bool      // the lane was never claimed
	ClosedBy uint64    // the epoch that closed the lane before it reached the record, or 0
	Expired  bool      // the record was in an epoch that is forgotten
	Epoch    uint64    // the epoch that holds the record, or 0
	Head     wire.Head // the lane's head in that epoch, or in the last seal if Epoch is 0
}

// Unsealed reports whether the record, if it exists, is in the open epoch.
func (l *Location) Unsealed() bool {
	return !l.Unopened && l.ClosedBy == 0 && !l.Expired && l.Epoch == 0
}

// Locate finds the epoch that holds the record at an index of a lane. The function seal is [State.Seal], or a cache of
// it.
func (s State) Locate(id wire.LaneID, index uint64, seal func(epoch uint64) *wire.Seal) Location {
	first, last := s.LastForgotten()+1, s.LastSealed()
	if closed, ok := s.Closed(id); ok {
		if index >= closed.Size {
			return Location{ClosedBy: closed.Epoch}
		}
		last = closed.Epoch
		if last < first {
			return Location{Expired: true}
		}
	} else if !s.IsOpen(id) {
		if oldest := seal(first); first > 1 && oldest != nil && id.Number > 0 && oldest.ClosedEarlier(id) {
			return Location{Expired: true} // The lanes on either side of this skipped number are forgotten, and it with them.
		}
		return Location{Unopened: true}
	}
	coversRecord := func(i int) bool { return HeadIn(seal(first+uint64(i)), id).Size > index }
	epoch := first + uint64(sort.Search(int(last+1-first), coversRecord))
	if epoch > last {
		return Location{Head: HeadIn(seal(last), id)}
	}
	e := seal(epoch).Entry(id)
	return Location{Expired: index < e.FromSize, Epoch: epoch, Head: e.Head}
}

// HasEverySeal reports whether the store has each seal that is not forgotten, as [State.Locate] needs. It lacks some for a moment
// after this replica has been away.
func (s State) HasEverySeal() bool {
	return uint64(lengths.count(s)) == s.LastSealed()-s.LastForgotten()
}

// UnopenedLaneExhibit returns an exhibit with the given cause, of a receipt that the same key signed for a lane that was never claimed, or
// nil. Callers then make no more of that kind, because whoever holds the key could invent any number of lanes, and fill the
// replicas' disks with exhibits.
func (s State) UnopenedLaneExhibit(release *wire.Release, cause evidence.Cause) *evidence.Exhibit {
	tap := release.Lane.Tap
	for e := range exhibits.under(cause.String()).under(tap).values(s) {
		if id := (wire.LaneID{Tap: tap, Number: e.Number}); id.Number > 0 && !s.IsClaimed(id) && evidence.SignedWithOneKey(s.Accord, &e.NonInclusion.Release, release, wire.Tap) {
			return e
		}
	}
	return nil
}

// HasClaim reports whether a claim is the one by which this replica judges its key's releases of its lane.
func (s State) HasClaim(claim *wire.LaneClaim) bool {
	held := s.claimByKeyOf(claim.Lane, claim)
	return held != nil && *held == *claim
}

// InDoubt reports whether a proof that a record is missing could also follow from old disks that nobody noticed.
//
// That is so if the ledger lacks the release's tag, since the whole lane may then be lost. If it has the tag, it has the
// very lane that the tap wrote, and can have lost only its end, at a cold start since which the lane has not grown.
// While the lane is kept open, its end may also be on the absent replica alone: see closing.go.
func (s State) InDoubt(p *evidence.NonInclusionProof) bool {
	r := &p.Release
	if s.wasUsedTwice(r.Lane) { // See oldwaits.go.
		return true
	}
	if p.Head == nil && p.Closing == nil && wire.CountSigners(p.Fences) < len(s.Accord.Replicas()) {
		if closed, ok := s.Closed(r.Lane); s.IsOpen(r.Lane) || ok && p.Index() < closed.Size {
			return true
		}
	}
	if !r.Tagged() {
		return s.MayHaveLost(p)
	}
	if claim := s.claimByKeyOf(r.Lane, r); claim == nil || claim.Tag() != r.Tag {
		return true
	}
	if p.Head != nil {
		return false
	}
	var size uint64
	if p.Closing != nil {
		size = HeadIn(&p.Closing.Seal, r.Lane).Size
	}
	if was, noted := coldSizes.at(r.Lane).lookup(s); noted {
		return size <= was
	}
	return size == 0 && s.MayHaveLost(p) // Its claim may have been on only one of the old disks.
}

// LaneExhibit returns the saved exhibit about a lane with the given cause, or nil.
func (s State) LaneExhibit(id wire.LaneID, cause evidence.Cause) *evidence.Exhibit {
	return s.exhibit(laneTopic(cause, id))
}

// DropComplaint returns the change that deletes a lane's complaint.
func DropComplaint(id wire.LaneID) kv.Txn {
	return kv.Txn{DeletePrefix: []string{complaints.at(id).name}}
}

// SaveComplaint returns the change that adds a complaint, unless its lane has one.
func (s State) SaveComplaint(release *wire.Release) kv.Txn {
	if complaints.at(release.Lane).exists(s) {
		return kv.Txn{}
	}
	return put(complaints.at(release.Lane).entry(release))
}

// SavedComplaints yields the complaints that this replica has heard.
func (s State) SavedComplaints() iter.Seq[*wire.Release] { return complaints.values(s) }
