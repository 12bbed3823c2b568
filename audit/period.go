package audit

import (
	"slices"
	"time"
)

// This file gives a period an end, so that a [Standing] can be about the past, such as last March.
//
// An epoch is judged whole. A period therefore has every epoch that overlaps it, up to the one that was open at its end.
// Two periods that meet share that epoch, and no epoch can fall between them. Time on the links is cut exactly.

// findEnd looks for the epoch that was open at the end of the period. As in [CoverageClaim.EpochsSince], the seal's date and
// a majority's watches must both say that no later epoch had begun. If that epoch is not sealed yet, the period's
// epochs are all those that there are. The claim's times must have been measured.
func (c *CoverageClaim) findEnd(a *Accord, all replicaWatches, e CoverageEvidence) {
	if e.To.IsZero() || c.ended {
		return
	}
	end := e.To.Add(-e.Skew)
	open := all.openEpoch(a, end.Add(-1)) // the moment of the end belongs to the next period
	i := slices.IndexFunc(e.Epochs, func(s *Summary) bool { return s.Epoch >= open && !s.Time.Before(end) })
	c.ended, c.lastEpoch = i >= 0, uint64(i+1)
}

// isAfter reports whether an epoch lies beyond the end of the claim's period.
func (c *CoverageClaim) isAfter(epoch uint64) bool { return c.ended && epoch > c.lastEpoch }

// epochsToEnd returns all the published epochs, less those beyond the end of the claim's period.
func (c *CoverageClaim) epochsToEnd(epochs []*Summary) []*Summary {
	if c.isAfter(uint64(len(epochs))) {
		return epochs[:c.lastEpoch]
	}
	return epochs
}

// Includes reports whether a finding with the given epoch and date belongs to the claim's period. A replica could misstate
// either of them, so a finding is left out only if both say so.
func (c *CoverageClaim) Includes(epoch uint64, date time.Time) bool {
	before := max(epoch, 1) < c.firstCounted && !date.After(c.start) // a replica may put any epoch on a finding, even 0
	after := c.isAfter(epoch) && date.After(c.end)
	return !before && !after
}

// cutSpans removes the given length of time from the end of a timeline.
func cutSpans(spans []span, cut time.Duration) []span {
	for len(spans) > 0 && cut > 0 {
		last := &spans[len(spans)-1]
		if last.length > cut {
			last.length -= cut
			break
		}
		spans, cut = spans[:len(spans)-1], cut-last.length
	}
	return spans
}

// stalled is [Stalled] for the evidence's period. A late seal is no concern of a period whose epochs are all sealed.
func (e Evidence) stalled(a *Accord) string {
	if e.Coverage.ended {
		return overdueVerdicts(a, e.Epochs, e.Read)
	}
	return Stalled(a, e.Epochs, e.Read)
}
