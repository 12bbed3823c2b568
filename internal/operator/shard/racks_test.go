package shard

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// inRacks returns vaults that are listed rack by rack.
func inRacks(sizes ...int) (vaults []string, racks Racks) {
	racks = Racks{}
	for rack, size := range sizes {
		for i := range size {
			name := fmt.Sprint(rack, "-", i)
			vaults, racks[name] = append(vaults, name), fmt.Sprint(rack)
		}
	}
	return vaults, racks
}

func TestEveryQuorumBearsTheLossOfAnyRackHoweverVaultsAreReplaced(t *testing.T) {
	layouts := [][]int{{3, 3, 3}, {6, 6, 6}, {4, 3, 3}, {3, 12, 3}, {3, 2, 2, 2}, {7, 3, 1, 1, 1}, {3, 3, 3, 3}}
	for seed, sizes := range layouts {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		vaults, racks := inRacks(sizes...)
		rings := new(Rings).Next(vaults, racks)
		for i := range 8 { // The first of two new vaults may be in a rack that has no room.
			at, extra, heir := random.IntN(len(vaults)), fmt.Sprint("extra", i), fmt.Sprint("heir", i)
			racks[extra], racks[heir] = fmt.Sprint(random.IntN(len(sizes))), racks[vaults[at]]
			delete(racks, vaults[at])
			vaults = append(slices.Delete(vaults, at, at+1), extra, heir)
			rings = rings.Next(vaults, racks)
		}
		for p := range rings.Placements() {
			for answering := 5; answering <= Widest; answering++ {
				shape, shards := rings.Codes(p.Ring).On(answering), map[string]int{}
				homes := slices.Compact(slices.Sorted(slices.Values(rings.Homes(p, shape))))
				for _, home := range homes {
					shards[racks[home]]++
				}
				left := shape.Quorum() - slices.Max(slices.Collect(maps.Values(shards)))
				if len(homes) != Widest || shards[""] > 0 || left < shape.Data || shape.Quorum() > answering {
					t.Fatalf("from %v, with %d answering, a stripe of %v goes to %v", sizes, answering, shape, homes)
				}
			}
		}
	}
}

func TestTheVaultsOfEqualRacksShareTheLoadEqually(t *testing.T) {
	for _, sizes := range [][]int{{6, 6, 6}, {5, 5, 5, 5}} {
		rings, load := new(Rings).Next(inRacks(sizes...)), map[string]int{}
		for p := range rings.Placements() {
			for _, home := range rings.Homes(p, rings.Shape(p)) {
				load[home]++
			}
		}
		if slices.Max(slices.Collect(maps.Values(load))) != Widest {
			t.Errorf("racks of %v get %v", sizes, load)
		}
	}
}
