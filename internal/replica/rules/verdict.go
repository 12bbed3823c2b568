package rules

import (
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Each of the three checkers votes on each challenge, and two equal votes are the challenge's verdict. This file
// counts an epoch's votes, and lists the votes that a checker still owes.

// A VoteCount sums up the reveals and votes of one drawn epoch.
// The ledger does not store verdicts, because they follow from the votes.
type VoteCount struct {
	Challenges    uint32
	Reveals       uint32
	Misses        uint32                // how many of the reveals name no opening; counted only in the saved evidence
	Verdicts      [3]audit.Verdicts     // indexed by audit.Basis
	Participation []audit.Participation // one for each checker
}

// Pending returns how many challenges have no verdict yet.
func (c *VoteCount) Pending() (n uint32) {
	for _, v := range c.Verdicts {
		n += v.Pending()
	}
	return n
}

// Votes returns how many votes there are.
func (c *VoteCount) Votes() (n uint32) {
	for _, p := range c.Participation {
		n += p.Votes
	}
	return n
}

// CountVotes reads every vote of an epoch that is not archived. [VoteCountCache] avoids repeating that.
func (s State) CountVotes(epoch uint64) *VoteCount {
	return s.count(epoch, reveals(epoch).count(s), s.votesByChallenge(epoch))
}

// count sums up an epoch, given its number of reveals and each challenge's votes.
func (s State) count(epoch uint64, revealed int, cast [][]audit.Vote) *VoteCount {
	drawn, checkers := samplesKey(epoch).get(s), s.Accord.Names(audit.Checker)
	c := &VoteCount{Challenges: drawn.count, Reveals: uint32(revealed)}
	for _, name := range checkers {
		c.Participation = append(c.Participation, audit.Participation{Checker: name})
	}
	for index, votes := range cast {
		verdict, totals := audit.Verdict(votes), &c.Verdicts[drawn.basis(index)]
		totals.Challenges++
		switch verdict.Outcome() {
		case audit.Match:
			totals.Match++
		case audit.Mismatch:
			totals.Mismatch++
		case audit.RevealMissed:
			totals.Missed++
		}
		for _, v := range votes {
			at := slices.Index(checkers, v.Signer)
			if at < 0 {
				continue
			}
			p := &c.Participation[at]
			p.Votes++
			if verdict != audit.Undecided && v.Reason != verdict {
				p.Dissents++
			}
		}
	}
	return c
}

// votesByChallenge returns each challenge's votes, in the order of their signers' names.
func (s State) votesByChallenge(epoch uint64) [][]audit.Vote {
	cast := make([][]audit.Vote, s.ChallengeCount(epoch))
	for v := range votes(epoch).values(s) {
		cast[v.Index] = append(cast[v.Index], *v)
	}
	return cast
}

// Summary returns the unsigned summary of a published epoch that is not archived.
func (s State) Summary(epoch uint64, c *VoteCount) *audit.Summary {
	p := s.CosignedSeal(epoch)
	return &audit.Summary{
		Epoch: epoch, Root: p.Seal.Root(), Previous: p.Seal.Previous, Earlier: p.Seal.Earlier, Cosignatures: p.Cosignatures,
		Time: time.UnixMilli(int64(p.Seal.UnixMilli)), Length: p.Seal.Length, Totals: p.Seal.Totals(),
		Unfinished: p.Seal.Unfinished(), Service: p.Seal.Service(s.Seal(epoch - 1)),
		Drawn: samplesKey(epoch).exists(s), Reveals: c.Reveals, Participation: c.Participation,
		ByRequest: c.Verdicts[audit.ByRequest], ByByte: c.Verdicts[audit.ByByte], ByCredit: c.Verdicts[audit.ByCredit],
	}
}

// SignedSummary returns the encoded summary of a published epoch. If the epoch is archived, this is the
// final summary that was archived. Otherwise this replica signs a summary of the votes that it has saved so far.
func (s State) SignedSummary(epoch uint64, counts *VoteCountCache) []byte {
	if data, archived := s.ArchivedSummary(epoch); archived {
		return data
	}
	return s.signed(s.Summary(epoch, counts.GetSaved(s, epoch))).Value
}

// Unvoted returns up to limit encoded reveals that were written after a revision, and on which the named checker has
// not voted. It leaves out frozen epochs. It also returns the revision up to which it has looked.
func (s State) Unvoted(checker string, after uint64, limit int) (unvoted [][]byte, cursor uint64) {
	frozen := s.LastFrozen()
	for e := range s.View.Since(after) {
		if !drawnEpochs.contains(e.Key) {
			continue
		}
		epoch := drawnEpochs.numberIn(e.Key)
		if epoch <= frozen || !reveals(epoch).contains(e.Key) {
			continue
		}
		vote := &audit.Vote{Epoch: epoch, Index: reveals(epoch).parse(e).Index, Signed: audit.Signed{Signer: checker}}
		if !keyOf(vote).exists(s) {
			unvoted = append(unvoted, e.Value)
			if len(unvoted) == limit {
				return unvoted, e.Revision
			}
		}
	}
	return unvoted, s.View.Revision()
}

// A VoteCountCache remembers each epoch's count until the epoch has a new fact, so that a long backlog of
// epochs costs little to watch. The zero value is ready, and it is safe for concurrent use.
type VoteCountCache struct {
	mu       sync.Mutex
	revision uint64 // every count in byEpoch is correct at this revision
	byEpoch  map[uint64]*VoteCount
}

// Get returns an epoch's count in s. The caller must not change it.
func (c *VoteCountCache) Get(s State, epoch uint64) *VoteCount {
	return c.get(s.View, epoch, s.CountVotes)
}

// GetSaved is like Get, for the saved evidence. One cache must not be used for both.
func (c *VoteCountCache) GetSaved(s State, epoch uint64) *VoteCount {
	if !s.HasSavedVotes(epoch) { // Nothing would ever remove it from the cache.
		return s.countSaved(epoch)
	}
	if count := c.get(s.saved().View, epoch, s.countSaved); count.Challenges == s.ChallengeCount(epoch) {
		return count
	}
	return s.countSaved(epoch) // The cached count is from before the draw, which changes no saved evidence and so left it there.
}

func (c *VoteCountCache) get(view *kv.View, epoch uint64, count func(epoch uint64) *VoteCount) *VoteCount {
	c.mu.Lock()
	defer c.mu.Unlock()
	if view.Revision() < c.revision {
		return count(epoch)
	}
	if c.byEpoch == nil {
		c.byEpoch = map[uint64]*VoteCount{}
	}
	for e := range view.Since(c.revision) {
		switch {
		case drawnEpochs.contains(e.Key):
			delete(c.byEpoch, drawnEpochs.numberIn(e.Key))
		case summaries.contains(e.Key):
			delete(c.byEpoch, summaries.numberIn(e.Key))
		}
	}
	c.revision = view.Revision()
	if c.byEpoch[epoch] == nil {
		c.byEpoch[epoch] = count(epoch)
	}
	return c.byEpoch[epoch]
}
