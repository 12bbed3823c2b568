package replica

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
		{"close a lane that is not fenced", "seal.go", "		was, id := edge.Previous, edge.Previous.Lane\n", "was, id := edge.Previous, edge.Previous.Lane\nedge.Fence = id.Number < b.latestLane(id.Tap) || edge.Fence\n"},
		{"never close a lane", "seal.go", `Fence: b.has(laneKey("gap", id))`, "Fence: false"},
		{"leave a closed lane open", "seal.go", `t.DeletePrefix = append(t.DeletePrefix, laneKey("open", id))`, ""},
		{"cosign only the last seal", "seal.go", "epoch := from + 1; epoch <=", "epoch := max(from+1, b.sealed()); epoch <="},
		{"open a gap after the close", "gaps.go", `t.Present = []string{laneKey("open", head.Lane)}`, ""},
		{"fence too soon", "gaps.go", "b.now()-silences[i])", "b.now()-2*silences[i])"},
		{"fence no superseded lane", "gaps.go", "id.Number < b.latestLane(id.Tap) || ", ""},
		{"forget a gap before its finding", "gaps.go", "case concealed || b.found(id, audit.TapReturned) ||", "case concealed || ended ||"},
		{"tick on a stale time", "clock.go", "return b.thisTick(kv.Txn{Put:", "return (kv.Txn{Put:"},
	} {
		t.Run(p.name, func(t *testing.T) {
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}
