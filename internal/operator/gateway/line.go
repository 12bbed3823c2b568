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
	turns   []*conn // the keys of waiting; serve runs while there are any
	latest  *conn   // whose turn it last was
}

// join starts a request now, or in the connection's turn.
func (l *line) join(c *conn, w waiter) {
	if l.crowded == nil || !l.holds(c, w) {
		w.start()
	}
}

// holds queues a request, unless it need not wait.
func (l *line) holds(c *conn, w waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.turns) == 0 {
		if !l.crowded() {
			return false
		}
		l.waiting = map[*conn][]waiter{}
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
		for l.crowded() {
			sleep.Precisely(crowdedRecheck)
		}
		l.mu.Lock()
		c := l.turns[0]
		queue := l.waiting[c]
		l.turns, l.latest = l.turns[1:], c
		late := 0 // The newest is always served, so that the turn is not wasted.
		for late < len(queue)-1 && c.shedding.Load() && time.Since(queue[late].joined) > shedAfter {
			late++
		}
		taken, rest := queue[:late+1], queue[late+1:]
		if len(rest) > 0 {
			l.turns, l.waiting[c] = append(l.turns, c), rest
		} else {
			delete(l.waiting, c)
		}
		more = len(l.turns) > 0
		l.mu.Unlock()
		taken[late].start()
		for _, w := range taken[:late] {
			w.shed()
		}
		clear(taken)
	}
}
