package rules

import (
	"slices"
	"sync"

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
	Misses        uint32                // how many of the reveals name no opening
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
	var bases []audit.Basis
	if s.ChallengeCount(epoch) > 0 {
		bases = s.Seal(epoch).Bases(s.Accord)
	}
	return s.count(bases, s.challenges(epoch))
}

// count sums up an epoch's challenges, which were drawn on the given bases.
func (s State) count(bases []audit.Basis, challenges []audit.Challenge) *VoteCount {
	c, checkers := &VoteCount{Challenges: uint32(len(challenges))}, s.Accord.Names(audit.Checker)
	for _, name := range checkers {
		c.Participation = append(c.Participation, audit.Participation{Checker: name})
	}
	for index, ch := range challenges {
		if ch.Reveal != nil {
			c.Reveals++
		}
		if ch.Reveal != nil && ch.Reveal.Missed() {
			c.Misses++
		}
		verdict, totals := ch.Verdict(), &c.Verdicts[bases[index]]
		totals.Challenges++
		switch verdict.Outcome() {
		case audit.Match:
			totals.Match++
		case audit.Mismatch:
			totals.Mismatch++
		case audit.RevealMissed:
			totals.Missed++
		}
		for _, v := range ch.Votes {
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

// challenges returns an epoch's challenges as the ledger has them, without their proofs.
func (s State) challenges(epoch uint64) []audit.Challenge {
	challenges := make([]audit.Challenge, s.ChallengeCount(epoch))
	for r := range reveals(epoch).values(s) {
		challenges[r.Index].Reveal = r
	}
	for v := range votes(epoch).values(s) {
		challenges[v.Index].Votes = append(challenges[v.Index].Votes, *v)
	}
	return challenges
}

// Summary returns the unsigned summary of a published epoch that is not archived.
func (s State) Summary(epoch uint64, c *VoteCount) *audit.Summary {
	summary := summarize(s.CosignedSeal(epoch), s.CosignedSeal(epoch-1), c)
	summary.Drawn = samplesKey(epoch).exists(s)
	return summary
}

func summarize(p, previous *audit.Published, c *VoteCount) *audit.Summary {
	var before *audit.Seal
	if previous != nil {
		before = &previous.Seal
	}
	summary := audit.SummaryOf(p)
	summary.Service, summary.Reveals, summary.Participation = audit.ServiceOf(&p.Seal, before), c.Reveals, c.Participation
	summary.ByRequest, summary.ByByte, summary.ByCredit = c.Verdicts[audit.ByRequest], c.Verdicts[audit.ByByte], c.Verdicts[audit.ByCredit]
	return summary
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
	return c.get(s.saved().View, epoch, s.countSaved)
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
		case publishedSeals.contains(e.Key):
			delete(c.byEpoch, publishedSeals.numberIn(e.Key))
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
