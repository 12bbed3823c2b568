package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file limits the work that is done aside, on goroutines, because it would hold a loop up: large requests, and handshakes.

// A loop parses a request, or writes a part of a response, of up to largestStep bytes. That takes a few milliseconds at worst.
// To parse and hash a larger request can take a few tenths of a second.
const largestStep = 256 << 10

// asideTurns limits one kind of such work to half of the threads that the process runs at the time.
type asideTurns struct {
	first   chan struct{} // has room for one value, which the one that has waited longest puts there
	ended   chan struct{} // gets a value when a turn ends
	running atomic.Int32
}

func (t *asideTurns) init() { t.first, t.ended = make(chan struct{}, 1), make(chan struct{}, 1) }

// turnsOf returns the turns of a large request. Huge ones have their own, so that no agent's call waits behind them.
func (s *server) turnsOf(body []byte) *asideTurns {
	if len(body) > link.HugePrompt {
		return &s.huge
	}
	return &s.large
}

// begin waits for a turn, after which the caller must call end. It returns false, with no turn, if gone is closed first.
func (t *asideTurns) begin(gone <-chan struct{}) bool {
	select {
	case t.first <- struct{}{}:
		defer func() { <-t.first }()
	case <-gone:
		return false
	}
	for 2*int(t.running.Load()) >= runtime.GOMAXPROCS(0) { // Nothing announces a change of threads, so this has to poll.
		select {
		case <-t.ended:
		case <-time.After(time.Millisecond):
		case <-gone:
			return false
		}
	}
	t.running.Add(1)
	return true
}

func (t *asideTurns) end() {
	t.running.Add(-1)
	sleep.Wake(t.ended)
}

// handshakeTurns are the turns of the steps in which connections are opened.
//
// While requests are waiting to be read, those get only a quarter of their threads' time. Clients whose answers are late open
// more connections, and their handshakes would make the answers later still.
type handshakeTurns struct {
	asideTurns

	mu       sync.Mutex
	paid     time.Time     // until when the steps so far have used up their share
	unbroken time.Duration // how long they have run since the last break
}

// charge takes note of a step, and returns how long a break must follow it.
func (t *handshakeTurns) charge(took time.Duration, behind bool) (pause time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if saved := now.Add(-tolerableLag); t.paid.Before(saved) {
		t.paid = saved
	}
	if behind {
		t.paid = t.paid.Add(4 * took / time.Duration(t.running.Load()))
	}
	t.unbroken += took
	if t.paid.After(now) || t.unbroken >= slice {
		t.unbroken, pause = 0, max(t.paid.Sub(now), shortestBreak)
	}
	return pause
}

// beginStep waits for the turn of the next step in opening a connection.
func (s *socket) beginStep() {
	s.server.handshakes.begin(nil)
	s.stepBegan = time.Now()
}

// endStep ends the step, if one has begun.
func (s *socket) endStep() {
	if turns := &s.server.handshakes; !s.stepBegan.IsZero() {
		took := min(time.Since(s.stepBegan), slice) // Any more is probably a wait for the processor.
		sleep.Precisely(turns.charge(took, s.server.readers.lag() > 2*slice))
		s.stepBegan = time.Time{}
		turns.end()
	}
}
