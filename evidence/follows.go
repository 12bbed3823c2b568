package evidence

import (
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
)

// DeriveSeal fills in what follows from the seal's Cut and Reports, of which there must be at least one: its
// Latest, Length and UnixMilli. prev is the seal before, or nil.
func DeriveSeal(s *wire.Seal, prev *wire.Seal) {
	s.Latest = latestAfter(s, prev)
	s.Length, s.UnixMilli = s.ReportedTime()
}

// latestAfter returns the highest lane of each tap, among those in the cut and in prev's Latest.
func latestAfter(s *wire.Seal, prev *wire.Seal) []wire.LaneID {
	var lanes, latest []wire.LaneID
	if prev != nil {
		lanes = slices.Clone(prev.Latest)
	}
	for i := range s.Cut {
		lanes = append(lanes, s.Cut[i].Head.Lane)
	}
	slices.SortFunc(lanes, wire.LaneID.Compare)
	for i, id := range lanes {
		if i+1 == len(lanes) || lanes[i+1].Tap != id.Tap {
			latest = append(latest, id)
		}
	}
	return latest
}

// checkNewLanes checks the lanes that are in this cut and not in prev's. Each must have the next number of its tap, or skip
// to a dated one. So no seal can bring a closed lane back to have its records drawn again. Nor can it skip a lane that has
// committed a record, since some honest report has that.
func checkNewLanes(s *wire.Seal, prev *wire.Seal) error {
	last := map[string]uint64{}
	for _, id := range prev.Latest {
		last[id.Tap] = id.Number
	}
	for i := range s.Cut {
		id := s.Cut[i].Head.Lane
		if prev.Entry(id) != nil {
			continue
		}
		if id.Number != last[id.Tap]+1 && !(s.Rules.Since(wire.Format6Rules) && id.MayFollow(last[id.Tap])) {
			return fmt.Errorf("lane %s is not the next lane of its tap", id)
		}
		last[id.Tap] = id.Number
	}
	for i := range s.Reports {
		for _, l := range s.Reports[i].Lanes {
			if l.Size > 0 && l.Lane.Number > prev.LatestLane(l.Lane.Tap) && s.ClosedEarlier(l.Lane) {
				return fmt.Errorf("epoch %d skips lane %s, of which %s holds %d records", s.Epoch, l.Lane, s.Reports[i].Signer, l.Size)
			}
		}
	}
	if !slices.Equal(s.Latest, latestAfter(s, prev)) {
		return fmt.Errorf("epoch %d does not list each tap's latest lane", s.Epoch)
	}
	return nil
}

// CheckFollows checks that s continues every lane exactly where prev left it, so that no record falls between
// the two epochs or into both. For the first epoch, pass nil.
//
// It compares sizes and totals. A seal has no consistency proofs, so Follows cannot check that the
// earlier records of a lane that has grown are unchanged.
func CheckFollows(s *wire.Seal, prev *wire.Seal) error {
	if prev == nil {
		prev = new(wire.Seal)
	}
	if s.Epoch != prev.Epoch+1 || prev.Epoch > 0 && s.Previous != prev.Root() {
		return fmt.Errorf("epoch %d does not name the root of epoch %d", s.Epoch, prev.Epoch)
	}
	if prev.Epoch > 0 && !slices.Equal(s.Earlier, prev.Next().Earlier) {
		return fmt.Errorf("epoch %d does not continue the epoch log of epoch %d", s.Epoch, prev.Epoch)
	}
	if prev.Epoch > 0 && !s.Rules.Since(prev.Rules) {
		return fmt.Errorf("epoch %d goes back to earlier rules than those of epoch %d", s.Epoch, prev.Epoch)
	}
	for i := range prev.Cut {
		was := &prev.Cut[i]
		continued := s.Entry(was.Head.Lane) != nil
		if continued == was.Closed {
			return fmt.Errorf("lane %s must be in epoch %d if and only if it is still open", was.Head.Lane, s.Epoch)
		}
	}
	for _, e := range s.Cut {
		was := wire.Head{Lane: e.Head.Lane}
		if before := prev.Entry(e.Head.Lane); before != nil {
			was = before.Head
		}
		startsElsewhere := e.FromSize != was.Size || e.From != was.Counters.Totals
		rewritten := e.Head.Size == was.Size && e.Head.Root != was.Root
		if startsElsewhere || rewritten {
			return fmt.Errorf("lane %s does not go on from where epoch %d left it", e.Head.Lane, prev.Epoch)
		}
	}
	return checkNewLanes(s, prev)
}
