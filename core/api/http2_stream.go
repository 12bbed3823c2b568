package api

import (
	"bytes"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A flow is what a [stream] has only in HTTP/2.
type flow struct {
	number   uint32
	ended    bool      // the client has sent its last frame
	queued   bool      // it is in the connection's ready
	last     bool      // the body ends with unsent
	unsent   []byte    // the part of the body that has been taken from the call, and not yet sent
	credit   int64     // what the client has added to its window, less what has been sent
	sent     int64     // bytes of DATA since the deadline was set
	connSent int64     // what the connection's dataSent was then
	moved    time.Time // when a client that is behind last made room
}

// connectionHeaders are those of HTTP/1 that make a request malformed in HTTP/2.
var connectionHeaders = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// begin begins a stream, and answers it unless it asks a model.
func (c *http2Conn) begin(f *http2.MetaHeadersFrame) error {
	st := &stream{conn: c.conn}
	st.number, st.ended, st.method, st.length = f.StreamID, f.StreamEnded(), f.PseudoValue("method"), -1
	path, ok := pathOf(f.PseudoValue("path"))
	malformed, size := !ok || st.method == "" || f.PseudoValue("scheme") == "", uint32(0)
	for _, field := range f.Fields {
		size += field.Size()
		forbidden := slices.Contains(connectionHeaders, field.Name) || field.Name == "te" && field.Value != "trailers"
		malformed = malformed || forbidden || !field.IsPseudo() && !st.add(field.Name, field.Value)
	}
	tooLarge := f.Truncated || size > maxHeader
	if malformed && !tooLarge {
		return http2.StreamError{StreamID: st.number, Code: http2.ErrCodeProtocol}
	} else if c.putsOff(st.number) {
		return nil
	} else if len(c.open)-len(c.ending) >= maxStreams {
		return http2.StreamError{StreamID: st.number, Code: http2.ErrCodeRefusedStream}
	}
	c.open[st.number], c.lastID, st.host, st.path = st, st.number, f.PseudoValue("authority"), path
	c.server.noteRecovery()
	c.dismiss()
	c.askArrival(1 << 20) // so that little is left unconfirmed when the client falls silent
	if tooLarge {
		st.answer(nil, errHeaders)
		return nil
	} else if !st.admit() {
		return nil
	} else if st.awaitsContinue {
		c.inform(st, http.StatusContinue)
	}
	st.ended = false
	return c.receiveData(st, nil, f.StreamEnded())
}

// receiveData takes the next part of a request's body.
func (c *http2Conn) receiveData(st *stream, data []byte, last bool) error {
	if st.ended {
		return http2.StreamError{StreamID: st.number, Code: http2.ErrCodeStreamClosed}
	}
	st.ended = last
	switch size := len(st.body) + len(data); {
	case !st.uploading:
	case st.length >= 0 && (size > st.length || last && size < st.length):
		return http2.StreamError{StreamID: st.number, Code: http2.ErrCodeProtocol}
	case st.upload(data, last) && last:
		st.start()
	}
	return nil
}

func (c *http2Conn) enqueue(st *stream) {
	if !st.queued {
		st.queued, c.ready = true, append(c.ready, st)
	}
}

func (c *http2Conn) answer(st *stream, out output) {
	c.accept(st, out)
	st.began = c.w.now
	st.head = head{} // It may have no reservation, and so must not keep the client's headers while it waits.
	c.enqueue(st)
	c.sendAtTick()
}

func (c *http2Conn) inform(st *stream, status int) {
	c.headers(st.number, status, nil)
	c.sendAtTick()
}

// accept makes out the next part of a response, and sends the headers before the first.
func (c *http2Conn) accept(st *stream, out output) {
	if !st.begun && (len(out.body) > 0 || out.last) {
		status, headers := c.server.describe(make([]string, 0, 20), st.form, &out, st.call != nil && st.call.stream)
		c.justRefused = status == http.StatusTooManyRequests ||
			status == http.StatusServiceUnavailable && c.server.failingSince.Load() != nil
		c.headers(st.number, status, headers)
		st.begun, st.deadline = true, time.Time{}
	}
	st.unsent, st.last = out.body, out.last
}

// headers adds a status and pairs of names and values to the next write. They always fit in one frame.
func (c *http2Conn) headers(id uint32, status int, fields []string) {
	c.block.Reset()
	_ = c.encoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for f := range slices.Chunk(fields, 2) {
		// A receipt or an id is never sent twice, so it is kept out of the table of earlier headers.
		once := f[0] == openai.ReceiptHeader || strings.HasSuffix(f[0], "Request-Id")
		_ = c.encoder.WriteField(hpack.HeaderField{Name: strings.ToLower(f[0]), Value: f[1], Sensitive: once})
	}
	c.frame(http2.FrameHeaders, http2.FlagHeadersEndHeaders, id, c.block.Bytes())
}

// sendStream adds as much of a response to the next write as that and the client's windows have room for. It takes nothing
// from the call while earlier output is unsent, so the call sees how far behind its client is. It reports whether the
// stream has caught up, so that the call's later output needs another write.
func (c *http2Conn) sendStream(st *stream) (caughtUp bool) {
	behind := len(st.unsent) > 0 || st.last
	if st.closed || !behind && st.call == nil {
		return false
	} else if !behind {
		c.accept(st, st.call.take(c.w))
	}
	for len(st.unsent) > 0 || st.last {
		n := max(0, min(int64(len(st.unsent)), maxFrame, c.window, c.initial+st.credit))
		if len(st.unsent) > 0 && (n == 0 || len(c.out) >= maxWrite) {
			if !behind && len(st.unsent) <= smallBody { // It has just been taken, and may be in the scratch.
				st.unsent = bytes.Clone(st.unsent)
			}
			if st.deadline.IsZero() {
				st.moved = time.Now()
				c.awaitWindow(st)
			}
			c.enqueue(st)
			return false
		}
		data := st.unsent[:n]
		st.unsent, c.window, st.credit = st.unsent[n:], c.window-n, st.credit-n
		st.sent, c.dataSent = st.sent+n, c.dataSent+n
		if st.last && len(st.unsent) == 0 {
			c.frame(http2.FrameData, http2.FlagDataEndStream, st.number, data)
			// Any more of the request is ignored. The protocol allows a reset here, but curl would report that in place of the response.
			st.unsent, st.last, st.deadline, c.ending = nil, false, time.Time{}, append(c.ending, st)
			return false
		}
		c.frame(http2.FrameData, 0, st.number, data)
	}
	st.unsent = nil
	if behind {
		st.deadline = time.Time{}
		c.enqueue(st)
	}
	return behind
}

// frameAtOnce adds a part in mid-stream to the connection's next write, unless that would mean any kind of waiting, and
// reports whether it has. A token then passes through no buffer of its own, and the writer need not visit its stream.
// The caller holds the call's lock, and not the connection's.
func (st *stream) frameAtOnce(p *Part) bool {
	c, n := st.conn.http2, int64(len(p.Body))
	if c == nil || n == 0 || len(p.Comment)+len(p.Closing) > 0 || !c.mu.TryLock() {
		return false
	}
	defer c.mu.Unlock()
	if !st.begun || st.closed || c.held || len(c.ready) > 0 || n > min(maxFrame, c.window, c.initial+st.credit, int64(maxFramed-len(c.out))) {
		return false
	}
	if c.out == nil {
		c.memory = borrow(2 * maxFrame)
		c.out = (*c.memory)[:0]
	}
	c.window, c.dataSent, st.credit = c.window-n, c.dataSent+n, st.credit-n
	c.frame(http2.FrameData, 0, st.number, p.Body)
	c.queueWrite(false)
	return true
}

// awaitWindow gives the client some time to make room for all that is unsent.
func (c *http2Conn) awaitWindow(st *stream) {
	st.sent, st.connSent, c.blocked = 0, c.dataSent, time.Now()
	st.setDeadline(time.Now().Add(c.server.ClientTimeout))
}

// windowExpired gives a stream that is behind more time, or resets it. One with no call waits only beside one that has.
// Under a release schedule, a client's room is used only at the next tick. That excuse is limited, since trickling ties up calls and memory.
func (c *http2Conn) windowExpired(st *stream) {
	const leastRate = 1 << 10 // bytes a second
	s, sent := c.server, st.sent
	if c.initial+st.credit > 0 { // It is waiting for its turn at the connection's window.
		sent = c.dataSent - st.connSent
	}
	if sent > 0 || !c.socket.CaughtUp() { // A full socket has its own timeout.
		st.moved = time.Now()
	}
	waitsForTicks := s.UntilTick != nil && float64(sent) >= leastRate*s.ClientTimeout.Seconds() &&
		time.Since(st.began) < longestWait && !s.shortOfMemory()
	if waitsForTicks || len(c.socket.openCalls()) > 0 && s.mayWait(st.began, st.moved) {
		c.awaitWindow(st)
		if c.lastID > c.finalID { // Requests that were put off must not wait for it.
			c.dismiss()
		}
		return
	}
	c.control(http2.FrameRSTStream, st.number, uint32(http2.ErrCodeCancel))
	st.close(wire.SlowReader)
}
