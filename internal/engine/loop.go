package engine

import (
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/threads"
)

// This file reads many streams in one pass. A goroutine for each would wake for every token, and find its stack and its
// buffers out of the processor's caches. See journal/one-reading-loop.md.

const (
	// After a pass the loop rests, so that the next finds more to do. It starts again restFactor times that pass's length after
	// its start, or after longestRest if that is sooner. So a light load is read at once.
	restFactor  = 16
	longestRest = 2 * time.Millisecond

	// turnBytes is the most that a pass takes from one connection. The rest is read aside, so that it holds up no other.
	// A read counts as leastRead, however little of it is the body.
	turnBytes, leastRead = 256 << 10, 1 << 10
	// connsInPart is how many connections a thread takes at a time. Further threads join a pass that has four parts or more.
	connsInPart = 64
)

// A Loop reads the streams of any number of servers. It has a goroutine while any is open, so nobody need call it.
// The zero value is ready.
type Loop struct {
	mu     sync.Mutex
	poller nonblock.Poller // nil while it has no connection
	conns  int

	passing sync.Mutex // is held for a pass, and guards the rest
	ready   []*conn
	rested  time.Time // when the goroutine may make the next
}

// Read passes on all that has arrived, and never waits for more. A gateway calls it as the first step of each round, so that
// no token misses a frame by the loop's rest. It is safe for concurrent use.
func (l *Loop) Read() { l.read() }

// read makes a pass, and reports whether that has earned the longest rest.
func (l *Loop) read() (busy bool) {
	l.passing.Lock()
	defer l.passing.Unlock()
	l.mu.Lock()
	poller := l.poller
	l.mu.Unlock()
	if poller == nil || !poller.Poll() {
		return false
	}
	began := time.Now()
	threads.InParts(len(l.ready), connsInPart, func(from, to int) {
		giveTurns(l.ready[from:to], began)
	})
	clear(l.ready)
	rest := min(restFactor*time.Since(began), longestRest)
	l.ready, l.rested = l.ready[:0], began.Add(rest)
	return rest == longestRest
}

// run reads whatever nobody else has, until the poller is closed.
func (l *Loop) run(poller nonblock.Poller) {
	for poller.Wait() {
		for busy := true; busy; busy = l.read() { // More is sure to come during the rest, so to wait for it would only cost a wake-up.
			for rest := l.rest(); rest > 0; rest = l.rest() {
				sleep.Precisely(rest)
			}
		}
	}
}

func (l *Loop) rest() time.Duration {
	l.passing.Lock()
	defer l.passing.Unlock()
	return time.Until(l.rested)
}

// join has the loop read a connection. Call leave once that is closed.
func (l *Loop) join(c *conn) (err error) {
	l.mu.Lock()
	l.conns++
	if l.poller == nil {
		if l.poller, err = nonblock.NewPoller(c.socket.Conn); err == nil {
			go l.run(l.poller)
		}
	}
	poller := l.poller
	l.mu.Unlock()
	if err == nil {
		err = poller.Add(&c.socket, func() { l.ready = append(l.ready, c) })
	}
	if err != nil {
		l.leave()
	}
	return err
}

func (l *Loop) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns--
	if l.conns == 0 && l.poller != nil {
		l.poller.Close()
		l.poller = nil
	}
}
