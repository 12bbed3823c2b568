package checker

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
)

// failingFile is the state file that holds the [termStarts].
const failingFile = "failing"

// termStarts says, for each blob, in which epoch the checker first failed at it. The policy's term runs from then, or
// an operator could use it up by revealing late. They are saved so that a checker which often restarts still gives up.
// To lose them only makes a term start again. The wait for a profile's engines is kept here too: see [lackOf].
type termStarts struct {
	mu      sync.Mutex
	byBlob  map[blobID]termStart
	unsaved atomic.Bool
}

type termStart struct {
	blobID
	since uint64
}

func (s *termStart) code(c *canon.Coder) {
	c.U64(&s.epoch)
	s.hash.Code(c)
	c.U64(&s.since)
}

func loadTermStarts(self *node.Self) *termStarts {
	body, err := self.Load(failingFile)
	damaged := err != nil && !errors.Is(err, fs.ErrNotExist) // Load reports that, until the file is written again.
	t := &termStarts{byBlob: map[blobID]termStart{}}
	t.unsaved.Store(damaged)
	var saved []termStart
	if canon.Decode(body, func(c *canon.Coder) { canon.List(c, &saved, (*termStart).code) }) == nil {
		for _, s := range saved {
			t.byBlob[s.blobID] = s
		}
	}
	return t
}

// begin starts a blob's term in the open epoch, unless it has started. It returns the start.
func (t *termStarts) begin(id blobID, open uint64) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, begun := t.byBlob[id]; !begun {
		t.byBlob[id] = termStart{id, open}
		t.unsaved.Store(true)
	}
	return t.byBlob[id].since
}

// end forgets a term.
func (t *termStarts) end(id blobID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, begun := t.byBlob[id]; begun {
		delete(t.byBlob, id)
		t.unsaved.Store(true)
	}
}

// start returns the epoch in which a blob's term began, if it has.
func (t *termStarts) start(id blobID) (epoch uint64, begun bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	s, begun := t.byBlob[id]
	return s.since, begun
}

// saveTermStarts keeps the file up to date, until ctx ends. It leaves out the epochs that are proved to be archived.
func (c *checker) saveTermStarts(ctx context.Context) {
	for t := c.terms; sleep.Beat(ctx, time.Second); {
		if !t.unsaved.Swap(false) {
			continue
		}
		archived, _ := c.ledger.LastArchived(ctx) // After a failure, nothing is left out.
		t.mu.Lock()
		maps.DeleteFunc(t.byBlob, func(id blobID, _ termStart) bool { return id.epoch <= archived })
		all := slices.Collect(maps.Values(t.byBlob))
		t.mu.Unlock()
		body := canon.Encode(func(c *canon.Coder) { canon.List(c, &all, (*termStart).code) })
		if err := c.self.Save(failingFile, body); err != nil {
			t.unsaved.Store(true)
			c.fault(err)
		}
	}
}
