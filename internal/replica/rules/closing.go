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
// Without every replica's report, a lane waits until its tap is back, and has had an epoch in which to send the records
// again. The tap may have lost them too, so the lane also waits for [evidence.LongestPutOff], unless ended lanes begin
// to crowd the seal.
func (s State) LanesToKeep(cut Cut) map[wire.LaneID]bool {
	ended := slices.DeleteFunc(slices.Clone(cut.Edges), func(e Edge) bool { return !e.Fence })
	if len(ended) >= wire.CrowdedLanes {
		return nil
	}
	reported, crowded := len(cut.Reports) == len(s.Accord.Replicas()), len(ended) >= wire.CrowdedLanes/2
	kept := map[wire.LaneID]bool{}
	for _, edge := range ended {
		id := edge.Previous.Lane
		resent := s.isSuperseded(id) && s.endedEarlier(id) || !slices.Contains(s.tapsInService(), id.Tap)
		waited := crowded || s.Now()-s.timeOf(gaps.at(id)) >= evidence.LongestPutOff
		forbidden := s.OpenPolicy().RestartBudget == 0 && id.Number == s.LatestLane(id.Tap) // Only closing it gives the finding.
		due := (reported || forbidden || resent && waited) && (crowded || !s.AwaitsRecords(id.Tap))
		kept[id] = !due && !edge.Forked
	}
	return kept
}
