package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/wire"
)

// This file and http2_stream.go serve HTTP/2. Package http2 parses and checks the frames and the headers. What is here is
// the streams' states and flow control, and one write for the waiting output of all of a connection's
// streams. journal/http2.md compares it with net/http, which makes a write for each token.

const (
	maxStreams = 250      // at once, on a connection
	maxWrite   = 64 << 10 // a write takes no more output once it has this much
	maxFramed  = 30 << 10 // nor does [stream.frameAtOnce] add to one beyond this

	// cancelRate is how many streams a client may cancel in a second, after a first maxStreams. Beyond that its connection
	// is read more slowly. A cancelled stream frees its place at once, so maxStreams would not limit such a client's calls.
	cancelRate = 500

	// receiveWindow is so large that it never holds a client back. Bodies are limited by their reservations instead.
	receiveWindow = 1 << 30

	// These are the protocol's defaults.
	defaultWindow = 65535
	maxFrame      = 16 << 10
	headerTable   = 4 << 10
)

// An http2Conn is a connection that speaks HTTP/2.
type http2Conn struct {
	*conn

	wokenMu sync.Mutex // is taken last
	woken   []*stream  // whose calls have new output

	framer  *http2.Framer // reads conn.unread
	cancels *rate.Limiter
	slowed  bool // it is not read for a moment, because of cancelRate

	open     map[uint32]*stream
	lastID   uint32         // the highest that the client has used
	ready    []*stream      // those that may have something to send, in turn
	served   []*stream      // during a write, those that go to the back of ready
	ending   []*stream      // whose last frames have been transmitted, and which close once the kernel has those
	out      []byte         // frames for the next write
	memory   *[]byte        // of out, if that is borrowed
	encoder  *hpack.Encoder // writes to block
	block    bytes.Buffer
	window   int64 // how much DATA may still be sent on the connection
	dataSent int64 // how much has been
	initial  int64 // the window with which a stream begins
	received int   // how much of receiveWindow the client has used
	ticking  bool  // it will be written at the next tick
	closing  bool  // out ends with GOAWAY, and no stream is open
	flushed  bool  // that has been transmitted

	dismissed   bool   // the client has been told to leave; see [server.drain]
	python      bool   // its library drops its open streams at a GOAWAY
	fragile     bool   // it may be Python's or Node's, some of whose releases do so too
	justRefused bool   // its latest response was a 429, or the 503 of a failing server
	finalID     uint32 // the highest that is still served
	pinged      int64  // how much had been written at the last ping; see askArrival
}

// hasGreeting reports whether b has all of a client's preface and its first frame, or is none.
func hasGreeting(b []byte) bool {
	if len(b) < len(http2.ClientPreface) {
		return false
	}
	frames, ok := bytes.CutPrefix(b, []byte(http2.ClientPreface))
	return !ok || hasFrame(frames) || len(b) == readSize
}

// hasFrame reports whether a framer can read b's first frame, with its continuations, or can tell what is wrong with them.
func hasFrame(b []byte) bool {
	const header = 9
	for rest := b; len(rest) >= header; {
		size, kind, flags := int(binary.BigEndian.Uint32(rest)>>8), http2.FrameType(rest[3]), http2.Flags(rest[4])
		first := len(rest) == len(b)
		switch {
		case size > maxFrame, !first && (kind != http2.FrameContinuation || !bytes.Equal(rest[5:header], b[5:header])):
			return true
		case len(rest) < header+size:
			return false
		case first && kind != http2.FrameHeaders, flags.Has(http2.FlagHeadersEndHeaders):
			return true
		}
		rest = rest[header+size:]
	}
	return false
}

// beginHTTP2 changes the protocol of a connection whose greeting has come.
func (from *conn) beginHTTP2() {
	c := &http2Conn{
		conn: from, finalID: math.MaxInt32, open: map[uint32]*stream{}, window: defaultWindow, initial: defaultWindow,
		cancels: rate.NewLimiter(cancelRate, maxStreams),
	}
	c.encoder = hpack.NewEncoder(&c.block)
	c.newFramer()
	c.framer.ReadMetaHeaders, c.framer.MaxHeaderListSize = hpack.NewDecoder(headerTable, nil), maxHeader
	if c.greet() != nil {
		c.close()
		return
	}
	c.http2, c.protocol = c, c
	unwatch, done := context.AfterFunc(c.server.leaving, func() { c.do(c.dismiss) }), c.done
	c.done = func() { unwatch(); done() }
	c.transmit()
}

// newFramer makes a framer that decodes no headers.
func (c *http2Conn) newFramer() {
	c.framer = http2.NewFramer(nil, readerFunc(func(b []byte) (int, error) {
		if len(c.unread) == 0 {
			return 0, errProtocol
		}
		return copy(b, c.take(len(b))), nil
	}))
	c.framer.SetMaxReadFrameSize(maxFrame)
	c.framer.SetReuseFrames()
}

// greet reads the client's preface and settings, and puts the server's in the scratch's wire.
func (c *http2Conn) greet() error {
	if string(c.take(len(http2.ClientPreface))) != http2.ClientPreface {
		return errProtocol
	}
	first, _ := c.framer.ReadFrame()
	settings, ok := first.(*http2.SettingsFrame)
	if !ok || settings.IsAck() {
		return errProtocol
	}
	streams, _ := settings.Value(http2.SettingMaxConcurrentStreams)
	headers, _ := settings.Value(http2.SettingMaxHeaderListSize)
	c.python = streams == 100 && headers == 64<<10      // httpx. A header would not do, since a proxy passes on its clients'.
	_, minds := settings.Value(http2.SettingEnablePush) // Proxies and nearly all libraries turn that off, but not undici 6.
	window, _ := settings.Value(http2.SettingInitialWindowSize)
	c.fragile = c.python || !minds || settings.NumSettings() == 1 || settings.NumSettings() == 2 && window == 256<<10 // undici 7
	var hello bytes.Buffer
	ours := http2.NewFramer(&hello, nil)
	_ = ours.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: maxStreams},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: maxHeader})
	_ = ours.WriteWindowUpdate(0, receiveWindow-defaultWindow)
	_ = ours.WriteSettingsAck()
	c.w.wire = append(c.w.wire[:0], hello.Bytes()...)
	return settings.ForeachSetting(c.apply)
}

var (
	errProtocol  = http2.ConnectionError(http2.ErrCodeProtocol)
	errCancelled = errors.New("the client has cancelled an open stream")
)

// listens is true also while a write waits for the client, who may itself be waiting to write (RFC 9113, 5.2.2). That ends
// only once the client has caused many frames, or records of TLS, which it does not read.
func (c *http2Conn) listens() bool {
	return !c.closing && !c.slowed && (!c.held || len(c.out) < maxWrite/2 && c.socket.Backlog() < 4*maxWrite)
}

// receive handles the frames that have come. A few bytes of headers can stand for thousands, so its time is limited too.
func (c *http2Conn) receive() (unfinished bool) {
	for frames := 0; hasFrame(c.unread) || len(c.unread) == readSize; frames++ {
		if !c.conn.listens() || frames > 0 && c.turnIsOver() {
			return true
		}
		c.receiveFrame()
	}
	return false
}

func (c *http2Conn) receiveFrame() {
	frame, err := c.readFrame()
	if frame != nil && err == nil {
		err = c.handle(frame)
	}
	if e, ok := err.(http2.StreamError); ok {
		err = c.reset(e)
	}
	if len(c.out) > maxWrite { // the client asks for acknowledgements faster than they leave
		err = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
	}
	if err == errCancelled {
		c.slowDown(c.cancels.Reserve().Delay())
	} else if err != nil {
		c.goAway(err)
	}
}

// slowDown stops reading for some time, which may be none.
func (c *http2Conn) slowDown(d time.Duration) {
	if d > 0 {
		c.slowed = true
		time.AfterFunc(d, func() {
			c.do(func() {
				c.slowed = false
				c.resume()
			})
		})
	}
}

// over reports whether the connection is closed, or has said that it will be.
func (c *http2Conn) over() bool { return c.closing || c.finished || c.closed }

func (c *http2Conn) hangUp() { c.goAway(nil) }
func (c *http2Conn) end()    { c.goAway(nil) }

func (c *http2Conn) streams() iter.Seq[*stream] { return maps.Values(c.open) }

func (c *http2Conn) forget(st *stream) {
	delete(c.open, st.number)
	if len(c.open) == 0 {
		c.dismiss()
	} else {
		c.askForDrain()
	}
}

// handle acts on a frame.
func (c *http2Conn) handle(frame http2.Frame) error {
	h := frame.Header()
	st := c.open[h.StreamID]
	needsStream := h.Type == http2.FrameData || h.Type == http2.FrameRSTStream || h.Type == http2.FrameWindowUpdate
	if c.closing || needsStream && h.StreamID > c.lastID {
		return errProtocol
	}
	// Frames for a stream that has closed are ignored, since the client may not know that yet.
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		switch {
		case c.isNew(h.StreamID):
			return c.begin(f)
		case len(f.PseudoFields()) > 0 || !f.StreamEnded() || h.StreamID > c.lastID:
			return errProtocol
		case st != nil: // trailers, which only end the body
			return c.receiveData(st, nil, true)
		}
	case *http2.HeadersFrame: // see skipHeaders
		c.lastID = max(c.lastID, h.StreamID)
	case *http2.DataFrame:
		c.received += int(h.Length)
		if c.received > receiveWindow/2 {
			c.control(http2.FrameWindowUpdate, 0, uint32(c.received))
			c.received = 0
		}
		if st != nil {
			return c.receiveData(st, f.Data(), f.StreamEnded())
		}
	case *http2.RSTStreamFrame:
		if st != nil {
			st.close(wire.ClientGone)
			return errCancelled
		}
	case *http2.WindowUpdateFrame:
		c.moved = c.w.now
		if h.StreamID == 0 {
			c.window += int64(f.Increment)
		} else if st != nil {
			st.credit += int64(f.Increment)
		}
		switch {
		case c.window > math.MaxInt32:
			return http2.ConnectionError(http2.ErrCodeFlowControl)
		case st != nil && c.initial+st.credit > math.MaxInt32:
			return http2.StreamError{StreamID: h.StreamID, Code: http2.ErrCodeFlowControl}
		case len(c.ready) > 0:
			c.sendAtTick()
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			c.frame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
			c.sendAtTick()
			return f.ForeachSetting(c.apply)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			c.frame(http2.FramePing, http2.FlagPingAck, 0, f.Data[:])
			c.sendAtTick()
		} else {
			c.confirmed = max(c.confirmed, int64(binary.BigEndian.Uint64(f.Data[:])))
		}
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

// apply adopts one of the client's settings.
func (c *http2Conn) apply(s http2.Setting) error {
	switch s.ID {
	case http2.SettingHeaderTableSize:
		c.encoder.SetMaxDynamicTableSize(s.Val)
	case http2.SettingInitialWindowSize:
		c.initial = int64(s.Val)
	}
	return s.Valid()
}

// reset ends a stream on which the client has broken the protocol. If it was open, that counts as a cancellation, or
// else a client could get round cancelRate.
func (c *http2Conn) reset(e http2.StreamError) error {
	if c.closing || e.StreamID%2 == 0 {
		return errProtocol
	}
	c.lastID = max(c.lastID, e.StreamID)
	c.control(http2.FrameRSTStream, e.StreamID, uint32(e.Code))
	if st := c.open[e.StreamID]; st != nil {
		st.close(wire.ClientGone)
		return errCancelled
	}
	return nil
}

// frame adds a frame to the next write.
func (c *http2Conn) frame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	c.out = append(binary.BigEndian.AppendUint32(c.out, uint32(len(payload))<<8|uint32(kind)), byte(flags))
	c.out = append(binary.BigEndian.AppendUint32(c.out, id), payload...)
}

// control sends a frame whose payload is one number.
func (c *http2Conn) control(kind http2.FrameType, id, value uint32) {
	c.frame(kind, 0, id, binary.BigEndian.AppendUint32(nil, value))
	c.sendAtTick()
}

// sendAtTick has something sent that the backend has not timed. Under a release schedule that waits for a
// tick, even if it is only the answer to a ping: see [Options.UntilTick].
func (c *http2Conn) sendAtTick() {
	if c.server.UntilTick == nil {
		c.dirty = true
	} else if !c.ticking {
		c.ticking = true
		go func() {
			c.server.awaitTick()
			c.do(func() { c.ticking, c.dirty = false, true })
		}()
	}
}

// send sends the waiting output of every stream in one write. A stream that gets some of the connection's window, and wants
// more, goes behind those that got none.
func (c *http2Conn) send() {
	c.wokenMu.Lock()
	for _, st := range c.woken {
		c.enqueue(st)
	}
	c.woken = slices.Delete(c.woken, 0, len(c.woken))
	c.wokenMu.Unlock()

	w := c.w
	c.out = append(w.wire[:0], c.out...)
	giveBack(&c.memory)
	visited, more := 0, false
	for n := len(c.ready); visited < n && len(c.out) < maxWrite; visited++ {
		st, before := c.ready[visited], c.dataSent
		st.queued = false
		more = c.sendStream(st) || more
		if st.queued && c.dataSent > before {
			c.ready, c.served = slices.Delete(c.ready, len(c.ready)-1, len(c.ready)), append(c.served, st)
		}
	}
	c.ready = append(slices.Delete(c.ready, 0, visited), c.served...)
	c.served = slices.Delete(c.served, 0, len(c.served))
	if more || len(c.out) >= maxWrite {
		c.queueWrite(false)
		c.server.Writers.Flush()
	}
	w.wire, c.out, c.flushed = c.out, nil, c.closing
	if len(w.wire) > 0 {
		c.transmit()
	}
}

func (c *http2Conn) sent() {
	c.dirty = c.dirty && !c.ticking // A client chooses when a write ends, and must not get a refusal before its tick that way.
	for _, st := range c.ending {
		if !st.closed {
			st.close(wire.ClientGone)
		}
	}
	c.ending = slices.Delete(c.ending, 0, len(c.ending))
	if c.flushed {
		c.finish()
	}
}

// goAway cancels every stream because of err, which may be nil. It tells the client, and closes the connection.
func (c *http2Conn) goAway(err error) {
	if c.over() {
		return
	}
	why, code := c.socket.whyGone(), http2.ErrCodeNo
	if e, ok := err.(http2.ConnectionError); ok {
		code = http2.ErrCode(e)
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		code = http2.ErrCodeFrameSize
	}
	c.closing = true
	for _, st := range c.open {
		st.close(why)
	}
	if c.ticking { // A client can end its connection at any moment, and must not get a refusal before its tick that way.
		c.out = nil
	}
	c.frame(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint64(nil, uint64(min(c.lastID, c.finalID))<<32|uint64(code)))
	c.dirty = true
	c.closeIn(cutTimeout) // in case the client is not reading
}
