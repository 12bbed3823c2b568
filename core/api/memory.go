package api

import (
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
)

// This file bounds the memory that answers hold. A gateway decides how long they are, and could make each of thousands 8 MiB.
//
// A call is charged for the most that it has held at once, beyond its first smallBody bytes, until its response has been written.
// All those charges must fit in Options.MaxBytes. An answer that needs more is cut, and short ones go on.

// What one release can add to a response is at most this much for each byte of its text, and for each of its events. A stream of the
// Responses API repeats its text several times.
const (
	encodedByte  = 6 // as in \u0001
	encodedEvent = 2 << 10
	repeats      = 5
)

// A memory counts the bytes that calls hold for one purpose, in all and by client.
type memory struct {
	atomic.Int64
	limit int64
	kind  int
}

func (m *memory) add(p *place, n int64) {
	m.Add(n)
	if p != nil {
		p.shares[1].bytes[m.kind].Add(n)
		p.shares[2].bytes[m.kind].Add(n)
	}
}

// heavy counts how many of a call's address and key hold much, beside its own bytes. The address includes the key.
func (m *memory) heavy(p *place, own int64) (n int) {
	for p != nil && n < 2 && p.shares[1+n].bytes[m.kind].Load()-own > m.limit/256 {
		n++
	}
	return n
}

// room returns what is left for a call that has own bytes, and a request of some size. A little is kept from an
// address whose other calls hold much, and an eighth from such a key. So no client can take all.
func (m *memory) room(p *place, own int64, size int) int64 {
	kept := [...]int64{0, m.limit / 32, m.limit/32 + m.limit/8}[m.heavy(p, own)]
	return link.Room(m.limit-kept, size) - m.Load()
}

// Hold charges the call for n bytes of its answer that the backend keeps until it releases them. It returns false if there is no room for them, or
// if the call has ended. The backend must then drop them, and end the call.
func (c *Call) Hold(n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended || !c.fits(n) {
		return false
	}
	c.backendHolds += n
	c.charge()
	return true
}

// fitsPiece reports whether there is room to encode a piece. The caller holds c.mu.
func (c *Call) fitsPiece(p *link.Piece) bool {
	text, events := len(p.Text), 1
	for range new(link.Decoder).Events(p.Text) {
		events++
	}
	if c.keeper != nil {
		text = repeats * (text + c.keeper.Kept)
	}
	return c.fits(text*encodedByte + events*encodedEvent)
}

// fits reports whether the call may hold n bytes more. The caller holds c.mu.
func (c *Call) fits(n int) bool {
	return c.holds()+n <= smallBody || int64(n) <= c.server.answerBytes.room(c.place, int64(c.charged), 0)
}

// shortOfMemory reports whether half of the memory is used. Slow readers get no more, so that they cannot have other clients' answers cut.
func (s *server) shortOfMemory() bool { return s.answerBytes.Load() > s.MaxBytes/2 }

// longestWait is how long a client may take to make room for one write.
const longestWait = time.Hour

// mayWait reports whether the server can afford to go on waiting for a client that has been behind since one time, and last
// read at another. One that is disconnected gets no error event, so that happens only when others need what it holds.
func (s *server) mayWait(since, moved time.Time) bool {
	// A shortage has clients cut that are only briefly behind, so those who cause it must not keep it up.
	if s.hurried.Load() && time.Since(moved) >= 3*s.ClientTimeout || s.shortOfMemory() && time.Since(since) > time.Minute {
		return false
	}
	return time.Since(since) < longestWait && s.calls.Load() <= int64(s.MaxCalls/2) && s.bytes.Load() <= s.MaxBytes/2 &&
		s.openBytes.Load() <= s.MaxOpenBytes/2 && s.answerBytes.Load() <= s.MaxBytes*3/4
}

// prepared returns about how many bytes [openai.ChatEncoder.Prepare] has made.
func (c *Call) prepared() int {
	if c.stream {
		return 0
	}
	return 4 * len(c.deferred)
}

func (c *Call) holds() int {
	n := c.backendHolds + len(c.output.body) + len(c.deferred) + c.prepared()
	if c.keeper != nil {
		n += c.keeper.Kept
	}
	return n
}

// charge brings the call's charge up to date. The caller holds c.mu.
func (c *Call) charge() {
	if more := c.holds() - smallBody - c.charged; more > 0 {
		c.charged += more
		c.server.answerBytes.add(c.place, int64(more))
	}
}

// free lets go of a call that has ended, and of which nothing more will be written. Its backend may keep it for much longer.
func (c *Call) free() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.server.answerBytes.add(c.place, -int64(c.charged))
	c.charged, c.encoder, c.keeper, c.deferred, c.output = 0, nil, nil, nil, output{}
}
