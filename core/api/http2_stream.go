package api

import (
	"bytes"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// A stream is one request on an [http2Conn], and its response. It is open until the response's last frame has been
// queued, or either side resets it. Its connection's mu guards its fields, and its methods need that held unless they say
// otherwise.
type stream struct {
	conn   *http2Conn
	id     uint32
	closed bool

	// The request.
	head
	reservation reservation // zero if it has none
	began       time.Time
	stalled     time.Duration // what the server's stall clock read then
	body        []byte
	uploading   bool          // the body is wanted, and has not ended
	ended       bool          // the client has sent its last frame
	gone        chan struct{} // for a large request, which waits to be parsed; closed with the stream

	// The response.
	call     *Call
	woken    atomic.Bool // it is in conn.woken, or needs no waking because it has closed
	known    bool        // it has been in conn.woken before; guarded by conn.wokenMu
	early    bool        // it was woken before it had its call
	queued   bool        // it is in conn.ready
	begun    bool        // its headers have been sent
	unsent   []byte      // the part of the body that has been taken from the call, and not yet sent
	last     bool        // the body ends with unsent
	credit   int64       // what the client has added to its window, less what has been sent
	sent     int64       // bytes of DATA since the deadline was set
	connSent int64       // what conn.sent was then

	// The client must have sent more of the body, or made room for all of unsent, by the deadline, unless that is zero.
	deadline time.Time
	moved    time.Time // when a client that is behind last made room
	timer    *time.Timer
}

// connectionHeaders are those of HTTP/1 that make a request malformed in HTTP/2.
var connectionHeaders = []string{"connection", "keep-alive", "proxy-connection", "transfer-encoding", "upgrade"}

// open begins a stream, and answers it unless it asks a model.
func (c *http2Conn) open(f *http2.MetaHeadersFrame) error {
	st := &stream{conn: c, id: f.StreamID, ended: f.StreamEnded(), head: head{form: form{method: f.PseudoValue("method")}, length: -1}}
	target, err := url.ParseRequestURI(f.PseudoValue("path"))
	malformed := err != nil || st.method == "" || f.PseudoValue("scheme") == ""
	for _, field := range f.RegularFields() {
		forbidden := slices.Contains(connectionHeaders, field.Name) || field.Name == "te" && field.Value != "trailers"
		malformed = malformed || forbidden || !st.add(field.Name, field.Value)
	}
	if malformed {
		return http2.StreamError{StreamID: st.id, Code: http2.ErrCodeProtocol}
	} else if c.putsOff(st.id) {
		return nil
	} else if len(c.streams) == maxStreams {
		return http2.StreamError{StreamID: st.id, Code: http2.ErrCodeRefusedStream}
	}
	c.streams[st.id], c.lastID, st.host, st.path = st, st.id, f.PseudoValue("authority"), target.Path
	c.dismiss()
	if f.Truncated {
		st.answer(nil, errHeaders)
		return nil
	}
	reserved, wanted, json, e := c.server.admit(&st.head, c.socket, st.stopUpload)
	if !wanted {
		st.answer(json, e)
		return nil
	}
	if st.awaitsContinue {
		c.headers(st.id, http.StatusContinue, nil)
		c.ringAtTick()
	}
	st.reservation, st.uploading, st.began, st.ended = reserved, true, time.Now(), false
	st.stalled = c.server.stalls.read()
	return st.receive(nil, f.StreamEnded())
}

// stopUpload refuses a request whose body is still coming. It takes the connection's mu itself.
func (st *stream) stopUpload() {
	st.conn.mu.Lock()
	defer st.conn.mu.Unlock()
	if st.uploading && !st.closed {
		st.answer(nil, openai.ErrOverloaded)
	}
}

// receive takes the next part of the request's body, and copies it.
func (st *stream) receive(data []byte, last bool) error {
	if st.ended {
		return http2.StreamError{StreamID: st.id, Code: http2.ErrCodeStreamClosed}
	}
	st.ended = last
	s, size, limit := st.conn.server, len(st.body)+len(data), st.length
	if limit < 0 {
		limit = s.MaxBody
	}
	switch {
	case !st.uploading:
		return nil
	case st.length >= 0 && (size > st.length || last && size < st.length):
		return http2.StreamError{StreamID: st.id, Code: http2.ErrCodeProtocol}
	case size > limit:
		st.answer(nil, errTooLarge)
		return nil
	case last && len(st.body) == 0: // the usual request, which needs no room to grow
		st.body = bytes.Clone(data)
	case size > cap(st.body) && !st.reservation.enlarge(&st.body, limit): // which adds more than a frame can hold
		st.answer(nil, openai.ErrOverloaded)
		return nil
	default:
		st.body = append(st.body, data...)
	}
	if !last {
		if len(data) > 0 || st.deadline.IsZero() {
			st.setDeadline(s.uploadDeadline(st.began, size))
		}
		return nil
	}
	st.uploading = false
	st.setDeadline(time.Time{})
	if size > largestStep {
		st.gone = make(chan struct{})
	}
	st.conn.uploaded = append(st.conn.uploaded, st)
	return nil
}

func (st *stream) fit(prompt int) bool {
	st.conn.mu.Lock()
	defer st.conn.mu.Unlock()
	return !st.closed && st.reservation.fit(prompt)
}

// startInTurn starts the call of a request that has been uploaded, unless it has been cancelled. A large one waits for
// its place in the background, so that the connection is still read. The caller is the connection's reader, and does
// not hold its mu.
func (st *stream) startInTurn() {
	c, s, body := st.conn, st.conn.server, st.body
	st.body = nil
	start := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if st.closed {
			return
		}
		c.mu.Unlock()
		call, e := s.start(c.socket, &st.head, body, st.fit, st.wake)
		c.mu.Lock()
		st.call = call
		switch {
		case st.closed && e == nil:
			call.abandon(wire.ClientGone)
			call.free()
		case st.closed:
		case e != nil:
			st.answer(nil, e)
		default:
			st.reservation.started(call, len(body))
			if st.early {
				st.wake()
			}
		}
	}
	if st.gone == nil {
		step := generalStep
		if len(body) > smallStep {
			step = costlyStep
		}
		s.turns.wait(step)
		start()
		return
	}
	go func() {
		if large := s.turnsOf(body); large.begin(st.gone) {
			defer large.end()
			s.turns.wait(costlyStep)
			start()
		}
	}()
}

// wake tells the stream that its call has output. It never blocks, and does not need the connection's mu.
func (st *stream) wake() {
	if c := st.conn; !st.woken.Swap(true) {
		c.wokenMu.Lock()
		begun := st.known
		c.woken, st.known = append(c.woken, st), true
		c.wokenMu.Unlock()
		c.ring(begun)
	}
}

func (st *stream) enqueue() {
	if !st.queued {
		st.queued, st.conn.ready = true, append(st.conn.ready, st)
	}
}

// answer sends a response of the server's own: the error if there is one, or else the JSON, or else no content.
func (st *stream) answer(json []byte, e *openai.Error) {
	st.uploading, st.body = false, nil
	st.setDeadline(time.Time{})
	st.accept(output{body: json, refusal: e, last: true})
	st.head = head{} // It may have no reservation, and so must not keep the client's headers while it waits.
	st.enqueue()
	st.conn.ringAtTick()
}

// accept makes out the next part of the response, and sends the headers before the first.
func (st *stream) accept(out output) {
	if !st.begun && (len(out.body) > 0 || out.last) {
		status, headers := st.conn.server.describe(make([]string, 0, 20), st.form, &out, st.call != nil && st.call.stream)
		st.conn.socket.noteRefusal(out.refusal)
		st.conn.justRefused = status == http.StatusTooManyRequests ||
			status == http.StatusServiceUnavailable && st.conn.server.failingSince.Load() != nil
		st.conn.headers(st.id, status, headers)
		st.begun = true
	}
	st.unsent, st.last = out.body, out.last
}

// headers adds a status and pairs of names and values to the next write. They always fit in one frame. The caller holds c.mu.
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

// send adds as much of the response to the next write as that and the client's windows have room for. It takes nothing
// from the call while earlier output is unsent, so the call sees how far behind its client is.
func (st *stream) send(w *writer) {
	c := st.conn
	if st.closed {
		return
	}
	st.woken.Store(false)
	behind := len(st.unsent) > 0 || st.last
	if !behind && st.call == nil {
		st.early = true
		return
	} else if !behind {
		out := st.call.take(w.body)
		w.body = out.body
		st.accept(out)
	}
	for len(st.unsent) > 0 || st.last {
		n := max(0, min(int64(len(st.unsent)), maxFrame, c.window, c.initial+st.credit))
		if len(st.unsent) > 0 && (n == 0 || len(c.out) >= maxWrite) {
			if st.deadline.IsZero() {
				st.unsent, st.moved = bytes.Clone(st.unsent), time.Now() // it may be in the writer's memory
				st.awaitWindow()
			}
			st.enqueue()
			return
		}
		data := st.unsent[:n]
		st.unsent, c.window, st.credit = st.unsent[n:], c.window-n, st.credit-n
		st.sent, c.sent = st.sent+n, c.sent+n
		if st.last && len(st.unsent) == 0 {
			c.frame(http2.FrameData, http2.FlagDataEndStream, st.id, data)
			// Any more of the request is ignored. The protocol allows a reset here, but curl would report that in place of the response.
			st.close(wire.ClientGone)
			return
		}
		c.frame(http2.FrameData, 0, st.id, data)
	}
	st.unsent = nil
	if behind { // the call may have had more output meanwhile
		st.setDeadline(time.Time{})
		st.wake()
	}
}

// awaitWindow gives the client some time to make room for all that is unsent.
func (st *stream) awaitWindow() {
	st.sent, st.connSent = 0, st.conn.sent
	st.setDeadline(time.Now().Add(st.conn.server.ClientTimeout))
}

// mayWait reports whether a stream that is behind gets more time. Under a release schedule, room that a client
// makes is used only at the next tick. That excuse is limited, so that nobody can tie up calls or memory by trickling.
func (st *stream) mayWait() bool {
	const leastRate = 1 << 10 // bytes a second
	c, s, sent := st.conn, st.conn.server, st.sent
	if c.initial+st.credit > 0 { // It is waiting for its turn at the connection's window.
		sent = c.sent - st.connSent
	}
	if sent > 0 || !c.socket.CaughtUp() { // A full socket has its own timeout.
		st.moved = time.Now()
	}
	waitsForTicks := s.UntilTick != nil && float64(sent) >= leastRate*s.ClientTimeout.Seconds() &&
		time.Since(st.began) < longestWait && !s.shortOfMemory()
	return waitsForTicks || st.call != nil && s.mayWait(st.began, st.moved)
}

func (st *stream) setDeadline(t time.Time) {
	st.deadline = t
	if st.timer != nil {
		st.timer.Stop()
	}
	if !t.IsZero() {
		st.timer = time.AfterFunc(time.Until(t), st.expire)
	}
}

// expire is run by the stream's timer, and takes the connection's mu itself.
func (st *stream) expire() {
	st.conn.mu.Lock()
	defer st.conn.mu.Unlock()
	switch {
	case st.deadline.IsZero() || time.Now().Before(st.deadline):
	case st.uploading:
		st.answer(nil, st.conn.server.timedOut(st.deadline, st.stalled))
	case st.mayWait():
		st.awaitWindow()
	default:
		st.conn.control(http2.FrameRSTStream, st.id, uint32(http2.ErrCodeCancel))
		st.close(wire.SlowReader)
	}
}

// close frees all that an open stream holds. If its call has not ended, it is cancelled for the given reason.
func (st *stream) close(why wire.FinishReason) {
	c := st.conn
	st.closed, st.unsent = true, nil
	st.woken.Store(true)
	st.setDeadline(time.Time{})
	if st.call != nil {
		st.call.abandon(why)
		st.call.free()
	}
	if st.gone != nil {
		close(st.gone)
	}
	if st.reservation.server != nil {
		st.reservation.release()
	}
	delete(c.streams, st.id)
	if len(c.streams) == 0 {
		c.idle.Reset(idleTimeout)
		c.dismiss()
	}
}
