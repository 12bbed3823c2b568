package retention

import (
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/backlog"
	"github.com/tapseal/tapseal/core/room"
)

const (
	// largeWait is how long large requests wait for vaults that have more than they can store.
	largeWait = 500 * time.Millisecond
	// fewBytes may always wait. Vaults take them in a sync or two, so they wait for slow disks, and refusing more would not help.
	fewBytes = 8 << 20
)

// A largeQueue counts the bytes of the large requests that wait for the vaults, and whose they are. It is safe for concurrent
// use, and its zero value is empty.
type largeQueue struct {
	mu     sync.Mutex
	queue  backlog.Queue
	shares room.Shares
}

// full reports whether a client's large request should be refused.
func (q *largeQueue) full(who room.Client) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.shares.Total() < fewBytes {
		return false
	}
	now, modesty := time.Now(), q.shares.Modesty(who)
	// Busy vaults confirm in large steps, from which the queue learns their pace only after seconds.
	behind := modesty == room.Ordinary && q.queue.Len() >= backlog.Few && q.queue.Waited(now) > largeWait
	return q.queue.Full(now, modesty) || behind
}

// join counts a request until its write has an outcome.
func (q *largeQueue) join(who room.Client, size int64, write *Confirmation) {
	q.mu.Lock()
	q.queue.Target, q.queue.Burst = largeWait/2, largeWait
	ticket := q.queue.Join(time.Now(), int(size))
	q.shares.Add(who, size)
	q.mu.Unlock()
	write.OnDone(func(err error) {
		q.mu.Lock()
		defer q.mu.Unlock()
		if err == nil {
			q.queue.Begin(time.Now(), ticket)
		}
		q.queue.Drop(ticket)
		q.shares.Add(who, -size)
	})
}
