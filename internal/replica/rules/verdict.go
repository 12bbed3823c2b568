package rules

import (
	"slices"
	"strings"
	"sync"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// Each of the three checkers votes on each challenge, and a slot makes two equal votes its verdict (endings.go). This
// file counts an epoch's votes.

// A VoteCount sums up the reveals and votes of one drawn epoch.
type VoteCount struct {
	Challenges    uint32
	Reveals       uint32
	Misses        uint32                             // how many of the reveals name no opening
	Verdicts      [wire.BasisCount]evidence.Verdicts // indexed by wire.Basis
	FollowUps     evidence.Verdicts
	Participation []evidence.Participation // one for each checker
	Endings       evidence.EndingList      // to propose for the next slot of endings

	awaited []wire.Hash // the openings that checkers have yet to fetch, for a verdict or else for a third vote
}

// Pending returns how many challenges have no verdict yet.
func (c *VoteCount) Pending() (n uint32) {
	for _, v := range c.Verdicts {
		n += v.Pending()
	}
	return n + c.FollowUps.Pending()
}

// CountVotes reads every vote of an epoch that is not archived. [VoteCountCache] avoids repeating that.
func (s State) CountVotes(epoch uint64) *VoteCount {
	var bases []wire.Basis
	challenges := s.Challenges(epoch)
	if len(challenges) > 0 {
		seal := s.Seal(epoch)
		bases = seal.Bases(s.AccordFor(seal))
	}
	c, checkers := &VoteCount{Challenges: uint32(len(challenges))}, s.Accord.Names(wire.Checker)
	for _, name := range checkers {
		c.Participation = append(c.Participation, evidence.Participation{Checker: name})
	}
	var forThirdVotes []wire.Hash
	for index, ch := range challenges {
		if ch.Reveal != nil {
			c.Reveals++
		}
		if ch.Reveal != nil && ch.Reveal.Missed() {
			c.Misses++
		}
		verdict := ch.Verdict()
		if index < len(bases) {
			c.Verdicts[bases[index]].Count(verdict)
		} else {
			c.FollowUps.Count(verdict)
		}
		if verdict == evidence.Undecided && len(ch.Votes) >= 2 && len(c.Endings) < MaxBatch {
			if due := s.dueEnding(epoch, uint32(index)); due != evidence.Undecided {
				c.Endings = append(c.Endings, evidence.Ending{Index: uint32(index), Verdict: due})
			}
		}
		switch {
		case ch.Reveal == nil || ch.Reveal.Missed():
		case verdict == evidence.Undecided:
			c.awaited = append(c.awaited, ch.Reveal.Blob)
		case len(ch.Votes) < len(checkers):
			forThirdVotes = append(forThirdVotes, ch.Reveal.Blob)
		}
		for _, v := range ch.Votes {
			at := slices.Index(checkers, v.Signer)
			if at < 0 {
				continue
			}
			p := &c.Participation[at]
			p.Votes++
			if v.Reason.Contradicts(verdict) {
				p.Dissents++
			}
		}
	}
	if c.Pending() == 0 {
		c.awaited = forThirdVotes
	}
	return c
}

// Challenges returns an epoch's challenges as this replica has them, without their proofs.
func (s State) Challenges(epoch uint64) []evidence.Challenge {
	challenges := make([]evidence.Challenge, s.ChallengeCount(epoch))
	for r := range indexedReveals.below(epoch).values(s) {
		challenges[r.Index].Reveal = r
	}
	if len(challenges) > 0 {
		s.AddVotes(epoch, challenges)
	}
	return challenges
}

// HasVotes reports whether the store has any vote of an epoch. Those of an archived epoch are votes that its bundle lacks.
func (s State) HasVotes(epoch uint64) bool { return votes(epoch).any(s) }

// AddVotes adds the saved votes of an epoch to its challenges.
func (s State) AddVotes(epoch uint64, challenges []evidence.Challenge) {
	for v := range votes(epoch).values(s) {
		if ch := &challenges[v.Index]; ch.Reveal.Blob == v.Blob {
			ch.Votes = append(ch.Votes, *v)
		}
	}
	for i := range challenges {
		ch, ending := &challenges[i], endingKey(epoch, uint32(i)).get(s)
		if ch.Ended { // The bundle is archived, and the notes are gone.
			ending = ch.Verdict()
		}
		all := append(ch.Votes, ch.FirstVotes...)
		ch.Votes, ch.Ended = countedVotes(ending, all), ending != evidence.Undecided
		ch.FirstVotes = firstVotes(all, ch.Votes)
	}
}

// votesLike returns the keys of the votes that have v's challenge and signer.
func votesLike(v *evidence.Vote) prefix[*evidence.Vote] {
	return prefix[*evidence.Vote]{v.Key() + "/", statement[evidence.Vote]()}
}

// oneEach sorts a challenge's votes by their signers, and keeps one of each signer's. A lying checker can give each replica another
// vote, and they all spread. The one that is kept dissents if the others have a verdict, and otherwise completes one if it can. So
// more votes take away neither a verdict nor a dissent.
func oneEach(votes []evidence.Vote) []evidence.Vote {
	all := slices.Clone(votes)
	isKept := func(v evidence.Vote) bool {
		others := slices.DeleteFunc(slices.Clone(all), func(w evidence.Vote) bool { return w.Signer == v.Signer })
		if verdict := evidence.Verdict(others); verdict != evidence.Undecided {
			return v.Reason != verdict
		}
		return evidence.Verdict(append(others, v)) != evidence.Undecided
	}
	slices.SortStableFunc(votes, func(v, w evidence.Vote) int {
		switch {
		case v.Signer != w.Signer || isKept(v) == isKept(w):
			return strings.Compare(v.Signer, w.Signer)
		case isKept(v):
			return -1
		}
		return 1
	})
	return slices.CompactFunc(votes, func(v, w evidence.Vote) bool { return v.Signer == w.Signer })
}

// Summary returns this replica's signed summary of a published epoch that is not archived, or nil if it lacks the seal.
func (s State) Summary(epoch uint64, c *VoteCount) *evidence.Summary {
	p := s.Published(epoch)
	if p == nil {
		return nil
	}
	summary := evidence.SummaryOf(p)
	summary.Service, summary.Drawn = evidence.ServiceOf(&p.Seal, s.Seal(epoch-1)), s.Draw(epoch) != nil
	summary.Reveals, summary.Participation, summary.FollowUps = c.Reveals, c.Participation, c.FollowUps
	for by, verdicts := range c.Verdicts {
		*summary.By(wire.Basis(by)) = verdicts
	}
	s.Sign(summary)
	return summary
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
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.View.Revision() < c.revision || s.CheckUnderReview(epoch) != nil {
		return s.CountVotes(epoch)
	}
	if c.byEpoch == nil {
		c.byEpoch = map[uint64]*VoteCount{}
	}
	for e := range s.View.Since(c.revision) {
		for _, table := range []string{drawnEpochs.name, batches.name, endingLists.name, archives.name} {
			if strings.HasPrefix(e.Key, table) {
				delete(c.byEpoch, byEpoch(table, raw).numberIn(e.Key))
			}
		}
	}
	c.revision = s.View.Revision()
	if c.byEpoch[epoch] == nil {
		c.byEpoch[epoch] = s.CountVotes(epoch)
	}
	return c.byEpoch[epoch]
}
