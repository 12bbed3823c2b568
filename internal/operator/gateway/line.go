package gateway

import (
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// The requests that wait here are those that each tap counts in its queue for this gateway. So the taps bound the line, and refuse
// for it, which costs less than a refusal from here. See journal/busy-gateway.md.

// crowdedRecheck is how often a crowded engine is asked again.
const crowdedRecheck = 500 * time.Microsecond

// shedAfter is the longest that a request waits in the line, while its tap refuses new ones. A tap takes a moment to learn the
// gateway's pace, and may have let in seconds of work by then.
const shedAfter = 150 * time.Millisecond

// A waiter is a request in a line. Either start or shed is called, once.
type waiter struct {
	start, shed func()
	joined      time.Time
	paced       bool // its tap let it in at the pace of late rounds, each of which may outlast shedAfter; it is not shed
}

// A line holds requests while the gateway is behind or its engine is crowded, and lets the links take turns. In the engine's own queue, a link
// that surges would make all the others wait as long as it does. It is safe for concurrent use.
type line struct {
	crowded func() bool // may be nil
	rounds  roundWatch

	mu      sync.Mutex
	waiting map[*conn][]waiter
	turns   []*conn // the keys of waiting; serve runs while there are any
	latest  *conn   // whose turn it last was
}

func (l *line) isCrowded() bool { return l.crowded != nil && l.crowded() }

// join starts a request now, or in the connection's turn.
func (l *line) join(c *conn, w waiter) {
	if !l.holds(c, w) {
		w.start()
	}
}

// holds queues a request, unless it need not wait.
func (l *line) holds(c *conn, w waiter) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.turns) == 0 {
		if !l.isCrowded() && !l.rounds.behind() {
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
	w.joined, w.paced = time.Now(), c.shedding.Load() && l.rounds.behind()
	l.waiting[c] = append(l.waiting[c], w)
	return true
}

// serve starts requests as the engine gets room, until none waits.
func (l *line) serve() {
	for more := true; more; {
		for !l.rounds.mayBegin() {
			time.Sleep(shortRound)
		}
		for l.isCrowded() {
			sleep.Precisely(crowdedRecheck)
		}
		l.mu.Lock()
		c := l.turns[0]
		queue := l.waiting[c]
		l.turns, l.latest = l.turns[1:], c
		late := 0 // The newest is always served, so that the turn is not wasted.
		for late < len(queue)-1 && c.shedding.Load() && !queue[late].paced && time.Since(queue[late].joined) > shedAfter {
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
