package openai

import (
	"runtime"
	"sync"
	"syscall"
)

// share is how many replies a writer takes at a time: about 100 µs of work.
const share = 16

// writers are the goroutines that flush replies. A frame's releases come in a burst, which costs
// the backend a few goroutine starts where a goroutine for each reply would cost a wake-up each.
//
// A reply that has sent nothing yet goes ahead of the rest. Its client feels the whole of the wait,
// while one in mid-stream feels only how much the wait varies.
type writers struct {
	most int

	mu           sync.Mutex
	first, later []*reply
	running      int
}

// mostWriters leaves a thread for the backend. Writers never block, and
// the runtime looks at the network promptly only while a thread is idle.
func mostWriters() int { return max(2, runtime.GOMAXPROCS(0)-1) }

// add queues a reply, which its caller owns.
func (ws *writers) add(r *reply) {
	ws.mu.Lock()
	if r.begun {
		ws.later = append(ws.later, r)
	} else {
		ws.first = append(ws.first, r)
	}
	// Each further writer needs a far longer queue: 16, 256, 1,296. Were all to start for every
	// burst, they would take the processors from the next frame, which is already on its way.
	n := ws.running
	more := n < ws.most && len(ws.first)+len(ws.later) > share*n*n*n*n
	if more {
		ws.running++
	}
	ws.mu.Unlock()
	if more {
		go ws.run()
	}
}

func (ws *writers) run() {
	w := writerPool.Get().(*writer)
	defer writerPool.Put(w)
	var mine [share]*reply
	for n := ws.next(mine[:]); n > 0; n = ws.next(mine[:]) {
		for _, r := range mine[:n] {
			r.flush(w)
		}
	}
}

// next fills mine from the queues, and returns how far. If they are empty, the caller must end.
func (ws *writers) next(mine []*reply) int {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	n := dequeue(mine[:len(mine)-min(len(ws.later), len(mine)/2)], &ws.first) // streams are never starved
	n += dequeue(mine[n:], &ws.later)
	if n == 0 {
		ws.running--
	}
	return n
}

// dequeue moves the front of a queue to dst, and returns how many that was.
func dequeue(dst []*reply, queue *[]*reply) int {
	q := *queue
	n := copy(dst, q)
	clear(q[:n])
	*queue = q[n:]
	if n == len(q) {
		*queue = q[:0]
	}
	return n
}

func (ws *writers) waiting() int64 {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return int64(len(ws.first) + len(ws.later))
}

// A writer is the working memory of one of the writers.
type writer struct {
	wire    []byte
	n       int
	attempt func(fd uintptr)
}

var writerPool = sync.Pool{New: func() any {
	w := new(writer)
	w.attempt = func(fd uintptr) { w.n, _ = syscall.Write(int(fd), w.wire) }
	return w
}}

// write returns what of w.wire the socket did not take at once. Writing that again reports any error.
func (w *writer) write(raw syscall.RawConn) (unsent []byte) {
	w.n = 0
	if len(w.wire) > 0 {
		_ = raw.Control(w.attempt)
	}
	return w.wire[max(w.n, 0):]
}
