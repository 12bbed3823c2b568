package api

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A conn is a connection on the short path, which is this package's own minimal HTTP/1.1 server
// (see the package comment). The client has sent only simple requests so far, as [parseSimpleHead] defines
// them. At its first other request, or its first large one, the connection is handed to net/http for good.
//
// The connection's goroutine reads requests, and writes only refusals. Answers are written by the server's
// shared [writers]. After starting a call, the goroutine goes straight back to reading, which is also how
// it learns that the client has left. It borrows a buffer only when there are bytes to read, so a
// connection that is streaming an answer holds no read buffer, apart from the one inside crypto/tls.
type conn struct {
	net.Conn    // the socket, or TLS on top of it
	socket      *socket
	server      *server
	reply       atomic.Pointer[reply] // the response in progress, or nil
	deadlineSet time.Time             // when the idle deadline was set, or zero if another deadline has replaced it
}

type buffer [smallBody]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// newConn prepares a connection for the short path, which includes the TLS handshake if the server has TLS.
// If the handshake failed, it returns a connection for net/http instead.
func (s *server) newConn(ctx context.Context, socket *socket) (_ *conn, general net.Conn) {
	c := &conn{Conn: socket, socket: socket, server: s}
	if s.TLS != nil {
		secure := tls.Server(socket, s.TLS)
		_ = socket.SetDeadline(time.Now().Add(s.ClientTimeout))
		socket.handshaking = true
		err := secure.HandshakeContext(ctx)
		socket.handshaking = false
		if err != nil {
			s.awaitTick()
			return nil, secure // net/http meets the same error, and tells a client that spoke cleartext so
		}
		c.Conn = secure
	}
	socket.ordinary = false
	return c, nil
}

// run serves the connection, and returns nil once it is closed. If a request needs net/http, it returns a
// connection from which that request can be read again.
func (c *conn) run(ctx context.Context) net.Conn {
	unwatch := context.AfterFunc(ctx, func() { c.socket.Close() })
	defer unwatch()
	c.extendIdleDeadline()
	for open := true; open; {
		buf, n := c.receive()
		if buf == nil || !c.awaitReply(ctx) {
			break
		}
		if bytes.HasPrefix(buf[:n], []byte("PRI ")) { // the preface of HTTP/2, with or without TLS; "Upgrade: h2c" is ignored
			unread := bytes.NewReader(bytes.Clone(buf[:n]))
			buffers.Put(buf)
			unwatch() // it says goodbye first
			c.serveHTTP2(ctx, unread)
			return nil
		}
		h, body, simple := parseSimpleHead(buf[:n])
		pipelined := len(body) > h.length
		if !simple || h.length > min(c.server.MaxBody, largestStep) || pipelined {
			if c.socket.flush() != nil {
				break
			}
			c.socket.ordinary = true
			_ = c.SetDeadline(time.Time{})
			return c.server.newGeneralConn(c.Conn.(halfCloser), bytes.Clone(buf[:n]))
		}
		open = c.serve(h, body)
		buffers.Put(buf)
		c.extendIdleDeadline()
	}
	c.disconnect()
	return nil
}

// awaitReply waits until no response is in progress, and returns false if ctx ends first. Responses must not
// overlap. The previous one is still in progress if the client pipelines its requests, or if the writer has
// sent the last bytes but has not yet recorded that.
func (c *conn) awaitReply(ctx context.Context) bool {
	if r := c.reply.Load(); r != nil {
		select {
		case <-r.done:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// disconnect closes the connection, and cancels the call in progress if there is one.
func (c *conn) disconnect() {
	why := wire.ClientGone
	if c.socket.timedOut() {
		why = wire.SlowReader
	}
	if r := c.reply.Load(); r != nil {
		r.call.abandon(why)
	}
	c.Close() // only now, because closing TLS makes a backlog time out
}

// extendIdleDeadline moves the read deadline to idleTimeout from now. To save work on a busy connection, it
// does nothing if it did so recently.
func (c *conn) extendIdleDeadline() {
	if time.Since(c.deadlineSet) > idleTimeout/8 {
		c.deadlineSet = time.Now()
		_ = c.SetReadDeadline(c.deadlineSet.Add(idleTimeout))
	}
}

// receive waits for bytes, and returns them in a buffer from the pool. The buffer is nil if the client has
// left, or has been idle for too long.
func (c *conn) receive() (buf *buffer, n int) {
	read := func(uintptr) (done bool) {
		var err error
		buf = buffers.Get().(*buffer)
		n, err = c.readArrived(buf[:])
		if n == 0 {
			buffers.Put(buf)
			buf = nil
		}
		return n > 0 || err != errWouldBlock
	}
	// A client that is waiting for an answer is not idle. So the deadline ends the connection only if no
	// answer was in progress when the wait began.
	for {
		awaitingAnswer := c.reply.Load() != nil
		err := c.socket.raw.Read(read)
		if !awaitingAnswer || !errors.Is(err, os.ErrDeadlineExceeded) {
			return buf, n
		}
		c.extendIdleDeadline()
	}
}

// readArrived reads what has arrived, and does not wait for the client to send more. If it returns no bytes and
// errWouldBlock, then neither TLS nor the kernel has any, and it is safe to wait for the socket.
func (c *conn) readArrived(b []byte) (n int, err error) {
	c.socket.reading = readReady
	for err == nil && n < len(b) { // TLS returns one record at a time
		var more int
		more, err = c.Read(b[n:])
		n += more
		c.socket.reading = readNothing
	}
	c.socket.reading = readBlocking
	return n, err
}

// serve reads the rest of a request, of which body holds what came with the headers, and starts its call or
// refuses it. It does not wait for the answer. It reports whether the connection can carry another request.
func (c *conn) serve(h head, body []byte) bool {
	s := c.server
	missing := int64(h.length - len(body))
	reserved, ok := s.admit()
	if !ok {
		return c.refuse(openai.ErrOverloaded, missing)
	}
	var e *openai.Error
	if missing > 0 {
		rest := &io.LimitedReader{R: c.Conn, N: missing}
		body, e = s.readBody(io.MultiReader(bytes.NewReader(body), rest), h.length, c.SetReadDeadline, &reserved)
		missing, c.deadlineSet = rest.N, time.Time{}
	}
	r := newReply(c, reserved)
	if len(body) > smallStep {
		s.turns.wait(costlyStep)
	}
	if e == nil {
		r.call, e = s.start(h.dialect, body, &h.headers, h.receipts, r.wake)
	}
	if e != nil {
		reserved.release()
		return c.refuse(e, missing)
	}
	c.reply.Store(r)
	r.disown(1) // only now may a writer use the reply, because r.call is set
	return true
}

// refuse sends an error response, and discards the bytes of the request's body that are still missing. It
// reports whether the connection can carry another request.
func (c *conn) refuse(e *openai.Error, missing int64) bool {
	c.server.rejected(e.Code)
	c.server.awaitTick()
	_ = c.SetReadDeadline(time.Now().Add(c.server.ClientTimeout))
	c.deadlineSet = time.Time{}
	_, err := c.Write(appendRefusal(e, make([]byte, 0, 512)))
	if err != nil || c.socket.flush() != nil || closesConnection(e) {
		return false
	}
	_, err = io.CopyN(io.Discard, c.Conn, missing)
	return err == nil
}
