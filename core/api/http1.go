package api

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/http/httputil"
	"time"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// An http1Conn is a connection that speaks HTTP/1.1, and so has one stream at a time.
//
// It is still read while it answers, which is how it learns that the client has left. If another request comes instead,
// it is read no further until that one's turn.
type http1Conn struct {
	*conn
	stream  *stream
	last    bool // the stream's response has been transmitted
	closing bool // it takes no further request, and discards what comes

	coming int // bytes of the request's body that have yet to be parsed or discarded; -1 while it comes in chunks

	// While the body comes in chunks, nextChunk decodes what is unread. It returns nil when it needs more.
	nextChunk  func() ([]byte, bool)
	stopChunks func()
}

const endOfHead = "\r\n\r\n"

// maxDrain is how much a client may send that the server only discards. Many clients read nothing until they have sent
// the whole body, and would see a broken connection instead of an error if the server did not read it.
const maxDrain = 4 * openai.MaxBody

func (c *http1Conn) listens() bool {
	return !c.held && (c.stream == nil || c.stream.uploading || c.closing || len(c.unread) == 0)
}

func (c *http1Conn) receive() (unfinished bool) {
	for requests := 0; !c.closed && !c.held && !c.finished; {
		switch {
		case c.stream != nil && c.stream.uploading:
			c.receiveBody()
			if c.stream != nil && c.stream.uploading {
				return false
			}
		case c.coming > 0:
			if !c.discard() {
				return false
			}
		case c.closing: // The client has sent more than maxDrain.
			c.close()
		case !c.skipEmptyLines():
			return false
		case c.stream != nil || requests > 0 && c.turnIsOver(): // One read can bring hundreds of requests.
			return true
		case !c.receiveHead():
			return c.http2 != nil
		default:
			requests++
		}
	}
	return true
}

// skipEmptyLines drops the line ends that some clients send after a body, and reports whether anything is left.
func (c *http1Conn) skipEmptyLines() bool {
	for len(c.unread) > 0 && (c.unread[0] == '\r' || c.unread[0] == '\n') {
		c.unread = c.unread[1:]
	}
	return len(c.unread) > 0
}

// take removes up to n bytes from what is unread.
func (c *conn) take(n int) (taken []byte) {
	n = min(n, len(c.unread))
	taken, c.unread = c.unread[:n], c.unread[n:]
	return taken
}

// discard drops what has come of an unwanted body, and reports whether that was all.
func (c *http1Conn) discard() bool {
	n := len(c.take(c.coming))
	c.coming -= n
	if c.coming == 0 {
		c.deadline, c.discarded = time.Time{}, 0
	} else if c.stream == nil {
		c.noteDiscarded(n)
	}
	return c.coming == 0
}

// receiveHead begins the next stream. It returns false if its head has not all come, or was the preface of HTTP/2.
func (c *http1Conn) receiveHead() bool {
	s := c.server
	end := bytes.Index(c.unread[:min(len(c.unread), maxHeader)], []byte(endOfHead)) + len(endOfHead)
	whole := end >= len(endOfHead) || len(c.unread) >= maxHeader
	second := whole && bytes.HasPrefix(c.unread, []byte("PRI ")) // with or without TLS; "Upgrade: h2c" is ignored
	if !whole || second && !hasGreeting(c.unread) {
		if c.deadline.IsZero() {
			c.closeIn(s.ClientTimeout)
		}
		return false
	}
	c.deadline = time.Time{}
	if second {
		c.beginHTTP2()
		return false
	}
	st := &stream{conn: c.conn}
	c.stream, c.confirmed = st, c.written
	if end < len(endOfHead) {
		st.answer(nil, errHeaders)
		return true
	}
	var ok bool
	st.head, ok = parseHead(string(c.take(end)))
	c.coming = st.length
	switch {
	case st.coded:
		st.answer(nil, errCoding)
	case !ok:
		st.answer(nil, errMalformed)
	default:
		s.noteRecovery()
		st.closing = st.closing || s.sendsAway(&c.socket) || c.socket.outstayed()
		if st.admit() && st.awaitsContinue {
			st.awaitsContinue = false
			c.inform(st, http.StatusContinue)
		}
	}
	return true
}

// receiveBody takes what has come of the stream's body, and starts its call if that is all.
func (c *http1Conn) receiveBody() {
	st := c.stream
	switch {
	case c.coming < 0:
		if !c.receiveChunks() {
			return
		}
	case c.coming == st.length && c.coming <= min(len(c.unread), smallBody): // the usual request
		st.body, c.coming, st.uploading, st.deadline = c.take(c.coming), 0, false, time.Time{}
	default:
		data := c.take(c.coming)
		c.coming -= len(data)
		if !st.upload(data, c.coming == 0) || c.coming > 0 {
			return
		}
	}
	if st.closing { // The response closes the connection. Until then, watch whether the client leaves.
		c.closing, c.coming = true, maxDrain
	}
	st.start()
}

// receiveChunks is receiveBody for a body that comes in chunks. It reports whether that has ended well.
func (c *http1Conn) receiveChunks() bool {
	st := c.stream
	if c.nextChunk == nil {
		c.nextChunk, c.stopChunks = iter.Pull(c.chunks)
	}
	for {
		data, more := c.nextChunk()
		if !more && c.coming < 0 {
			st.answer(nil, errBody)
			return false
		} else if !st.upload(data, !more) || data == nil {
			return !more
		}
	}
}

// chunks yields the data of a body's chunks, and nil whenever it has used up what is unread. If the body ends well, it sets
// c.coming to 0. It is a coroutine, because the standard library's decoder expects a reader that waits.
func (c *http1Conn) chunks(yield func([]byte) bool) {
	var before []byte // what was unread before the latest read
	wanted := true
	in := bufio.NewReader(readerFunc(func(b []byte) (int, error) {
		for len(c.unread) == 0 && wanted {
			wanted = yield(nil)
		}
		if !wanted {
			return 0, io.ErrUnexpectedEOF
		}
		before = c.unread
		return copy(b, c.take(len(b))), nil
	}))
	body, data := httputil.NewChunkedReader(in), make([]byte, in.Size())
	var err error
	for n := 0; err == nil && wanted; {
		n, err = body.Read(data)
		wanted = wanted && (n == 0 || yield(data[:n]))
	}
	if err == io.EOF && wanted && skipTrailers(in) {
		c.unread, c.coming = before[len(before)-len(c.unread)-in.Buffered():], 0
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

func (c *http1Conn) hangUp() {
	if c.stream != nil && c.stream.uploading {
		c.stream.answer(nil, errBody)
	} else {
		c.finish()
	}
}

// answerCleartext answers a client that speaks no TLS to a server that does. That is an error, unless it asks for /health:
// a balancer that passes TLS through may be unable to speak it, as Traefik's check is.
func (c *http1Conn) answerCleartext() {
	json, e := []byte(nil), errCleartext
	if c.socket.asksHealth {
		json, e = c.server.health(false)
	}
	c.stream = &stream{conn: c.conn, head: head{form: form{closing: true}}}
	c.stream.answer(json, e)
}

// answer then discards what is still to come of the request's body.
func (c *http1Conn) answer(st *stream, out output) {
	endUnknown := !c.closing && (c.coming < 0 || c.coming > maxDrain || c.coming > 0 && st.awaitsContinue)
	st.closing = st.closing || endUnknown || closesConnection(out.refusal)
	st.close(wire.ClientGone)
	if st.closing {
		c.closing, c.coming = true, maxDrain
	}
	c.transmitAtTick(func(b []byte) []byte {
		if c.coming > 0 {
			c.closeIn(c.server.ClientTimeout)
		}
		return c.server.appendPart(b, &st.form, out, false, true)
	})
}

func (c *http1Conn) inform(_ *stream, status int) {
	if !c.held {
		c.transmitAtTick(func(b []byte) []byte {
			return fmt.Appendf(b, "HTTP/1.1 %d %s\r\n\r\n", status, http.StatusText(status))
		})
	}
}

// transmitAtTick sends bytes that the backend has not timed, which build appends. See [Options.UntilTick].
func (c *http1Conn) transmitAtTick(build func([]byte) []byte) {
	transmit := func() {
		c.w.wire = build(c.w.wire[:0])
		c.transmit()
	}
	if c.server.UntilTick != nil {
		c.hold(c.server.awaitTick, transmit)
	} else {
		transmit()
	}
}

// send sends the call's waiting output in one write.
func (c *http1Conn) send() {
	st, w := c.stream, c.w
	if st == nil || st.call == nil {
		return
	}
	out := st.call.take(w)
	if len(out.body) == 0 && out.refusal == nil && !out.last {
		return
	}
	first := !st.begun
	st.closing = st.closing || (first || out.last && c.server.steered()) && c.socket.stranded() // Only a head can announce that.
	st.begun, st.deadline, c.last = true, time.Time{}, out.last
	if len(out.body) > largestStep {
		c.sendAside(st, out, first)
		return
	}
	w.wire = c.server.appendPart(w.wire[:0], &st.form, out, st.call.stream, first)
	c.transmit()
}

func (c *http1Conn) sendAside(st *stream, out output, first bool) {
	c.written += int64(len(out.body))
	c.awaitClient(func() error {
		_, err := c.to.Write(c.server.appendPart(nil, &st.form, out, st.call.stream, first))
		return err
	})
}

func (c *http1Conn) sent() {
	switch st := c.stream; {
	case c.last:
		c.last = false
		st.close(wire.ClientGone)
		if st.closing {
			c.finish()
		}
	case st == nil && c.closing:
		c.finish()
	case st != nil && !st.uploading:
		return
	}
	c.resume()
}

func (c *http1Conn) forget(*stream) {
	if c.stopChunks != nil {
		c.stopChunks()
	}
	c.stream, c.nextChunk, c.stopChunks = nil, nil, nil
}

func (c *http1Conn) streams() iter.Seq[*stream] {
	return func(yield func(*stream) bool) { _ = c.stream != nil && yield(c.stream) }
}

// dismiss closes an idle connection: after lastCall, unless clients are steered, since one may be about to use it. It sends
// no refusal in advance, since Java's clients would read that long afterwards, as the answer to their next request.
//
// A new connection is surely about to be used, and no client sends its first request again. So that one gets firstCall, or
// its GOAWAY if it is to speak HTTP/2.
func (c *http1Conn) dismiss() {
	due := c.server.steered() || c.isDue(c.active.Add(lastCall))
	if c.written == 0 {
		due = !c.socket.choseHTTP2 && c.isDue(c.active.Add(firstCall))
	}
	if due && c.isIdle() {
		c.finish()
	}
}

// isIdle reports whether nothing is under way in either direction, as far as the kernel knows.
func (c *http1Conn) isIdle() bool {
	return !c.finished && c.stream == nil && len(c.unread)+c.coming == 0 && !c.held && !c.hasInput() &&
		c.socket.peek() < 0 && !c.socket.isBehind(0)
}

// end does not end TLS in the middle of a response, which a client of HTTP/1.0 would then take for whole.
func (c *http1Conn) end() {
	if c.stream == nil && !c.held {
		c.finish()
	} else {
		c.close()
	}
}
