package rules

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"strings"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Any replica can erase anything from the ledger, or fill a key in advance. So each replica also has a store of its own,
// [State.Saved], to which facts are only added. Each is verified before it goes in, and replicas copy them from each
// other. What a replica tells a reader about them comes from there.
//
// Published seals, draws, reveals and votes go through the ledger first, which takes only one for each key.
// The other facts in the store need no
// order, and are never in the ledger: watches, probe reports, probes, measurements, exhibits and inspectors' notes.
//
// Some more entries are never passed to another replica:
//
//   - complaint/TAP/LANE, a tap's signed release whose record the lane lacks, until that is proved or disproved (receipts.go).
//   - archive/EPOCH and bundle/EPOCH, which replace the seal, draw, reveals and votes that the epoch's bundle holds.
//   - reserved/TAP, the claim of the tap's latest lane, as the tap itself submitted it to this replica.
//   - unfetched, for how long no vault has fetched the oldest draw (lapse.go).
//
// This file says what goes into the store and what follows from it. saved.go in package replica does the I/O.
var (
	// published/EPOCH holds a seal with a majority's cosignatures, until the next epoch's bundle is kept.
	publishedSeals = byEpoch("published/", statement[audit.Published]())

	// watch/REPLICA/FROM holds the longest version of what a replica saw of the links from the ledger time FROM on.
	watches = prefix[*audit.Watch]{"watch/", statement[audit.Watch]()}

	// probes/CHECKER/EPOCH/RUN holds the latest version of a checker's counts of its probes. RUN tells apart the checker's
	// processes, which matters if it restarts.
	probeReports = prefix[*audit.ProbeReport]{"probes/", statement[audit.ProbeReport]()}

	// note/HASH holds an inspector's note, which no rule looks at.
	notes = prefix[*audit.Note]{"note/", statement[audit.Note]()}

	complaints = byLane("complaint/", statement[audit.Release]())
)

// probes returns the keys OUTCOME/TAP/LANE/CHECKER, which each hold one probe that got output without a valid receipt.
func probes(outcome audit.ProbeOutcome) laneTable[*audit.Probe] {
	return byLane(outcome.String()+"/", statement[audit.Probe]())
}

// IsEvidence reports whether a key, of the ledger or of the saved evidence, is for a fact that replicas save.
func IsEvidence(key string) bool {
	if drawnEpochs.contains(key) {
		return strings.Contains(key, "/vote/") || strings.Contains(key, "/reveal/") || strings.Contains(key, "/draw")
	}
	return publishedSeals.contains(key) || isIncident(key) || isObservation(key) || notes.contains(key) || probes(audit.ProbeBypass).contains(key) || probes(audit.ProbeUnproven).contains(key)
}

// savedKey returns a fact's key in the saved evidence. A liar could show a replica one reveal and the checkers another,
// so a reveal's key also names its blob. It could sign one root's draw for another epoch, so a draw's key names its root.
func savedKey(f audit.Fact) string {
	switch f := f.(type) {
	case *audit.Reveal:
		return fmt.Sprintf("%s/%x", f.Key(), f.Blob[:])
	case *audit.Draw:
		return fmt.Sprintf("%s/%x", f.Key(), f.Root[:])
	}
	return f.Key()
}

var nothingSaved = kv.Empty()

// saved returns a state in which keys are looked up in the saved evidence.
func (s State) saved() State {
	s.View = cmp.Or(s.Saved, nothingSaved)
	return s
}

// Lacks reports whether f is evidence that this replica should save, provided that it verifies.
func (s State) Lacks(f audit.Fact) bool {
	has := s.HasSaved(savedKey(f))
	switch f := f.(type) {
	case *audit.Published:
		return !has && f.Seal.Epoch >= s.saved().LastArchived()
	case *audit.Draw:
		return !has && !summaries.at(f.Epoch).exists(s.saved())
	case *audit.Vote:
		return !has && !s.hasWholeBundle(f.Epoch)
	case *audit.Reveal:
		return !has && !s.hasWholeBundle(f.Epoch)
	case *audit.Measurement, *audit.Incident:
		more := audit.IncidentOf(f)
		held := s.incident(more.Topic)
		return held.With(more) != held
	case *audit.Watch:
		return !has || f.To > keyOf(f).get(s.saved()).To
	case *audit.ProbeReport:
		return !has || f.Version > keyOf(f).get(s.saved()).Version
	}
	return !has && IsEvidence(f.Key())
}

// Wanted returns the fact that data encodes, if that is valid evidence which this replica lacks, and otherwise nil.
//
// A liar can pad its own facts. One that is larger than a page could make the pages that it is in too large to send, for ever.
func (s State) Wanted(data []byte) audit.Fact {
	if len(data) > audit.MaxPageBytes {
		return nil
	}
	if f, err := audit.ParseFact(data); err == nil && s.Lacks(f) && f.Verify(s.Accord) == nil {
		return f
	}
	return nil
}

// hasWholeBundle reports whether this replica has kept a bundle of the epoch that has every checker's every vote.
func (s State) hasWholeBundle(epoch uint64) bool {
	summary, kept := summaries.at(epoch).lookup(s.saved())
	return kept && summary.Facts() == 1+(1+audit.Checkers)*uint64(summary.Verdicts().Challenges)
}

// Save returns the transaction that adds a verified fact to the saved evidence.
func (s State) Save(f audit.Fact) kv.Txn {
	if more := audit.IncidentOf(f); more != nil {
		f = s.incident(more.Topic).With(more)
	}
	return put(kv.Entry{Key: savedKey(f), Value: audit.Marshal(f)})
}

// SavedPage returns up to limit encoded facts that were saved after a revision, oldest first, and the revision from which
// to ask for the next page.
func (s State) SavedPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.saved().page(after, limit, func(e kv.Entry) bool { return IsEvidence(e.Key) })
}

// NotesPage is like [State.SavedPage], for the inspectors' notes.
func (s State) NotesPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.saved().page(after, limit, func(e kv.Entry) bool { return notes.contains(e.Key) })
}

// HasSaved reports whether the saved evidence has a key.
func (s State) HasSaved(key string) bool {
	_, ok := s.saved().View.Get(key)
	return ok
}

// IsSquatted reports whether a key of the ledger holds anything but a valid fact that belongs under that key. A liar
// can fill a key in advance in that way, to keep the true fact out.
func (s State) IsSquatted(key string) bool {
	e, taken := s.View.Get(key)
	if !taken {
		return false
	}
	if known, _ := s.saved().View.Get(key); known.Value != nil && bytes.Equal(known.Value, e.Value) {
		return false
	}
	f, err := audit.ParseFact(e.Value)
	return err != nil || f.Key() != key || f.Verify(s.Accord) != nil
}

// SavedEpochs yields, in order, the epochs that have a draw, reveals or votes in the saved evidence.
func (s State) SavedEpochs() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for from, more := uint64(0), true; more; {
			more = false
			for e := range s.saved().View.Range(drawnEpochs.name, drawnEpochs.at(from).name) {
				epoch := drawnEpochs.numberIn(e.Key)
				from, more = epoch+1, yield(epoch) && epoch+1 > from
				break
			}
		}
	}
}

// HasSavedVotes reports whether the saved evidence has an epoch's draw, or any of its reveals or votes.
func (s State) HasSavedVotes(epoch uint64) bool {
	_, some := s.saved().View.Last(audit.EpochPrefix(epoch))
	return some
}

// ReserveLane returns the transaction by which the saved evidence remembers a verified claim as its tap's latest. It fails
// with [ErrConflict] if another claim to that lane, or to a later one, is remembered already.
func (s State) ReserveLane(claim *audit.LaneClaim) (kv.Txn, error) {
	reserved := key[*audit.LaneClaim]{"reserved/" + claim.Lane.Tap, statement[audit.LaneClaim]()}
	switch latest := reserved.get(s.saved()); {
	case latest == nil || latest.Lane.Number < claim.Lane.Number:
		return put(reserved.entry(claim)), nil
	case latest.Lane != claim.Lane || latest.Nonce != claim.Nonce:
		return kv.Txn{}, ErrConflict
	}
	return kv.Txn{}, nil
}

// RestoreVotes returns the transactions that put an epoch's saved votes back into the ledger, so that it can be archived.
func (s State) RestoreVotes(epoch uint64) (txns []kv.Txn) {
	for v := range votes(epoch).values(s.saved()) {
		if r := s.Reveal(epoch, v.Index); r != nil && r.Blob == v.Blob && !keyOf(v).exists(s) {
			txns = append(txns, unlessFrozen(epoch, create(factEntry(v))))
		}
	}
	return txns
}
