package vault

import (
	"slices"
	"sync"

	"github.com/tapseal/tapseal/internal/operator/retention"
)

// A openerQueue lends a few openers to those who wait: the oldest epoch first, and otherwise in order of joining.
// Replicas count work on an epoch in favour of all later ones, so in this order none is missed while it waits.
type openerQueue struct {
	mu      sync.Mutex
	inUse   int
	waiting []waiter
}

type waiter struct {
	epoch  uint64
	ticket ticket
}

// A ticket yields an opener when its turn comes. It must be waited for, and then left.
type ticket chan *retention.Opener

func (b *openerQueue) enqueue(epoch uint64) ticket {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := make(ticket, 1)
	if b.inUse < openers {
		b.inUse++
		p <- new(retention.Opener)
		return p
	}
	at := len(b.waiting)
	for at > 0 && b.waiting[at-1].epoch > epoch {
		at--
	}
	b.waiting = slices.Insert(b.waiting, at, waiter{epoch, p})
	return p
}

// giveBack passes an opener on. If nobody waits it is dropped, with the plaintext that it remembers.
func (b *openerQueue) giveBack(opener *retention.Opener) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		b.inUse--
		return
	}
	b.waiting[0].ticket <- opener
	b.waiting[0] = waiter{}
	b.waiting = b.waiting[1:]
}
