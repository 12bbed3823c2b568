package retention

import (
	"context"
	"sync"

	"github.com/tapseal/tapseal/internal/operator/shard"
)

// A Confirmation is the future outcome of a write. It succeeds only if all the writes that it depends on succeed
// too.
type Confirmation struct {
	done     chan struct{}
	sequence *sequence
	resolved bool  // the write's own outcome is known, though earlier ones may not be; guarded by sequence.mu
	err      error // the first failure

	then []func(error) // see OnDone; guarded by sequence.mu

	// extent is what the write's success shows. Its Needed is set only for a block of frames or requests.
	extent shard.Extent
}

// Done is closed once Wait would not block.
func (c *Confirmation) Done() <-chan struct{} { return c.done }

// Pending reports whether Wait would block.
func (c *Confirmation) Pending() bool {
	select {
	case <-c.done:
		return false
	default:
		return true
	}
}

// Wait returns nil once a quorum of vaults has the write on disk. It fails after failTicks if too few vaults store
// it.
func (c *Confirmation) Wait(ctx context.Context) error {
	select {
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// OnDone has f called with the result of Wait, once there is one, or at once if there is. It runs on the goroutine that
// reads the vaults' answers, so it must not block.
func (c *Confirmation) OnDone(f func(error)) {
	c.sequence.mu.Lock()
	pending := c.Pending()
	if pending {
		c.then = append(c.then, f)
	}
	c.sequence.mu.Unlock()
	if !pending {
		f(c.err)
	}
}

// NewConfirmation returns one that depends on no other, and the function that gives it its outcome.
func NewConfirmation() (_ *Confirmation, resolve func(error)) {
	c := new(sequence).add()
	return c, c.resolve
}

// resolvedWith returns a confirmation that is already done, with the given outcome.
func resolvedWith(err error) *Confirmation {
	c, resolve := NewConfirmation()
	resolve(err)
	return c
}

// A sequence completes confirmations in the order in which they were added. Once one has failed, all later ones
// fail too, because a block cannot be read without the blocks before it. The zero value is ready to use.
type sequence struct {
	mu      sync.Mutex
	waiting []*Confirmation // those that are not done, oldest first
	err     error
	extents *extents // is told of each block that is confirmed; may be nil if addBlock is not used
}

// add appends a confirmation, which the caller must resolve.
func (s *sequence) add() *Confirmation {
	c := &Confirmation{done: make(chan struct{}), sequence: s}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waiting = append(s.waiting, c)
	return c
}

// addBlock is add for a block whose exchanges all have numbers below needed.
func (s *sequence) addBlock(needed uint64) *Confirmation {
	c := s.add()
	c.extent.Needed = needed
	return c
}

// after makes every confirmation that is added from now on depend on other, which belongs to another sequence.
func (s *sequence) after(other *Confirmation) {
	other.OnDone(s.add().resolve)
}

// resolve records the write's own outcome, and completes every confirmation that no longer waits for an earlier
// one.
func (c *Confirmation) resolve(err error) {
	var few [4]*Confirmation
	for _, done := range c.complete(err, few[:0]) {
		for _, f := range done.then {
			f(done.err)
		}
		done.then = nil
	}
}

// complete is the part of resolve that needs the lock. It appends the confirmations that it completes.
func (c *Confirmation) complete(err error, completed []*Confirmation) []*Confirmation {
	s := c.sequence
	s.mu.Lock()
	defer s.mu.Unlock()
	c.resolved, c.err = true, err
	for len(s.waiting) > 0 && s.waiting[0].resolved {
		first := s.waiting[0]
		s.waiting[0], s.waiting = nil, s.waiting[1:]
		if s.err == nil {
			s.err = first.err
		}
		first.err = s.err
		if s.err == nil && first.extent.Needed > 0 {
			s.extents.add(first.extent)
		}
		close(first.done)
		completed = append(completed, first)
	}
	return completed
}
