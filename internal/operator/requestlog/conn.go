package requestlog

import (
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
)

// This file is all that runs on a request's path. It only appends events, and looks nothing up, since a request's state would
// have left the processor's cache, or be in another's.

const (
	// Only a frame that waits for longer than slowVaults names the vaults that were late.
	slowVaults = objective
	// The log's goroutine takes this many events without waiting for its turn, so that it never runs for long.
	manyEvents = 1024
)

// A Conn takes the events of one connection from a tap. It is safe for concurrent use, and takes its lock after any other.
// The zero value does nothing.
type Conn struct {
	log  *Log
	join joiner // belongs to the log's goroutine

	mu      sync.Mutex
	began   time.Time // the log's
	open    bool
	events  events
	flushed []event // those that the vaults have yet to confirm, oldest first
}

// An event is something that happened to an exchange or a frame.
type event struct {
	kind   eventKind
	number uint64        // of the exchange or the frame
	at     time.Duration // since Log.began
	a, b   uint32        // see the kinds
}

type eventKind uint8

const (
	arrived  eventKind = iota // takes the next of events.arrivals, and a and b of events.bytes: its credentials and its trace's parent
	started                   // on the engine
	began                     // takes the next of events.outputs
	ended                     // a and b are its tokens in and out
	flushed                   // a is how many pieces the flush has
	held                      // the exchange's output was left out of the flush before this event
	retained                  // takes the next a of events.late
	told                      // takes a of events.bytes, which are a [link.Times]
	closed
)

// events are in the order in which they happened. What does not fit in one is in the other lists, in the same order.
type events struct {
	list     []event
	arrivals []arrival
	outputs  []origin
	late     []string
	bytes    []byte
}

type arrival struct {
	salt     wire.Salt
	model    string
	streamed bool
}

// An origin is what made an answer.
type origin struct {
	profile wire.Hash
	server  string
}

// Conn returns a new connection's Conn. The gateway flushes no more while mostHeld flushes wait for the vaults.
func (l *Log) Conn(tap string, mostHeld int) *Conn {
	c := &Conn{log: l, began: l.began, open: true}
	c.join = joiner{log: l, tap: tap, mostHeld: mostHeld, open: map[uint64]*request{}, next: new(flush)}
	l.conns.Store(c, nil)
	return c
}

// lock returns the time, and false if the Conn takes no events. The caller unlocks it in either case.
func (c *Conn) lock() (now time.Duration, open bool) {
	now = time.Since(c.began)
	c.mu.Lock()
	return now, c.open
}

func (c *Conn) add(e event) {
	c.events.list = append(c.events.list, e)
	switch len(c.events.list) {
	case 1:
		sleep.Wake(c.log.due)
	case manyEvents:
		sleep.Wake(c.log.overdue)
	}
}

// take exchanges the events for some that have been used.
func (c *Conn) take(used *events) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.events, *used = events{used.list[:0], used.arrivals[:0], used.outputs[:0], used.late[:0], used.bytes[:0]}, c.events
}

// Arrived takes the new exchanges of a tap's message, and its encoded [link.Times]. It keeps no pointer to either.
func (c *Conn) Arrived(exchanges []*link.Exchange, times []byte) {
	now, open := c.lock()
	defer c.mu.Unlock()
	v := &c.events
	for _, x := range exchanges {
		if !open || x.Idle() {
			continue
		}
		before, parent := len(v.bytes), x.Headers[link.Traceparent]
		parent = parent[:min(len(parent), parentSize)]
		v.bytes, v.arrivals = append(tenant.Append(v.bytes, &x.Headers), parent...), append(v.arrivals, arrival{x.TextSalt, x.Model, x.Stream})
		c.add(event{arrived, x.Number, now, uint32(len(v.bytes) - before - len(parent)), uint32(len(parent))})
	}
	if open && len(times) > 0 {
		v.bytes = append(v.bytes, times...)
		c.add(event{kind: told, at: now, a: uint32(len(times))})
	}
}

// Started notes that an exchange has been given to the engine.
func (c *Conn) Started(number uint64) {
	now, open := c.lock()
	defer c.mu.Unlock()
	if open {
		c.add(event{kind: started, number: number, at: now})
	}
}

// Output takes a piece that begins or ends an answer, and that is to go in the next flush.
func (c *Conn) Output(p *link.Piece) {
	now, open := c.lock()
	defer c.mu.Unlock()
	if open && p.Profile != (wire.Hash{}) {
		c.events.outputs = append(c.events.outputs, origin{p.Profile, p.Server})
		c.add(event{kind: began, number: p.Exchange, at: now})
	}
	if open && p.Finish != wire.Open {
		c.add(event{ended, p.Exchange, now, p.Usage.Prompt, p.Usage.Completion})
	}
}

// Flushed notes that the output so far is on its way to the vaults, in so many pieces from the given frame on. Some stay behind.
func (c *Conn) Flushed(frame uint64, pieces int, behind []link.Piece) {
	now, open := c.lock()
	defer c.mu.Unlock()
	if !open {
		return
	}
	e := event{kind: flushed, number: frame, at: now, a: uint32(pieces)}
	c.add(e)
	if pieces > 0 {
		c.flushed = append(c.flushed, e)
	}
	for i := range behind {
		c.add(event{kind: held, number: behind[i].Exchange})
	}
}

// Retained notes that the vaults have confirmed a frame.
func (c *Conn) Retained(frame uint64) {
	now, open := c.lock()
	defer c.mu.Unlock()
	if !open || len(c.flushed) == 0 {
		return
	}
	for len(c.flushed) > 1 && c.flushed[1].number <= frame {
		c.flushed = append(c.flushed[:0], c.flushed[1:]...)
	}
	var late []string
	if took := now - c.flushed[0].at; took > slowVaults {
		late = c.log.lateVaults(took * 3 / 4)
	}
	c.events.late = append(c.events.late, late...)
	c.add(event{kind: retained, number: frame, at: now, a: uint32(len(late))})
}

// Close ends the requests of which the tap has not told, because the connection is lost.
func (c *Conn) Close() {
	now, open := c.lock()
	defer c.mu.Unlock()
	if open {
		c.add(event{kind: closed, at: now})
	}
	c.open = false
}
