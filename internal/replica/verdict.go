package replica

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A count sums up the facts of one drawn epoch. Verdicts are not stored: they follow from the votes.
type count struct {
	challenges uint32
	reveals    uint32
	verdicts   [2]audit.Verdicts // by audit.Basis
	turnout    []audit.Participation
	dissents   map[string][]audit.Vote // for each checker, the votes on the first challenge where it was outvoted
}

func (c *count) pending() uint32 { return c.verdicts[0].Pending() + c.verdicts[1].Pending() }

// count reads every vote of an epoch that is not archived.
func (b book) count(epoch uint64) *count {
	s, checkers := b.samples(epoch), b.accord.Names(audit.Checker)
	c := &count{challenges: s.count, reveals: s.count - uint32(b.unrevealed(epoch)), dissents: map[string][]audit.Vote{}}
	for _, name := range checkers {
		c.turnout = append(c.turnout, audit.Participation{Checker: name})
	}
	for index, votes := range b.votes(epoch) {
		verdict, half := audit.Verdict(votes), &c.verdicts[s.by[index%2]]
		half.Challenges++
		switch verdict.Outcome() {
		case audit.Match:
			half.Match++
		case audit.Mismatch:
			half.Mismatch++
		case audit.RevealMissed:
			half.Missed++
		}
		for _, v := range votes {
			t := &c.turnout[slices.Index(checkers, v.Signer)]
			t.Votes++
			if verdict != audit.Undecided && v.Reason != verdict {
				t.Dissents++
				if t.Dissents == 1 {
					c.dissents[v.Signer] = votes
				}
			}
		}
	}
	return c
}

// votes returns each challenge's votes, in the order of their signers' names.
func (b book) votes(epoch uint64) [][]audit.Vote {
	votes := make([][]audit.Vote, b.samples(epoch).count)
	for v := range all[audit.Vote](b, audit.EpochPrefix(epoch)+"vote/") {
		votes[v.Index] = append(votes[v.Index], *v)
	}
	return votes
}

// summary returns the unsigned summary of a published epoch that is not archived.
func (b book) summary(epoch uint64, c *count) *audit.Summary {
	p := b.cosigned(epoch)
	return &audit.Summary{
		Epoch: epoch, Root: p.Seal.Root(), Previous: p.Seal.Previous, Cosignatures: p.Cosignatures,
		Time: time.Unix(int64(p.Seal.UnixTime), 0), Length: p.Seal.Length, Totals: p.Seal.Totals(),
		Drawn: b.has(samplesKey(epoch)), Reveals: c.reveals, Participation: c.turnout,
		ByRequest: c.verdicts[audit.ByRequest], ByByte: c.verdicts[audit.ByByte],
	}
}

// judged returns the findings that a drawn epoch's votes call for.
func (b book) judged(epoch uint64, c *count) (txns []kv.Txn) {
	for _, t := range c.turnout {
		if t.Dissents > 0 {
			txns = append(txns, b.find(&audit.Finding{Cause: audit.Dissented, Subject: t.Checker, Epoch: epoch, Votes: c.dissents[t.Checker]})...)
		}
	}
	if late := b.now() - b.deadline(epoch); c.reveals == c.challenges && c.pending() > 0 && late > b.accord.At(epoch).Policy.Overdue.Duration {
		txns = append(txns, b.find(&audit.Finding{Cause: audit.VerdictOverdue, Subject: "checkers", Epoch: epoch, Length: late, Count: uint64(c.pending())})...)
	}
	return txns
}

// unvoted returns up to limit reveals written after a revision that lack
// a checker's vote, and the revision up to which it has looked.
func (b book) unvoted(checker string, after uint64, limit int) (reveals [][]byte, looked uint64) {
	frozen := b.frozen()
	for e := range b.Since(after) {
		if !strings.HasPrefix(e.Key, "epoch/") || !strings.Contains(e.Key, "/reveal/") || epochOf(e.Key) <= frozen {
			continue
		}
		r := parse[audit.Reveal](e)
		if !b.has((&audit.Vote{Epoch: r.Epoch, Index: r.Index, Signed: audit.Signed{Signer: checker}}).Key()) {
			reveals = append(reveals, e.Value)
			if len(reveals) == limit {
				return reveals, e.Revision
			}
		}
	}
	return reveals, b.Revision()
}

// counts remembers each epoch's count until the epoch has a new fact, so that a long backlog costs nothing to watch.
type counts struct {
	mu       sync.Mutex
	revision uint64 // as of which they are all current
	byEpoch  map[uint64]*count
}

// of returns an epoch's count as of the book, which the caller must not change.
func (cs *counts) of(b book, epoch uint64) *count {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if b.Revision() < cs.revision {
		return b.count(epoch)
	}
	for e := range b.Since(cs.revision) {
		if strings.HasPrefix(e.Key, "epoch/") || strings.HasPrefix(e.Key, "archive/") {
			delete(cs.byEpoch, epochOf(e.Key))
		}
	}
	cs.revision = b.Revision()
	if cs.byEpoch[epoch] == nil {
		cs.byEpoch[epoch] = b.count(epoch)
	}
	return cs.byEpoch[epoch]
}
