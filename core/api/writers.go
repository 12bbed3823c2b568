package api

import (
	"runtime"
	"slices"
	"sync"
)

// writerBatch is how many replies a writer takes from the queues at a time, which is about 100 µs of work.
const writerBatch = 16

// Writers is a small pool of goroutines that write to the clients' sockets. They start on demand, and exit when the
// queues are empty. So a release for many clients costs a few goroutine starts, instead of one wake-up for each.
//
// A reply that has sent nothing yet goes ahead of the others. Its client notices the whole wait for the
// first token, whereas a client in mid-stream notices only how much the wait varies. The zero value is ready.
type Writers struct {
	mu           sync.Mutex
	first, later queue // queued replies that have not begun, and that have
	running      int
	gathering    int // calls of Flush that are under way
	unflushed    []*Call
}

// maxWriters returns the size of the pool. Given at least three threads, it leaves one for the backend. Writers never
// block, and Go's runtime polls the network promptly only while some thread is idle.
func maxWriters() int { return max(2, runtime.GOMAXPROCS(0)-1) }

// A flusher is a [reply], or an [http2Conn] with all of its replies. Its flush sends what is waiting, and never blocks.
type flusher interface{ flush(*writer) }

// add queues a reply that the caller owns, and passes its ownership to the writers.
func (ws *Writers) add(r flusher, begun bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if begun {
		ws.later.push(r)
	} else {
		ws.first.push(r)
	}
	if ws.gathering == 0 {
		ws.start()
	}
}

// written notes that a call has output, for the next Flush.
func (ws *Writers) written(c *Call) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.unflushed = append(ws.unflushed, c)
}

// Flush has all that has been written to calls sent. A connection with many streams thus gets one write. A writer that
// kept up with the backend would make one for every few tokens.
func (ws *Writers) Flush() {
	ws.mu.Lock()
	calls := ws.unflushed
	ws.unflushed = nil
	ws.mu.Unlock()
	ws.together(func() {
		for _, c := range calls {
			c.wake()
		}
	})
}

// together calls release, which must not block, and only then writes what that has sent.
func (ws *Writers) together(release func()) {
	ws.mu.Lock()
	ws.gathering++
	ws.mu.Unlock()
	release()
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.gathering--
	ws.start()
}

// start lets the writers have all that is queued. The caller holds ws.mu.
//
// Each further writer needs a much longer queue: 16 replies for the second, 256 for the third, 1,296 for the fourth.
// If they all started for every burst, they would take the processors away from the tap's work on the next.
func (ws *Writers) start() {
	ws.first.held, ws.later.held = 0, 0
	for n := ws.running; ws.first.len()+ws.later.len() > writerBatch*n*n*n*n && (n == 0 || n < maxWriters()); n++ {
		ws.running++
		go ws.run()
	}
}

// run is one writer. It flushes replies until the queues are empty.
func (ws *Writers) run() {
	w := writerPool.Get().(*writer)
	defer writerPool.Put(w)
	var mine [writerBatch]flusher
	for n := ws.next(mine[:]); n > 0; n = ws.next(mine[:]) {
		for _, r := range mine[:n] {
			r.flush(w)
		}
	}
}

// next fills mine from the queues, and returns how many replies it took. If that is zero, the calling
// writer no longer counts as running, and must exit.
func (ws *Writers) next(mine []flusher) int {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	// Up to half of the batch is kept for streams that have begun, so that new replies cannot starve them.
	keptForLater := min(ws.later.len(), len(mine)/2)
	n := ws.first.pop(mine[:len(mine)-keptForLater])
	n += ws.later.pop(mine[n:])
	if n == 0 {
		ws.running--
	}
	return n
}

// A queue holds replies in the order of their arrival, and reuses its memory.
type queue struct {
	replies []flusher
	taken   int // how many at the front are gone
	held    int // how many at the back may not be taken yet
}

func (q *queue) len() int       { return len(q.replies) - q.taken - q.held }
func (q *queue) push(r flusher) { q.replies, q.held = append(q.replies, r), q.held+1 }

// pop moves replies from the front of the queue to dst, and returns how many it moved.
func (q *queue) pop(dst []flusher) int {
	n := copy(dst, q.replies[q.taken:][:q.len()])
	q.taken += n
	if q.taken >= q.len() { // so that each reply is moved once, on average
		q.replies, q.taken = slices.Delete(q.replies, 0, q.taken), 0
	}
	return n
}

func (ws *Writers) waiting() int64 {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return int64(ws.first.len() + ws.later.len())
}

// A writer is the working memory of one of the writers.
type writer struct {
	body []byte // what was taken from a call
	wire []byte // the bytes to write
}

var writerPool = sync.Pool{New: func() any { return new(writer) }}
