package api

import (
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/backlog"
	"github.com/tapseal/tapseal/core/room"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file shares out the time for work that would hold a loop up, and so runs on goroutines: handling a message of a TLS
// handshake, and parsing a large request. Each is a step, and waits for a turn.
//
//   - Addresses take turns, so that one which floods the server keeps neither probes nor a balancer's checks waiting.
//   - The first steps of handshakes are a [backlog.Queue]. A connection that finds it full is closed, which costs next to nothing.
//   - After four slices of handshakes there is a break. While requests are waiting, they get only a quarter of each thread.
//     Clients whose answers are late open more connections, which would make the answers later still.

// A loop parses a request, or writes a part of a response, of up to largestStep bytes. That takes a few milliseconds at worst.
// To parse and hash a larger request can take a few tenths of a second.
const largestStep = 256 << 10

// turns is safe for concurrent use.
type turns struct {
	threads  int          // of the process's, for each step that may run
	unbroken atomic.Int64 // how long handshakes have run since the last break

	mu      sync.Mutex
	running int
	waiting map[line][]step
	lines   []line // those in which somebody is waiting, in turn
	first   backlog.Queue
	demand  demand
}

func newTurns(threads int) *turns {
	return &turns{threads: threads, waiting: map[line][]step{}, first: backlog.Queue{Target: 250 * time.Millisecond, Burst: 1500 * time.Millisecond}}
}

// A line has an address's first steps, or those of work that has been admitted, which should not wait behind them.
type line struct {
	address  uint64
	admitted bool
}

type step struct {
	turn    chan bool
	modesty room.Modesty
	ticket  backlog.Ticket // stands for nothing, if it was admitted
}

// begin waits for a turn, after which the caller must call end. It returns false if the step gets none, or gone is closed first.
func (t *turns) begin(l line, gone <-chan struct{}) bool {
	s, now := step{turn: make(chan bool, 1), modesty: room.ModestGroup, ticket: math.MaxUint64}, time.Now()
	t.mu.Lock()
	if !l.admitted {
		s.modesty = t.demand.note(now, client{address: l.address}, nil)
		if t.first.Full(now, s.modesty) {
			t.mu.Unlock()
			return false
		}
		s.ticket = t.first.Join(now, 1)
	}
	if t.waiting[l] == nil {
		t.lines = append(t.lines, l)
	}
	t.waiting[l] = append(t.waiting[l], s)
	t.giveTurns()
	t.mu.Unlock()
	select {
	case runs := <-s.turn:
		return runs
	case <-gone:
		go func() { <-s.turn; t.end(0, false) }() // Only an admitted step can go, and that always gets its turn.
		return false
	}
}

// refuses is for a connection that has just been accepted, which is the cheapest time to close it.
func (t *turns) refuses(address uint64) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	return t.first.Refusing(now) && t.first.Full(now, t.demand.note(now, client{address: address}, nil))
}

// giveTurns lets steps run while there are threads for them. The caller holds t.mu.
func (t *turns) giveTurns() {
	for now := time.Now(); len(t.lines) > 0 && t.threads*t.running < runtime.GOMAXPROCS(0); {
		l, waiting := t.lines[0], t.waiting[t.lines[0]]
		s := waiting[0]
		runs := !t.first.Overdue(now, s.modesty)
		if runs {
			t.running++
			t.first.Begin(now, s.ticket)
		}
		t.first.Drop(s.ticket)
		s.turn <- runs
		t.lines, t.waiting[l] = t.lines[1:], waiting[1:]
		if len(waiting) > 1 {
			t.lines = append(t.lines, l)
		} else {
			delete(t.waiting, l)
		}
	}
}

// end ends a turn, after any break that is due. took is 0 unless it was a handshake's. crowded says whether requests are waiting.
func (t *turns) end(took time.Duration, crowded bool) {
	if t.unbroken.Add(int64(took)) >= int64(4*slice) {
		rest := 3 * time.Duration(t.unbroken.Swap(0))
		if !crowded {
			rest = shortestBreak
		}
		sleep.Precisely(rest)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.running--
	t.giveTurns()
}
