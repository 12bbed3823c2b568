package rules

import (
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// In data format 6, replicas took records while they waited after a cold start. This file reads the notes that such a wait
// has left, so that what it served is sampled, and accuses nobody. Nothing writes those notes any more.
//
//   - The epoch stayed in service beyond its limit.
//   - While a replica was awaited, taps wrote to lanes that had their numbers from the clock (see [wire.LaneID.IsDated]).
//     With wrong clocks, a forgotten seal could have used or skipped such a number. That lane's records are lost, and it is no fork.

// servedUntil returns the age of the open epoch, or of the one before it, beyond which nothing was served in it.
func (s State) servedUntil(epoch uint64) time.Duration {
	return max(ServiceLimit(s.policy(epoch)), s.timeOf(extendedTo.at(epoch)))
}

// isReopened reports whether a lane was claimed while a replica was awaited.
func (s State) isReopened(id wire.LaneID) bool { return reopened.at(id).exists(s) }

// wasUsedTwice reports whether such a lane has a second claim, so that an honest tap may have written two histories of it.
func (s State) wasUsedTwice(id wire.LaneID) bool {
	return s.isReopened(id) && rivalClaims.at(id).exists(s)
}

// isDisplaced reports, at the end of the wait, whether a forgotten seal has another history of a lane, or has skipped it.
func (s State) isDisplaced(id wire.LaneID) bool {
	return s.isReopened(id) && s.IsSkipped(id) || s.wasUsedTwice(id) && (s.hasEnded(id) || HeadIn(s.Seal(s.LastSealed()), id).Size > 0)
}
