package api

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/threads"
)

// This file has the loops that serve every connection. A connection has no goroutine. When it has something to read or to
// write, it joins a queue, and a loop gives it a turn, in which all that follows is done at once.
//
// Go's scheduler has no priorities, and looks at the network only when a thread has nothing to run. So unless threads are spare,
// a loop that reads stops after each slice, and waits through Go's poller. However many clients have work, a message from a
// replica then waits for one slice and one turn. See journal/client-loops.md.

const (
	// slice is the longest that a loop reads without a break. While requests keep coming, it is also how often the
	// clients are looked at, so that a request wakes no thread.
	slice = time.Millisecond

	// Even the shortest break lets all else run that has become ready, also by a message from the network.
	shortestBreak = slice / 50
	// spareThreads is one for the collector, one for a sync, and one that is left to look at the network.
	spareThreads = 3

	// A turn of reading takes no further request once it has lasted longestTurn.
	longestTurn = slice / 4

	// fallingBehind is how many slices in a row must leave work undone, before the process gets more threads for it.
	fallingBehind = 6

	// tolerableLag is how long a connection may wait for its turn before the process counts as behind. A busy machine
	// often pauses a process for a few milliseconds.
	tolerableLag = 50 * slice
)

// A scratch is the working memory of one loop. It serves many connections, and so stays in the processor's cache.
type scratch struct {
	now    time.Time // when the present turn began
	came   time.Time // when what it reads was first seen
	in     []byte    // what has been read
	body   []byte    // what has been taken from a call
	wire   []byte    // the bytes to write
	sealed []byte    // and their TLS records

	uploading bool   // a large body has come only in part
	flush     func() // [Options.Flush], if a call has been started or cancelled
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// finish ends a series of turns. The caller holds no lock.
func (w *scratch) finish() {
	if flush := w.flush; flush != nil {
		w.flush = nil
		flush()
	}
}

// A crew is the loops that give one kind of turn. They start on demand and end when no connection is waiting, and another
// joins whenever each has over two slices of work ahead. Its two queues get equal time. The zero value is a crew of writers.
type crew struct {
	reads bool
	late  func() bool // for readers: whether to hold back starts

	mu      sync.Mutex
	queues  [2]queue
	ahead   time.Duration // how much more time the first queue has had than the second, since either was empty
	running int
	starts  starts
	added   time.Time // when the first of the held writes was
}

// maxLoops returns the largest size of a crew. It leaves a thread for the backend, if there are two.
func maxLoops() int { return max(1, runtime.GOMAXPROCS(0)-1) }

// add queues a connection, which gets no turn before the next call of open.
func (k *crew) add(c *conn, first bool, since time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	q := &k.queues[1]
	if first {
		q = &k.queues[0]
	}
	if since.IsZero() && k.queues[0].held+k.queues[1].held == 0 {
		k.added = time.Now()
	}
	q.entries, q.held = append(q.entries, entry{conn: c, since: cmp.Or(since, k.added)}), q.held+1
}

// open lets all that is queued have its turn. It reports whether the caller must now be a loop, since there is none.
func (k *crew) open() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.queues[0].held, k.queues[1].held = 0, 0
	needed := k.running == 0 && k.len() > 0
	if needed {
		k.running++
	}
	return needed
}

// start is open for a caller that has other work.
func (k *crew) start() {
	if k.open() {
		go k.run()
	}
}

// run is one loop.
func (k *crew) run() {
	w := scratches.Get().(*scratch)
	defer scratches.Put(w)
	for k.work(w) {
		k.takeBreak()
	}
}

// takeBreak ends a slice of reading. A break would only slow the loop while the readers leave spareThreads.
func (k *crew) takeBreak() {
	k.mu.Lock()
	due := k.reads && runtime.GOMAXPROCS(0)-max(k.running, 1) < spareThreads
	k.mu.Unlock()
	if due {
		sleep.Precisely(shortestBreak)
	}
}

// work gives turns for a slice. If the queues run out first, it returns false, and the caller is no longer a loop.
func (k *crew) work(w *scratch) (unfinished bool) {
	defer w.finish()
	began, lasts := time.Now(), slice
	if k.late != nil {
		late := k.late()
		k.mu.Lock()
		k.starts.held = late
		k.starts.account(w.now.Sub(began))
		if k.starts.Refusing(began) { // Refusals must not wait behind all the streams that fill the process.
			lasts = min(max(slice, began.Sub(w.now)/2), tolerableLag)
		}
		k.mu.Unlock()
	}
	w.now = began
	e, first, stays := k.next(began)
	for turns := time.Duration(1); e.conn != nil; turns++ {
		e.conn.lock(w)
		switch {
		case e.stream != nil:
			e.stream.startTurn()
		case k.reads:
			e.conn.readTurn(e.since)
		default:
			e.conn.writeTurn()
		}
		e.conn.unlock()
		now := time.Now()
		k.account(e, first, max(now.Sub(w.now), 1), now.Sub(began)/turns) // On a fake clock turns take no time, and the queues alternate.
		w.now = now
		if now.Sub(began) >= lasts || now.Sub(began) >= slice && e.stream != nil {
			return true
		}
		e, first, stays = k.next(now)
	}
	if stays {
		w.finish()
		sleep.Precisely(4 * slice)
	}
	return stays
}

// account notes what a turn took, and starts another loop if turns of the usual length call for one.
func (k *crew) account(e entry, first bool, took, usual time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	lead := min(took, 4*slice) // A longer turn has probably waited for the processor.
	if e.stream != nil && !e.stream.dropped {
		lead, took = 0, -readsPerStart*took
	} else if !first {
		lead = -lead
	}
	k.ahead += lead
	k.starts.account(took)
	ahead := k.len() - 1
	if !k.starts.held {
		ahead += k.starts.Len()
	}
	if usual*time.Duration(ahead) > 2*slice*time.Duration(k.running) && k.running < maxLoops() {
		k.running++
		go k.run()
	}
}

// next returns whose turn it is, and whether that is from the first queue. If there is none, the caller is no longer a loop,
// unless it must stay for the starts that are held back.
func (k *crew) next(now time.Time) (_ entry, first, stays bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.starts.due(now, k.len() > 0):
		return k.starts.pop(now), false, true
	case k.len() == 0 && k.running == 1 && k.starts.Len() > 0:
		return entry{}, false, true
	case k.len() == 0:
		k.running, k.ahead = k.running-1, 0
		return entry{}, false, false
	case k.queues[1].len() == 0 || k.queues[0].len() > 0 && k.ahead <= 0:
		k.ahead = min(k.ahead, 0)
		return k.queues[0].pop(), true, true
	}
	k.ahead = max(k.ahead, 0)
	return k.queues[1].pop(), false, true
}

func (k *crew) len() int { return k.queues[0].len() + k.queues[1].len() }

func (k *crew) waiting() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return int64(k.len())
}

// lag returns the longest that a connection has been waiting for its turn, in the first queue and in either.
func (k *crew) lag() (first, either time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	var lags [len(k.queues)]time.Duration
	for i := range k.queues {
		if q := &k.queues[i]; q.len() > 0 {
			lags[i] = time.Since(q.entries[q.taken].since)
		}
	}
	return lags[0], max(lags[0], lags[1])
}

// A queue holds connections in the order of their arrival, and reuses its memory.
type queue struct {
	entries []entry
	taken   int // how many at the front are gone
	held    int // how many at the back may not be taken yet
}

type entry struct {
	conn   *conn
	since  time.Time // when its bytes may have arrived, or were written to its calls
	stream *stream   // if the turn is to start this
}

func (q *queue) len() int { return len(q.entries) - q.taken - q.held }

func (q *queue) pop() entry {
	e := q.entries[q.taken]
	q.taken++
	if 2*q.taken >= len(q.entries) { // so that each entry is moved once, on average
		q.entries, q.taken = slices.Delete(q.entries, 0, q.taken), 0
	}
	return e
}

// Writers are the loops that write to the clients' sockets. The zero value is ready.
//
// Responses that have sent nothing yet have the first queue. Their clients notice the whole wait for the first token,
// whereas a client in mid-stream notices only how much the wait varies.
type Writers struct{ crew }

// Flush has all that has been written to calls sent. A connection with many streams thus gets one write. A writer that
// kept up with the backend would make one for every few tokens.
func (ws *Writers) Flush() { ws.start() }

// poll finds the connections that have something to read, until the poller is closed. It is also the first loop that reads.
// Connections whose last turn was light have the first queue, so that they are not kept behind a flood of heavy ones.
func (s *server) poll() {
	w := new(scratch)
	var lastFound time.Time
	unfinished := 0 // slices in a row
	for busy, reading := false, false; ; {
		now := time.Now()
		found := s.poller.Poll()
		s.polled, busy = now, found && (busy || now.Sub(lastFound) < slice)
		if found {
			lastFound = now
		}
		w.uploading = false
		reading = (s.readers.open() || reading) && s.readers.work(w)
		unfinished++
		if !reading {
			unfinished = 0
		} else if unfinished%fallingBehind == 0 {
			threads.Behind() // A starved process uses too little time to be given threads for that.
		}
		switch rest := slice - time.Since(now); {
		case reading || busy && rest < shortestBreak:
			s.readers.takeBreak()
		case busy && !w.uploading: // An upload stops when the kernel's buffer is full.
			sleep.Precisely(rest)
		case s.poller.Wait():
			s.polled = time.Now()
			s.noteWait(now)
		default:
			return
		}
	}
}

// watch has the loops serve a connection.
func (s *server) watch(c *conn) error {
	return s.poller.Add(&c.socket.Conn, func() { c.queueRead(s.polled) })
}

// queueRead gets the connection a turn of reading, once the readers have been opened. Any goroutine may call it.
func (c *conn) queueRead(since time.Time) {
	if !c.due.Swap(true) {
		c.server.readers.add(c, !c.heavy.Load(), since)
	}
}

// queueWrite gets the connection a turn of writing, after the next [Writers.Flush]. Any goroutine may call it.
func (c *conn) queueWrite(first bool) {
	if !c.rung.Load() && !c.rung.Swap(true) {
		c.server.Writers.add(c, first, time.Time{})
	}
}
