package rules

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Any replica can erase anything from the ledger, or fill a key in advance. So each replica also has a store of its own,
// [State.Saved], to which facts are only added. Each is verified before it goes in, and replicas copy them from each
// other. What a replica tells a reader about them comes from there.
//
// Reveals and votes go through the ledger first, which takes only one for each key. The other facts in the store need no
// order, and are never in the ledger: watches, probe reports, probes, measurements, exhibits and inspectors' notes.
//
// Some more entries are never passed to another replica:
//
//   - complaint/TAP/LANE, a tap's signed release whose record the lane lacks, until that is proved or disproved (receipts.go).
//   - archive/EPOCH and bundle/EPOCH, which replace the reveals and votes that the epoch's bundle holds.
//   - published, the last epoch that this replica has seen published.
//   - reserved/TAP, the claim of the tap's latest lane, as the tap itself submitted it to this replica.
//   - unfetched, for how long no vault has fetched the oldest draw (lapse.go).
//
// This file says what goes into the store and what follows from it. saved.go in package replica does the I/O.
var (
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
		return strings.Contains(key, "/vote/") || strings.Contains(key, "/reveal/")
	}
	return isIncident(key) || isObservation(key) || notes.contains(key) || probes(audit.ProbeBypass).contains(key) || probes(audit.ProbeUnproven).contains(key)
}

// savedKey returns a fact's key in the saved evidence. A liar could show a replica one reveal and the checkers another,
// so a reveal's key also names its blob.
func savedKey(f audit.Fact) string {
	if r, ok := f.(*audit.Reveal); ok {
		return fmt.Sprintf("%s/%x", r.Key(), r.Blob[:])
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
	case *audit.Vote:
		return !has && !s.hasWholeBundle(f.Epoch)
	case *audit.Reveal:
		return !has && !s.hasWholeBundle(f.Epoch)
	case *audit.Measurement:
		return !has || f.Replaces(keyOf(f).get(s.saved()))
	case *audit.Watch:
		return !has || f.To > keyOf(f).get(s.saved()).To
	case *audit.ProbeReport:
		return !has || f.Version > keyOf(f).get(s.saved()).Version
	}
	return !has && IsEvidence(f.Key())
}

// Wanted returns the fact that data encodes, if that is valid evidence which this replica lacks, and otherwise nil.
func (s State) Wanted(data []byte) audit.Fact {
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
func Save(f audit.Fact) kv.Txn { return put(kv.Entry{Key: savedKey(f), Value: audit.Marshal(f)}) }

// SavedPage returns up to limit encoded facts that were saved after a revision, oldest first, and the revision from which
// to ask for the next page.
func (s State) SavedPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.saved().page(after, limit, IsEvidence)
}

// NotesPage is like [State.SavedPage], for the inspectors' notes.
func (s State) NotesPage(after uint64, limit int) (page [][]byte, cursor uint64) {
	return s.saved().page(after, limit, notes.contains)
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

// SavedEpochs yields, in order, the epochs that have reveals or votes in the saved evidence.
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

// HasSavedVotes reports whether the saved evidence has any reveal or vote of an epoch.
func (s State) HasSavedVotes(epoch uint64) bool {
	_, some := s.saved().View.Last(audit.EpochPrefix(epoch))
	return some
}

// HasSavedFailure reports whether the saved votes give some challenge of an epoch a verdict other than a match.
func (s State) HasSavedFailure(epoch uint64) bool {
	cast := map[uint32][]audit.Vote{}
	for v := range votes(epoch).values(s.saved()) {
		cast[v.Index] = append(cast[v.Index], *v)
		if outcome := audit.Verdict(cast[v.Index]).Outcome(); outcome == audit.Mismatch || outcome == audit.RevealMissed {
			return true
		}
	}
	return false
}

// Erased returns the error for an epoch whose seal or draw should be in the ledger, and is not.
func Erased(epoch uint64) error {
	return fmt.Errorf("a replica has erased the draw of epoch %d, or its seal, from the ledger; see \"A lying replica\" in docs/runbook.md", epoch)
}

var publishedKey = key[uint64]{"published", record(func(epoch *uint64, c *canon.Coder) { c.U64(epoch) })}

// NotePublished returns the transaction by which the saved evidence remembers that an epoch was published.
func (s State) NotePublished(epoch uint64) kv.Txn {
	if epoch > publishedKey.get(s.saved()) {
		return put(publishedKey.entry(epoch))
	}
	return kv.Txn{}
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

// CheckNothingErased returns an error if the ledger lacks something that this replica knows to have been there: the seal
// that it last cosigned, the cosignatures that published an epoch, a challenge that it has saved a vote on, or an epoch
// whose bundle it has kept. A replica must then tell readers nothing, or it would show too few epochs or verdicts. The
// ledger must have been read from a quorum after cosigned and the saved evidence were.
func (s State) CheckNothingErased(cosigned Cosigned) error {
	if kept := s.saved().LastArchived(); kept > s.LastArchived() {
		return Erased(kept)
	}
	if cosigned.Epoch > s.LastArchived() {
		if seal := s.Seal(cosigned.Epoch); seal == nil || seal.Root() != cosigned.Root || cosigned.Epoch > s.LastSealed() {
			return Erased(cosigned.Epoch)
		}
	}
	published := s.LastPublished()
	if seen := publishedKey.get(s.saved()); seen > published {
		return Erased(seen)
	}
	for epoch := range s.SavedEpochs() {
		_, archived := s.BundleChunks(epoch)
		if voted := s.VotedChallenges(epoch); voted > 0 && (epoch > published || !archived && voted > s.ChallengeCount(epoch)) {
			return Erased(epoch)
		}
	}
	return nil
}

// VotedChallenges returns how many challenges an epoch must have, going by the saved vote with the highest index.
func (s State) VotedChallenges(epoch uint64) uint32 {
	last, voted := votes(epoch).last(s.saved())
	if !voted {
		return 0
	}
	return last.Index + 1
}

// AddSaved adds the saved reveals and votes of an epoch to its challenges, and reports whether any was missing.
func (s State) AddSaved(epoch uint64, challenges []audit.Challenge) (added bool) {
	revealed, cast := map[uint32][]*audit.Reveal{}, map[uint32][]audit.Vote{}
	for r := range reveals(epoch).values(s.saved()) {
		revealed[r.Index] = append(revealed[r.Index], r)
	}
	for v := range votes(epoch).values(s.saved()) {
		cast[v.Index] = append(cast[v.Index], *v)
	}
	for i := range challenges {
		added = challenges[i].Add(revealed[uint32(i)], cast[uint32(i)]) || added
	}
	return added
}

// SavedBundle is like [State.Bundle], with the reveals and votes of the saved evidence.
func (s State) SavedBundle(epoch uint64, proofs []audit.Proof) *audit.Bundle {
	bundle := s.emptyBundle(epoch)
	for _, proof := range proofs {
		bundle.Challenges = append(bundle.Challenges, audit.Challenge{Proof: proof})
	}
	s.AddSaved(epoch, bundle.Challenges)
	s.Sign(bundle)
	return bundle
}

// countSaved is like [State.CountVotes], for the saved evidence.
func (s State) countSaved(epoch uint64) *VoteCount {
	challenges := make([]audit.Challenge, s.ChallengeCount(epoch))
	s.AddSaved(epoch, challenges)
	var revealed, missed int
	cast := make([][]audit.Vote, len(challenges))
	for i, ch := range challenges {
		cast[i] = ch.Votes
		if ch.Reveal != nil {
			revealed++
		}
		if ch.Reveal != nil && ch.Reveal.Missed() {
			missed++
		}
	}
	c := s.count(epoch, revealed, cast)
	c.Misses = uint32(missed)
	return c
}

// ArchivedSummary returns the encoded summary of an archived epoch, and false if the epoch is not archived. A summary that
// this replica has kept comes before the ledger's.
func (s State) ArchivedSummary(epoch uint64) ([]byte, bool) {
	e, ok := s.saved().View.Get(summaries.at(epoch).name)
	if !ok {
		e, ok = s.View.Get(summaries.at(epoch).name)
	}
	return e.Value, ok
}

// Recounted returns the encoded summary of an archived epoch whose evidence is bundle. A reader takes the number of facts
// in a summary as a hint of what it should be able to fetch. So if that number is wrong, this replica signs its own count.
func (s State) Recounted(epoch uint64, bundle *audit.Bundle) []byte {
	data, _ := s.ArchivedSummary(epoch)
	archived, count := summaries.parse(kv.Entry{Key: summaries.at(epoch).name, Value: data}), bundle.Count(s.Accord)
	if archived.Facts() == count.Facts() {
		return data
	}
	count.Bundle = archived.Bundle
	return s.signed(count).Value
}

// KeepBundle returns the transaction by which the saved evidence gives up the reveals and votes that an archived epoch's
// bundle holds. It notes the bundle's blobs instead, so that a liar gains nothing by changing which the ledger names. The
// replica must hold those blobs itself. Votes that the bundle leaves out stay for ever, with their reveals.
func (s State) KeepBundle(epoch uint64, bundle *audit.Bundle, stored Chunks) kv.Txn {
	t := put(kv.Entry{Key: summaries.at(epoch).name, Value: s.Recounted(epoch, bundle)}, archives.at(epoch).entry(stored))
	t.DeletePrefix = []string{audit.EpochPrefix(epoch)}
	for v := range votes(epoch).values(s.saved()) {
		if int(v.Index) >= len(bundle.Challenges) || !slices.Contains(bundle.Challenges[v.Index].Votes, *v) {
			t.Put = append(t.Put, factEntry(v))
			if reveal, ok := s.saved().View.Get(savedKey(&audit.Reveal{Epoch: epoch, Index: v.Index, Blob: v.Blob})); ok {
				t.Put = append(t.Put, reveal)
			}
		}
	}
	return t
}

// SavedCount returns how many reveals and votes of an epoch the saved evidence has.
func (s State) SavedCount(epoch uint64) int { return s.saved().View.Count(audit.EpochPrefix(epoch)) }

// RestoreVotes returns the transactions that put an epoch's saved votes back into the ledger, so that it can be archived.
func (s State) RestoreVotes(epoch uint64) (txns []kv.Txn) {
	for v := range votes(epoch).values(s.saved()) {
		if r := s.Reveal(epoch, v.Index); r != nil && r.Blob == v.Blob && !keyOf(v).exists(s) {
			txns = append(txns, unlessFrozen(epoch, create(factEntry(v))))
		}
	}
	return txns
}
