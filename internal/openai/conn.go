package openai

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// A conn is a cleartext connection on the short path, which is this package's own minimal HTTP/1.1 server
// (see the package comment). The client has sent only simple requests so far, as [parseSimpleHead] defines
// them. At its first other request, the connection is handed to net/http for good.
//
// The connection's goroutine reads requests, and writes only refusals. Answers are written by the server's
// shared [writers]. After starting a call, the goroutine goes straight back to reading, which is also how
// it learns that the client has left. It borrows a buffer only when there are bytes to read, so a
// connection that is streaming an answer holds no read buffer.
type conn struct {
	*net.TCPConn
	server      *server
	raw         syscall.RawConn
	reply       atomic.Pointer[reply] // the response in progress, or nil
	deadlineSet time.Time             // when the idle deadline was set, or zero if another deadline has replaced it
}

type buffer [smallBody]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// serveConn serves a connection on the short path. It returns nil once the connection is closed. If a
// request needs net/http, it returns a connection from which that request can be read again.
func (s *server) serveConn(ctx context.Context, tcp *net.TCPConn) net.Conn {
	raw, err := tcp.SyscallConn()
	if err != nil {
		tcp.Close()
		return nil
	}
	c := &conn{TCPConn: tcp, server: s, raw: raw}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	c.extendIdleDeadline()
	for open := true; open; {
		buf, n := c.receive()
		if buf == nil {
			break
		}
		// Responses must not overlap. The previous one is still in progress if the client pipelines its
		// requests, or if the writer has sent the last bytes but has not yet recorded that.
		if r := c.reply.Load(); r != nil {
			select {
			case <-r.done:
			case <-ctx.Done():
				c.disconnect()
				return nil
			}
		}
		h, body, simple := parseSimpleHead(buf[:n])
		pipelined := len(body) > h.length
		if !simple || h.length > s.MaxBody || pipelined {
			_ = c.SetReadDeadline(time.Time{})
			return &replayConn{tcp, bytes.Clone(buf[:n])}
		}
		open = c.serve(h, body)
		buffers.Put(buf)
		c.extendIdleDeadline()
	}
	c.disconnect()
	return nil
}

// disconnect closes the connection, and cancels the call in progress if there is one.
func (c *conn) disconnect() {
	c.Close()
	if r := c.reply.Load(); r != nil {
		r.call.abandon(audit.ClientGone)
	}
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
	read := func(fd uintptr) (done bool) {
		buf = buffers.Get().(*buffer)
		var err error = syscall.EINTR
		for err == syscall.EINTR {
			n, err = syscall.Read(int(fd), buf[:])
		}
		if n <= 0 {
			buffers.Put(buf)
			buf = nil
		}
		return err != syscall.EAGAIN
	}
	// A client that is waiting for an answer is not idle. So the deadline ends the connection only if no
	// answer was in progress when the wait began.
	for {
		awaitingAnswer := c.reply.Load() != nil
		err := c.raw.Read(read)
		if !awaitingAnswer || !errors.Is(err, os.ErrDeadlineExceeded) {
			return buf, n
		}
		c.extendIdleDeadline()
	}
}

// serve reads the rest of a request, of which body holds what came with the headers, and starts its call or
// refuses it. It does not wait for the answer. It reports whether the connection can carry another request.
func (c *conn) serve(h head, body []byte) bool {
	s := c.server
	missing := int64(h.length - len(body))
	reserved, ok := s.admit()
	if !ok {
		return c.refuse(ErrOverloaded, missing)
	}
	var e *Error
	if missing > 0 {
		rest := &io.LimitedReader{R: c.TCPConn, N: missing}
		body, e = s.readBody(io.MultiReader(bytes.NewReader(body), rest), h.length, c.SetReadDeadline, &reserved)
		missing, c.deadlineSet = rest.N, time.Time{}
	}
	r := newReply(c, reserved)
	if e == nil {
		r.call, e = s.start(chat{}, body, h.authorization, h.receipts, r.wake)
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
func (c *conn) refuse(e *Error, missing int64) bool {
	c.server.rejected.WithLabelValues(e.Code).Inc()
	_ = c.SetDeadline(time.Now().Add(c.server.ClientTimeout))
	c.deadlineSet = time.Time{}
	if _, err := c.Write(e.appendHTTP(make([]byte, 0, 512))); err != nil || e.closesConnection() {
		return false
	}
	_, err := io.CopyN(io.Discard, c.TCPConn, missing)
	return err == nil
}
