package api

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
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

// An http2Conn is a connection that speaks HTTP/2. Its goroutine reads requests, and starts their calls. The server's
// shared [Writers] write, and wakes decides which of them owns the connection, exactly as it does for a [reply].
//
// Locks are taken in the order mu, a call's lock, wokenMu. None is held during a read or a write.
type http2Conn struct {
	server *server
	conn   net.Conn // the socket, or TLS on top of it
	socket *socket
	wakes  atomic.Int64

	uploaded []*stream // whole requests that have not been started; owned by the goroutine that reads

	wokenMu sync.Mutex
	woken   []*stream // whose calls have new output

	mu       sync.Mutex         // guards the rest, and the streams
	streams  map[uint32]*stream // those that are open
	lastID   uint32             // the highest that the client has used
	ready    []*stream          // those that may have something to send, in turn
	out      []byte             // frames for the next write
	encoder  *hpack.Encoder     // writes to block
	block    bytes.Buffer
	window   int64 // how much DATA may still be sent on the connection
	sent     int64 // how much has been
	initial  int64 // the window with which a stream begins
	received int   // how much of receiveWindow the client has used
	idle     *time.Timer
	ticking  bool          // a writer will be woken at the next tick
	closing  bool          // out ends with GOAWAY, and no stream is open
	flushed  chan struct{} // closed once nothing more will be written

	dismissed   bool   // the client has been told to leave; see [server.drain]
	python      bool   // its library drops its open streams at a GOAWAY
	fragile     bool   // it may be Python's or Node's, some of whose releases do so too
	justRefused bool   // its latest response was a 429, or the 503 of a failing server
	finalID     uint32 // the highest that is still served
	pinged      int64  // what sent was at the last ping; see holdDrain
	arrived     int64  // and at the last that the client has answered
}

// serveHTTP2 serves a connection until it is closed, or ctx ends. Its first bytes have already been read, into unread.
func (from *conn) serveHTTP2(ctx context.Context, unread io.Reader) {
	defer from.socket.Close()
	c := &http2Conn{
		server: from.server, conn: from.Conn, socket: from.socket, finalID: math.MaxInt32,
		streams: map[uint32]*stream{}, window: defaultWindow, initial: defaultWindow, flushed: make(chan struct{}),
	}
	in := bufio.NewReader(io.MultiReader(unread, c))
	c.encoder = hpack.NewEncoder(&c.block)
	framer := http2.NewFramer(nil, in)
	framer.SetMaxReadFrameSize(maxFrame)
	framer.SetReuseFrames()
	framer.ReadMetaHeaders, framer.MaxHeaderListSize = hpack.NewDecoder(headerTable, nil), maxHeader

	unwatch := context.AfterFunc(ctx, func() { c.socket.Close() })
	err := c.greet(in, framer)
	unwatch()
	if err != nil {
		return
	}
	c.idle = time.AfterFunc(idleTimeout, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.socket.isBehind(0) {
			c.idle.Reset(idleTimeout)
		} else if len(c.streams) == 0 {
			c.goAway(nil)
		}
	})
	defer c.idle.Stop()
	defer context.AfterFunc(ctx, func() { c.end(nil) })()
	dismiss := func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.dismiss()
	}
	c.socket.dismiss.Store(&dismiss)
	defer context.AfterFunc(c.server.leaving, dismiss)()
	c.end(c.read(framer))
	<-c.flushed
}

// Read starts the requests that have been uploaded, and then reads more of the connection. So a request reaches the
// backend only after the frames that came with it, and not at all if one of those cancels it.
func (c *http2Conn) Read(b []byte) (int, error) {
	for _, st := range c.uploaded {
		st.startInTurn()
	}
	c.uploaded = slices.Delete(c.uploaded, 0, len(c.uploaded))
	return c.conn.Read(b)
}

// greet reads the client's preface and settings, and answers with the server's.
func (c *http2Conn) greet(in io.Reader, framer *http2.Framer) error {
	_ = c.conn.SetReadDeadline(time.Now().Add(c.server.ClientTimeout))
	defer c.conn.SetReadDeadline(time.Time{})
	preface := make([]byte, len(http2.ClientPreface))
	if _, err := io.ReadFull(in, preface); err != nil || string(preface) != http2.ClientPreface {
		return errProtocol
	}
	first, _ := framer.ReadFrame()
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
	if err := settings.ForeachSetting(c.apply); err != nil {
		return err
	}
	_, err := c.conn.Write(hello.Bytes())
	return err
}

var (
	errProtocol  = http2.ConnectionError(http2.ErrCodeProtocol)
	errCancelled = errors.New("the client has cancelled an open stream")
)

// read handles the client's frames, until it leaves or breaks the protocol.
func (c *http2Conn) read(framer *http2.Framer) error {
	cancels := rate.NewLimiter(cancelRate, maxStreams)
	for {
		frame, err := framer.ReadFrame()
		if _, ok := frame.(*http2.DataFrame); !ok {
			c.server.turns.wait(generalStep) // a few bytes of headers can stand for thousands
		}
		c.mu.Lock()
		if err == nil {
			err = c.handle(frame)
		}
		if e, ok := err.(http2.StreamError); ok {
			err = c.reset(e)
		}
		if len(c.out) > maxWrite { // the client asks for acknowledgements faster than they leave
			err = http2.ConnectionError(http2.ErrCodeEnhanceYourCalm)
		}
		c.mu.Unlock()
		if err == errCancelled {
			time.Sleep(cancels.Reserve().Delay())
		} else if err != nil {
			return err
		}
	}
}

// handle acts on a frame. The caller holds c.mu.
func (c *http2Conn) handle(frame http2.Frame) error {
	h := frame.Header()
	st := c.streams[h.StreamID]
	needsStream := h.Type == http2.FrameData || h.Type == http2.FrameRSTStream || h.Type == http2.FrameWindowUpdate
	if c.closing || needsStream && h.StreamID > c.lastID {
		return errProtocol
	}
	// Frames for a stream that has closed are ignored, since the client may not know that yet.
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		switch {
		case len(f.PseudoFields()) > 0 && h.StreamID > c.lastID && h.StreamID%2 == 1:
			return c.open(f)
		case len(f.PseudoFields()) > 0 || !f.StreamEnded() || h.StreamID > c.lastID:
			return errProtocol
		case st != nil: // trailers, which only end the body
			return st.receive(nil, true)
		}
	case *http2.DataFrame:
		c.received += int(h.Length)
		if c.received > receiveWindow/2 {
			c.control(http2.FrameWindowUpdate, 0, uint32(c.received))
			c.received = 0
		}
		if st != nil {
			return st.receive(f.Data(), f.StreamEnded())
		}
	case *http2.RSTStreamFrame:
		if st != nil {
			st.close(wire.ClientGone)
			return errCancelled
		}
	case *http2.WindowUpdateFrame:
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
			c.ringAtTick()
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			c.frame(http2.FrameSettings, http2.FlagSettingsAck, 0, nil)
			c.ringAtTick()
			return f.ForeachSetting(c.apply)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			c.frame(http2.FramePing, http2.FlagPingAck, 0, f.Data[:])
			c.ringAtTick()
		} else {
			c.arrived = int64(binary.BigEndian.Uint64(f.Data[:]))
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
// else a client could get round cancelRate. The caller holds c.mu.
func (c *http2Conn) reset(e http2.StreamError) error {
	if c.closing || e.StreamID%2 == 0 {
		return errProtocol
	}
	c.lastID = max(c.lastID, e.StreamID)
	c.control(http2.FrameRSTStream, e.StreamID, uint32(e.Code))
	if st := c.streams[e.StreamID]; st != nil {
		st.close(wire.ClientGone)
		return errCancelled
	}
	return nil
}

// frame adds a frame to the next write. The caller holds c.mu.
func (c *http2Conn) frame(kind http2.FrameType, flags http2.Flags, id uint32, payload []byte) {
	c.out = append(binary.BigEndian.AppendUint32(c.out, uint32(len(payload))<<8|uint32(kind)), byte(flags))
	c.out = append(binary.BigEndian.AppendUint32(c.out, id), payload...)
}

// control sends a frame whose payload is one number. The caller holds c.mu.
func (c *http2Conn) control(kind http2.FrameType, id, value uint32) {
	c.frame(kind, 0, id, binary.BigEndian.AppendUint32(nil, value))
	c.ringAtTick()
}

// ring has a writer flush the connection. It never blocks. begun is false if a response's first part is waiting.
func (c *http2Conn) ring(begun bool) {
	if c.wakes.Add(1) == 1 {
		c.server.Writers.add(c, begun)
	}
}

// ringAtTick is ring for something that the backend has not timed. Under a release schedule that waits for a
// tick, even if it is only the answer to a ping: see [Options.UntilTick]. The caller holds c.mu.
func (c *http2Conn) ringAtTick() {
	if c.server.UntilTick == nil {
		c.ring(true)
	} else if !c.ticking {
		c.ticking = true
		go func() {
			c.server.awaitTick()
			c.mu.Lock()
			defer c.mu.Unlock()
			c.ticking = false
			c.ring(true)
		}()
	}
}

// flush sends the waiting output of every stream in one write. If the socket's buffer is full, the connection gets a
// goroutine of its own until the client catches up.
func (c *http2Conn) flush(w *writer) {
	seen := c.wakes.Load()
	last := c.gather(w)
	var err error
	if len(w.wire) > 0 {
		_, err = c.conn.Write(w.wire)
	}
	if err == nil && !last && c.socket.CaughtUp() {
		c.disown(seen)
		return
	}
	go func() {
		if c.socket.Flush() == nil && err == nil && !last {
			c.disown(seen)
			return
		}
		c.end(nil)
		c.socket.Close()
		close(c.flushed)
	}()
}

// disown is as [reply.disown].
func (c *http2Conn) disown(seen int64) {
	if c.wakes.Add(-seen) > 0 {
		c.server.Writers.add(c, true)
	}
}

// gather puts the frames of the next write in w.wire, and reports whether they are the connection's last.
func (c *http2Conn) gather(w *writer) (last bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.wokenMu.Lock()
	for _, st := range c.woken {
		st.enqueue()
	}
	c.woken = slices.Delete(c.woken, 0, len(c.woken))
	c.wokenMu.Unlock()

	c.out = append(w.wire[:0], c.out...)
	visited := 0
	for n := len(c.ready); visited < n && len(c.out) < maxWrite; visited++ {
		st := c.ready[visited]
		st.queued = false
		st.send(w)
	}
	c.ready = slices.Delete(c.ready, 0, visited)
	if len(c.out) >= maxWrite {
		c.ring(true)
	}
	w.wire, c.out = c.out, nil
	return c.closing
}

// end is [http2Conn.goAway] for a caller that does not hold c.mu.
func (c *http2Conn) end(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.goAway(err)
}

// goAway cancels every stream because of err, which may be nil. It has a writer tell the client and close the connection.
func (c *http2Conn) goAway(err error) {
	if c.closing {
		return
	}
	why, code := c.socket.whyGone(), http2.ErrCodeNo
	if e, ok := err.(http2.ConnectionError); ok {
		code = http2.ErrCode(e)
	} else if errors.Is(err, http2.ErrFrameTooLarge) {
		code = http2.ErrCodeFrameSize
	}
	c.closing = true
	for _, st := range c.streams {
		st.close(why)
	}
	if c.ticking { // A client can end its connection at any moment, and must not get a refusal before its tick that way.
		c.out = nil
	}
	c.frame(http2.FrameGoAway, 0, 0, binary.BigEndian.AppendUint64(nil, uint64(min(c.lastID, c.finalID))<<32|uint64(code)))
	c.ring(true)
	time.AfterFunc(cutTimeout, func() { c.socket.Close() }) // in case the client is not reading
}
