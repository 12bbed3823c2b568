package requestlog

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/tenant"
)

const (
	// Only a frame that waits for longer than slowVaults names the vaults that were late.
	slowVaults = 10 * time.Millisecond
	// A frame that waits for longer than stall counts for every answer that was under way. Others count only for those that they
	// begin or end, so that no token costs anything, and a long answer does not always show the worst of a thousand frames.
	stall = 100 * time.Millisecond
)

// A Conn follows the requests of one connection from a tap. It is safe for concurrent use, and takes its lock after any other.
// The zero value is closed, and does nothing.
type Conn struct {
	log      *Log
	began    time.Time // the log's
	tap      string
	mostHeld int

	mu        sync.Mutex
	open      map[uint64]*request // until the tap says that they have ended; nil once the Conn is closed
	next      *flush              // gets new output
	flushes   []*flush            // whose commits the tap has yet to tell, oldest first
	retaining int                 // how many of those wait for the vaults
	roomAt    time.Duration       // when that last fell below mostHeld
	stalls    []*flush            // each slower than all that follow it
	times     link.Times
	ended     []*request
}

// A flush is the frames that the gateway passes to the vaults at once.
type flush struct {
	frame                    uint64        // the number of the first
	roomAt, at, retained     time.Duration // since Log.began, or 0 before then
	commit                   time.Duration
	committed                bool
	lateVaults, lateReplicas []string
}

func (f *flush) delay() time.Duration { return max(f.retained-f.at, 0) + f.commit }

// An output is the first or the last piece of an answer.
type output struct {
	at    time.Duration
	flush *flush // nil until there is such a piece
	held  bool   // it had to wait until the vaults had its request
}

// Conn returns a new connection's Conn. The gateway flushes no more while mostHeld flushes wait for the vaults.
func (l *Log) Conn(tap string, mostHeld int) *Conn {
	return &Conn{log: l, began: l.began, tap: tap, mostHeld: mostHeld, open: map[uint64]*request{}, next: new(flush)}
}

// Arrived takes the new exchanges of a tap's message, and its encoded [link.Times]. It keeps no pointer to either.
func (c *Conn) Arrived(started []*link.Exchange, times []byte) {
	now := time.Since(c.began)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return
	}
	for _, x := range started {
		if x.Idle() {
			continue
		}
		r := requests.Get().(*request)
		*r = request{salt: x.TextSalt, tenant: tenant.TagOf(&c.log.tenantKey, &x.Headers), streamed: x.Stream, arrived: now}
		r.tap, r.model = c.tap, x.Model
		if c.log.spans != nil {
			parent := x.Headers[link.Traceparent]
			r.parent = strings.Clone(parent[:min(len(parent), parentSize)])
		}
		c.open[x.Number] = r
	}
	if len(times) == 0 || canon.Decode(times, c.times.Code) != nil {
		return
	}
	for _, m := range c.times.Commits {
		c.committed(m)
	}
	for _, e := range c.times.Endings {
		if r := c.open[e.Exchange]; r != nil {
			delete(c.open, e.Exchange)
			c.end(r, e, now)
		}
	}
	c.passOn()
}

// Started notes that an exchange has been given to the engine.
func (c *Conn) Started(number uint64) {
	now := time.Since(c.began)
	c.mu.Lock()
	defer c.mu.Unlock()
	if r := c.open[number]; r != nil {
		r.started = now
	}
}

// Output takes a piece that begins or ends an answer, and that is to go in the next flush.
func (c *Conn) Output(p *link.Piece) {
	now := time.Since(c.began)
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.open[p.Exchange]
	if r == nil {
		return
	}
	if r.first.flush == nil {
		r.first, r.profile, r.server = output{at: now, flush: c.next}, p.Profile, p.Server
	}
	if p.Finish != wire.Open {
		r.last, r.usage = output{at: now, flush: c.next}, p.Usage
	}
}

// Flushed notes that the output so far is on its way to the vaults, in so many pieces from the given frame on. The held ones stay behind.
func (c *Conn) Flushed(frame uint64, pieces int, held []link.Piece) {
	now := time.Since(c.began)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open == nil {
		return
	}
	f := c.next
	f.frame, f.at, f.roomAt = frame, now, c.roomAt
	c.next = new(flush)
	if pieces > 0 {
		c.flushes, c.retaining = append(c.flushes, f), c.retaining+1
	}
	for i := range held {
		if r := c.open[held[i].Exchange]; r != nil {
			for _, o := range [...]*output{&r.first, &r.last} {
				if o.flush == f {
					o.flush, o.held = c.next, true
				}
			}
		}
	}
}

// flushOf returns the index of a frame's flush, or -1.
func (c *Conn) flushOf(frame uint64) int {
	i := len(c.flushes) - 1
	for i >= 0 && c.flushes[i].frame > frame {
		i--
	}
	return i
}

// Retained notes that the vaults have confirmed a frame.
func (c *Conn) Retained(frame uint64) {
	now := time.Since(c.began)
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.flushOf(frame)
	if i < 0 {
		return
	}
	if c.retaining >= c.mostHeld {
		c.roomAt = now
	}
	f := c.flushes[i]
	f.retained, c.retaining = now, len(c.flushes)-1-i
	if took := now - f.at; took > slowVaults {
		f.lateVaults = c.log.lateVaults(took / 2)
	}
}

func (c *Conn) committed(m link.Commit) {
	i := c.flushOf(m.Frame)
	if i < 0 || c.flushes[i].frame < m.Frame && c.flushes[i].commit >= m.Took.Duration() {
		return
	}
	f := c.flushes[i]
	f.commit, f.committed, f.lateReplicas, c.flushes = m.Took.Duration(), true, nil, slices.Delete(c.flushes, 0, i)
	if m.Late != 0 {
		for i, name := range c.log.self.Accord().Replicas() {
			if m.Late>>i&1 == 1 {
				f.lateReplicas = append(f.lateReplicas, name)
			}
		}
	}
	if f.delay() > stall {
		const most = 64
		c.stalls = slices.DeleteFunc(c.stalls, func(earlier *flush) bool { return earlier.delay() <= f.delay() })
		c.stalls = append(c.stalls[max(0, len(c.stalls)+1-most):], f)
	}
}

// end works out a request's stages. Each of the two nodes has measured by its own clock, and the link has what the tap saw of
// the request's absence beyond what the gateway did.
func (c *Conn) end(r *request, e link.Ending, now time.Duration) {
	s := &r.stages
	r.finish, r.moved, r.total = e.Finish, e.Moved, e.Waited.Duration()+e.Away.Duration()+e.After.Duration()
	s[Tap], s[Reader] = e.Waited.Duration(), e.Reader.Duration()
	if r.first.flush == nil {
		r.first.at = now
	}
	if r.last.flush == nil {
		r.last.at = now
	}
	if r.started == 0 {
		r.started = r.first.at
	}
	s[Engine], s[Generation] = r.first.at-r.started, r.last.at-r.first.at
	if f := r.last.flush; f != nil && f.retained > 0 {
		s[Link] = max(e.Away.Duration()-(f.retained-r.arrived), 0)
		s[Release] = max(e.After.Duration()-s[Reader]-f.commit, 0)
	}
	r.began = r.arrived - s[Tap] - s[Link]/2

	r.meet(r.first, now)
	r.meet(r.last, now)
	for _, f := range c.stalls {
		if r.first.at < f.at && f.at < r.last.at {
			r.meet(output{at: f.at, flush: f}, now)
			break
		}
	}
	if f := r.last.flush; f != nil && !f.committed && e.Finish == wire.Uncommitted { // The tap gave up waiting.
		s[Commit], s[Release] = max(s[Commit], s[Release]), 0
	}
	s[Gateway] += r.started - r.arrived
	r.first, r.last, c.ended = output{}, output{}, append(c.ended, r)
}

// meet gives a request the times of some output's frame, if that is its slowest so far.
func (r *request) meet(o output, now time.Duration) {
	f, s := o.flush, &r.stages
	if f == nil || f.at == 0 {
		return
	}
	ready := max(o.at, f.roomAt) // Until then it waited for the vaults to confirm earlier frames.
	if o.held {
		ready = f.at
	}
	if f.retained > 0 {
		now = f.retained
	}
	if now-o.at+f.commit >= s[Gateway]+s[Vaults]+s[Commit] {
		s[Gateway], s[Vaults], s[Commit] = f.at-ready, ready-o.at+now-f.at, f.commit
		r.lateVaults, r.lateReplicas = f.lateVaults, f.lateReplicas
	}
}

// passOn gives the log the requests that have ended.
func (c *Conn) passOn() {
	if len(c.ended) > 0 {
		c.log.add(c.ended)
		clear(c.ended)
		c.ended = c.ended[:0]
	}
}

// Close ends the requests of which the tap has not told, because the connection is lost.
func (c *Conn) Close() {
	now := time.Since(c.began)
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.open {
		c.end(r, link.Ending{Finish: wire.Disconnected}, now)
		r.total = now - r.arrived
	}
	c.open = nil
	c.passOn()
}
