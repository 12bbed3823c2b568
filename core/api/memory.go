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

// Fits reports whether a call may hold more bytes of its answer, if the backend holds so many already.
func (c *Call) Fits(holds, more int) bool {
	return holds+int(c.waiting.Load())+more <= smallBody || int64(more) <= c.server.answerBytes.room(c.place, c.charged.Load(), 0)
}

// ShortOfMemory reports whether a client that is far behind should get no more.
func (c *Call) ShortOfMemory() bool { return c.server.shortOfMemory() }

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

// Charge brings the call's charge up to date, given how many bytes of its answer the backend holds.
func (c *Call) Charge(holds int) {
	charge := int64(holds) + c.waiting.Load() - smallBody
	if charge <= c.charged.Load() {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if more := charge - c.charged.Load(); more > 0 && !c.freed {
		c.charged.Store(charge)
		c.server.answerBytes.add(c.place, more)
	}
}

// Charged returns the call's charge.
func (c *Call) Charged() int { return int(c.charged.Load()) }

// Refund lowers the call's charge to an earlier result of Charged, since the backend has taken back all that it added.
func (c *Call) Refund(charged int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if less := c.charged.Load() - int64(charged); less > 0 {
		c.charged.Store(int64(charged))
		c.server.answerBytes.add(c.place, -less)
	}
}

// free lets go of a call that has ended, and of which nothing more will be written. Its backend may keep it for much longer.
func (c *Call) free() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.server.answerBytes.add(c.place, -c.charged.Swap(0))
	c.freed, c.output = true, output{}
	c.tellWatcher()
}
