package evidence

import "github.com/tapseal/tapseal/core/wire"

// hasEnded reports whether one of a seal's lanes counts as ended. The replicas may keep a lane in the cut for a day
// after its tap has gone on to the next, so that is no measure of when it ended.
func hasEnded(s *wire.Seal, e *wire.Entry) bool {
	return e.Closed || s.Rules.Since(wire.Format5Rules) && isSuperseded(s, e)
}

// isSuperseded reports whether the tap of one of a seal's lanes has opened a later one.
func isSuperseded(s *wire.Seal, e *wire.Entry) bool {
	return e.Head.Lane.Number < s.LatestLane(e.Head.Lane.Tap)
}
