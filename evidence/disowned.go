package evidence

import "github.com/tapseal/tapseal/core/wire"

// Disowned reports whether the operator had withdrawn a lane's key before a verified seal was made.
//
// A thief with a tap's key can commit answers that no vault holds, and nobody can tell those from answers that the operator hides. So
// a missed reveal in such a lane ends as [NotReplayable]: it counts as bad and leaves the claim unconfirmed, but accuses nobody. A
// mismatch counts as always. The seal comes before the draw, so no operator can withdraw a key because of what was drawn.
func Disowned(a *wire.Accord, seal *wire.Seal, lane wire.LaneID) bool {
	reports := 0
	for i := range seal.Reports {
		if seal.Reports[i].Held(lane).Disowned {
			reports++
		}
	}
	return reports >= a.Overlap() // so that one is honest
}
