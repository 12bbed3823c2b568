package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"io"
	"net"
	"net/http/httputil"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A conn is a client's connection. It speaks HTTP/1.1, unless the client begins with the preface of HTTP/2.
//
// Its goroutine reads requests, and writes only the server's own responses. The shared [Writers] write answers. After
// starting a call, the goroutine goes straight back to reading, which is also how it learns that the client has left.
// It borrows a buffer only when there are bytes to read, so a stream holds none but the one inside crypto/tls.
type conn struct {
	net.Conn    // the socket, or TLS on top of it
	socket      *socket
	server      *server
	reply       atomic.Pointer[reply] // the response in progress, or nil
	waiting     atomic.Bool           // for the next request's first byte
	unread      []byte                // what has arrived, and is not yet parsed
	deadlineSet time.Time             // when the idle deadline was set, or zero if another deadline has replaced it
}

type buffer [smallBody]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// newConn prepares a connection. If its TLS handshake fails, it closes the connection and returns nil.
func (s *server) newConn(ctx context.Context, socket *socket) *conn {
	c := &conn{Conn: socket, socket: socket, server: s}
	if socket.proxied && socket.adoptClient() != nil {
		s.unproxied.Add(1)
		socket.Close()
		return nil
	}
	if s.TLS != nil {
		secure := tls.Server(socket, s.TLS)
		_ = socket.SetDeadline(time.Now().Add(s.ClientTimeout))
		socket.handshaking = true
		err := secure.HandshakeContext(ctx)
		socket.handshaking = false
		if err != nil {
			if e, ok := errors.AsType[tls.RecordHeaderError](err); ok && e.Conn != nil {
				defer context.AfterFunc(ctx, func() { socket.Close() })()
				c.answerCleartext()
			} else {
				s.awaitTick()
			}
			socket.Close()
			return nil
		}
		state := secure.ConnectionState()
		c.Conn, socket.alpn = secure, state.NegotiatedProtocol != ""
		if statement := ConnectionOf(state.Version, state.ExportKeyingMaterial); statement != nil && s.Sign != nil {
			s.Sign(statement)
			socket.signed, socket.signature = true, base64.RawURLEncoding.EncodeToString(wire.Marshal(statement))
		}
	}
	socket.SetMode(nonblock.Direct)
	return c
}

// answerCleartext answers a client that speaks no TLS to a server that does. That is an error, unless it asks for /health:
// a balancer that passes TLS through may be unable to speak it, as Traefik's check is.
func (c *conn) answerCleartext() {
	json, e := []byte(nil), errCleartext
	if c.socket.asksHealth {
		json, e = c.server.health(false)
	}
	c.answer(&head{form: form{closing: true}}, json, e)
}

// run serves the connection until it is closed, or ctx ends.
func (c *conn) run(ctx context.Context) {
	unwatch := context.AfterFunc(ctx, func() { c.socket.Close() })
	defer unwatch()
	c.socket.dismiss.Store(new(c.closeIfIdle))
	for open := true; open; {
		c.extendIdleDeadline()
		c.waiting.Store(true)
		buf := c.receive()
		c.waiting.Store(false)
		for open = buf != nil; open && c.skipEmptyLines(); {
			open = c.awaitReply(ctx) && c.readHead(buf)
			if open && bytes.HasPrefix(c.unread, []byte("PRI ")) { // HTTP/2, with or without TLS; "Upgrade: h2c" is ignored
				unread := bytes.NewReader(bytes.Clone(c.unread))
				c.unread = nil
				buffers.Put(buf)
				unwatch() // it says goodbye first
				c.serveHTTP2(ctx, unread)
				return
			}
			open = open && c.serve()
			if len(c.unread) > 0 {
				c.server.turns.wait(generalStep) // one read can bring hundreds of requests
			}
		}
		if buf != nil {
			c.unread = nil
			buffers.Put(buf)
		}
	}
	c.disconnect()
}

// closeIfIdle closes the connection unless a request or a response is on its way. Any goroutine may call it.
func (c *conn) closeIfIdle() {
	if c.waiting.Load() && c.reply.Load() == nil && !c.socket.isBehind(0) {
		c.socket.Close()
	}
}

// skipEmptyLines drops the line ends that some clients send after a body, and reports whether anything is left.
func (c *conn) skipEmptyLines() bool {
	c.unread = bytes.TrimLeft(c.unread, "\r\n")
	return len(c.unread) > 0
}

// awaitReply waits until no response is in progress, and returns false if ctx ends first. One still is if the client
// pipelines its requests, or if the writer has sent the last bytes but has not yet recorded that.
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
	if r := c.reply.Load(); r != nil {
		r.call.abandon(c.socket.whyGone())
	}
	c.Close() // only now, because closing TLS makes a backlog time out
}

// extendIdleDeadline moves the read deadline to idleTimeout from now, unless it did so recently.
func (c *conn) extendIdleDeadline() {
	if time.Since(c.deadlineSet) > idleTimeout/8 {
		c.deadlineSet = time.Now()
		_ = c.SetReadDeadline(c.deadlineSet.Add(idleTimeout))
	}
}

// receive waits for bytes, and puts them in c.unread, in a buffer from the pool. That buffer is nil if the client has
// left, or has been idle for too long.
func (c *conn) receive() (buf *buffer) {
	var err error
	read := func(uintptr) (done bool) {
		buf = buffers.Get().(*buffer)
		c.unread, err = c.readArrived(buf[:])
		if len(c.unread) == 0 {
			buffers.Put(buf)
			buf, c.unread = nil, nil
		}
		return buf != nil || err != errWouldBlock
	}
	// A client that is waiting for an answer is not idle. So the deadline ends the connection only if no
	// answer was in progress when the wait began, and the kernel has sent all of the last.
	for {
		awaitingAnswer := c.reply.Load() != nil
		if raw := c.socket.Raw; raw != nil {
			err = raw.Read(read)
		} else {
			read(0) // which waits, and holds the buffer meanwhile
		}
		if buf != nil || !errors.Is(err, os.ErrDeadlineExceeded) || !awaitingAnswer && !c.socket.isBehind(0) {
			return buf
		}
		c.extendIdleDeadline()
	}
}

// readArrived reads what has arrived, and does not wait for the client to send more. If it returns no bytes and
// errWouldBlock, then neither TLS nor the kernel has any, and it is safe to wait for the socket.
func (c *conn) readArrived(b []byte) (_ []byte, err error) {
	n := 0
	c.socket.reading = readReady
	for err == nil && n < len(b) { // TLS returns one record at a time
		var more int
		more, err = c.Conn.Read(b[n:])
		n += more
		c.socket.reading = readNothing
	}
	c.socket.reading = readBlocking
	return b[:n], err
}

// Read returns what is unread, and after that waits for the client.
func (c *conn) Read(b []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// replaceDeadline sets a read deadline in place of the idle one.
func (c *conn) replaceDeadline(t time.Time) error {
	c.deadlineSet = time.Time{}
	return c.SetReadDeadline(t)
}

const endOfHead = "\r\n\r\n"

// readHead reads into buf until c.unread has a whole head, or more than one may have. It returns false if the client stalls.
func (c *conn) readHead(buf *buffer) bool {
	for searched := 0; len(c.unread) < maxHeader && !bytes.Contains(c.unread[max(searched-len(endOfHead), 0):], []byte(endOfHead)); {
		if searched == 0 {
			c.unread = append(buf[:0], c.unread...)
			_ = c.replaceDeadline(time.Now().Add(c.server.ClientTimeout))
		}
		searched = len(c.unread)
		n, _ := c.Conn.Read(buf[searched:])
		if n == 0 {
			return false
		}
		c.unread = buf[:searched+n]
	}
	return true
}

// serve reads one request, and starts its call or answers it. It does not wait for the backend. It reports whether the
// connection can carry another request.
func (c *conn) serve() bool {
	s, end := c.server, bytes.Index(c.unread, []byte(endOfHead))+len(endOfHead)
	if end < len(endOfHead) || end > maxHeader {
		return c.answer(new(head), nil, errHeaders)
	}
	h, ok := parseHead(string(c.unread[:end]))
	c.unread = c.unread[end:]
	if h.coded {
		return c.answer(&h, nil, errCoding)
	} else if !ok {
		return c.answer(&h, nil, errMalformed)
	}
	s.noteRecovery()
	h.closing = h.closing || s.sendsAway(c.socket) || c.socket.outstayed()
	var uploaded atomic.Bool // or stopped
	reserved, wanted, json, e := s.admit(&h, c.socket, func() {
		if !uploaded.Swap(true) {
			c.socket.Close()
		}
	})
	if !wanted {
		return c.answer(&h, json, e)
	}
	body, e := c.readBody(&h, &reserved)
	if uploaded.Swap(true) {
		e = errBody
	}
	r := newReply(c, h.form, reserved)
	if e == nil {
		r.call, e = c.startInTurn(&h, body, r.reservation.fit, r.wake)
	}
	if e != nil {
		r.reservation.release()
		return c.answer(&h, nil, e)
	}
	r.form.id = h.id
	r.reservation.started(r.call, len(body))
	c.reply.Store(r)
	r.disown(1)    // only now may a writer use the reply, because r.call is set
	if h.closing { // The reply closes the connection. Until then, watch whether the client leaves.
		_ = c.replaceDeadline(time.Time{})
		_, _ = io.CopyN(io.Discard, c, maxDrain)
	}
	return !h.closing
}

// readBody returns a request's body. It leaves in h.length how much of that is still to come, or -1 if that is unknown.
func (c *conn) readBody(h *head, reserved *reservation) (body []byte, e *openai.Error) {
	s := c.server
	if h.awaitsContinue {
		s.awaitTick()
		_, _ = io.WriteString(c.Conn, "HTTP/1.1 100 Continue\r\n\r\n") // if it fails, so does the next read
		h.awaitsContinue = false
	}
	switch {
	case h.length < 0:
		in := bufio.NewReader(c)
		body, e = s.readBody(httputil.NewChunkedReader(in), -1, c.replaceDeadline, reserved)
		if e != nil || !skipTrailers(in) {
			return nil, cmp.Or(e, errBody)
		}
		next, _ := in.Peek(in.Buffered())
		c.unread, h.length = slices.Concat(next, c.unread), 0
	case h.length > len(c.unread):
		rest := &io.LimitedReader{R: c, N: int64(h.length)}
		body, e = s.readBody(rest, h.length, c.replaceDeadline, reserved)
		h.length = int(rest.N)
	default:
		body, c.unread, h.length = c.unread[:h.length], c.unread[h.length:], 0
	}
	return body, e
}

// startInTurn waits until a request may be parsed, and then starts its call. A large one gives up if its client leaves.
func (c *conn) startInTurn(h *head, body []byte, fit func(int) bool, wake func()) (*Call, *openai.Error) {
	s := c.server
	if len(body) > largestStep {
		gone, unwatch := c.watch()
		large := s.turnsOf(body)
		began := large.begin(gone)
		unwatch()
		if !began {
			return nil, errBody
		}
		defer large.end()
	}
	if len(body) > smallStep {
		s.turns.wait(costlyStep)
	}
	return s.start(c.socket, h, body, fit, wake)
}

// watch returns a channel that is closed if the client leaves before it sends anything more. The caller must not read until
// it has called unwatch.
func (c *conn) watch() (_ <-chan struct{}, unwatch func()) {
	gone, next := make(chan struct{}), make(chan []byte)
	_ = c.replaceDeadline(time.Time{})
	go func() {
		b := make([]byte, 1)
		n, err := c.Conn.Read(b)
		if err != nil {
			close(gone)
		}
		next <- b[:n]
	}()
	return gone, func() {
		_ = c.SetReadDeadline(time.Now())
		c.unread = slices.Concat(c.unread, <-next)
	}
}

// maxDrain is how much a client may send that the server only discards. Many clients read nothing until they have sent
// the whole body, and would see a broken connection instead of an error if the server did not read it.
const maxDrain = 8 * openai.MaxBody

// answer sends a response of the server's own: the error if there is one, or else the JSON, or else no content. It then discards
// what is still to come of the request's body, and reports whether the connection can carry another request.
func (c *conn) answer(h *head, json []byte, e *openai.Error) bool {
	endUnknown := h.length < 0 || h.length > maxDrain || h.length > 0 && h.awaitsContinue
	h.closing = h.closing || endUnknown || closesConnection(e)
	c.socket.noteRefusal(e)
	c.server.awaitTick()
	_ = c.replaceDeadline(time.Now().Add(c.server.ClientTimeout))
	_, err := c.Write(c.server.appendPart(make([]byte, 0, 512), &h.form, output{body: json, refusal: e, last: true}, false, true))
	if err != nil || c.socket.Flush() != nil {
		return false
	}
	if h.closing {
		c.closeWrite()
		h.length = maxDrain
	}
	_, err = io.CopyN(io.Discard, c, int64(h.length))
	return err == nil && !h.closing
}

// closeWrite tells the client that nothing more will be sent.
func (c *conn) closeWrite() {
	for _, layer := range []net.Conn{c.Conn, c.socket.Conn.Conn} {
		if layer, ok := layer.(interface{ CloseWrite() error }); ok {
			_ = layer.CloseWrite()
		}
	}
}
