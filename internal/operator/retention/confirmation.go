package retention

import (
	"context"
	"sync"
)

// A Confirmation is the outcome of a write, and of all that it depends on.
type Confirmation struct {
	done     chan struct{}
	sequence *sequence
	resolved bool  // its own part is over; guarded by order.mu
	err      error // fixed once done is closed
}

// Done is closed once Wait would not block.
func (c *Confirmation) Done() <-chan struct{} { return c.done }

// Wait returns nil once the write is safe. It fails within seconds if too few vaults store it.
func (c *Confirmation) Wait(ctx context.Context) error {
	select {
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// resolvedWith returns a confirmation whose outcome is known.
func resolvedWith(err error) *Confirmation {
	c := new(sequence).add()
	c.resolve(err)
	return c
}

// sequence finishes confirmations in the order of their making, and fails all that
// follow a failure: a block cannot be read without the ones before it.
type sequence struct {
	mu      sync.Mutex
	waiting []*Confirmation
	err     error
}

func (o *sequence) add() *Confirmation {
	c := &Confirmation{done: make(chan struct{}), sequence: o}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting = append(o.waiting, c)
	return c
}

// after makes everything added from now on wait for another order's confirmation too.
func (o *sequence) after(other *Confirmation) {
	c := o.add()
	go func() {
		<-other.done
		c.resolve(other.err)
	}()
}

func (c *Confirmation) resolve(err error) {
	o := c.sequence
	o.mu.Lock()
	defer o.mu.Unlock()
	c.resolved, c.err = true, err
	for len(o.waiting) > 0 && o.waiting[0].resolved {
		first := o.waiting[0]
		o.waiting[0], o.waiting = nil, o.waiting[1:]
		if o.err == nil {
			o.err = first.err
		}
		first.err = o.err
		close(first.done)
	}
}
