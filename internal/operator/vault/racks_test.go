package vault

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// TestSimulationWithRacks runs schedules in which whole racks are cut off or lose their disks, and the gateway
// picks its code by guesswork. A third of them have twins, and a third shared text.
func TestSimulationWithRacks(t *testing.T) {
	simulateMany(t, firstRackedSeed, longtest.Pick(3, 120))
}

// shapeOn returns the code of a new segment.
func (w *world) shapeOn(rings *shard.Rings) shard.Shape {
	if len(rings.Racks()) == 0 {
		codes := rings.Codes(rings.Current())
		return codes.On(codes.Usual.Width() - w.rand.IntN(3))
	}
	return rings.Codes(rings.Current()).On(5 + w.rand.IntN(5))
}

// dealRacks puts each new vault in the smallest rack, and returns the racks of all.
func (w *world) dealRacks() shard.Racks {
	racks := shard.Racks{}
	for _, v := range w.vaults {
		if w.racks > 0 && v.rack == "" {
			smallest := "0"
			for rack := range w.racks {
				if len(w.inRack(fmt.Sprint(rack))) < len(w.inRack(smallest)) {
					smallest = fmt.Sprint(rack)
				}
			}
			v.rack = smallest
		}
		if v.rack != "" {
			racks[v.name] = v.rack
		}
	}
	return racks
}

func (w *world) inRack(rack string) []*simVault {
	return slices.DeleteFunc(slices.Clone(w.vaults), func(v *simVault) bool { return v.rack != rack })
}

// harmRack may pause a rack, or take its disks. Where the operator is careful, that happens only once the last loss
// has been repaired, but whatever other racks are paused.
func (s *schedule) harmRack() {
	rack := s.inRack(s.anyVault().rack)
	if s.chance(0.02) {
		s.lastFault = s.now
		s.logf("rack %s is paused", rack[0].rack)
		for _, v := range rack {
			v.paused = true
		}
	} else if s.careful && len(s.awaited) == 0 && s.chance(0.15) || !s.careful && s.chance(0.01) {
		s.lastFault, s.awaited = s.now, rack
		s.logf("rack %s loses its disks", rack[0].rack)
		for _, v := range rack {
			s.stop(v)
			s.check(os.RemoveAll(v.dir))
			s.start(v)
		}
		s.noteBroken()
	}
}
