package rules

import (
	"slices"
	"strings"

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
		ofAudit := drawnEpochs.contains(e.Key) || batches.contains(e.Key) || endingLists.contains(e.Key) // Nearly all are.
		if strings.HasPrefix(e.Key, own) || ofAudit && failing <= settled || !ofAudit && e.Revision <= seal.Revision {
			return false
		}
		f, err := evidence.ParseFact(e.Value)
		return err == nil && (evidence.NeedsSpare(f) || settled < evidence.AuditedEpoch(f) && evidence.AuditedEpoch(f) <= failing)
	})
}

// LastFailing returns the last unsettled epoch that has a failed verdict, or 0.
func (s State) LastFailing() uint64 {
	for epoch, settled := s.LastDrawn(), s.LastSettled(); epoch > settled; epoch-- {
		for e := range s.View.Range(endingLists.below(epoch).name, "") {
			if kv.Decoded(e, func(e kv.Entry) *listOfEndings { return &listOfEndings{hasFailure(endingLists.parse(e))} }).fails {
				return epoch
			}
		}
	}
	return 0
}

type listOfEndings struct{ fails bool }

// hasFailure reports whether a certificate gives some challenge another verdict than a match.
func hasFailure(f *evidence.Certificate) bool {
	list, _ := evidence.ParseEndings(f.Value)
	return f.Slot.Matter == evidence.Endings && slices.ContainsFunc(list, func(e evidence.Ending) bool { return e.Verdict != evidence.Replayed })
}

// noteDecided returns the note that a fact is the latest decision that must have a spare before anybody is shown it.
//
// An amendment that stops every office and checker cannot wait for that, since they need it in order to start again.
func (s State) noteDecided(f wire.Fact) []kv.Entry {
	c, isCertificate := f.(*evidence.Certificate)
	if _, isSeal := f.(*wire.Published); isSeal || isCertificate && (evidence.NeedsSpare(c) || hasFailure(c)) && !s.stopsInspection(c) {
		return []kv.Entry{decidedKey.entry("yes")}
	}
	return nil
}

func (s State) stopsInspection(c *evidence.Certificate) bool {
	if c.Slot.Matter != evidence.Chain {
		return false
	}
	before := s.certifiedAccord()
	after, err := before.AmendEncoded(c.Value)
	return err == nil && !slices.ContainsFunc(after.Directory().StayingNodes(), func(is wire.Node) bool {
		was, _ := before.Directory().StayingNode(is.Name)
		return (is.Role == wire.Office || is.Role == wire.Checker) && is.Key == was.Key
	})
}

// RevisionOfDecisions returns the revision at which the last of those decisions was saved, or 0 if it is known to have a spare.
func (s State) RevisionOfDecisions() uint64 {
	if e, _ := s.View.Get(decidedKey.name); len(e.Value) > 0 {
		return e.Revision
	}
	return 0
}

// NoteSpared returns the change by which a restart remembers that the decisions up to a revision have spares.
func (s State) NoteSpared(revision uint64) kv.Txn {
	if last := s.RevisionOfDecisions(); last == 0 || last > revision {
		return kv.Txn{}
	}
	return put(decidedKey.entry(""))
}

// ChunksOf returns the blobs that hold the bundle which a verified fact certifies, or nil if it is no such fact.
func ChunksOf(f wire.Fact) []wire.Hash {
	if c, ok := f.(*evidence.Certificate); ok && c.Slot.Matter == evidence.Archive {
		return archiveIn(c).Chunks
	}
	return nil
}

// TakesSpare reports whether a replica should take a copy back, after a cold start. A seal needs its records, and is
// not for this. mayReveal says that the replica may be deciding batches of reveals again.
func (s State) TakesSpare(f wire.Fact, mayReveal bool) bool {
	c, _ := f.(*evidence.Certificate)
	switch {
	case f.Kind() == new(wire.Published).Kind():
		return false
	case c != nil && c.Slot.Matter == evidence.Chain:
		return c.Slot.Epoch <= s.LastSealed()+1
	case c != nil && (c.IsTimesheet() || c.Slot.Matter == evidence.Archive): // A later one would pass for that of another seal.
		return c.Slot.Epoch <= s.LastSealed()
	case evidence.AuditedEpoch(f) == 0:
		return evidence.NeedsSpare(f)
	case mayReveal:
		return false
	case c == nil:
		return true
	case c.Slot.Matter == evidence.Endings: // A verdict whose votes have not come back could go into no bundle.
		list, err := evidence.ParseEndings(c.Value)
		lacksVotes := func(e evidence.Ending) bool { return s.dueEnding(c.Slot.Epoch, e.Index) != e.Verdict }
		return err == nil && !slices.ContainsFunc(list, lacksVotes)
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
