package api

import "time"

// This file ends a connection without losing what was written to it. A written answer may still be in the kernel, or in a
// balancer. A closed socket answers the client's next bytes with a reset, which drops all that, and so may the process's exit.
//
// So in either protocol, and for any reason, a connection closes in stages (RFC 9112, 9.6):
//
//  1. The protocol says so, with "Connection: close" or GOAWAY, and writes its last bytes.
//  2. [conn.finish] shuts the socket for writing, and discards whatever comes.
//  3. The socket is closed when the client closes its end, or else once [conn.delivering] is false. A drain waits for that too.
//
// Only a connection that is broken, or whose place or process is needed, is closed at once. See journal/closing.md.

const (
	// A balancer gives no sign of what it still holds. So a client behind one that does not confirm its answers is given
	// downloadPause, and the time in which it would read them at leastDownloadRate.
	downloadPause     = 30 * time.Second
	leastDownloadRate = 16 << 10 // bytes a second
	// A balancer passes on up to leastHeld bytes at once, and its kernel takes up to about mostHeld.
	leastHeld, mostHeld = 64 << 10, 8 << 20
)

// A delivery says how far a connection's bytes have got. Its counts are from the start of the connection, before TLS.
type delivery struct {
	written   int64
	owed      int64     // up to the end of the last answer for which a drain waits
	confirmed int64     // the client has read these: it has answered a ping, or in HTTP/1 has sent its next request
	queued    int64     // what the kernel still held when it was last asked
	moved     time.Time // the last sign that bytes were moving
	discarded int       // bytes that came after their request was answered
	finished  bool      // nothing more will be written
	stopped   bool      // the server has stopped, so there are no stages
}

// finish is the second stage. The protocol has written its last bytes.
func (c *conn) finish() {
	if !c.finished {
		c.finished, c.unread, c.unfinished, c.active = true, nil, false, c.w.now
		c.socket.closeWrite(c.to)
		c.closeIn(c.server.ClientTimeout)
		c.resume()
	}
	if c.ended != nil || c.stopped {
		c.close()
	}
}

// linger is a turn of reading in the second stage.
func (c *conn) linger() {
	c.noteDiscarded(len(c.take(len(c.unread))))
	if c.ended != nil || c.discarded > maxDrain {
		c.close()
	}
}

// noteDiscarded gives an unwanted body as much time as any other, since many clients read nothing until they have sent it all.
func (c *conn) noteDiscarded(n int) {
	if n == 0 {
		return
	}
	c.discarded, c.moved = c.discarded+n, c.w.now
	if due := c.server.uploadDeadline(c.active, c.discarded); due.After(c.deadline) {
		c.deadline = due
		c.expireBy(due)
	}
}

// timeUp is called when the connection's deadline has passed.
func (c *conn) timeUp() {
	if c.held || c.stopped || !c.delivering(c.written) {
		c.close()
		return
	}
	c.finish()
	c.closeIn(c.server.ClientTimeout)
}

// delivering reports whether the connection's first bytes, up to some count, may still be on their way to a client for
// whom the server should wait. A balancer may have any address.
func (c *conn) delivering(count int64) bool {
	s := c.server
	if c.closed || count <= c.confirmed {
		return false
	}
	if queued := c.socket.unacknowledged(); queued != c.queued {
		c.queued, c.moved = queued, c.w.now
	}
	if c.written-c.queued < count {
		return s.mayWait(c.moved, c.moved)
	}
	held, patience := min(count-c.confirmed, mostHeld), downloadPause
	switch {
	case c.http2 != nil && !s.draining.Load() && s.mayWait(c.moved, c.moved): // A paused client will make room, and so cause a reset.
		patience = longestWait
	case !s.hurried.Load():
		patience += time.Duration(held) * time.Second / leastDownloadRate
	case c.http2 == nil: // Nothing watches this process, and the client sends nothing that would cause a reset.
		return false
	}
	return (c.socket.nearby || s.steered() || s.draining.Load()) && held >= leastHeld && c.w.now.Sub(c.moved) < patience
}

// delivering reports whether a drain that has no calls left to wait for must wait for an answer to arrive. It finishes the
// idle connections of such answers, so that their clients confirm them by closing.
func (s *server) delivering() (waits bool) {
	for _, p := range s.connPlaces.list() {
		c := p.socket.conn
		c.do(func() {
			owes := c.delivering(c.owed)
			if owes && c.http2 == nil && c.http1.isIdle() {
				c.finish()
			}
			waits = waits || owes
		})
	}
	return waits
}
