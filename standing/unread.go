package standing

import (
	"fmt"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file says how much of the history a period needs, so that a reader can leave out the rest. The same rules make sure
// that a reader who has left out too much sees no claim hold.

// EpochsNeeded returns the epochs on which the standing of the evidence's period rests. last is beyond the published epochs
// if the period has no end. It does not use the evidence's reports or epochs.
//
// If the watches do not go back far enough to tell, ok is false, and the reader must fetch earlier ones.
//
// The reader also needs any earlier epochs that are not closed, because their overdue verdicts leave every later period unconfirmed.
func EpochsNeeded(a *wire.Accord, e CoverageEvidence) (first, last uint64, ok bool) {
	t := newTimeline(a, e)
	first, ok = math.MaxUint64, true
	for _, p := range t.placings(e) {
		c, atEnd, _ := t.measureCoverage(a, p, e)
		if e.To.IsZero() {
			atEnd.last = math.MaxUint64
		} else if c.sealWasDue {
			atEnd.last++
		}
		first, last, ok = min(first, c.firstNeeded()), max(last, atEnd.last), ok && c.watchedEnough(e)
	}
	return first, last, ok
}

// firstNeeded returns the epoch before the earliest that the period may have. Its seal says when the next began.
func (c *CoverageClaim) firstNeeded() uint64 { return max(c.atStart.first, 2) - 1 }

// watchedEnough reports whether earlier watches would change nothing.
//
// The first epoch of the watches is no use, since the replicas' watches of it start at slightly different times. A gap must
// be seen from its start, to know its length. And [CoverageClaim.foundBefore] needs the watches around an early finding
// whose date is in the period.
func (c *CoverageClaim) watchedEnough(e CoverageEvidence) bool {
	misdated := func(f *evidence.Finding) bool { return f.Epoch <= e.Skipped+1 && !c.foundBefore(f.Epoch, f.Time) }
	return e.Skipped == 0 || c.justBefore > e.Skipped+1 &&
		!slices.ContainsFunc(c.Links, func(l LinkCoverage) bool { return l.gapFromStart }) && !slices.ContainsFunc(e.Findings, misdated)
}

// noteUnread sets c.unread. The period must have been placed and measured.
func (c *CoverageClaim) noteUnread(e CoverageEvidence) {
	if skipped := skippedBefore(e.Epochs); skipped >= c.firstNeeded() || !c.watchedEnough(e) {
		c.unread = max(skipped, e.Skipped)
	}
}

// unreadDoubt returns a sentence if the period needs epochs that were not read, and otherwise "".
func (c *CoverageClaim) unreadDoubt() string {
	if c.unread == 0 {
		return ""
	}
	return fmt.Sprintf("Epochs up to %d have not been read yet, so nothing is claimed for this period, and the figures leave them out.", c.unread)
}

// skippedBefore returns how many epochs there are before some consecutive ones.
func skippedBefore(epochs []*evidence.Summary) uint64 {
	if len(epochs) == 0 {
		return 0
	}
	return max(epochs[0].Epoch, 1) - 1
}

// lastOf returns the number of the last of some consecutive epochs, or 0.
func lastOf(epochs []*evidence.Summary) uint64 { return skippedBefore(epochs) + uint64(len(epochs)) }
