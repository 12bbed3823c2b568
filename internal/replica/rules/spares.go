package rules

import (
	"slices"
	"strings"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// SparesPage is like [State.SavedPage], for the facts of which the offices and the checkers keep copies. It leaves out those from before the
// last seal but one, since a reminder shows if the replicas go back so far.
// It also has the audit of the unsettled epochs up to failing.
func (s State) SparesPage(after, failing uint64) (page [][]byte, cursor uint64) {
	seal, _ := s.View.Get(publishedSeals.at(max(s.LastSealed(), 1) - 1).name)
	settled := s.LastSettled()
	if failing <= settled {
		after = max(after, seal.Revision)
	}
	return s.page(after, MaxBatch, func(e kv.Entry) bool {
		ofAudit := drawnEpochs.contains(e.Key) || batches.contains(e.Key) // Nearly all are.
		if strings.HasPrefix(e.Key, own) || ofAudit && failing <= settled || !ofAudit && e.Revision <= seal.Revision {
			return false
		}
		f, err := evidence.ParseFact(e.Value)
		return err == nil && (evidence.NeedsSpare(f) || settled < evidence.AuditedEpoch(f) && evidence.AuditedEpoch(f) <= failing)
	})
}

// LastFailing returns the last unsettled epoch that has a failure, or 0. It passes over one whose openings are coming
// quickly, since a reminder will soon cover it.
func (s State) LastFailing(counts *VoteCountCache) uint64 {
	const quiet, long = time.Second, 10 * time.Second
	failed := func(verdict byte) bool {
		return verdict != byte(evidence.Undecided) && verdict != byte(evidence.Replayed)
	}
	for epoch, settled := s.LastDrawn(), s.LastSettled(); epoch > settled; epoch-- {
		lingers := s.Now()-s.quietSince(epoch) >= quiet || s.Now()-s.timeOf(drawTimes.at(epoch)) >= long
		if lingers && slices.ContainsFunc(counts.Get(s, epoch).Reasons, failed) {
			return epoch
		}
	}
	return 0
}

// TakesSpare reports whether a replica should take a copy back, after a cold start.
// mayReveal says that it may be deciding batches of reveals again.
func (s State) TakesSpare(f wire.Fact, mayReveal bool) bool {
	c, _ := f.(*evidence.Certificate)
	switch {
	case evidence.AuditedEpoch(f) == 0: // A later timesheet would pass for that of another seal.
		return evidence.NeedsSpare(f) && (c == nil || !c.IsTimesheet() || c.Slot.Epoch <= s.LastSealed())
	case mayReveal:
		return false
	case c == nil:
		return true
	}
	batch, err := evidence.ParseBatch(c.Value)
	return err == nil && !slices.ContainsFunc(batch, func(r wire.Reveal) bool { return s.Reveal(r.Epoch, r.Index) != nil })
}

// RevisionOf returns the last revision at which one of some facts was saved, or 0 if the store has none of them.
func (s State) RevisionOf(facts ...wire.Fact) (last uint64) {
	for _, f := range facts {
		e, _ := s.View.Get(s.keyFor(f))
		last = max(last, e.Revision)
	}
	return last
}

// RevisionOfExhibits is like [State.RevisionOf], for all the exhibits.
func (s State) RevisionOfExhibits() (last uint64) {
	for e := range s.View.Range(exhibits.name, "") {
		last = max(last, e.Revision)
	}
	return last
}
