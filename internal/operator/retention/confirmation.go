package retention

import (
	"context"
	"sync"
)

// A Confirmation is the outcome of a write, and of all that it depends on.
type Confirmation struct {
	done    chan struct{}
	order   *order
	settled bool  // its own part is over; guarded by order.mu
	err     error // fixed once done is closed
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

// decided returns a confirmation whose outcome is known.
func decided(err error) *Confirmation {
	c := new(order).add()
	c.settle(err)
	return c
}

// order finishes confirmations in the order of their making, and fails all that
// follow a failure: a block cannot be read without the ones before it.
type order struct {
	mu      sync.Mutex
	waiting []*Confirmation
	err     error
}

func (o *order) add() *Confirmation {
	c := &Confirmation{done: make(chan struct{}), order: o}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.waiting = append(o.waiting, c)
	return c
}

// after makes everything added from now on wait for another order's confirmation too.
func (o *order) after(other *Confirmation) {
	c := o.add()
	go func() {
		<-other.done
		c.settle(other.err)
	}()
}

func (c *Confirmation) settle(err error) {
	o := c.order
	o.mu.Lock()
	defer o.mu.Unlock()
	c.settled, c.err = true, err
	for len(o.waiting) > 0 && o.waiting[0].settled {
		first := o.waiting[0]
		o.waiting[0], o.waiting = nil, o.waiting[1:]
		if o.err == nil {
			o.err = first.err
		}
		first.err = o.err
		close(first.done)
	}
}
