package lanes

import (
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/intake"
)

const (
	// slowSync is how long a sync must take for the cost of waking another thread not to matter.
	slowSync = 50 * time.Millisecond
	// slowSpell is how long the disk then counts as slow. A quick call proves nothing, since it may have had nothing to sync.
	slowSpell = 5 * time.Second

	// busyPass is how many batches take about as long to read and answer as a quick sync does.
	busyPass = 8

	// No more batches are read while so many acknowledgements, or those of so many bytes, wait for their turn.
	maxQueuedAcks  = 4096
	maxQueuedBytes = 4 * intake.Share
)

// An acker chooses the goroutine that waits for a sync. It is safe for concurrent use.
//
// While syncs are quick, the goroutine that reads the batches does. But a batch that lies unread meanwhile misses any sync
// that another caller begins, and so can wait for four in all. Once a sync has been slow, the reader therefore leaves the
// waiting to another goroutine. Each batch is then in the first sync that begins after it has come.
//
// It does the same after a busy pass, and for as long as that goroutine finds more to do. With dozens of busy links, reading
// and answering would fill one thread, and each pass would grow until it took several syncs' time. See journal/many-links.md.
type acker struct {
	acknowledge func([]queuedAck) // syncs, and sends

	mu     sync.Mutex
	slowAt time.Time // when a call of acknowledge was last slow
	queue  []queuedAck
	bytes  int          // of the queue's batches
	oldest time.Time    // when the first batch came that drain has yet to answer; zero unless drain is running
	taken  sleep.Signal // given when the queue is emptied
}

// commit has some batches acknowledged, after all those that it was given before. It does not keep the slice.
func (a *acker) commit(acks []queuedAck) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.oldest.IsZero() && time.Since(a.slowAt) > slowSpell && len(acks) < busyPass {
		a.send(acks)
		return
	}
	if a.oldest.IsZero() {
		a.oldest = acks[0].since
		go a.drain()
	}
	a.queue = append(a.queue, acks...)
	for _, ack := range acks {
		a.bytes += ack.bytes
	}
	for len(a.queue) >= maxQueuedAcks || a.bytes >= maxQueuedBytes {
		taken := a.taken.Next()
		a.mu.Unlock()
		<-taken
		a.mu.Lock()
	}
}

// drain acknowledges what is queued, until nothing is.
func (a *acker) drain() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for len(a.queue) > 0 {
		acks := a.queue
		a.queue, a.bytes, a.oldest = nil, 0, acks[0].since
		a.taken.Broadcast()
		a.send(acks)
	}
	a.oldest = time.Time{}
}

// send calls acknowledge, and times it. The caller holds mu, which is released meanwhile.
func (a *acker) send(acks []queuedAck) {
	a.mu.Unlock()
	sleep.Punctual()
	began := time.Now()
	a.acknowledge(acks)
	a.mu.Lock()
	if time.Since(began) >= slowSync {
		a.slowAt = time.Now()
	}
}

// behind returns the longest that a queued batch has been waiting for its answer. Its tap may have been waiting too.
func (a *acker) behind() time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.oldest.IsZero() {
		return 0
	}
	return time.Since(a.oldest)
}
