package vault

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/test/support/longtest"
)

// TestTheSimulationCatchesPlantedFaults breaks one rule at a time, in a copy of the source,
// and requires that random schedules alone notice.
func TestTheSimulationCatchesPlantedFaults(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong string }{
		{"take the index from the current ring", "repair/planner.go", "rings.Homes(header.Placement, header.Shape), p.self)",
			"rings.Homes(shard.Placement{Ring: rings.Current(), First: e.Header.Placement.First}, header.Shape), p.self)"},
		{"give a retired vault's shard to one that has a shard", "../shard/placement.go", "return !slices.Contains(homes, name)", "return true"},
		{"give it to nobody", "../shard/placement.go", "if successor >= 0 {", "if successor < -1 {"},
		{"forget the placement in the index", "store/index.go", "Ring: s.Placement.Ring, First", "First"},
		{"keep the cursors when the ring changes", "repair/planner.go", "errComparing\n\t\tp.resetCursors()", "errComparing\n\t\tif p.cursors == nil {\np.resetCursors()\n}"},
		{"overlook a loss on the disk", "repair/planner.go", " && c.Losses == other.Losses", ""},
		{"trust a cursor from a peer's earlier start", "local.go", "cursor.GetRunId() == runID", "cursor != nil"},
		{"list for a peer by another ring than its own", "repair/planner.go", " || request.Ring != rings.Current()", ""},
		{"never try again", "repair/planner.go", "retry || p.prunable(item)", "p.prunable(item)"},
		{"be ready without hearing enough peers", "repair/planner.go", "if !p.heardEnough() {", "if false {"},
		{"be ready while shards wait for a peer", "repair/batch.go", "!item.waiting && item.missing == 0", "item.missing == 0"},
		{"believe a round for ever", "repair/state.go", "now.Sub(s.caughtUpAt) > MaxLag", "false"},
		{"count a peer that has not caught up", "repair/planner.go", "= page.CaughtUp && page.Ring", "= page.Ring"},
		{"take an absent vault's shard for lost", "repair/batch.go", "distinct(stripe)+absent", "distinct(stripe)+0*absent"},
		{"take a torn write for lost", "repair/batch.go", "if confirmed || !item.exact && possible+b.refilling >= item.header.Shape.LeastQuorum() {", "if true {"},
		{"take pruned data for lost", "repair/planner.go", "limit <= p.peerWatermarks[segment.Stream.Conn.Lane] || ", ""},
		{"believe a peer that has not read the seals", "repair/planner.go", "item.missing > 0 && informed", "item.missing > 0 && (informed || true)"},
		{"never report a loss", "repair/planner.go", "item.lost = item.missing", "item.lost = 0"},
		{"prune a segment that a draw needs", "store/span.go", "case s.limit <= oldest:", "case s.limit <= oldest+2:"},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, p.file, p.right, p.wrong, fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheSimulationCatchesPlantedFaultsInSharing does the same for the three rules of shared text, and for alarms.
func TestTheSimulationCatchesPlantedFaultsInSharing(t *testing.T) {
	for _, p := range []struct{ name, file, right, wrong string }{
		{"1 accept a recipe without its sources", "local.go", "!l.store.Holds(segments)", "len(segments) < 0"},
		{"2 raise the floor above a recipe", "store/floor.go", "if len(span.needs) == 0", "if true"},
		{"2 ignore a recipe below the floor", "store/floor.go", "if h.Needs < l.born {", "if false {"},
		{"3 overlook a fall of the floor", "repair/planner.go", " && c.Falls == other.Falls", ""},
		{"3 rebuild no expired source", "repair/planner.go", "|| p.belowFloor(h.Born))", "|| true)"},
		{"list no expired source", "store/inventory.go", "shared && s.floor.keeps(births{h.Born, h.Born})", "false"},
		{"take a pruned pack for lost", "repair/planner.go", "h.Born < p.pages[home].GetSwept() || ", ""},
		{"take an end mark for its pack", "store/inventory.go", " || !blocks.has(block)", " || len(blocks) < 0"},
		{"believe a refused recipe", "repair/sources.go", "return e.End != 0 ||", "return true ||"},
		{"read no recipe", "sources.go", "if !open {", "if !open || true {"},
		{"never free a pack", "store/prune.go", " && s.floor.keeps(births{span.firstBorn, span.born})", ""},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, p.file, p.right, p.wrong, "-shared", fmt.Sprint("-schedules=", longSchedules))
		})
	}
}

// TestTheSimulationCatchesPlantedFaultsInHedging does the same for the rules of twins.
func TestTheSimulationCatchesPlantedFaultsInHedging(t *testing.T) {
	for _, p := range []struct{ name, right, wrong string }{
		{"begin the twin after the late block", "start = t.Confirmed()", "start = min(t.Confirmed()+1, t.next)"},
		{"confirm a block before the earlier ones", "s.ahead = append(s.ahead, block)", "s.confirmed = max(s.confirmed, block+1)"},
		{"mark a side for what the other confirmed", "s.confirmed == t.next", "t.Confirmed() == t.next"},
		{"write the twin in the original's stream", "Kind: t.Kind | twinKind", "Kind: t.Kind"},
	} {
		t.Run(p.name, func(t *testing.T) {
			t.Parallel()
			longtest.WantCaught(t, "../shard/twin.go", p.right, p.wrong, "-hedged", "-schedules=16")
		})
	}
}
