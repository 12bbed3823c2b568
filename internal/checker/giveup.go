package checker

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file ends the challenges whose replay keeps failing, or whose opening no replica gives (P3). A made-up answer
// looks the same as a true one from a server with more memory, so the vote is [evidence.NotReplayable].

// A checker that returns from an outage must not give up old challenges while its engines are starting. So a process
// must itself have failed leastTries times, which reaches maxTimeoutFactor, and for one ownShare of the policy's term.
const (
	leastTries = 5
	ownShare   = 24
)

// failures are one process's failed attempts at a blob. Only the goroutine that is making an attempt uses them.
type failures struct {
	tries int
	since uint64 // the epoch that was open at the first
}

// fail notes a failed attempt at a blob, and reports whether to give up.
func (c *checker) fail(f *failures, id blobID) (giveUp bool) {
	f.tries++
	a, open := c.self.Accord(), c.self.Epoch()
	if open <= id.epoch { // The checker has yet to hear which epoch is open.
		return false
	}
	f.since = cmp.Or(f.since, open)
	began, sealed := c.terms.begin(id, open), open-1
	longEnough := evidence.Between(a, f.since, sealed) > evidence.GiveUpAfter(a.InForce(sealed).Policy)/ownShare
	return f.tries >= leastTries && longEnough && evidence.MayGiveUp(a, began, sealed)
}

// termIsOver reports whether a blob first failed so long ago that it may be given up.
func (c *checker) termIsOver(id blobID) bool {
	began, ok := c.terms.start(id)
	return ok && evidence.MayGiveUp(c.self.Accord(), began, c.self.Epoch()-1)
}

// isLongOverdue reports whether this process has failed at a blob for two whole terms. If it has still not had all its
// tries, failing replays come faster than they can be retried, and waiting would only lengthen the queue.
func (c *checker) isLongOverdue(f *failures, id blobID) bool {
	a, sealed := c.self.Accord(), c.self.Epoch()-1
	term := evidence.GiveUpAfter(a.InForce(sealed).Policy)
	return f.since > 0 && f.tries > 1 && c.termIsOver(id) && evidence.Between(a, f.since, sealed)/2 > term
}

// replayersHaveSettled reports whether replayers have been there for long enough to have vetted their engines. Until
// then, that they lack a profile says nothing.
func (c *checker) replayersHaveSettled() bool {
	term := evidence.GiveUpAfter(*c.self.Policy())
	since := c.pool.connectedAt.Load()
	return since != nil && time.Since(*since) > max(term/ownShare, min(term/2, time.Minute))
}

// giveUp votes on challenges that have been taken off their list, so that this process casts no other vote on them.
func (c *checker) giveUp(ctx context.Context, reveals []wire.Reveal, cause error) {
	c.self.Log.Error("giving up challenges that cannot be replayed",
		"epoch", reveals[0].Epoch, "index", reveals[0].Index, "challenges", len(reveals), "error", cause)
	for _, reveal := range reveals {
		c.cast(ctx, reveal, decision{reason: evidence.NotReplayable})
	}
}

// splitsAtOnce is how many of the oldest epochs [checker.concede] looks at.
const splitsAtOnce = 16

// endSplits runs [checker.concede] once in each epoch, until ctx ends.
func (c *checker) endSplits(ctx context.Context) {
	for replicas, done := ledger.NewWary(c.self), uint64(0); sleep.Beat(ctx, time.Second); replicas.AskAnother() {
		sealed := c.self.Epoch() - 1
		if sealed > done && c.concede(ctx, replicas, sealed) == nil {
			done = sealed
		}
	}
}

// concede gives up each challenge that has three different votes after the term, since nothing else can end it. This
// is the one case in which a checker signs a second vote. Two of the three contradict each other, so one checker is
// faulty, and a replica that misused the votes would be a second liar. Bundles keep both votes.
func (c *checker) concede(ctx context.Context, replicas *ledger.Client, sealed uint64) error {
	status, err := replicas.Status(ctx)
	if err != nil || !evidence.MayGiveUp(c.self.Accord(), status.Frozen+1, sealed) {
		return err
	}
	summaries, err := replicas.Epochs(ctx, status.Frozen+1, splitsAtOnce)
	for _, s := range summaries {
		absent := slices.ContainsFunc(s.Participation, func(p evidence.Participation) bool { return p.Votes == 0 })
		if absent || s.Verdicts().Pending() == 0 || !evidence.MayGiveUp(c.self.Accord(), s.Epoch, sealed) {
			continue
		}
		b, failure := replicas.Bundle(ctx, s.Epoch)
		if failure == nil {
			failure = replicas.Save(ctx, c.concessions(b)...)
		}
		err = errors.Join(err, failure)
	}
	return err
}

// concessions returns this checker's second votes on a verified bundle's challenges.
func (c *checker) concessions(b *evidence.Bundle) (votes []wire.Fact) {
	judged := func(v evidence.Vote) bool { return v.Signer == c.self.Name && v.Reason != evidence.NotReplayable }
	for _, ch := range b.Challenges {
		split := len(ch.Votes) == wire.Checkers && evidence.Verdict(ch.Votes) == evidence.Undecided
		if r := ch.Reveal; split && slices.ContainsFunc(ch.Votes, judged) {
			c.self.Log.Error("giving up challenges on which no two checkers agree", "epoch", r.Epoch, "index", r.Index,
				"votes", []string{ch.Votes[0].Reason.String(), ch.Votes[1].Reason.String(), ch.Votes[2].Reason.String()})
			vote := &evidence.Vote{Epoch: r.Epoch, Index: r.Index, Blob: r.Blob, Reason: evidence.NotReplayable}
			vote.Provisional = true
			vote.SetForm(c.self.Accord())
			c.self.Sign(vote)
			votes = append(votes, vote)
		}
	}
	return votes
}
