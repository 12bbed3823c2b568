package api

import (
	"net/http"
	"time"

	"github.com/tapseal/tapseal/core/backlog"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/threads"
	"github.com/tapseal/tapseal/core/wire"
)

// A stream is one request and its response, in either version of HTTP. It is open until the response has been sent, or
// has been given up. Its connection's lock guards it.
type stream struct {
	conn   *conn
	begun  bool // the response's headers have been sent
	closed bool
	flow         // for HTTP/2
	own    Call  // is here so that a token finds both in one page of memory
	call   *Call // points to own, once that has started

	head
	place       place
	reservation reservation // zero if it has none
	began       time.Time
	arrived     time.Time     // see [Call.Arrived]
	stalled     time.Duration // what the server's stall clock read then
	body        []byte
	uploading   bool // the body is wanted, and has not ended
	waits       bool // in the queue of starts
	dropped     bool // it has left that unstarted; set under the readers' lock
	ticket      backlog.Ticket
	gone        chan struct{} // for a request that is parsed aside; closed with the stream

	// The client must have sent more of the body, or made room in its window, by the deadline, unless that is zero.
	// In between, it is when an interim response is due.
	deadline time.Time
}

// interimGap is how often a JavaScript fetch is told that its unstreamed answer is still being made. Node's gives up after five
// minutes with no headers. Some clients take "102 Processing" for the response, as nginx does. So no other is told, nor one that
// may have passed a proxy: see [server.isDirect].
const interimGap = 2 * idleTimeout

// admit decides a request from its head. It answers it, unless the body is wanted.
func (st *stream) admit() (wanted bool) {
	s := st.conn.server
	wanted, json, e := s.admit(st)
	if !wanted {
		st.answer(json, e)
		return false
	}
	st.uploading, st.began, st.stalled = true, st.conn.w.now, s.stalls.read()
	return true
}

// upload copies the next part of the request's body, and reports whether the request goes on. Memory is allocated and
// reserved only as bytes arrive, so a client cannot hold memory by declaring a large size and then stalling.
func (st *stream) upload(data []byte, last bool) bool {
	s, limit := st.conn.server, st.length
	if limit < 0 {
		limit = s.MaxBody()
	}
	if len(st.body)+len(data) > limit {
		st.answer(nil, s.tooLarge(&st.head))
		return false
	}
	if last && len(st.body) == 0 { // It needs no room to grow.
		limit = len(data)
	}
	for rest := data; len(rest) > 0; {
		if len(st.body) == cap(st.body) && !st.reservation.enlarge(&st.body, limit) {
			st.answer(nil, openai.ErrOverloaded)
			return false
		}
		n := min(len(rest), cap(st.body)-len(st.body))
		st.body, rest = append(st.body, rest[:n]...), rest[n:]
	}
	if max(st.length, len(st.body)) > smallBody {
		st.conn.heavy.Store(true)
		st.conn.w.uploading = st.conn.w.uploading || !last
	}
	if last {
		st.uploading, st.deadline = false, time.Time{}
	} else if len(data) > 0 || st.deadline.IsZero() {
		st.setDeadline(s.uploadDeadline(st.began, len(st.body)))
	}
	return true
}

// stopUpload ends a request whose body is still coming. It takes the connection's lock itself.
func (st *stream) stopUpload() {
	c := st.conn
	c.do(func() {
		if st.uploading && c.http2 != nil {
			st.answer(nil, openai.ErrOverloaded)
		} else if st.uploading {
			c.close()
		}
	})
}

// start has the call of a request started, now that it has been uploaded. One that is large, or must wait for the backend, is
// started aside. Either way its connection is still read, and it costs nothing more if its client leaves first.
func (st *stream) start() {
	c, s := st.conn, st.conn.server
	st.arrived = c.arrival()
	if st.reservation.memory == nil { // It is in the scratch.
		st.reservation.memory = borrow(max(len(st.body), 1))
		st.body = append((*st.reservation.memory)[:0], st.body...)
	}
	if len(st.body) <= largestStep && s.isOpen() {
		st.waits = true
		s.readers.queueStart(st, c.w.now)
		return
	}
	st.gone = make(chan struct{})
	go st.startAside(c, st.body)
	st.body = nil
}

// startTurn is called when the stream leaves the queue of starts.
func (st *stream) startTurn() {
	s, body, waited := st.conn.server, st.body, st.waits
	st.body, st.waits = nil, false
	if waited && st.dropped {
		s.Overloaded(st.modesty, true, BurstWait)
		st.answer(nil, openai.ErrOverloaded)
	} else if waited {
		call, e := s.start(st, body, st.reservation.fit)
		st.started(call, e, len(body))
	}
}

// startAside does not need the connection's lock.
func (st *stream) startAside(c *conn, body []byte) {
	s := c.server
	<-s.opened
	if len(body) > largestStep {
		turns := s.large
		if len(body) > link.HugePrompt {
			turns = s.huge
		}
		if !turns.begin(line{st.place.address, true}, st.gone) {
			return
		}
		defer turns.end(0, false)
		threads.BeforeLongTask()
	}
	select {
	case <-st.gone:
		return
	default:
	}
	call, e := s.start(st, body, func(prompt int) (fits bool) {
		c.do(func() { fits = !st.closed && st.reservation.fit(prompt) })
		return fits
	})
	c.do(func() { st.started(call, e, len(body)) })
}

// started takes the result of [server.start], for a body of some size.
func (st *stream) started(call *Call, e *openai.Error, size int) {
	c := st.conn
	c.w.flush = c.server.Flush
	switch {
	case st.closed && e == nil:
		call.abandon(wire.ClientGone)
		call.free()
	case st.closed:
	case e != nil:
		st.answer(nil, e)
	default:
		st.call = call
		st.reservation.started(call, size)
		if st.fetches && !call.stream && !st.old && c.socket.alpn && !st.showsProxy() {
			st.setDeadline(c.w.now.Add(interimGap))
		}
		if call.waiting.Load() > 0 || call.Ended() { // A writer may have come too early.
			st.wake(true)
			c.server.Writers.Flush()
		}
	}
}

// wake tells the stream that its call has output, which may be its first. It does not need the connection's lock.
func (st *stream) wake(first bool) {
	if h2 := st.conn.http2; h2 != nil {
		h2.wokenMu.Lock()
		h2.woken = append(h2.woken, st)
		h2.wokenMu.Unlock()
	}
	st.conn.queueWrite(first)
}

// answer sends a response of the server's own: the error if there is one, or else the JSON, or else no content.
func (st *stream) answer(json []byte, e *openai.Error) {
	st.uploading, st.body, st.deadline = false, nil, time.Time{}
	st.conn.protocol.answer(st, output{body: json, refusal: e, last: true})
}

func (st *stream) setDeadline(t time.Time) {
	st.deadline = t
	st.conn.expireBy(t)
}

// expire is called when the deadline has passed.
func (st *stream) expire() {
	switch c := st.conn; {
	case st.uploading:
		st.answer(nil, c.server.timedOut(st.deadline, st.stalled))
	case st.begun:
		c.http2.windowExpired(st)
	default:
		c.protocol.inform(st, http.StatusProcessing)
		st.setDeadline(c.w.now.Add(interimGap))
	}
}

// close frees all that an open stream holds. If its call has not ended, it is cancelled for the given reason.
func (st *stream) close(why wire.FinishReason) {
	c := st.conn
	st.closed, st.uploading, st.body, st.unsent, st.deadline = true, false, nil, nil, time.Time{}
	if st.call != nil {
		if st.call.abandon(why) {
			c.w.flush = c.server.Flush
		}
		st.call.free()
	}
	if st.waits {
		st.waits = false
		c.server.readers.dropStart(st)
	} else if st.gone != nil {
		close(st.gone)
		st.reservation.memory = nil // It may still be being parsed.
	}
	giveBack(&st.reservation.memory)
	if st.reservation.server != nil {
		st.reservation.release()
	}
	c.active, c.moved = c.w.now, c.w.now
	if st.call != nil && (!st.place.late || c.server.closed.Load()) {
		c.owed = c.written
	}
	c.protocol.forget(st)
}
