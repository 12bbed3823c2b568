package health

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/proto/vaultpb"
)

// judgeRacks says what the loss of each rack, with its disks, would cost now. It is given the vaults' answers, and the
// nodes with a line for each.
func judgeRacks(rings *shard.Rings, answers map[string]*vaultpb.StatusReply, nodes []wire.Node, lines []Line) Line {
	line, racksByCost := Line{Name: "racks", State: OK}, map[string][]string{}
	racks := map[string]bool{}
	for _, n := range nodes {
		racks[n.Rack] = true
	}
	delete(racks, "")
	needed := neededRacks(rings, answers)
	for _, rack := range slices.Sorted(maps.Keys(racks)) {
		left := slices.DeleteFunc(slices.Clone(rings.Vaults()), func(name string) bool {
			return answers[name] == nil || answers[name].NearlyFull || rings.Racks()[name] == rack
		})
		var cost string
		if slices.Contains(needed, rack) {
			line.State, cost = Degraded, "could make stored data unreadable"
		} else if !canConfirm(rings, left) {
			line.State, cost = Degraded, "would stop every link"
		} else if taps := tapsNeeding(rack, nodes, lines); len(taps) > 0 {
			cost = "would leave no gateway for " + strings.Join(taps, ", ")
		} else {
			continue
		}
		racksByCost[cost] = append(racksByCost[cost], rack)
	}
	var said []string
	for _, cost := range slices.Sorted(maps.Keys(racksByCost)) {
		said = append(said, fmt.Sprintf("the loss of rack %s %s", strings.Join(racksByCost[cost], " or "), cost))
	}
	full := slices.DeleteFunc(slices.Clone(rings.Vaults()), func(name string) bool { return !answers[name].GetNearlyFull() })
	if len(full) > 0 && line.State == Degraded {
		said = append(said, "these are nearly full: "+strings.Join(full, ", "))
	}
	line.Detail = strings.Join(said, "; ")
	if line.State == Degraded {
		line.Advice = "start the vaults that are down, and let them become ready; " +
			"data from before the racks last changed stays where it is, until it is pruned"
	} else if len(said) > 0 {
		line.Advice = "give each tap running gateways in two racks"
	} else {
		line.Detail = fmt.Sprintf("the vaults and gateways can bear the loss of any one of their %d racks", len(racks))
	}
	return line
}

// neededRacks returns those that the stored data cannot spare. It has the two sources that [dataMargin] has.
func neededRacks(rings *shard.Rings, answers map[string]*vaultpb.StatusReply) (needed []string) {
	holds := func(name string) bool { return answers[name].GetCaughtUp() }
	for first, name := range rings.Vaults() {
		p := shard.Placement{Ring: rings.Current(), First: uint32(first)}
		needed = append(needed, rings.Racks().Needed(rings.Shape(p), rings.Homes(p, rings.Shape(p)), holds)...)
		if holds(name) {
			needed = append(needed, answers[name].NeededRacks...)
		}
	}
	return needed
}

// tapsNeeding returns the taps whose running gateways are all in one rack.
func tapsNeeding(rack string, nodes []wire.Node, lines []Line) (taps []string) {
	for _, tap := range nodes {
		racks := map[string]bool{}
		for i, n := range nodes {
			if lines[i].State != Down && slices.Contains(tap.Gateways, n.Name) {
				racks[n.Rack] = true
			}
		}
		if len(racks) == 1 && racks[rack] {
			taps = append(taps, tap.Name)
		}
	}
	return taps
}
