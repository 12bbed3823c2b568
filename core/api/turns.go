package api

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/threads"
)

// This file keeps clients from starving the rest of the process, which for a tap is its lane and its relay.
//
// Go's scheduler has no priorities. If a thousand connections have work, a message from a replica waits for all of them, and
// the tap is soon taken for dead. So clients' work is done in short steps, each of which first waits for its turn.

const (
	// A probe sleeps for probeInterval, and is woken through the network poller, as a replica's message would be. If it has
	// not run after tolerableLag, the process is behind, and no step begins until it has. For as long as any step is
	// waiting, steps begin only in the turnWindow after each run. The first limit is the longer, because a busy machine
	// often pauses a process for a few milliseconds, and holding steps back would only add to that.
	probeInterval = 4 * time.Millisecond
	turnWindow    = 8 * time.Millisecond
	tolerableLag  = 50 * time.Millisecond

	// A step that handles up to smallStep bytes takes about 0.1 ms at worst, and one of up to largestStep a few milliseconds.
	// A larger request is not a step: see [largeTurns].
	smallStep   = 4 << 10
	largestStep = 256 << 10
)

// A stepKind names one of the queues in which steps wait. Cheap steps are not kept behind a flood of costly ones.
type stepKind int

const (
	cheapStep      stepKind = iota
	acceptingStep           // not behind the handshakes, or abandoned connections would fill the kernel's queue
	connectingStep          // of a TLS handshake
	costlyStep
	generalStep // a frame of HTTP/2 or a pipelined request, since one read can bring hundreds of requests
	stepKinds
)

// turns holds back clients' steps while the process is behind. Otherwise a step costs only a lock and a look at the clock.
// It is safe for concurrent use, and its zero value is ready.
type turns struct {
	mu      sync.Mutex
	probed  time.Time // when the probe last ran, or began; zero if there is no probe, and so no queue either
	queues  [stepKinds][]chan struct{}
	first   stepKind // the queue that goes first until the probe next runs
	waiting int      // steps in the queues
	waking  int      // steps that have left the queues, and whose goroutines have not yet run
}

// wait returns when the caller may take one step. It reports whether it had to wait.
func (t *turns) wait(kind stepKind) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.probed.IsZero() {
		t.probed = time.Now()
		go t.probe()
	}
	window := tolerableLag
	if t.waiting+t.waking > 0 {
		window = turnWindow
	}
	if len(t.queues[kind]) == 0 && time.Since(t.probed) < window {
		return false
	}
	turn := make(chan struct{})
	t.queues[kind] = append(t.queues[kind], turn)
	t.waiting++
	t.mu.Unlock()
	<-turn
	t.mu.Lock()
	t.waking--
	t.wake()
	return true
}

// wake starts waiting steps, unless the process is behind. It keeps at most one for each thread in the scheduler's queue, and
// each of those wakes the next when it runs. So steps begin only as fast as threads become free. The caller holds t.mu.
func (t *turns) wake() {
	if time.Since(t.probed) >= turnWindow {
		return
	}
	threads := runtime.GOMAXPROCS(0)
	for i := range stepKinds {
		queue := &t.queues[(t.first+i)%stepKinds]
		for len(*queue) > 0 && t.waking < threads {
			close((*queue)[0])
			*queue = (*queue)[1:]
			t.waiting--
			t.waking++
		}
	}
}

// probe runs until no step is waiting.
func (t *turns) probe() {
	for waiting := true; waiting; {
		sleep.Precisely(probeInterval)
		t.mu.Lock()
		t.probed, t.first = time.Now(), (t.first+1)%stepKinds
		waiting = t.waiting+t.waking > 0
		t.wake()
		if !waiting {
			t.probed = time.Time{}
		}
		t.mu.Unlock()
		if waiting { // A starved process uses too little time to be given another thread for that.
			threads.BeforeLongTask()
		}
	}
}

func (t *turns) queued() int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	return int64(t.waiting)
}

// largeTurns limits the parsing and hashing of requests of more than largestStep bytes, each of which can take a few tenths
// of a second, to half of the threads that the process runs at the time.
type largeTurns struct {
	first   chan struct{} // has room for one value, which the request that has waited longest puts there
	ended   chan struct{} // gets a value when a turn ends
	running atomic.Int32
}

func (t *largeTurns) init() { t.first, t.ended = make(chan struct{}, 1), make(chan struct{}, 1) }

// turnsOf returns the turns of a large request. Huge ones have their own, so that no agent's call waits behind them.
func (s *server) turnsOf(body []byte) *largeTurns {
	if len(body) > link.HugePrompt {
		return &s.huge
	}
	return &s.large
}

// begin waits for a turn, after which the caller must call end. It returns false, with no turn, if gone is closed first.
func (t *largeTurns) begin(gone <-chan struct{}) bool {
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
	threads.BeforeLongTask()
	return true
}

func (t *largeTurns) end() {
	t.running.Add(-1)
	sleep.Wake(t.ended)
}
