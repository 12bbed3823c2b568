package retention

import (
	"slices"
	"testing"
	"time"
)

const moves = 18_000

// tallyMoves counts how often each of 18 positions is chosen.
func tallyMoves(choose func() int) []int {
	chosen := make([]int, 18)
	for range moves {
		chosen[choose()%len(chosen)]++
	}
	return chosen
}

func TestAGatewayAvoidsSlowVaultsButNotSlightlySlowerOnes(t *testing.T) {
	r := newFakeRing(t, 18).ring.Load()
	withBoth := func(slowMicros uint32) (share float64) {
		for _, v := range r.vaults {
			v.delayMicros.Store(4000)
		}
		r.vaults[10].delayMicros.Store(slowMicros)
		r.vaults[11].delayMicros.Store(slowMicros)
		for _, n := range tallyMoves(func() int { return int(r.prefer()) })[3:11] {
			share += float64(n) / moves
		}
		return share
	}
	r.codes.Usual.Data, r.codes.Usual.Parity = 5, 4 // as with racks
	if share := withBoth(11_000); share > 0.06 {
		t.Errorf("%.2f of its placements wait for a slow vault", share)
	}
	if share := withBoth(4900); share < 0.41 {
		t.Errorf("%.2f of its placements have both vaults, where 8 of 18 would fill their disks evenly", share)
	}
}

func TestGatewaysThatLeaveLateVaultsSpreadOverTheOtherPlacements(t *testing.T) {
	f := newFakeRing(t, 18)
	for _, v := range f.vaults[10:12] {
		v.sent = []queuedShard{{sentAt: time.Now().Add(-time.Second)}}
	}
	chosen := tallyMoves(func() int { return int(f.placeFrom(int(randomPosition())).recorded.First) })
	if slices.Max(chosen[3:11]) > 0 || slices.Max(chosen) > moves/8 {
		t.Errorf("the positions were chosen %v times", chosen)
	}
}
