package api

import "time"

// A Watcher is told when the kernel has taken all of a response, or the response is given up. reader is for how long the
// response's end waited for the client to make room. It is called once, under the connection's lock.
type Watcher interface {
	ResponseClosed(now time.Time, reader time.Duration)
}

// A process that wakes from a long wait cannot tell whether it was idle or was not run, so for a moment it asks the kernel
// how long each request has been waiting. A busy server never waits so long.
const longWait = 20 * time.Millisecond

func (s *server) noteWait(began time.Time) {
	if s.polled.Sub(began) > longWait {
		s.waited.Store(new(s.polled))
	}
}

// arrival returns when the bytes that are being read arrived, or the last of them.
func (c *conn) arrival() time.Time {
	if woke := c.server.waited.Load(); woke != nil && c.w.came.Sub(*woke) < longWait/4 {
		if age := c.socket.sinceLastData(); age > longWait/2 && age > time.Since(c.w.came) { // The kernel's clock is coarse.
			return time.Now().Add(-age)
		}
	}
	return c.w.came
}

// tellWatcher is called once the call has ended. The caller holds the connection's lock.
func (c *Call) tellWatcher() {
	if c.Watcher == nil {
		return
	}
	conn, reader := c.to.conn, time.Duration(0)
	if c.written > 0 && !conn.blocked.Before(c.Arrived) {
		reader = time.Since(c.Arrived) - c.written
	}
	c.Watcher.ResponseClosed(conn.w.now, reader)
	c.Watcher = nil
}
