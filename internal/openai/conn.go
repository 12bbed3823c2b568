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

// A conn is a cleartext connection that has sent only plain requests (see [cutPlainHead]).
// At the first that is not, it goes to net/http for good.
//
// Its goroutine only reads. Once a call has started it waits for the next request, which is also
// how it learns that the client has gone, while the server's writers send the reply. It borrows a
// buffer only when there are bytes to read, so an open stream holds none.
type conn struct {
	*net.TCPConn
	server *server
	raw    syscall.RawConn
	reply  atomic.Pointer[reply] // under way, or nil
	armed  time.Time             // when the idle deadline was set; zero if another has replaced it
}

type buffer [smallBody]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// serveConn serves a connection until it ends, or until it can return it for net/http to serve.
func (s *server) serveConn(ctx context.Context, tcp *net.TCPConn) net.Conn {
	raw, err := tcp.SyscallConn()
	if err != nil {
		tcp.Close()
		return nil
	}
	c := &conn{TCPConn: tcp, server: s, raw: raw}
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	c.arm()
	for open := true; open; {
		buf, n := c.receive()
		if buf == nil {
			break
		}
		if r := c.reply.Load(); r != nil { // its last write is just returning, or the client pipelines
			select {
			case <-r.done:
			case <-ctx.Done():
				c.hangUp()
				return nil
			}
		}
		h, body, plain := cutPlainHead(buf[:n])
		if !plain || h.length > s.MaxBody || len(body) > h.length {
			_ = c.SetReadDeadline(time.Time{})
			return &rewound{tcp, bytes.Clone(buf[:n])}
		}
		open = c.serve(h, body)
		buffers.Put(buf)
		c.arm()
	}
	c.hangUp()
	return nil
}

func (c *conn) hangUp() {
	c.Close()
	if r := c.reply.Load(); r != nil {
		r.call.abandon(audit.ClientGone)
	}
}

// arm sets the idle deadline, though not for every request.
func (c *conn) arm() {
	if time.Since(c.armed) > idleTimeout/8 {
		c.armed = time.Now()
		_ = c.SetReadDeadline(c.armed.Add(idleTimeout))
	}
}

// receive waits for bytes. It returns no buffer if the client has gone, or has been idle too long.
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
	// A client is idle only after a whole period in which it was owed nothing.
	for owed := c.reply.Load() != nil; errors.Is(c.raw.Read(read), os.ErrDeadlineExceeded) && owed; c.arm() {
		owed = c.reply.Load() != nil
	}
	return buf, n
}

// serve starts a request, of whose body it has the beginning, and reports whether another may follow.
func (c *conn) serve(h head, body []byte) bool {
	s := c.server
	missing := int64(h.length - len(body))
	ticket, ok := s.admit()
	if !ok {
		return c.refuse(ErrOverloaded, missing)
	}
	var e *Error
	if missing > 0 {
		rest := &io.LimitedReader{R: c.TCPConn, N: missing}
		body, e = s.readBody(io.MultiReader(bytes.NewReader(body), rest), h.length, c.SetReadDeadline, &ticket)
		missing, c.armed = rest.N, time.Time{}
	}
	r := newReply(c, ticket)
	if e == nil {
		r.call, e = s.start(body, h.authorization, h.receipts, r.wake)
	}
	if e != nil {
		ticket.release()
		return c.refuse(e, missing)
	}
	c.reply.Store(r)
	r.rest(1)
	return true
}

// refuse sends an error, drops the rest of its request, and reports whether another may follow.
func (c *conn) refuse(e *Error, missing int64) bool {
	c.server.rejected.WithLabelValues(e.Code).Inc()
	_ = c.SetDeadline(time.Now().Add(c.server.ClientTimeout))
	c.armed = time.Time{}
	if _, err := c.Write(e.appendHTTP(make([]byte, 0, 512))); err != nil || e.closing() {
		return false
	}
	_, err := io.CopyN(io.Discard, c.TCPConn, missing)
	return err == nil
}

// A rewound connection gives back what was read from it, before the rest.
type rewound struct {
	halfCloser
	unread []byte
}

// halfCloser is what net/http uses of a TCP connection, less the shortcuts that would skip unread.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

func (c *rewound) Read(b []byte) (int, error) {
	if c.unread == nil {
		return c.halfCloser.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	if len(c.unread) == 0 {
		c.unread = nil
	}
	return n, nil
}

// A sieve is the listener that net/http is given. It serves plain requests itself,
// and yields only connections that turn out to need more.
type sieve struct {
	net.Listener
	ctx    context.Context
	server *server
	passed chan net.Conn
	failed chan error
}

func (s *server) newSieve(ctx context.Context, l net.Listener, running *sync.WaitGroup) *sieve {
	v := &sieve{Listener: l, ctx: ctx, server: s, passed: make(chan net.Conn), failed: make(chan error)}
	running.Go(func() {
		for ctx.Err() == nil {
			conn, err := l.Accept()
			if err == nil {
				running.Go(func() { v.sift(conn) })
				continue
			}
			select {
			case v.failed <- err: // net/http backs off, or gives up
			case <-ctx.Done():
			}
		}
	})
	return v
}

func (v *sieve) sift(conn net.Conn) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		conn = v.server.serveConn(v.ctx, tcp)
		if conn == nil {
			return
		}
	}
	v.server.passed.Inc()
	select {
	case v.passed <- conn:
	case <-v.ctx.Done():
		conn.Close()
	}
}

func (v *sieve) Accept() (net.Conn, error) {
	select {
	case conn := <-v.passed:
		return conn, nil
	case err := <-v.failed:
		return nil, err
	case <-v.ctx.Done():
		return nil, net.ErrClosed
	}
}
