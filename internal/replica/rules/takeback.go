package rules

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A tap keeps its records until they are sealed, and sends them again to a replica that lacks them. After a cold start
// only the tap can tell whether any are missing, so no seal closes one of its lanes until it has been heard. A tap that
// stays away is given up after [evidence.LongestPutOff], but not while no epoch is sealed.

// coldTap returns the key of a tap's wait. It ends in a slash, so that it is no prefix of another tap's.
func coldTap(tap string) key[time.Duration] { return coldTaps.under(tap).named("") }

// tapsInService includes those that are retired only from a later epoch.
func (s State) tapsInService() []string {
	return s.Accord.Directory().NamesSince(wire.Tap, s.LastSealed()+1)
}

// awaitRecords returns the notes that begin the wait. Another cold start does not prolong one.
func (s State) awaitRecords() (notes []kv.Entry) {
	for _, tap := range s.tapsInService() {
		if s.HasReminded(tap) && !coldTap(tap).exists(s) {
			notes = append(notes, s.stamp(coldTap(tap)))
		}
	}
	return notes
}

// AwaitRecordsOf returns the change that begins the wait for one tap.
func (s State) AwaitRecordsOf(tap string) kv.Txn { return put(s.stamp(coldTap(tap))) }

// AwaitsRecords reports whether a tap may have records that the replicas have lost, and has yet to say.
func (s State) AwaitsRecords(tap string) bool {
	since := coldTap(tap)
	patient := s.DoubtsItsDisk() || s.Now()-s.timeOf(since) < evidence.LongestPutOff
	return since.exists(s) && patient && slices.Contains(s.tapsInService(), tap)
}

// NoteTakenBack returns the change that ends the wait for a tap. Records that it has sent again are no sign that a
// lane's end is whole, since a power cut may have cost the tap its last ones. So they count as there at the cold start.
func (s State) NoteTakenBack(tap string, size func(wire.LaneID) uint64) (change kv.Txn) {
	if !coldTaps.under(tap).any(s) {
		return change
	}
	change.DeletePrefix = []string{coldTaps.under(tap).name}
	for _, id := range s.OpenLanes() {
		if id.Tap == tap {
			change.Put = append(change.Put, coldSizes.at(id).entry(max(size(id), coldSizes.at(id).get(s))))
		}
	}
	return change
}

// SizeToTakeBack returns how far this replica takes a lane's records from a tap that has signed so many, and knows so
// many to be committed.
//
// Without a cold start, a fenced lane takes none unless a seal has kept it open. Otherwise a tap could wait for a
// complaint before it recorded an answer.
func (s State) SizeToTakeBack(claim *wire.LaneClaim, committed, signed uint64) uint64 {
	switch id := claim.Lane; {
	case !s.IsOpen(id) || !s.HasClaim(claim) || s.HasExhibit(id, evidence.LaneForked):
		return 0
	case s.AwaitsRecords(id.Tap) || s.endedEarlier(id): // A tap that has crashed does not know of its last commits.
		return signed
	case s.HasGap(id) || complaints.at(id).exists(s):
		return 0
	}
	return min(committed, signed)
}
