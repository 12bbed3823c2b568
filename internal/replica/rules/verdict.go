package rules

import (
	"bytes"
	"maps"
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
	Reasons       []byte                   // each challenge's verdict so far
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

// A counted is what one challenge adds to a [VoteCount].
type counted struct {
	opening          wire.Hash
	revealed, missed bool
	verdict, due     evidence.Reason // due is what a slot should end it as
	voted, dissented [wire.Checkers]bool
	revision         uint64 // of the last entry that changed it, as far as a cache has seen
}

func (s State) count(epoch uint64, index uint32, ch *evidence.Challenge) counted {
	c, checkers := counted{verdict: ch.Verdict()}, s.Accord.Checkers()
	if ch.Reveal != nil {
		c.opening, c.revealed, c.missed = ch.Reveal.Blob, true, ch.Reveal.Missed()
	}
	if c.verdict == evidence.Undecided && len(ch.Votes) >= 2 {
		c.due = s.dueEnding(epoch, index)
	}
	for _, v := range ch.Votes {
		if at := slices.Index(checkers, v.Signer); at >= 0 {
			c.voted[at], c.dissented[at] = true, v.Reason.Contradicts(c.verdict)
		}
	}
	return c
}

// recount reads one challenge's reveal and votes, and counts them.
func (s State) recount(epoch uint64, index uint32) counted {
	ch := &evidence.Challenge{Reveal: s.Reveal(epoch, index), Votes: s.votesOn(epoch, index)}
	s.sortVotes(epoch, index, ch)
	return s.count(epoch, index, ch)
}

func (s State) countEach(epoch uint64) (each []counted) {
	for i, ch := range s.Challenges(epoch) {
		each = append(each, s.count(epoch, uint32(i), &ch))
	}
	return each
}

// CountVotes reads every vote of an epoch that is not archived. [VoteCountCache] avoids repeating that.
func (s State) CountVotes(epoch uint64) *VoteCount { return s.addUp(epoch, s.countEach(epoch)) }

func (s State) addUp(epoch uint64, each []counted) *VoteCount {
	var bases []wire.Basis
	if len(each) > 0 {
		seal := s.Seal(epoch)
		bases = s.Draw(epoch).Bases(s.AccordFor(seal), seal)
	}
	c := &VoteCount{Challenges: uint32(len(each)), Reasons: make([]byte, len(each))}
	for _, name := range s.Accord.Checkers() {
		c.Participation = append(c.Participation, evidence.Participation{Checker: name})
	}
	var forThirdVotes []wire.Hash
	for index, ch := range each {
		c.Reasons[index] = byte(ch.verdict)
		if ch.revealed {
			c.Reveals++
		}
		if ch.missed {
			c.Misses++
		}
		if index < len(bases) {
			c.Verdicts[bases[index]].Count(ch.verdict)
		} else {
			c.FollowUps.Count(ch.verdict)
		}
		if ch.due != evidence.Undecided && len(c.Endings) < MaxBatch {
			c.Endings = append(c.Endings, evidence.Ending{Index: uint32(index), Verdict: ch.due})
		}
		switch {
		case !ch.revealed || ch.missed:
		case ch.verdict == evidence.Undecided:
			c.awaited = append(c.awaited, ch.opening)
		case slices.Contains(ch.voted[:], false):
			forThirdVotes = append(forThirdVotes, ch.opening)
		}
		for i := range c.Participation {
			if ch.voted[i] {
				c.Participation[i].Votes++
			}
			if ch.dissented[i] {
				c.Participation[i].Dissents++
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

// HasVote reports whether the store has exactly this encoded vote.
func (s State) HasVote(data []byte) bool {
	v := new(evidence.Vote)
	if wire.Unmarshal(data, v) != nil {
		return false
	}
	held, _ := s.View.Get(s.keyFor(v))
	return bytes.Equal(held.Value, data)
}

// AddVotes adds the saved votes of an epoch to its challenges.
func (s State) AddVotes(epoch uint64, challenges []evidence.Challenge) {
	for v := range votes(epoch).values(s) {
		if ch := &challenges[v.Index]; ch.Reveal.Blob == v.Blob {
			ch.Votes = append(ch.Votes, *v)
		}
	}
	for i := range challenges {
		s.sortVotes(epoch, uint32(i), &challenges[i])
	}
}

// sortVotes leaves a challenge with the votes that count, and notes whether a slot has ended it.
func (s State) sortVotes(epoch uint64, index uint32, ch *evidence.Challenge) {
	ending := endingKey(epoch, index).get(s)
	if ch.Ended { // The bundle is archived, and the notes are gone.
		ending = ch.Verdict()
	}
	all := append(ch.Votes, ch.FirstVotes...)
	ch.Votes, ch.Ended = countedVotes(ending, all), ending != evidence.Undecided
	ch.FirstVotes = firstVotes(all, ch.Votes)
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

// A VoteCountCache remembers each epoch's count, and reads again only the challenges that have new facts. So neither
// a backlog nor a large draw costs much to watch. The zero value is ready, and it is safe for concurrent use.
type VoteCountCache struct {
	mu       sync.Mutex
	revision uint64 // every count in byEpoch is correct at this revision
	byEpoch  map[uint64]*cachedCount
}

type cachedCount struct {
	since uint64 // the revision at which it was first counted
	each  []counted
	sum   *VoteCount // nil if each has changed
}

// Get returns an epoch's count in s. The caller must not change it.
func (c *VoteCountCache) Get(s State, epoch uint64) *VoteCount {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.follow(s)
	count, revision := c.byEpoch[epoch], s.View.Revision()
	switch {
	case s.CheckUnderReview(epoch) != nil || revision < c.revision && (count == nil || revision < count.since):
		return s.CountVotes(epoch)
	case revision < c.revision:
		then := slices.Clone(count.each)
		for i := range then {
			if then[i].revision > revision {
				then[i] = s.recount(epoch, uint32(i))
			}
		}
		return s.addUp(epoch, then)
	case count == nil:
		count = &cachedCount{since: revision, each: s.countEach(epoch)}
		c.byEpoch[epoch] = count
	}
	if count.sum == nil {
		count.sum = s.addUp(epoch, count.each)
	}
	return count.sum
}

// follow brings the cache up to a state, if that is later. The caller holds mu.
func (c *VoteCountCache) follow(s State) {
	revision := s.View.Revision()
	if revision <= c.revision {
		return
	}
	maps.DeleteFunc(c.byEpoch, func(epoch uint64, _ *cachedCount) bool { return epoch <= s.LastArchived() })
	if len(c.byEpoch) == 0 {
		c.byEpoch, c.revision = map[uint64]*cachedCount{}, revision
	}
	for e := range s.View.Since(c.revision) {
		epoch, index := challengeOf(e.Key)
		if count := c.byEpoch[epoch]; count != nil && index < uint64(len(count.each)) {
			if count.each[index].revision <= c.revision {
				count.each[index], count.sum = s.recount(epoch, uint32(index)), nil
			}
			count.each[index].revision = e.Revision
		}
	}
	c.revision = revision
}

// challengeOf returns the challenge to which the key of a reveal, a vote or an ending belongs, or else zeros.
func challengeOf(key string) (epoch, index uint64) {
	switch {
	case indexedReveals.contains(key):
		epoch = indexedReveals.numberIn(key)
		index = indexedReveals.below(epoch).numberIn(key)
	case endings.contains(key):
		epoch = endings.numberIn(key)
		index = endings.below(epoch).numberIn(key)
	case drawnEpochs.contains(key) && votes(drawnEpochs.numberIn(key)).contains(key):
		epoch = drawnEpochs.numberIn(key)
		index = votes(epoch).numberIn(key)
	}
	return epoch, index
}
