package engine

import (
	"sync"
	"time"
)

// This file hands what a loop has read to the streams. A stream gets a token once in some 20 ms, by when its state has left the
// processor's caches. So tokens are handed over in batches, whose state is first fetched in tight loops, where the misses overlap.

const (
	batchSize = 32
	// leastRoom is the smallest buffer for a read.
	leastRoom = 16 << 10
)

// A pass is one thread's working memory while it reads. It serves many streams, and so stays in the caches.
type pass struct {
	now     time.Time // when it began
	decoder eventDecoder
	batch   []delivery
	fetched int // means nothing, but keeps the compiler from dropping the loads

	used   int // of buffer, by the batch
	buffer [4 * leastRoom]byte
}

type delivery struct {
	feed   *feed
	data   []byte
	stream *stream // while prefetch holds the feed's lock
}

var passes = sync.Pool{New: func() any { return new(pass) }}

// room returns a buffer to read into. What the caller adds to w.used stays valid until the next flush.
func (w *pass) room() []byte {
	if len(w.buffer)-w.used < leastRoom {
		w.flush()
	}
	if len(w.batch) == 0 {
		w.used = 0
	}
	return w.buffer[w.used:]
}

// deliver gives a feed its next bytes, at the latest in the next flush. They must not change before that.
func (w *pass) deliver(f *feed, data []byte) {
	w.batch = append(w.batch, delivery{feed: f, data: data})
	if len(w.batch) == batchSize {
		w.flush()
	}
}

func (w *pass) flush() {
	if len(w.batch) > 1 {
		w.prefetch()
	}
	for _, d := range w.batch {
		d.feed.put(d.data, w)
	}
	clear(w.batch)
	w.batch = w.batch[:0]
}

// prefetch follows one pointer of each stream in each loop. To take a lock would wait for all loads before it, so that has a
// loop of its own too.
func (w *pass) prefetch() {
	sum, batch := 0, w.batch
	for _, d := range batch {
		if d.feed.changed != nil {
			sum++
		}
	}
	for i, d := range batch {
		if d.feed.mu.TryLock() {
			batch[i].stream = d.feed.stream
			if d.feed.stream == nil {
				d.feed.mu.Unlock()
			}
		}
	}
	for _, d := range batch {
		if s := d.stream; s != nil {
			sum += len(s.partial) + s.limit
		}
	}
	for _, d := range batch {
		if s := d.stream; s != nil {
			sum += s.a.prefetch()
		}
	}
	for _, d := range batch {
		if s := d.stream; s != nil {
			sum += s.a.prefetchBeyond()
		}
	}
	for _, d := range batch {
		if s := d.stream; s != nil && s.a.splice != nil {
			sum += s.a.splice.prefetch()
		}
	}
	for _, d := range batch {
		if d.stream != nil {
			d.feed.mu.Unlock()
		}
	}
	w.fetched = sum
}

// prefetch reads a field in each of the cache lines that a token uses. The result means nothing.
func (a *answer) prefetch() int {
	return int(a.digest[0]) + int(a.grain.length) + a.validator.Prefetch() + a.state.tokens + a.state.traceTokens + len(a.stops.held) +
		a.generated + len(a.emitted) + a.spoken + len(a.next.Text) + int(a.next.Cached) + int(a.room[0]) + len(a.callName) + int(a.promptTokens)
}

// prefetchBeyond is like prefetch, for what the answer points to.
func (a *answer) prefetchBeyond() int {
	sum := int(a.x.Number) + int(a.x.MaxTokens)
	if a.splice != nil {
		sum += len(a.splice.given.Text) + len(a.splice.given.Metadata)
	}
	return sum
}

// prefetch reads the ends of the output so far, where the next piece goes.
func (s *splice) prefetch() (sum int) {
	for _, b := range [...][]byte{s.given.Text, s.given.Metadata} {
		if len(b) > 0 {
			sum += int(b[len(b)-1])
		}
	}
	return sum
}
