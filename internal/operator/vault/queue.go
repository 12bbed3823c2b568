package vault

import (
	"slices"
	"sync"
)

// A turnQueue limits how many exchanges a vault reads at once. Only the first attempt at each opening waits here for
// its turn; retries have their own limit. The oldest epoch goes first, and within an epoch the order is first come,
// first served.
//
// Replicas extend the deadlines of later epochs while reveals of an earlier one are arriving. So with this order,
// no challenge is missed merely because it waited in the queue. The zero value is ready to use.
type turnQueue struct {
	mu      sync.Mutex
	inUse   int
	waiting []waiter // in the order in which they will be served
}

type waiter struct {
	epoch  uint64
	ticket ticket
}

// A ticket is closed when its holder's turn begins. The holder must wait for that, and later call endTurn.
type ticket chan struct{}

// enqueue joins the queue on behalf of an epoch. It does not block.
func (q *turnQueue) enqueue(epoch uint64) ticket {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := make(ticket)
	if q.inUse < openers {
		q.inUse++
		close(t)
		return t
	}
	at := len(q.waiting)
	for at > 0 && q.waiting[at-1].epoch > epoch {
		at--
	}
	q.waiting = slices.Insert(q.waiting, at, waiter{epoch, t})
	return t
}

// endTurn lets the next waiter begin.
func (q *turnQueue) endTurn() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.inUse--
		return
	}
	close(q.waiting[0].ticket)
	q.waiting = q.waiting[1:]
}

// waits reports whether an epoch, or an earlier one, has a waiter.
func (q *turnQueue) waits(epoch uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.waiting) > 0 && q.waiting[0].epoch <= epoch
}
