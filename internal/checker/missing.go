package checker

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// This file waits for the openings that no replica gives. The replicas may be down, or may have lost an opening for good. If its
// challenges waited in place, they would hold the checker's window and its fetchers, and no later challenge would get a vote.
// So only their reveals are kept, and they enter the window again once a replica has the opening.

const (
	lookers = 16 // how many are looked for at once
)

// missingList holds the challenges that wait for their openings. It is safe for concurrent use.
type missingList struct {
	mu    sync.Mutex
	blobs map[blobID][]wire.Reveal

	failures map[blobID]*failures // of the last round; only foundAgain uses it
}

func (l *missingList) add(reveal wire.Reveal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := blobID{reveal.Epoch, reveal.Blob}
	l.blobs[id] = append(l.blobs[id], reveal)
}

func (l *missingList) has(reveal wire.Reveal) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.blobs[blobID{reveal.Epoch, reveal.Blob}] != nil
}

// oneOfEach returns a reveal for each blob, oldest first.
func (l *missingList) oneOfEach() (reveals []wire.Reveal) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, waiting := range l.blobs {
		reveals = append(reveals, waiting[0])
	}
	slices.SortFunc(reveals, func(a, b wire.Reveal) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Index, b.Index))
	})
	return reveals
}

// remove forgets a reveal's blob, and returns all the reveals that were waiting for it.
func (l *missingList) remove(reveal wire.Reveal) []wire.Reveal {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := blobID{reveal.Epoch, reveal.Blob}
	defer delete(l.blobs, id)
	return l.blobs[id]
}

func (l *missingList) challenges() (n int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, waiting := range l.blobs {
		n += int64(len(waiting))
	}
	return n
}

// foundAgain asks once for the size of each missing blob. For each that gets any answer, even that its epoch is frozen,
// it takes the reveals off the list and yields them. It gives up those that have been missing for too long.
func (c *checker) foundAgain(ctx context.Context) iter.Seq[[]wire.Reveal] {
	return func(yield func([]wire.Reveal) bool) {
		before := c.missing.failures
		c.missing.failures = map[blobID]*failures{}
		for some := range slices.Chunk(c.missing.oneOfEach(), lookers) {
			errs := make([]error, len(some))
			var looking sync.WaitGroup
			for i := range some {
				looking.Go(func() { _, _, errs[i] = c.ledger.OpeningUpTo(ctx, &some[i], 1) })
			}
			looking.Wait()
			for i, err := range errs {
				switch {
				case ctx.Err() != nil:
					return
				case errors.Is(err, quorum.ErrUnavailable):
					c.fault(err)
					id := blobID{some[i].Epoch, some[i].Blob}
					c.missing.failures[id] = cmp.Or(before[id], new(failures))
					if c.fail(c.missing.failures[id], id) {
						c.giveUp(ctx, c.missing.remove(some[i]), err)
					}
				case !yield(c.missing.remove(some[i])):
					return
				}
			}
		}
	}
}
