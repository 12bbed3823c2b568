package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"iter"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/wire"
)

// A conn is a client's connection. It speaks HTTP/1.1, unless the client begins with the preface of HTTP/2.
//
// Whoever acts on it holds its lock: a loop for a turn, or a timer or a goroutine through [conn.do]. Nobody waits for a client
// meanwhile. Its methods, and those of its protocol and its streams, need that lock unless they say otherwise.
// Locks are taken in this order: a connection's, the backend's, a call's, a crew's.
type conn struct {
	rung, due atomic.Bool // it is in the writers' queue, or in the readers'
	heavy     atomic.Bool // its last turn of reading left work over, refused a request, or had to do with a large body
	server    *server
	http2     *http2Conn // set before its first stream begins, or never

	mu       sync.Mutex
	w        *scratch // of whoever holds mu
	protocol protocol // nil until the loops have it
	to       net.Conn // the socket, or TLS on top of it
	closed   bool
	held     bool // it is not written, nor in HTTP/1 read: see hold
	dirty    bool // the holder of mu has given it something to send
	delivery
	http1  http1Conn
	socket socket

	unread     []byte // what has arrived, and is not yet parsed; during a turn, that is in the scratch
	unfinished bool   // the protocol can do more with unread
	buffered   bool   // TLS may hold more
	ended      error  // what follows unread, if that is all

	blocked  time.Time // when a response last had to wait for the client
	active   time.Time // when it last had a request or a response
	deadline time.Time // when it is closed, unless that is zero
	alarm    time.Time // when the timer fires
	timer    *time.Timer
	done     func() // tells the server that it is closed
}

// A protocol is a version of HTTP, on one connection.
type protocol interface {
	// listens reports whether the connection is to be read.
	listens() bool
	// receive handles what it can of conn.unread. It reports whether it stopped only because its turn was over.
	receive() (unfinished bool)
	// hangUp is called when nothing more will arrive.
	hangUp()
	// send calls [conn.transmit] with what is waiting to be sent, if anything is.
	send()
	// sent is called when the kernel has taken all that was transmitted.
	sent()
	// answer gives a stream a response of the server's own.
	answer(*stream, output)
	// inform sends a stream an interim response.
	inform(st *stream, status int)
	// forget is called when a stream has closed.
	forget(*stream)
	streams() iter.Seq[*stream]
	// dismiss sends the client away now, if it should go and that loses no answer.
	dismiss()
	// end closes the connection soon, and cancels its calls now.
	end()
}

// open makes a connection's handshake, and hands it to the loops. It does not need the lock.
func (c *conn) open() {
	s, socket := c.server, &c.socket
	defer socket.endStep()
	if socket.proxied && socket.adoptClient() != nil {
		s.unproxied.Add(1)
		c.do(c.close)
		return
	} else if s.TLS == nil {
		c.do(func() { c.begin(socket) })
		return
	}
	secure := tls.Server(socket, s.TLS)
	socket.handshaking = true
	err := secure.Handshake()
	if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
		c.do(func() {
			if c.begin(socket) {
				c.http1.answerCleartext()
			}
		})
		return
	} else if err != nil {
		socket.endStep()
		s.awaitTick()
		c.do(c.close)
		return
	}
	state := secure.ConnectionState()
	socket.alpn, socket.choseHTTP2 = state.NegotiatedProtocol != "", state.NegotiatedProtocol == "h2"
	if statement := ConnectionOf(state.Version, state.ExportKeyingMaterial); statement != nil && s.Sign != nil {
		s.Sign(statement)
		socket.signed, socket.signature = true, base64.RawURLEncoding.EncodeToString(wire.Marshal(statement))
	}
	c.do(func() { c.begin(secure) })
}

// closeAt ties a new connection to the server's lifetime. done is called once it is closed. It takes the lock itself.
func (c *conn) closeAt(serving context.Context, done func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	unwatch := context.AfterFunc(serving, func() {
		c.do(func() {
			c.stopped = true
			if c.protocol == nil || c.finished {
				c.close()
			} else {
				c.protocol.end()
			}
		})
	})
	c.done = func() { unwatch(); done() }
}

// begin hands the connection to the loops, and reports whether it is still open.
func (c *conn) begin(to net.Conn) bool {
	_ = c.socket.SetReadDeadline(time.Time{})
	if c.closed || c.server.watch(c) != nil {
		c.close()
		return false
	}
	c.socket.polled, c.to, c.buffered, c.active = true, to, true, c.w.now
	c.http1.conn, c.protocol = c, &c.http1
	c.expireBy(c.active.Add(idleTimeout))
	c.resume()
	return true
}

func (c *conn) lock(w *scratch) {
	c.mu.Lock()
	c.w = w
}

func (c *conn) unlock() {
	for c.dirty {
		c.write()
	}
	c.w = nil
	c.mu.Unlock()
}

// do calls f under the connection's lock, which the caller does not hold.
func (c *conn) do(f func()) {
	w := scratches.Get().(*scratch)
	c.lock(w)
	w.now = time.Now()
	f()
	c.unlock()
	w.finish()
	scratches.Put(w)
}

// hold keeps the connection from being written while wait runs, on a goroutine. It then calls then, unless it is closed.
func (c *conn) hold(wait, then func()) {
	c.held = true
	go func() {
		wait()
		c.do(func() {
			c.held, c.dirty = false, true
			if !c.closed {
				then()
				c.resume()
			}
		})
	}()
}

func (c *conn) listens() bool { return !c.closed && (c.finished || c.protocol.listens()) }

// hasInput reports whether a turn of reading may find something, of which the poller will not tell again.
func (c *conn) hasInput() bool {
	return c.unfinished || c.buffered || c.ended != nil || c.socket.Pending()
}

// resume is called when the connection may have begun to listen again.
func (c *conn) resume() {
	if c.listens() && c.hasInput() {
		c.queueRead(c.w.now)
		c.server.readers.start()
	}
}

// readTurn reads what has arrived since some time, or a part of it, and acts on that.
func (c *conn) readTurn(since time.Time) {
	c.due.Store(false)
	if !c.listens() {
		return
	}
	c.w.came = since
	// Bytes that are sent and abandoned cost a flood nothing, and would keep the clients who are still there waiting.
	if (c.unfinished || c.buffered || c.w.now.Sub(since) > tolerableLag) && c.socket.wasReset() {
		c.close()
		return
	}
	c.heavy.Store(false)
	kept := c.unread
	if c.w.in == nil {
		c.w.in = make([]byte, 0, readSize)
	}
	c.unread = append(c.w.in, kept...)
	if !c.unfinished && c.ended == nil {
		c.fill()
	}
	if c.finished {
		c.linger()
	} else {
		c.unfinished = c.protocol.receive() && !c.finished
	}
	if c.unfinished || c.buffered {
		c.heavy.Store(true)
	}
	if len(c.unread) > 0 {
		c.unread = append(kept[:0], c.unread...)
	} else {
		c.unread = nil
	}
	switch {
	case !c.listens() || !c.hasInput():
	case c.ended != nil && !c.unfinished:
		c.protocol.hangUp()
	default:
		c.queueRead(time.Now())
		c.server.readers.start()
	}
}

// readSize is the most that a turn reads, and has room for the longest head in either protocol.
const readSize = 64 << 10

// fill adds what has arrived to c.unread.
func (c *conn) fill() {
	var err error
	b := c.unread
	for c.socket.allowance = readSize; err == nil && len(b) < readSize; { // TLS returns one record at a time
		var n int
		n, err = c.to.Read(b[len(b):readSize])
		b = b[:len(b)+n]
	}
	c.unread, c.buffered = b, err == nil
	if err != nonblock.ErrWouldBlock {
		c.ended = err
	}
	if !c.held && !c.finished && !c.socket.CaughtUp() { // A client can make TLS write, by sending it a key update.
		c.awaitClient(nil)
	}
}

// turnIsOver reports whether a turn of reading has had its time.
func (c *conn) turnIsOver() bool { return time.Since(c.w.now) > longestTurn }

func (c *conn) writeTurn() {
	c.rung.Store(false)
	c.dirty = true
}

func (c *conn) write() {
	c.dirty = false
	if !c.closed && !c.held && !c.finished {
		c.protocol.send()
	}
}

// transmit sends the scratch's wire, with one system call.
func (c *conn) transmit() {
	c.written += int64(len(c.w.wire))
	if err := c.socket.writeThrough(c.to, c.w); err != nil || !c.socket.CaughtUp() {
		c.awaitClient(func() error { return err })
	} else {
		c.protocol.sent()
	}
}

// awaitClient calls write aside, unless that is nil, and waits until the kernel has taken everything. It disconnects a
// client that does not make room in time.
func (c *conn) awaitClient(write func() error) {
	var err error
	c.blocked = time.Now()
	c.hold(func() {
		if write != nil {
			err = write()
		}
		err = cmp.Or(err, c.socket.Flush())
	}, func() {
		if err != nil {
			c.close()
		} else {
			c.protocol.sent()
		}
	})
}

// closeIn has [conn.timeUp] called after some time, unless the deadline is changed first.
func (c *conn) closeIn(d time.Duration) {
	c.deadline = c.w.now.Add(d)
	c.expireBy(c.deadline)
}

// expireBy has expire run no later than at a time, unless that is zero. Deadlines mostly move later or are dropped, which thus
// costs nothing.
func (c *conn) expireBy(t time.Time) {
	switch {
	case t.IsZero() || c.closed || !c.alarm.IsZero() && !t.Before(c.alarm):
		return
	case c.timer == nil:
		c.timer = time.AfterFunc(time.Until(t), func() { c.do(c.expire) })
	default:
		c.timer.Reset(time.Until(t))
	}
	c.alarm = t
}

func (c *conn) isDue(t time.Time) bool { return !t.IsZero() && !c.w.now.Before(t) }

// expire acts on every deadline that has passed.
func (c *conn) expire() {
	c.alarm = time.Time{}
	busy := c.held || c.finished
	for st := range c.protocol.streams() {
		if c.isDue(st.deadline) {
			st.expire()
		}
		c.expireBy(st.deadline)
		busy = true
	}
	if c.isDue(c.deadline) {
		c.timeUp()
	}
	if !c.closed && c.isDue(c.active.Add(idleTimeout)) {
		c.active = c.w.now
		if !busy && !c.socket.isBehind(0) && !c.delivering(c.written) { // A client that is still reading its last answer is not idle.
			c.protocol.end()
		}
	}
	c.expireBy(c.deadline)
	c.expireBy(c.active.Add(idleTimeout))
}

// close closes the connection at once, and cancels its calls. See closing.go for the usual way.
func (c *conn) close() {
	if c.closed {
		return
	}
	c.closed = true
	if c.protocol != nil {
		c.timer.Stop()
		for st := range c.protocol.streams() {
			st.close(c.socket.whyGone())
		}
	}
	c.socket.Close()
	c.done()
}
