package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// crowdedRecheck is how often a crowded engine is asked again.
const crowdedRecheck = 500 * time.Microsecond

// shedAfter is the longest that a request waits in the line while its tap refuses new ones. A tap takes a moment to tell
// a surge from the burst after a pause, and may have let in seconds of work by then.
const shedAfter = 150 * time.Millisecond

// A waiter is a request in a line. Either start or shed is called, once.
type waiter struct {
	start, shed func()
	joined      time.Time
}

// A line holds requests while the engine is crowded, and lets the links take turns. In the engine's own queue, a link
// that surges would make all the others wait as long as it does. It is safe for concurrent use.
type line struct {
	crowded func() bool // may be nil

	mu      sync.Mutex
	waiting map[*conn][]waiter
	turns   []*conn // the keys of waiting
	served  bool    // serve is running
	latest  *conn   // whose turn it last was
}

// join starts a request now, or in the connection's turn.
func (l *line) join(c *conn, w waiter) {
	if l.crowded == nil || !l.holds(c, w) {
		w.start()
		return
	}
	// On a busy machine serve wakes too seldom to keep the engine fed. So each newcomer shortens the line if it can.
	if l.advance() {
		l.advance()
	}
}

// holds queues a request, unless it need not wait.
func (l *line) holds(c *conn, w waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.turns) == 0 && !l.crowded() {
		return false
	}
	if !l.served {
		l.waiting, l.served = map[*conn][]waiter{}, true
		go l.serve()
	}
	if l.waiting[c] == nil {
		at := len(l.turns)
		if at > 0 && l.turns[at-1] == l.latest { // It must not get two turns in a row.
			at--
		}
		l.turns = slices.Insert(l.turns, at, c)
	}
	w.joined = time.Now()
	l.waiting[c] = append(l.waiting[c], w)
	return true
}

// serve starts requests as the engine gets room, until none waits.
func (l *line) serve() {
	for more := true; more; {
		sleep.Precisely(crowdedRecheck)
		for l.advance() {
		}
		l.mu.Lock()
		more = len(l.turns) > 0
		l.served = more
		l.mu.Unlock()
	}
}

// advance starts the next request, and reports whether there was one, and room for it.
func (l *line) advance() bool {
	taken := l.take()
	for i, w := range slices.Backward(taken) {
		if i == len(taken)-1 {
			w.start()
		} else {
			w.shed()
		}
	}
	clear(taken)
	return len(taken) > 0
}

// take removes the request whose turn it is, if the engine has room. Before it come those of its link that are to be
// shed. A link's newest never is, so that no turn is wasted.
func (l *line) take() []waiter {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.turns) == 0 || l.crowded() {
		return nil
	}
	c, n := l.turns[0], 1
	queue := l.waiting[c]
	l.turns, l.latest = l.turns[1:], c
	for n < len(queue) && c.shedding.Load() && time.Since(queue[n-1].joined) > shedAfter {
		n++
	}
	if n < len(queue) {
		l.turns, l.waiting[c] = append(l.turns, c), queue[n:]
	} else {
		delete(l.waiting, c)
	}
	return queue[:n]
}
