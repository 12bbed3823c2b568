package api

import (
	"runtime"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
)

// This file shares out the time for TLS handshakes. Each runs on a goroutine, and waits for a turn before it handles a
// message. That is a step.
//
//   - Addresses take turns, so that one which floods the server keeps neither probes nor a balancer's checks waiting.
//   - After four slices of steps there is a break, as there is for a loop.
//   - While light requests are waiting to be read, steps get only a quarter of one thread, and a sixteenth once
//     those are far behind. Clients whose answers are late open
//     more connections, and their handshakes would make the answers later still. Neither a flood of heavy requests nor
//     an abandoned handshake counts, or probes that share a flood's address would wait until they failed.

// handshakeTurns is safe for concurrent use, and its zero value is ready.
type handshakeTurns struct {
	mu       sync.Mutex
	running  int
	waiting  map[handshakeLine][]chan struct{}
	lines    []handshakeLine // those in which somebody is waiting, in turn
	paid     time.Time       // until when the steps so far have used up their share
	unbroken time.Duration   // how long they have run since the last break
}

// A handshakeLine has an address's first steps, or its later ones, which should not wait behind those.
type handshakeLine struct {
	address uint64
	later   bool
}

// begin waits for a turn, after which the caller must call end.
func (t *handshakeTurns) begin(line handshakeLine) {
	turn := make(chan struct{})
	t.mu.Lock()
	if t.waiting == nil {
		t.waiting = map[handshakeLine][]chan struct{}{}
	}
	if t.waiting[line] == nil {
		t.lines = append(t.lines, line)
	}
	t.waiting[line] = append(t.waiting[line], turn)
	t.giveTurns()
	t.mu.Unlock()
	<-turn
}

// giveTurns lets as many steps run as there are threads. The caller holds t.mu.
func (t *handshakeTurns) giveTurns() {
	for len(t.lines) > 0 && t.running < runtime.GOMAXPROCS(0) {
		line, waiting := t.lines[0], t.waiting[t.lines[0]]
		close(waiting[0])
		t.running, t.lines = t.running+1, t.lines[1:]
		if len(waiting) > 1 {
			t.waiting[line], t.lines = waiting[1:], append(t.lines, line)
		} else {
			delete(t.waiting, line)
		}
	}
}

// end ends a turn whose step took some time, after any break that is due. lag is how long light requests have been waiting.
func (t *handshakeTurns) end(took, lag time.Duration) {
	took = min(took, slice) // Any more is probably a wait for the processor.
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if saved := now.Add(-tolerableLag); t.paid.Before(saved) {
		t.paid = saved
	}
	if lag > tolerableLag {
		t.paid = t.paid.Add(16 * took)
	} else if lag > 2*slice {
		t.paid = t.paid.Add(4 * took)
	}
	t.unbroken += took
	if owed := t.paid.Sub(now); took > 0 && (owed > 0 || t.unbroken >= 4*slice) {
		t.unbroken = 0
		t.mu.Unlock()
		sleep.Precisely(max(owed, shortestBreak))
		t.mu.Lock()
	}
	t.running--
	t.giveTurns()
}
