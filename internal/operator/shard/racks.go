package shard

import (
	"cmp"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// This file has the rules by which stored data bears the loss of a rack, which is any group of machines that can fail
// together. Where the accord names racks, two things hold of every write:
//
//  1. No rack is home to more than three shards of its stripe.
//  2. It is confirmed only once three more shards are on disk than are needed to read it.
//
// codes.go has the codes that meet the second rule.

// Racks gives the rack of each vault. It is empty if the accord names none.
type Racks map[string]string

// RacksOf returns the racks of the vaults in an accord's latest terms.
func RacksOf(a *wire.Accord) Racks {
	racks := Racks{}
	for _, n := range a.Directory().StayingNodes() {
		if n.Role == wire.Vault && n.Rack != "" {
			racks[n.Name] = n.Rack
		}
	}
	return racks
}

// hasRoom reports whether a vault's rack may take one more shard of a stripe that has the given homes.
func (r Racks) hasRoom(homes []string, vault string) bool {
	taken := 0
	for _, home := range homes {
		if r[home] == r[vault] {
			taken++
		}
	}
	return len(r) == 0 || taken < wire.RackShards
}

// spread returns the homes of a stripe for each [Placement.First]. It spaces each rack's vaults evenly around the ring,
// so that they share its load however the accord lists them. Each stripe then goes round from its first vault, and
// passes over those whose racks have no room.
func (r Racks) spread(vaults []string) [][]string {
	sizes, place := map[string]int{}, map[string]int{}
	for _, name := range vaults {
		place[name] = 2*sizes[r[name]] + 1
		sizes[r[name]]++
	}
	order := slices.SortedStableFunc(slices.Values(vaults), func(a, b string) int {
		return cmp.Or(cmp.Compare(place[a]*sizes[r[b]], place[b]*sizes[r[a]]), cmp.Compare(r[a], r[b]))
	})
	ring := make([][]string, len(order))
	for first := range ring {
		for i := 0; i < len(order) && len(ring[first]) < Widest; i++ {
			if name := order[(first+i)%len(order)]; r.hasRoom(ring[first], name) {
				ring[first] = append(ring[first], name)
			}
		}
	}
	return ring
}

// Needed returns the racks without any one of which a stripe could not be read. It is otherwise like [Shape.Margin].
func (r Racks) Needed(s Shape, homes []string, holds func(vault string) bool) (needed []string) {
	for _, home := range homes {
		elsewhere := func(name string) bool { return r[name] != r[home] && holds(name) }
		if r[home] != "" && !slices.Contains(needed, r[home]) && s.Margin(homes, elsewhere) < 0 {
			needed = append(needed, r[home])
		}
	}
	return needed
}
