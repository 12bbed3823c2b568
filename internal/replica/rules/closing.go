package rules

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// Closing a lane is final. A majority's reports miss a committed record if two of them were restored together with
// their memory, which they cannot notice. So without every replica's report, a seal keeps a fenced lane in the cut.
// Whatever the absent replica brings back then falls in the next epoch, and the vaults have not pruned it.

// Fences returns the last seal's reports, if that seal kept a lane open although all of them have fenced it.
func (s State) Fences(id wire.LaneID) []wire.HeadReport {
	seal, unfenced := s.Seal(s.LastSealed()), func(r wire.HeadReport) bool { return !r.Held(id).Fenced }
	if seal == nil || !s.IsOpen(id) || slices.ContainsFunc(seal.Reports, unfenced) {
		return nil
	}
	return seal.Reports
}

// endedEarlier reports whether a lane was fenced before the last seal. Not every report in that need say so, since a
// replica that has just returned may have proposed it.
func (s State) endedEarlier(id wire.LaneID) bool {
	fenced := 0
	if seal := s.Seal(s.LastSealed()); seal != nil {
		for _, r := range seal.Reports {
			if r.Held(id).Fenced {
				fenced++
			}
		}
	}
	return fenced >= s.Accord.Overlap()
}

// LanesToKeep returns the fenced lanes of a cut that its seal should not yet close.
//
// A lane waits for at most [evidence.LongestPutOff], and not once ended lanes begin to crowd the seal. Closing a
// tap's last counts as a restart, and waiting must neither hide nor cause a finding of too many. So the lanes that
// ended in this epoch are closed at once if they are over the budget, and older ones only as far as it has room.
func (s State) LanesToKeep(cut Cut) map[wire.LaneID]bool {
	var recent, older []int // the indexes of the fenced lanes
	restarts := map[string]uint32{}
	for i, edge := range cut.Edges {
		switch id := edge.Previous.Lane; {
		case !edge.Fence:
		case s.endedEarlier(id) && s.OpenPolicy().RestartBudget > 0: // With none, even a lane fenced at a seal is over it.
			older = append(older, i)
		default:
			recent = append(recent, i)
			if cut.Heads[i].Size > 0 {
				restarts[id.Tap]++
			}
		}
	}
	ended, budget := len(recent)+len(older), s.OpenPolicy().RestartBudget
	if ended >= wire.CrowdedLanes {
		return nil
	}
	final := len(cut.Reports) == len(s.Accord.Names(wire.Replica)) || ended >= wire.CrowdedLanes/2
	kept, closed := map[wire.LaneID]bool{}, map[string]uint32{}
	for n, i := range slices.Concat(recent, older) {
		id, counts := cut.Edges[i].Previous.Lane, cut.Heads[i].Size > 0
		due := final || s.Now()-s.timeOf(gaps.at(id)) >= evidence.LongestPutOff
		if n < len(recent) {
			due = due || restarts[id.Tap] > budget
		} else if counts && closed[id.Tap] >= max(1, budget) {
			due = false
		}
		due = due && (!s.AwaitsRecords(id.Tap) || ended >= wire.CrowdedLanes/2)
		kept[id] = !due && !cut.Edges[i].Forked
		if counts && !kept[id] {
			closed[id.Tap]++
		}
	}
	return kept
}
