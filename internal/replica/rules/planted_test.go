package rules_test

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/internal/longtest"
)

// TestTheSimulationCatchesPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that random schedules alone notice.
func TestTheSimulationCatchesPlantedFaults(t *testing.T) {
	longtest.Only(t)
	for _, p := range []struct{ name, file, right, wrong string }{
		{"write a rival seal", "seal.go", "	return t, nil\n", "t.Put, t.Create = t.Create, nil\nreturn t, nil\n"},
		{"close a lane that is not fenced", "seal.go", "		from, id := edge.Previous, edge.Previous.Lane\n", "from, id := edge.Previous, edge.Previous.Lane\nedge.Fence = id.Number < s.LatestLane(id.Tap) || edge.Fence\n"},
		{"never close a lane", "seal.go", "Fence: s.HasGap(id)", "Fence: false"},
		{"leave a closed lane open", "seal.go", "t.DeletePrefix = append(t.DeletePrefix, openLanes.at(id).name)", ""},
		{"cosign only the last seal", "seal.go", "epoch := done + 1; epoch <=", "epoch := max(done+1, s.LastSealed()); epoch <="},
		{"open a gap after the close", "gaps.go", "t.Present = []string{openLanes.at(head.Lane).name}", ""},
		{"fence too soon", "gaps.go", "s.Now()-silences[i])", "s.Now()-2*silences[i])"},
		{"fence no superseded lane", "gaps.go", "superseded := id.Number < s.LatestLane(id.Tap)", "superseded := false"},
		{"forget a gap before its finding", "gaps.go", "concealed || s.HasFinding(id, audit.TapReturned) ||", "concealed || ended ||"},
		{"tick on a stale time", "clock.go", "return s.duringThisTick(put(", "return (put("},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}
