package shard

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAShardKeepsItsHomeUntilThatVaultIsRetired(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, size := range []int{2, 5, 9, 12, 27} {
		var vaults []string
		for i := range size {
			vaults = append(vaults, fmt.Sprint("vault-", i))
		}
		before := new(Rings).Next(vaults, nil)
		for amendment := range 30 {
			added, grow := fmt.Sprint("new-", amendment), random.IntN(3) == 0
			if !grow {
				at := random.IntN(len(vaults))
				vaults = slices.Delete(vaults, at, at+1)
			}
			if grow || len(vaults) < Widest || random.IntN(2) == 0 {
				vaults = slices.Insert(vaults, random.IntN(len(vaults)+1), added)
			}
			after := before.Next(vaults, nil)
			for p := range before.Placements() {
				was, is := before.Homes(p, before.Shape(p)), after.Homes(p, after.Shape(p))
				for i, home := range is {
					stayed := slices.Contains(vaults, was[i])
					replaced := !stayed && slices.Contains(vaults, added)
					if !slices.Contains(vaults, home) || slices.Index(is, home) != i || stayed && home != was[i] || replaced && home != added {
						t.Fatalf("on the ring %v, the homes %v became %v", vaults, was, is)
					}
				}
			}
			before = after
		}
	}
}

func TestAPlacementThatIsNotKnownHasNoHomes(t *testing.T) {
	rings := new(Rings).Next([]string{"a", "b", "c"}, nil)
	if rings.Next([]string{"a", "b", "c"}, nil).Current() != 0 {
		t.Error("an amendment that left the vaults alone began a ring")
	}
	for p, shape := range map[Placement]Shape{{Ring: 1}: ShapeFor(3), {First: 3}: ShapeFor(3), {}: ShapeFor(4)} {
		if homes := rings.Homes(p, shape); homes != nil {
			t.Errorf("%+v with %+v has the homes %v", p, shape, homes)
		}
	}
}
