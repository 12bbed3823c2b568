package wire

import (
	"fmt"
	"slices"
)

// RackShards is the most shards of one stripe that go to the vaults of one rack.
const RackShards = 3

// HasRacks reports whether the latest terms put the vaults in racks.
func (a *Accord) HasRacks() bool {
	return slices.ContainsFunc(a.terms.Nodes, func(n Node) bool { return n.Rack != "" })
}

// checkRacks refuses racks over which no stripe could be spread.
func (a *Accord) checkRacks() error {
	vaults, places, racked := map[string]int{}, 0, a.HasRacks()
	for _, n := range a.terms.Nodes {
		switch {
		case n.Rack != "" && !(n.Role.Inside() && validName.MatchString("r"+n.Rack)):
			return fmt.Errorf("%s cannot be in the rack %q: only vaults and gateways have one, "+
				"named in lower-case letters, digits, dots and dashes", n.Name, n.Rack)
		case n.Role == Vault && n.Rack == "" && racked:
			return fmt.Errorf("%s has no rack: if any node has one, every vault must", n.Name)
		case n.Role == Vault:
			vaults[n.Rack]++
		}
	}
	for _, n := range vaults {
		places += min(n, RackShards)
	}
	if racked && places < WidestStripe {
		return fmt.Errorf("these vaults could not bear the loss of a rack: that takes %d, counting at most %d "+
			"in each rack, and they count as %d: add vaults or racks", WidestStripe, RackShards, places)
	}
	return nil
}
