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
// and answering would fill one thread, and each pass would grow until it took several syncs' time. Answering them takes about
// as long as a sync, so the next sync does not wait for that either. See journal/a-batch-in-a-replica.md.
type acker struct {
	sync   func([]queuedAck) (settled int) // waits for one sync, which settles the first and perhaps more
	answer func([]queuedAck)

	mu        sync.Mutex
	slowAt    time.Time   // when a sync was last slow
	queue     []queuedAck // await a sync
	bytes     int         // of the queue's batches
	oldest    time.Time   // when the first batch came that drain has yet to sync; zero unless it is syncing
	synced    []queuedAck // await their answers
	answering bool
	taken     sleep.Signal // given when queue or synced is emptied
}

// commit has some batches acknowledged, after all those that it was given before. It does not keep the slice.
func (a *acker) commit(acks []queuedAck) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.oldest.IsZero() && !a.answering && time.Since(a.slowAt) > slowSpell && len(acks) < busyPass {
		for len(acks) > 0 {
			n := a.timeSync(acks)
			a.unlocked(func() { a.answer(acks[:n]) })
			acks = acks[n:]
		}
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
	for len(a.queue)+len(a.synced) >= maxQueuedAcks || a.bytes >= maxQueuedBytes {
		taken := a.taken.Next()
		a.mu.Unlock()
		<-taken
		a.mu.Lock()
	}
}

// drain syncs what is queued, and leaves what has come meanwhile to a successor. It then answers, unless a predecessor
// is still doing so.
func (a *acker) drain() {
	sleep.Punctual()
	a.mu.Lock()
	defer a.mu.Unlock()
	acks := a.queue
	a.queue, a.bytes = nil, 0
	a.taken.Broadcast()
	n := a.timeSync(acks)
	a.synced, a.queue, a.oldest = append(a.synced, acks[:n]...), append(acks[n:], a.queue...), time.Time{}
	if len(a.queue) > 0 {
		a.oldest = a.queue[0].since
		go a.drain()
	}
	for !a.answering && len(a.synced) > 0 {
		acks, a.synced, a.answering = a.synced, nil, true
		a.taken.Broadcast()
		a.unlocked(func() { a.answer(acks) })
		a.answering = false
	}
}

// timeSync syncs, and notes if that was slow. The caller holds mu.
func (a *acker) timeSync(acks []queuedAck) (settled int) {
	began := time.Now()
	a.unlocked(func() { settled = a.sync(acks) })
	if time.Since(began) >= slowSync {
		a.slowAt = time.Now()
	}
	return settled
}

// unlocked releases mu for a call.
func (a *acker) unlocked(do func()) {
	a.mu.Unlock()
	defer a.mu.Lock()
	do()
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
