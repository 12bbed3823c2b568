package rules

import (
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A gap is a period in which a link's tap is not recording. It runs from when a majority of the replicas last heard
// from the tap on one lane, until the tap opens its next lane. The tap may have crashed, or the operator may have
// served customers without it. The checkers' probes, which are requests sent as an ordinary client, help to tell
// which. A gap has these stages:
//
//  1. The lane falls silent. Replicas notice that with [State.UpdateLastHeard].
//  2. Each replica has a majority fence the lane, and notes the gap with [State.OpenGap].
//  3. The next seal closes the lane, unless a replica is absent (closing.go).
//  4. Once two replicas have measured the gap (observer.go), [State.ClearGaps] deletes it.
//
// A link that an amendment has retired has no gaps from the stated epoch on. Its last lane is still fenced and closed in this way.
//
// To fence a lane is to have a majority refuse any more of its records.
const (
	// silentAfter is how long a lane must go unheard to count as silent. An idle tap sends four heartbeats in that
	// time.
	silentAfter = time.Second
	// probeWait is how long a gap that has ended waits for probes that were still under way.
	probeWait = 2 * time.Second
)

// HasGap reports whether a lane is fenced, and the gap after it is not yet finished with.
func (s State) HasGap(id wire.LaneID) bool { return gaps.at(id).exists(s) }

// isRetired reports whether an amendment has retired a tap, from the open epoch or an earlier one.
func (s State) isRetired(tap string) bool { return evidence.RetiredBy(s.Accord, tap, s.LastSealed()+1) }

// LastHeard holds the ledger time at which a majority last heard each live lane. Each replica keeps its own, in memory.
type LastHeard map[wire.LaneID]time.Duration

// UpdateLastHeard returns a replacement for before, which is its own previous result. silences[i] is a real time for
// which some majority of the replicas has heard nothing on the lane ids[i].
//
// Replicas that were paused wake up to a long silence that is not the tap's fault. So a lane's time never moves back,
// and a lane that is missing from before counts as heard at most silentAfter ago. The rest of a silence must pass in
// ledger time, while the replicas are listening.
func (s State) UpdateLastHeard(before LastHeard, ids []wire.LaneID, silences []time.Duration) LastHeard {
	after := make(LastHeard, len(ids))
	for i, id := range ids {
		heard, known := before[id]
		if !known {
			heard = s.Now() - silentAfter
		}
		after[id] = max(0, heard, s.Now()-silences[i])
	}
	return after
}

// isSilent reports whether a live lane may be at the start of a gap.
func (s State) isSilent(heard LastHeard, id wire.LaneID) bool {
	at, ok := heard[id]
	return ok && s.Now()-at >= silentAfter
}

// IsRecording reports whether a tap's latest lane is live, and not silent.
func (s State) IsRecording(heard LastHeard, tap string) bool {
	at, ok := heard[wire.LaneID{Tap: tap, Number: s.LatestLane(tap)}]
	return ok && !s.TimeIsOld && s.Now()-at < silentAfter
}

// LanesToFence returns the live lanes that should end. A lane should end if its tap has opened a later lane, if it has
// been silent for the policy's Silence, or if the tap has lied about it. A tap has lied if it signed two histories of
// the lane, or a release whose record the lane lacks (see receipts.go).
func (s State) LanesToFence(heard LastHeard) (edges []Edge) {
	previous, limit := s.Seal(s.LastSealed()), s.OpenPolicy().Silence.Duration
	for _, id := range slices.SortedFunc(maps.Keys(heard), wire.LaneID.Compare) {
		timedOut := s.Now()-heard[id] >= limit
		complaint := complaints.at(id).get(s)
		if s.isSuperseded(id) || timedOut || complaint != nil || s.MustEnd(id) {
			edges = append(edges, Edge{Previous: HeadIn(previous, id), Fence: true, Lacks: complaint})
		}
	}
	return edges
}

// OpenGap notes the gap after a fenced lane, which tells this replica's next seal to close the lane. heard is the ledger time at
// which the gap began.
func (s State) OpenGap(id wire.LaneID, heard time.Duration) kv.Txn {
	if !s.IsOpen(id) || s.HasGap(id) {
		return kv.Txn{}
	}
	return put(gaps.at(id).entry(heard))
}

// isFinished reports whether a seal has closed a gap's lane, the tap is back or retired, and no better finding can come.
func (s State) isFinished(id wire.LaneID) bool {
	silent := s.isFound(laneTopic(evidence.TapSilent, id))
	final := s.isConcealed(id) || s.isFound(laneTopic(evidence.TapReturned, id)) || silent && s.sightings(id) > 0
	if !s.isSuperseded(id) {
		final = s.isRetired(id.Tap) && (final || !silent || s.isFound(laneTopic(evidence.TapRetired, id)))
	}
	_, closed := s.Closed(id)
	return final && closed
}

// ClearGaps deletes the gaps that are finished. Until then a gap stays, so that a replica which restarts still measures it.
func (s State) ClearGaps() (change kv.Txn) {
	for _, id := range gaps.lanes(s) {
		if s.isFinished(id) {
			change.DeletePrefix = append(change.DeletePrefix, gaps.at(id).name)
		}
	}
	return change
}

// A Link is what the replicas know of one tap at present.
type Link struct {
	Tap     string
	Lane    uint64        // the tap's latest lane, or 0 if it has never opened one
	Gap     bool          // a majority does not hear the tap
	Silence time.Duration // for how long, in ledger time
}

// Links returns the state of every tap that should be recording. Until a link's first epoch, anything may be at its
// address.
func (s State) Links(heard LastHeard) (links []Link) {
	lastHeard := map[string]time.Duration{} // on any live lane, since a claim alone does not end the one before
	for id, at := range heard {
		if s.IsOpen(id) && !s.HasGap(id) && s.isSuperseded(id) {
			lastHeard[id.Tap] = max(lastHeard[id.Tap], at)
		}
	}
	for _, tap := range s.Accord.Directory().NamesSince(wire.Tap, s.LastSealed()+1) {
		if _, begun := s.Accord.InForce(s.LastSealed() + 1).Node(tap); !begun {
			continue
		}
		id := wire.LaneID{Tap: tap, Number: s.LatestLane(tap)}
		link := Link{Tap: tap, Lane: id.Number}
		if s.HasGap(id) {
			link.Gap, link.Silence = true, s.Now()-s.timeOf(gaps.at(id))
		} else if s.isSilent(heard, id) {
			link.Gap, link.Silence = true, s.Now()-heard[id]
		}
		if at, ok := lastHeard[tap]; ok && s.Now()-at < silentAfter {
			link.Gap, link.Silence = false, 0
		} else if ok {
			link.Silence = min(link.Silence, s.Now()-at)
		}
		links = append(links, link)
	}
	return links
}
