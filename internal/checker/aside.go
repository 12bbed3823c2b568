package checker

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// This file retries the replays that failed. A replay may keep failing, say because an engine is down or crashes on one
// input. If it were retried in place, it would hold its part of the checker's window and memory for ever, and a few dozen
// such would stop all verdicts. So its challenges are set aside, with nothing kept but their reveals.
//
// Each retry takes a slot, perhaps until an engine times out. So a replay that has failed twice waits in a queue of its
// own. It then delays neither new replays nor those whose failure will pass.
//
// That queue runs one replay at a time. A replay may have failed only because of another beside it, which killed the engine,
// or took its memory or its only slot. Two that were always retried together would fail for ever. The queue also waits for the
// engine twice as long after each failure, since a request may just be slower here than it was for the operator.
//
// Retries are few, and are for the oldest epochs, so they take a free slot ahead of new replays. If each waited behind a
// backlog, the epochs of an engine's outage would stay open for as long as that backlog lasted.
//
// Setting a challenge aside does not help the operator. It has no verdict meanwhile, so it counts as bad in the bound.
// In the end the checker gives it up (giveup.go), and it counts as bad for good.

const (
	// firstRetriers is how many replays are retried at once, of those that have failed at most once. It rises to half of the
	// slots, since an engine's restart sets aside every job that was waiting.
	firstRetriers = 8

	firstRetry = 100 * time.Millisecond
	// latestRerun is the longest backoff after a failure on an engine.
	// A request that kills engines must leave them time to work.
	latestRerun = time.Hour

	// maxTimeoutFactor is the most times its usual timeout that an engine gets.
	maxTimeoutFactor = 16
)

// A replayError is the failure of a replay, as opposed to a failure to fetch its opening.
type replayError struct {
	error
	profile wire.Hash
}

// A blobID names one blob of one epoch.
type blobID struct {
	epoch uint64
	hash  wire.Hash
}

// A failedBlob is an opening whose replay failed, with the challenges that wait for it.
type failedBlob struct {
	reveals  []wire.Reveal
	profile  wire.Hash
	retries  int // that have failed
	due      time.Time
	retrying bool
	reruns   int // retries that a slot took, and that failed
	failures
}

// A dueRetry is a blob that should be retried now.
type dueRetry struct {
	reveal wire.Reveal // one of those that name it
	reruns int
	rank   int // in the queue
}

// asideList holds the challenges that have been set aside. It is safe for concurrent use.
type asideList struct {
	mu    sync.Mutex
	blobs map[blobID]*failedBlob

	overdue func(blobID) bool // whether its term is over; may be nil
}

// add sets a challenge aside.
func (l *asideList) add(reveal wire.Reveal, profile wire.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := blobID{reveal.Epoch, reveal.Blob}
	if l.blobs[id] == nil {
		l.blobs[id] = &failedBlob{profile: profile, due: time.Now().Add(firstRetry)}
	}
	l.blobs[id].reveals = append(l.blobs[id].reveals, reveal)
}

// takeDue returns up to most blobs that should be retried now, among those that have or have not failed again. Those that have
// failed least come first, and then the oldest. But those whose term is over come before all, or new failures could
// keep them from their last tries for ever. The caller must pass each to failed or remove.
//
// While no replayer has a blob's profile, it is retried only once in [sleep.LongestBackoff].
// That attempt cannot succeed, but it is how the checker finds that the other two have decided the epoch,
// and forgets the blob.
func (l *asideList) takeDue(failedAgain bool, most int, offered func(profile wire.Hash) bool) (due []dueRetry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for id, b := range l.blobs {
		isDue := !now.Before(b.due) && (offered(b.profile) || now.Sub(b.due) >= sleep.LongestBackoff)
		if (b.reruns > 0) == failedAgain && !b.retrying && isDue {
			rank := b.reruns
			if l.overdue != nil && l.overdue(id) {
				rank = -1
			}
			due = append(due, dueRetry{b.reveals[0], b.reruns, rank})
		}
	}
	slices.SortFunc(due, func(a, b dueRetry) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.reveal.Epoch, b.reveal.Epoch))
	})
	due = due[:min(len(due), most)]
	for _, d := range due {
		l.blobs[blobID{d.reveal.Epoch, d.reveal.Blob}].retrying = true
	}
	return due
}

func (l *asideList) failuresOf(reveal wire.Reveal) *failures {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &l.blobs[blobID{reveal.Epoch, reveal.Blob}].failures
}

// failed puts the next retry of a reveal's blob off for longer. ran says that a slot took the job.
func (l *asideList) failed(reveal wire.Reveal, ran bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.blobs[blobID{reveal.Epoch, reveal.Blob}]
	b.retries++
	wait := sleep.Backoff(firstRetry, sleep.LongestBackoff, b.retries)
	if ran {
		b.reruns++
		wait = sleep.Backoff(firstRetry, latestRerun, b.reruns)
		wait -= rand.N(wait / 2) // so that no replay always comes just after another, while that one's engine is dying
	}
	b.due, b.retrying = time.Now().Add(wait), false
}

// remove forgets a reveal's blob, and returns all the reveals that were waiting for it.
func (l *asideList) remove(reveal wire.Reveal) []wire.Reveal {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := blobID{reveal.Epoch, reveal.Blob}
	defer delete(l.blobs, id)
	return l.blobs[id].reveals
}

// challenges returns how many challenges are set aside.
func (l *asideList) challenges() (n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, b := range l.blobs {
		n += len(b.reveals)
	}
	return n
}

// retryAside judges the challenges that were set aside, as they come due, until ctx ends.
func (c *checker) retryAside(ctx context.Context) {
	var wg sync.WaitGroup
	wg.Go(func() { c.retryTogether(ctx) })
	wg.Go(func() { c.retryInTurn(ctx) })
	wg.Wait()
}

// retryTogether does that for the blobs that have not failed again, several at a time.
func (c *checker) retryTogether(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	running, ended, epochs := 0, make(chan struct{}, window), new(epochCache)
	for sleep.Beat(ctx, firstRetry) {
		for _, due := range c.aside.takeDue(false, math.MaxInt, c.pool.offers) {
			for ; running >= min(max(firstRetriers, int(c.pool.slots.Load()/2)), window); running-- {
				<-ended
			}
			ch, err := c.challenge(ctx, epochs, &due.reveal)
			if err != nil {
				c.endRetry(ctx, challenge{reveal: due.reveal}, nil, err)
				continue
			}
			running++
			wg.Go(func() {
				rs, err := c.judgeBlob(ctx, ch, true)
				c.endRetry(ctx, ch, rs, err)
				ended <- struct{}{}
			})
		}
	}
}

// retryInTurn does that for the others, one at a time.
func (c *checker) retryInTurn(ctx context.Context) {
	for epochs := new(epochCache); ctx.Err() == nil; {
		due := c.aside.takeDue(true, 1, c.pool.offers)
		if len(due) == 0 {
			sleep.Beat(ctx, firstRetry)
			continue
		}
		var rs rulings
		ch, err := c.challenge(ctx, epochs, &due[0].reveal)
		if err == nil {
			rs, err = c.judgeBlob(inference.WithTimeoutFactor(ctx, min(1<<min(due[0].reruns, 8), maxTimeoutFactor)), ch, true)
		}
		ch.reveal = due[0].reveal
		c.endRetry(ctx, ch, rs, err)
	}
}

// endRetry acts on the outcome of retrying a challenge's blob.
func (c *checker) endRetry(ctx context.Context, ch challenge, rs rulings, err error) {
	switch {
	case err == nil:
		for _, reveal := range c.aside.remove(ch.reveal) {
			c.cast(ctx, reveal, rs.on(ch.drawn.Samples[reveal.Index]))
		}
	case errors.Is(err, quorum.ErrFrozen): // the other two checkers have decided the whole epoch
		c.aside.remove(ch.reveal)
	case ctx.Err() == nil:
		c.fault(err)
		failure, ok := errors.AsType[*replayError](err)
		f, id := c.aside.failuresOf(ch.reveal), blobID{ch.reveal.Epoch, ch.reveal.Blob}
		ran, lacking := ok && failure.error != errLacking, ok && failure.error == errLacking
		if c.fail(f, id) && (!lacking || c.replayersHaveSettled()) || ran && c.isLongOverdue(f, id) {
			c.giveUp(ctx, c.aside.remove(ch.reveal), err)
			return
		}
		c.aside.failed(ch.reveal, ran)
	}
}
