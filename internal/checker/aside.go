package checker

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file retries the replays that failed. A replay may keep failing, say because an engine is down or crashes on one
// input. If it were retried in place, it would hold its part of the checker's window and memory for ever, and a few dozen
// such would stop all verdicts. So its challenges are set aside, with nothing kept but their reveals.
//
// Each retry takes a slot, perhaps until an engine times out. So a replay that has failed twice waits in a queue of its
// own, with few retriers. It then delays neither new replays nor those whose failure will pass.
//
// Retries are few, and are for the oldest epochs, so they take a free slot ahead of new replays. If each waited behind a
// backlog, the epochs of an engine's outage would stay open for as long as that backlog lasted.
//
// Setting a challenge aside does not help the operator. It has no verdict meanwhile, so it counts as bad in the bound.

const (
	firstRetriers = 8                // replays that are being retried at once, of those that have failed at most once
	laterRetriers = slotsPerCore / 2 // the same for the others, which so leave half of even the smallest replayer free

	firstRetry  = 100 * time.Millisecond
	latestRetry = time.Minute // the wait doubles with each failure, up to this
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
	reveals     []wire.Reveal
	profile     wire.Hash
	wait        time.Duration // before the attempt that is due next
	due         time.Time
	retrying    bool
	failedAgain bool // a retry was run, and failed
}

// asideList holds the challenges that have been set aside. It is safe for concurrent use.
type asideList struct {
	mu    sync.Mutex
	blobs map[blobID]*failedBlob
}

// add sets a challenge aside.
func (l *asideList) add(reveal wire.Reveal, profile wire.Hash) {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := blobID{reveal.Epoch, reveal.Blob}
	if l.blobs[id] == nil {
		l.blobs[id] = &failedBlob{profile: profile, wait: firstRetry, due: time.Now().Add(firstRetry)}
	}
	l.blobs[id].reveals = append(l.blobs[id].reveals, reveal)
}

// takeDue returns one reveal for each blob that should be retried now, among those that have or have not failed again. The
// caller must pass each to failed or remove.
//
// While no replayer has a blob's profile, it is retried only once in latestRetry. That attempt cannot succeed, but it is
// how the checker finds that the other two have decided the epoch, and forgets the blob.
func (l *asideList) takeDue(failedAgain bool, offered func(profile wire.Hash) bool) (due []wire.Reveal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := time.Now()
	for _, b := range l.blobs {
		if b.failedAgain == failedAgain && !b.retrying && !now.Before(b.due) && (offered(b.profile) || now.Sub(b.due) >= latestRetry) {
			b.retrying, due = true, append(due, b.reveals[0])
		}
	}
	return due
}

// failed puts the next retry of a reveal's blob off for longer. ran says that a slot took the job.
func (l *asideList) failed(reveal wire.Reveal, ran bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := l.blobs[blobID{reveal.Epoch, reveal.Blob}]
	b.failedAgain = b.failedAgain || ran
	b.wait = min(2*b.wait, latestRetry)
	b.due, b.retrying = time.Now().Add(b.wait), false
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
	wg.Go(func() { c.retryQueue(ctx, false, firstRetriers) })
	wg.Go(func() { c.retryQueue(ctx, true, laterRetriers) })
	wg.Wait()
}

// retryQueue does that for the blobs that have or have not failed again, with at most so many replays at once.
func (c *checker) retryQueue(ctx context.Context, failedAgain bool, retriers int64) {
	var wg sync.WaitGroup
	defer wg.Wait()
	room, epochs := semaphore.NewWeighted(retriers), new(epochCache)
	for sleep.For(ctx, firstRetry) {
		due := c.aside.takeDue(failedAgain, c.pool.offers)
		slices.SortFunc(due, func(a, b wire.Reveal) int { return cmp.Compare(a.Epoch, b.Epoch) }) // so that each draw is fetched once
		for _, reveal := range due {
			ch, err := c.challenge(ctx, epochs, &reveal)
			if err == nil {
				err = room.Acquire(ctx, 1)
			}
			if err != nil {
				c.endRetry(ctx, challenge{reveal: reveal}, nil, err)
				continue
			}
			wg.Go(func() {
				defer room.Release(1)
				rs, err := c.judgeBlob(ctx, ch, true)
				c.endRetry(ctx, ch, rs, err)
			})
		}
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
		c.aside.failed(ch.reveal, ok && failure.error != errLacking)
	}
}
