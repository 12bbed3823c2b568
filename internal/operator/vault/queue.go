package vault

import (
	"slices"
	"sync"

	"github.com/tapseal/tapseal/internal/operator/retention"
)

// An openerQueue limits how many exchanges a vault reads at once, by lending out a few openers. An opener reads a
// sampled exchange from the vaults, and caches what it has read. Only the first attempt at each opening uses this
// queue; retries have their own limit. The oldest epoch goes first, and within an epoch the order is first come,
// first served.
//
// Replicas extend the deadlines of later epochs while reveals of an earlier one are arriving. So with this order,
// no challenge is missed merely because it waited in the queue. The zero value is ready to use.
type openerQueue struct {
	mu      sync.Mutex
	inUse   int
	waiting []waiter // in the order in which they will be served
}

type waiter struct {
	epoch  uint64
	ticket ticket
}

// A ticket delivers an opener when its holder reaches the front of the queue. The holder must receive the opener,
// and later pass it to giveBack.
type ticket chan *retention.Opener

// enqueue joins the queue on behalf of an epoch. It does not block.
func (q *openerQueue) enqueue(epoch uint64) ticket {
	q.mu.Lock()
	defer q.mu.Unlock()
	t := make(ticket, 1)
	if q.inUse < openers {
		q.inUse++
		t <- new(retention.Opener)
		return t
	}
	at := len(q.waiting)
	for at > 0 && q.waiting[at-1].epoch > epoch {
		at--
	}
	q.waiting = slices.Insert(q.waiting, at, waiter{epoch, t})
	return t
}

// giveBack passes an opener, with its cache, to the next waiter. If nobody is waiting, the opener is dropped, so
// that an idle vault holds no plaintext.
func (q *openerQueue) giveBack(opener *retention.Opener) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 {
		q.inUse--
		return
	}
	q.waiting[0].ticket <- opener
	q.waiting[0] = waiter{}
	q.waiting = q.waiting[1:]
}
