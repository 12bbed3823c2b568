package load

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http/httputil"
	"os"
	"strconv"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/openai"
)

// maxResponse bounds what a faulty server can make the generator hold.
const maxResponse = 16 << 20

var errHTTP = errors.New("the response is not well-formed HTTP")

// A conn is a kept-alive HTTP/1.1 connection. It does what the generator needs
// in one goroutine, where net/http's client uses three.
type conn struct {
	net.Conn
	ctx     context.Context // of the run
	tcp     net.Conn
	in      *bufio.Reader
	timeout time.Duration
	heard   time.Time   // when the last read returned
	armed   time.Time   // when the deadline was last extended
	unwatch func() bool // cancels the closing of the connection when ctx ends
}

func (p *pool) connect() (*conn, error) {
	outer, tcp, err := p.dial()
	if err != nil {
		return nil, err
	}
	c := &conn{Conn: outer, ctx: p.ctx, tcp: tcp, timeout: p.Timeout, heard: time.Now(), armed: time.Now()}
	c.in = bufio.NewReaderSize(c, 4<<10)
	c.unwatch = context.AfterFunc(p.ctx, func() { tcp.Close() })
	return c, nil
}

func (c *conn) close() {
	c.unwatch()
	c.tcp.Close()
}

func (c *conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	c.heard = time.Now()
	if stopped := c.ctx.Err(); stopped != nil {
		return 0, stopped
	}
	c.extend(c.heard)
	return n, err
}

// extend moves the deadline forward. To save work, it does nothing if it did so recently.
func (c *conn) extend(now time.Time) {
	if now.Sub(c.armed) > c.timeout/8 {
		c.armed = now
		_ = c.SetDeadline(now.Add(c.timeout + c.timeout/8)) // the next read or write reports a closed connection
	}
}

// stale reports whether the server closed the connection while it was idle, or soon will. The generator
// never sends a request twice, so it has to find that out before it sends.
func (c *conn) stale(now time.Time) bool {
	c.extend(now)
	if idle := now.Sub(c.heard); idle < 100*time.Millisecond || idle > time.Minute {
		return idle > time.Minute // a tap closes a connection that has been idle for about two minutes
	}
	// Try a read that does not block. On an idle connection that is still open, it finds nothing.
	socket, ok := c.tcp.(syscall.Conn)
	if !ok { // a simulated connection, whose nearest thing to that is the shortest deadline
		_ = c.tcp.SetReadDeadline(time.Now().Add(time.Nanosecond))
		_, err := c.tcp.Read(make([]byte, 1))
		c.armed = time.Time{}
		c.extend(now)
		return !errors.Is(err, os.ErrDeadlineExceeded)
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		_ = raw.Control(func(fd uintptr) { _, err = syscall.Read(int(fd), make([]byte, 1)) })
	}
	return err != syscall.EAGAIN
}

// A head holds the parts of a response's status line and headers that the generator uses.
type head struct {
	status  int
	length  int  // or -1 if it is not declared
	events  bool // the body is a stream of server-sent events
	closing bool // the server will close the connection after this response
	receipt string
}

func readHead(in *bufio.Reader) (h head, err error) {
	line, err := in.ReadSlice('\n')
	if err != nil {
		return h, err
	}
	if len(line) < len("HTTP/1.1 200\r\n") || !bytes.HasPrefix(line, []byte("HTTP/1.1 ")) {
		return h, errHTTP
	}
	if h.status, err = strconv.Atoi(string(line[9:12])); err != nil {
		return h, errHTTP
	}
	for framed := false; ; {
		if line, err = in.ReadSlice('\n'); err != nil {
			return h, err
		}
		name, value, ok := bytes.Cut(line, []byte(":"))
		if !ok && framed && string(line) == "\r\n" {
			return h, nil
		}
		value = bytes.TrimSpace(value)
		switch is := func(s string) bool { return len(name) == len(s) && bytes.EqualFold(name, []byte(s)) }; {
		case !ok:
			return h, errHTTP
		case is("Content-Length"):
			if h.length, err = strconv.Atoi(string(value)); err != nil || h.length < 0 || h.length > maxResponse {
				return h, errHTTP
			}
			framed = true
		case is("Transfer-Encoding"):
			h.length, framed = -1, true
		case is("Content-Type"):
			h.events = bytes.HasPrefix(value, []byte("text/event-stream"))
		case is("Connection"):
			h.closing = string(value) == "close"
		case is(openai.ReceiptHeader):
			h.receipt = string(value)
		}
	}
}

// readBody reads a body into buf. If each is not nil, it is called after every read with the bytes that are
// not yet consumed, and returns how many of them it has consumed.
func readBody(in *bufio.Reader, h head, buf []byte, each func([]byte) (int, error)) (_ []byte, err error) {
	var from io.Reader = &io.LimitedReader{R: in, N: int64(h.length)}
	if h.length < 0 {
		from = httputil.NewChunkedReader(in)
	}
	total := 0
	for err == nil {
		if len(buf) == cap(buf) {
			buf = append(make([]byte, 0, 2*len(buf)+2048), buf...)
		}
		var n int
		n, err = from.Read(buf[len(buf):cap(buf)])
		buf, total = buf[:len(buf)+n], total+n
		if total > maxResponse {
			return buf, errHTTP
		}
		if each != nil {
			used, err := each(buf)
			if err != nil {
				return buf, err
			}
			buf = buf[:copy(buf, buf[used:])]
		}
	}
	switch {
	case err != io.EOF:
		return buf, err
	case total < h.length:
		return buf, io.ErrUnexpectedEOF
	case h.length < 0:
		_, err = in.Discard(len("\r\n")) // the end of an empty trailer
		return buf, err
	}
	return buf, nil
}
