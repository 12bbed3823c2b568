package rules

import (
	"cmp"
	"iter"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// This file says which lanes there are. A tap's lanes have consecutive numbers, but for skips to a dated number
// (see [wire.LaneID.IsDated]). A skipped number can still get a claim, from a replica that was absent, until a seal has a later lane.

// LatestLane returns the number of a tap's latest lane, or 0 if it has never claimed one.
func (s State) LatestLane(tap string) uint64 { return laneClaims.under(tap).lastNumber(s) }

// LaneClaim returns the first claim to a lane, or nil.
func (s State) LaneClaim(id wire.LaneID) *wire.LaneClaim { return laneClaims.at(id).get(s) }

// IsClaimed reports whether there is one.
func (s State) IsClaimed(id wire.LaneID) bool { return laneClaims.at(id).exists(s) }

// MayBeClaimed reports whether the store has the claim that one to a lane must follow.
func (s State) MayBeClaimed(id wire.LaneID) bool {
	return id.Number <= 1 || id.IsDated() || s.IsClaimed(wire.LaneID{Tap: id.Tap, Number: id.Number - 1})
}

// lanesAfter yields, in order, the lanes that a tap has claimed with a higher number than the given one's.
func (s State) lanesAfter(id wire.LaneID) iter.Seq[wire.LaneID] {
	return func(yield func(wire.LaneID) bool) {
		claims := laneClaims.under(id.Tap)
		for e := range s.View.Range(claims.name, laneClaims.at(id).name) {
			if n := claims.numberIn(e.Key); n > id.Number && !yield(wire.LaneID{Tap: id.Tap, Number: n}) {
				return
			}
		}
	}
}

// LastLanes returns, in order, at most n of a tap's lanes, up to the given one.
func (s State) LastLanes(upTo wire.LaneID, n int) []wire.LaneID {
	ids := slices.DeleteFunc(slices.Collect(s.lanesAfter(wire.LaneID{Tap: upTo.Tap})), func(id wire.LaneID) bool { return id.Number > upTo.Number })
	return ids[max(0, len(ids)-n):]
}

// isSuperseded reports whether a lane's tap has claimed a later one.
func (s State) isSuperseded(id wire.LaneID) bool { return id.Number < s.LatestLane(id.Tap) }

// lastSeal returns an empty one if there is none.
func (s State) lastSeal() *wire.Seal { return cmp.Or(s.Seal(s.LastSealed()), new(wire.Seal)) }

// OpenLanes returns the lanes that have been claimed and that no seal has closed or skipped, in order.
func (s State) OpenLanes() (ids []wire.LaneID) {
	last := s.lastSeal()
	for _, e := range last.Cut {
		if !e.Closed {
			ids = append(ids, e.Head.Lane)
		}
	}
	for _, tap := range s.Accord.Directory().NamesSince(wire.Tap, 0) {
		ids = slices.AppendSeq(ids, s.lanesAfter(wire.LaneID{Tap: tap, Number: last.LatestLane(tap)}))
	}
	slices.SortFunc(ids, wire.LaneID.Compare)
	return ids
}

// IsOpen reports whether a lane is one of those.
func (s State) IsOpen(id wire.LaneID) bool {
	return s.IsClaimed(id) && !closedLanes.at(id).exists(s) && !s.lastSeal().ClosedEarlier(id)
}

// IsSkipped reports whether a seal has passed over a lane's number.
func (s State) IsSkipped(id wire.LaneID) bool {
	_, closed := s.Closed(id)
	return id.Number > 0 && !closed && s.lastSeal().ClosedEarlier(id) && s.HasEverySeal()
}

// Closed returns where a lane ended, if a seal has closed it.
//
// If that seal and its epoch's facts are lost, the lane ends in epoch 0, and beyond every record. Its receipts have
// then expired, and none is missing.
func (s State) Closed(id wire.LaneID) (ClosedLane, bool) {
	closed, ok := closedLanes.at(id).lookup(s)
	if !ok && passedKey.exists(s) && s.IsClaimed(id) && s.lastSeal().ClosedEarlier(id) {
		return ClosedLane{Lane: id, Size: math.MaxUint64}, true
	}
	return closed, ok
}
