package rules

import (
	"slices"
	"strings"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// This file has what a replica tells readers about epochs. It all comes from the saved evidence, so a liar that erases the
// ledger, or stops it for good, takes nothing from a reader.

// NewEvidence returns the encoded facts to be saved that the ledger has gained since a revision. They have not been verified.
// It trusts nothing about the ledger, so it works on one that is full of garbage.
func (s State) NewEvidence(revision uint64) (facts [][]byte) {
	var cosigned []string // the keys of seals
	for e := range s.View.Since(revision) {
		if drawnEpochs.contains(e.Key) && IsEvidence(e.Key) {
			facts = append(facts, e.Value)
		} else if slash := strings.LastIndex(e.Key, "/"); seals.contains(e.Key) && slash >= len(seals.name) {
			cosigned = append(cosigned, e.Key[:slash])
		}
	}
	var published [][]byte
	slices.Sort(cosigned)
	for _, key := range slices.Compact(cosigned) {
		var p audit.Published
		if e, _ := s.View.Get(key); audit.Unmarshal(e.Value, &p.Seal) != nil || !s.Lacks(&p) {
			continue
		}
		for _, name := range slices.Sorted(slices.Values(s.Accord.Names(audit.Replica))) {
			co := p.Seal.Cosignature()
			co.Signer = name
			e, _ := s.View.Get(co.Key())
			if root := co.LogRoot; audit.Unmarshal(e.Value, co) == nil && co.Signer == name && co.Epoch == p.Seal.Epoch && co.LogRoot == root && co.Verify(s.Accord) == nil {
				p.Cosignatures = append(p.Cosignatures, *co)
			}
		}
		if len(p.Cosignatures) >= s.Accord.Majority() {
			published = append(published, audit.Marshal(&p))
		}
	}
	return append(published, facts...)
}

// LastSavedSeal returns the last epoch that this replica knows to be published.
func (s State) LastSavedSeal() uint64 { return publishedSeals.lastNumber(s.saved()) }

// SavedSeal returns an epoch's published seal and its draw, as far as the saved evidence has them.
func (s State) SavedSeal(epoch uint64) (*audit.Published, *audit.Draw) {
	p := publishedSeals.at(epoch).get(s.saved())
	if p == nil {
		return nil, nil
	}
	draw := drawKey(epoch)
	draw.name = savedKey(&audit.Draw{Epoch: epoch, Root: p.Seal.Root()})
	return p, draw.get(s.saved())
}

// SavedBundle assembles and signs the saved evidence of an epoch, or returns nil if that lacks the draw or the seal before.
// proofs has each challenge's proof of inclusion.
func (s State) SavedBundle(epoch uint64, proofs []audit.Proof) *audit.Bundle {
	p, d := s.SavedSeal(epoch)
	previous, _ := s.SavedSeal(epoch - 1)
	if d == nil || previous == nil && epoch > 1 {
		return nil
	}
	bundle := &audit.Bundle{Amendments: s.Accord.Amendments(), Previous: previous, Published: *p, Draw: *d}
	for _, proof := range proofs {
		bundle.Challenges = append(bundle.Challenges, audit.Challenge{Proof: proof})
	}
	s.AddSaved(epoch, bundle.Challenges)
	s.Sign(bundle)
	return bundle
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

// countSaved is like [State.CountVotes], for the saved evidence.
func (s State) countSaved(epoch uint64) *VoteCount {
	var bases []audit.Basis
	if p, d := s.SavedSeal(epoch); d != nil {
		bases = p.Seal.Bases(s.Accord)
	}
	challenges := make([]audit.Challenge, len(bases))
	s.AddSaved(epoch, challenges)
	return s.count(bases, challenges)
}

// SavedSummary returns this replica's signed summary of the votes that it has saved, or nil if it lacks the epoch's seal.
func (s State) SavedSummary(epoch uint64, counts *VoteCountCache) *audit.Summary {
	p, d := s.SavedSeal(epoch)
	if p == nil {
		return nil
	}
	previous, _ := s.SavedSeal(epoch - 1)
	summary := summarize(p, previous, counts.GetSaved(s, epoch))
	summary.Drawn = d != nil
	s.Sign(summary)
	return summary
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

// An Archive is an archived epoch's encoded summary, and the blobs that hold its bundle.
type Archive struct {
	Summary []byte
	Chunks  Chunks
}

// ListedArchive returns what the ledger says of an archived epoch, or nil. Nothing in it has been verified.
func (s State) ListedArchive(epoch uint64) *Archive {
	summary, archived := s.View.Get(summaries.at(epoch).name)
	if !archived {
		return nil
	}
	return &Archive{summary.Value, archives.at(epoch).get(s)}
}

// KeptArchive is like [State.ListedArchive], for a bundle that this replica has verified and kept.
func (s State) KeptArchive(epoch uint64) *Archive { return s.saved().ListedArchive(epoch) }

// KeepBundle returns the transaction by which the saved evidence gives up the facts that an archived epoch's verified bundle
// holds. It notes the bundle's blobs instead, so that a liar gains nothing by changing which the ledger names. The replica must
// hold those blobs itself, and have kept every earlier epoch that it has a draw of. Votes that the bundle leaves out stay for
// ever, with their reveals.
func (s State) KeepBundle(epoch uint64, bundle *audit.Bundle, a *Archive) kv.Txn {
	t := put(kv.Entry{Key: summaries.at(epoch).name, Value: a.Summary}, archives.at(epoch).entry(a.Chunks))
	t.DeletePrefix = []string{audit.EpochPrefix(epoch)}
	for e := range s.saved().View.Range(publishedSeals.name, "") {
		if publishedSeals.numberIn(e.Key) < epoch {
			t.DeletePrefix = append(t.DeletePrefix, e.Key)
		}
	}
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

// SavedCount returns how many facts of an epoch the saved evidence has.
func (s State) SavedCount(epoch uint64) int { return s.saved().View.Count(audit.EpochPrefix(epoch)) }
