package modelserver

import (
	"container/list"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/lab/model"
)

// This file steps a server's streams together. It differs from a real engine in two ways, both for the sake of measuring:
//
//   - A request that finds room gets its first token at once. A random wait for the next step would hide the audit's own delay.
//   - A step that is a little late is made up for, so that the server's lateness does not add up over an answer.

const (
	// mostOwed is how many tokens a stream gets in one step, if the server is late.
	mostOwed = 4
	// unpacedRun is how many tokens share a write if there is no pace.
	unpacedRun = 32
	// maxBacklog is how many bytes may wait for a client that does not read, before its connection is closed.
	maxBacklog = 64 << 20
)

// A stream is an answer in progress. One goroutine has it at a time, and others may only cancel it.
type stream struct {
	sequence     *model.Sequence
	piece        link.Piece // the latest token's
	decoder      link.Decoder
	opening      []byte // of each event
	likeliest    int
	countsEach   bool
	calls        bool
	promptTokens int

	out               outlet
	id                uint32 // on a shared connection, as are the next two
	compact, headSent bool
	step              int64         // the last for which it has had its token
	place             *list.Element // while it waits; guarded by the batch's lock
	cancelled         atomic.Bool
}

// An outlet takes streams' events to their client. It never blocks.
type outlet interface {
	// add takes some of a stream's events, which may be its last. It reports whether the outlet now needs a flush, and did not before.
	add(s *stream, events []byte, last bool) (due bool)
	flush()
}

// An ownConn is the outlet of one stream alone. As with uvicorn, each step costs it a write.
type ownConn struct {
	nonblock.Conn
	chunk []byte
}

func (c *ownConn) add(_ *stream, events []byte, last bool) bool {
	c.chunk = appendChunk(c.chunk[:0], events)
	if last {
		c.chunk = appendChunk(c.chunk, nil)
	}
	if _, err := c.Write(c.chunk); err != nil || c.Backlog() > maxBacklog {
		c.Close()
	} else if last {
		go func() { c.Flush(); c.Close() }()
	}
	return false
}

func (c *ownConn) flush() {}

func appendChunk(b, data []byte) []byte {
	return put(append(put(strconv.AppendInt(b, int64(len(data)), 16), "\r\n"), data...), "\r\n")
}

// A batch has a server's streams. It is safe for concurrent use.
type batch struct {
	interval     time.Duration // between steps, or 0
	origin       time.Time     // of step 0
	limit, queue int
	tokens       atomic.Int64

	mu       sync.Mutex
	running  int       // streams that have a place
	joining  []*stream // those of them that the stepping goroutine has yet to take
	waiting  list.List
	stepping bool // there is such a goroutine
}

func (b *batch) init(o Options) {
	b.limit, b.queue = math.MaxInt, math.MaxInt
	if o.Pace <= 0 {
		return
	}
	b.interval = max(time.Duration(float64(time.Second)/o.Pace), 1)
	b.origin = time.Now().Add(-rand.N(b.interval)) // Each server has a phase of its own.
	if o.Batch > 0 {
		b.limit = o.Batch
	}
	if o.Queue > 0 {
		b.queue = o.Queue
	}
}

func (b *batch) count() (running, waiting int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.running, b.waiting.Len()
}

func (b *batch) isFull() bool {
	_, waiting := b.count()
	return waiting >= b.queue
}

func (b *batch) stepNow() int64 { return int64(time.Since(b.origin) / b.interval) }

// add begins a stream, or has it wait for a place.
func (b *batch) add(s *stream) {
	w := writers.Get().(*writer)
	defer writers.Put(w)
	if b.interval == 0 {
		for w.advance(s, unpacedRun) {
			w.flush(b)
		}
		w.flush(b)
		return
	}
	if !b.takePlace(s) {
		return
	}
	s.step = b.stepNow()
	if !w.advance(s, 1) {
		s.cancelled.Store(true) // The next step frees its place.
	}
	w.flush(b)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.joining = append(b.joining, s)
	if !b.stepping {
		b.stepping = true
		go b.run()
	}
}

func (b *batch) takePlace(s *stream) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.running >= b.limit {
		s.place = b.waiting.PushBack(s)
		return false
	}
	b.running++
	return true
}

// cancel ends a stream, unless it has ended.
func (b *batch) cancel(s *stream) {
	s.cancelled.Store(true)
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.place != nil {
		b.waiting.Remove(s.place)
		s.place = nil
	}
}

// run takes steps for as long as there are streams.
func (b *batch) run() {
	var (
		rows []*stream
		w    writer
	)
	for step, ended := b.stepNow(), 0; ; {
		time.Sleep(time.Until(b.origin.Add(time.Duration(step+1) * b.interval)))
		step = b.stepNow()
		rows = b.refill(rows, ended, step)
		if len(rows) == 0 {
			return
		}
		before := len(rows)
		rows = slices.DeleteFunc(rows, func(s *stream) bool {
			owed := min(step-s.step, mostOwed)
			s.step = max(s.step, step)
			return !w.advance(s, int(owed))
		})
		ended = before - len(rows)
		w.flush(b)
	}
}

// refill frees the places of the streams that have ended, and appends to rows those that join at a step. If there are then no
// rows, the caller must stop stepping.
func (b *batch) refill(rows []*stream, ended int, step int64) []*stream {
	b.mu.Lock()
	defer b.mu.Unlock()
	rows = append(rows, b.joining...)
	clear(b.joining)
	b.joining = b.joining[:0]
	for b.running -= ended; b.running < b.limit && b.waiting.Len() > 0; b.running++ {
		s := b.waiting.Remove(b.waiting.Front()).(*stream)
		s.place, s.step, rows = nil, step-1, append(rows, s)
	}
	b.stepping = len(rows) > 0
	return rows
}

// A writer is what one goroutine needs in order to generate events.
type writer struct {
	events []byte
	due    []outlet
	tokens int64
}

var writers = sync.Pool{New: func() any { return new(writer) }}

// advance gives a stream up to so many tokens, and reports whether it goes on.
func (w *writer) advance(s *stream, tokens int) (more bool) {
	more, w.events = !s.cancelled.Load(), w.events[:0]
	for ; more && tokens > 0; tokens-- {
		w.events, more = s.next(w.events)
		w.tokens++
	}
	if len(w.events) > 0 && s.out.add(s, w.events, !more) {
		w.due = append(w.due, s.out)
	}
	return more
}

// flush sends what the outlets have gathered, and counts the tokens.
func (w *writer) flush(b *batch) {
	for _, out := range w.due {
		out.flush()
	}
	clear(w.due)
	b.tokens.Add(w.tokens)
	w.due, w.tokens = w.due[:0], 0
}
