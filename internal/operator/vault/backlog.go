package vault

import (
	"slices"
	"sync"

	"github.com/tapseal/tapseal/internal/operator/retention"
)

// A backlog lends a few openers to those who wait: the oldest epoch first, and otherwise in order of joining.
// Replicas count work on an epoch in favour of all later ones, so in this order none is missed while it waits.
type backlog struct {
	mu      sync.Mutex
	lent    int
	waiting []waiter
}

type waiter struct {
	epoch uint64
	place place
}

// A place yields an opener when its turn comes. It must be waited for, and then left.
type place chan *retention.Opener

func (b *backlog) join(epoch uint64) place {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := make(place, 1)
	if b.lent < openers {
		b.lent++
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

// leave passes an opener on. If nobody waits it is dropped, with the plaintext that it remembers.
func (b *backlog) leave(opener *retention.Opener) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.waiting) == 0 {
		b.lent--
		return
	}
	b.waiting[0].place <- opener
	b.waiting[0] = waiter{}
	b.waiting = b.waiting[1:]
}
