package vault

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
		{"take the index from the current ring", "repair/planner.go", "rings.Homes(header.Placement, header.Shape), p.self)",
			"rings.Homes(shard.Placement{Ring: rings.Current(), First: h.First}, header.Shape), p.self)"},
		{"give a retired vault's shard to one that has a shard", "../shard/placement.go", "return !slices.Contains(homes, name)", "return true"},
		{"give it to nobody", "../shard/placement.go", "if heir >= 0 {", "if heir < -1 {"},
		{"forget the placement in the index", "store/index.go", "Ring: s.Placement.Ring, First", "First"},
		{"keep the cursors when the ring changes", "repair/planner.go", "errComparing\n\t\tp.startOver()", "errComparing\n\t\tif p.cursors == nil {\np.startOver()\n}"},
		{"overlook a loss on the disk", "repair/planner.go", " && c.Losses == other.Losses", ""},
		{"trust a cursor from a peer's earlier start", "holdings.go", "cursor.GetRunId() == life", "cursor != nil"},
		{"never try again", "repair/planner.go", "retry || p.dead(d)", "p.dead(d)"},
		{"be ready without hearing enough peers", "repair/planner.go", "if !p.heardEnough() {", "if false {"},
		{"be ready while shards wait for a peer", "repair/batch.go", "!d.waiting && d.missing == 0", "d.missing == 0"},
		{"believe a round for ever", "repair/state.go", "now.Sub(s.complete) > MaxLag", "false"},
		{"count a peer that has not caught up", "repair/planner.go", "= page.CaughtUp && page.Ring", "= page.Ring"},
		{"take an absent vault's shard for lost", "repair/batch.go", "distinct(stripe) + absent", "distinct(stripe) + 0*absent"},
		{"take a torn write for lost", "repair/batch.go", "if d.end != 0 || possible+b.refilling >= d.header.Shape.Quorum() {", "if true {"},
		{"take pruned data for lost", "repair/planner.go", "limit <= p.pruned[segment.Stream.Conn.Lane] || ", ""},
		{"believe a peer that has not read the seals", "repair/planner.go", "d.missing > 0 && informed", "d.missing > 0 && (informed || true)"},
		{"never report a loss", "repair/planner.go", "d.lost = d.missing", "d.lost = 0"},
		{"prune a segment that a draw needs", "store/span.go", "case s.limit <= oldest:", "case s.limit <= oldest+2:"},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}
