package api

import "time"

// A Watcher is told when the kernel has taken all of a response, or the response is given up. reader is for how long the
// response's end waited for the client to make room. It is called once, under the connection's lock.
type Watcher interface {
	ResponseClosed(now time.Time, reader time.Duration)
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
