package load

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"github.com/tapseal/tapseal/core/openai"
)

// This file is the generator's HTTP/2. net/http's client would cost more than the server that it measures.

const (
	// receiveWindow is what a server may send on a connection, and on each stream, without waiting. Like a browser, the
	// generator renews the connection's window when half is used. No stream needs more, since it is over maxResponse.
	receiveWindow = 2 * maxResponse

	// These are the protocol's defaults.
	defaultWindow = 65535
	maxFrame      = 16 << 10
	headerTable   = 4 << 10
)

var (
	errNoHTTP2 = errors.New("the server does not speak HTTP/2, or not with so many streams")
	errReset   = errors.New("stream reset")
	// errUnprocessed means that the server has done nothing with a request, so that it is safe to send it again.
	errUnprocessed = errors.New("the server keeps going away")
)

// A mux is an HTTP/2 connection, which [Config.Streams] clients share. Each client writes its own request, and then
// sleeps until the response has ended. Meanwhile the mux's one reading goroutine does the client's checking, so a
// token costs no switch of goroutines.
type mux struct {
	seats int // how many clients have been given this mux; guarded by the pool's mu
	dial  sync.Once

	conn, tcp net.Conn
	timeout   time.Duration
	heard     time.Time // when the last read returned; owned by the reading goroutine

	sending sync.Mutex // is held across a write, and guards the next four fields
	wire    bytes.Buffer
	framer  *http2.Framer // writes to wire
	block   bytes.Buffer
	encoder *hpack.Encoder // writes to block

	mu      sync.Mutex // guards the rest, and the clients in streams
	changed sync.Cond  // a window has grown, or a stream has ended
	streams map[uint32]*stream
	nextID  uint32
	window  int   // what may still be sent on the connection
	initial int   // the window with which a stream begins
	err     error // why the mux takes no more requests
}

// A stream is one request on a mux.
type stream struct {
	*client
	id       uint32
	credit   int // what has been added to its window, less what it has sent
	head     head
	received int
	active   time.Time  // when it began, or last heard from the server
	done     chan error // gets one value when the stream leaves mux.streams
}

// join gives the client a seat on the pool's newest mux, or on a new one if that is full or has failed.
func (c *client) join() error {
	p := c.pool
	p.mu.Lock()
	if p.newest == nil || p.newest.seats == p.Streams || p.newest.failure() != nil {
		p.newest = &mux{timeout: p.Timeout, streams: map[uint32]*stream{}, nextID: 1, window: defaultWindow, initial: defaultWindow}
		p.newest.changed.L = &p.newest.mu
	}
	m := p.newest
	m.seats++
	p.mu.Unlock()
	m.dial.Do(func() {
		if err := m.open(p); err != nil {
			m.fail(err)
		}
	})
	c.mux = m
	return m.failure()
}

// open connects, exchanges settings, and starts the reading goroutine.
func (m *mux) open(p *pool) (err error) {
	if m.conn, m.tcp, err = p.dial(); err != nil {
		return err
	}
	context.AfterFunc(p.ctx, func() { m.tcp.Close() })
	m.framer, m.encoder = http2.NewFramer(&m.wire, nil), hpack.NewEncoder(&m.block)
	m.send(func() {
		m.wire.WriteString(http2.ClientPreface)
		_ = m.framer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: receiveWindow})
		_ = m.framer.WriteWindowUpdate(0, receiveWindow-defaultWindow)
	})
	in := http2.NewFramer(nil, bufio.NewReaderSize(readerFunc(func(b []byte) (int, error) {
		n, err := m.conn.Read(b)
		m.heard = time.Now()
		if stopped := p.ctx.Err(); stopped != nil {
			return 0, stopped
		}
		return n, err
	}), 4<<10))
	in.SetMaxReadFrameSize(maxFrame)
	in.SetReuseFrames()
	in.ReadMetaHeaders = hpack.NewDecoder(headerTable, nil)
	first, _ := in.ReadFrame()
	settings, ok := first.(*http2.SettingsFrame)
	if !ok {
		return errNoHTTP2
	}
	if most, limited := settings.Value(http2.SettingMaxConcurrentStreams); limited && int(most) < p.Streams {
		return errNoHTTP2
	}
	m.settle(settings)
	_ = m.tcp.SetReadDeadline(time.Time{}) // each stream times itself
	p.clients.Go(func() { m.fail(m.read(in)) })
	return nil
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(b []byte) (int, error) { return f(b) }

// send writes the frames that compose gives to m.framer, in one write. If that fails, so does the mux.
func (m *mux) send(compose func()) {
	m.sending.Lock()
	defer m.sending.Unlock()
	m.wire.Reset()
	compose()
	_ = m.tcp.SetWriteDeadline(time.Now().Add(m.timeout))
	if _, err := m.conn.Write(m.wire.Bytes()); err != nil {
		m.fail(err)
	}
}

func (m *mux) failure() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.err
}

// fail closes the connection, and ends every stream with err.
func (m *mux) fail(err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.err = err
	for _, s := range m.streams {
		m.end(s, err)
	}
	if m.tcp != nil {
		m.tcp.Close()
	}
}

// end wakes a stream's client. The caller holds m.mu.
func (m *mux) end(s *stream, err error) {
	delete(m.streams, s.id)
	s.done <- err
	m.changed.Broadcast()
}

// exchange sends the client's request, and waits for the response, which it checks as [client.receive] does.
func (m *mux) exchange(c *client, a *arrival) error {
	s := &stream{client: c, active: time.Now(), done: make(chan error, 1)}
	c.expect()
	finished := false // guarded by m.mu
	var watchdog *time.Timer
	m.mu.Lock()
	watchdog = time.AfterFunc(m.timeout, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		switch left := m.timeout - time.Since(s.active); {
		case finished:
		case left <= 0 && m.streams[s.id] == s:
			m.end(s, os.ErrDeadlineExceeded)
		default:
			watchdog.Reset(max(left, time.Millisecond))
		}
	})
	m.mu.Unlock()
	m.upload(s, a)
	err := <-s.done
	m.mu.Lock()
	finished = true
	watchdog.Stop()
	usable := m.err == nil
	m.mu.Unlock()
	if err == nil {
		return c.judge(s.head)
	}
	if usable && err != errReset {
		m.send(func() { _ = m.framer.WriteRSTStream(s.id, http2.ErrCodeCancel) })
	}
	return err
}

// upload opens the stream and sends its request, which takes one write unless a window runs out.
func (m *mux) upload(s *stream, a *arrival) {
	scratch := scratches.Get().(*scratch)
	defer scratches.Put(scratch)
	body := s.composeBody(a, scratch)
	data := func() {
		m.mu.Lock()
		n := max(0, min(len(body), m.window, m.initial+s.credit))
		m.window, s.credit = m.window-n, s.credit-n
		m.mu.Unlock()
		for n > 0 {
			size := min(n, maxFrame)
			_ = m.framer.WriteData(s.id, size == len(body), body[:size])
			body, n = body[size:], n-size
		}
	}
	m.send(func() {
		m.mu.Lock()
		s.id, m.nextID = m.nextID, m.nextID+2
		m.streams[s.id] = s
		if m.err != nil {
			m.end(s, errUnprocessed)
			m.mu.Unlock()
			return
		}
		m.mu.Unlock()
		m.block.Reset()
		field := func(name, value string) { _ = m.encoder.WriteField(hpack.HeaderField{Name: name, Value: value}) }
		field(":method", "POST")
		field(":scheme", s.url.Scheme)
		field(":authority", s.url.Host)
		field(":path", s.api.urlPath())
		field("authorization", "Bearer tenant-"+strconv.Itoa(a.tenant))
		field("content-type", "application/json")
		field("content-length", strconv.Itoa(len(body)))
		if s.EveryRelease {
			field(strings.ToLower(openai.ReceiptsHeader), openai.EveryRelease)
		}
		_ = m.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: m.block.Bytes(), EndHeaders: true})
		data()
	})
	for len(body) > 0 && m.awaitWindow(s) {
		m.send(data)
	}
}

// awaitWindow waits until the stream may send more, and returns false if it ends first.
func (m *mux) awaitWindow(s *stream) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.streams[s.id] == s && min(m.window, m.initial+s.credit) <= 0 {
		m.changed.Wait()
	}
	return m.streams[s.id] == s
}

// settle applies the server's settings, and acknowledges them.
func (m *mux) settle(f *http2.SettingsFrame) {
	m.send(func() {
		if size, ok := f.Value(http2.SettingHeaderTableSize); ok {
			m.encoder.SetMaxDynamicTableSize(size)
		}
		if size, ok := f.Value(http2.SettingInitialWindowSize); ok {
			m.mu.Lock()
			m.initial = int(size)
			m.changed.Broadcast()
			m.mu.Unlock()
		}
		_ = m.framer.WriteSettingsAck()
	})
}

// read handles the server's frames, until the connection fails.
func (m *mux) read(in *http2.Framer) error {
	for used := uint32(0); ; {
		frame, err := in.ReadFrame()
		switch err.(type) {
		case nil:
		case http2.ConnectionError, http2.StreamError:
			return errHTTP
		default:
			return err
		}
		switch f := frame.(type) {
		case *http2.SettingsFrame:
			if !f.IsAck() {
				m.settle(f)
			}
		case *http2.PingFrame:
			if !f.IsAck() {
				m.send(func() { _ = m.framer.WritePing(true, f.Data) })
			}
		case *http2.DataFrame:
			used += f.Length
			if used >= receiveWindow/2 {
				m.send(func() { _ = m.framer.WriteWindowUpdate(0, used) })
				used = 0
			}
		}
		m.deliver(frame)
	}
}

// deliver applies a frame to the streams that it concerns.
func (m *mux) deliver(frame http2.Frame) {
	m.mu.Lock()
	defer m.mu.Unlock()
	s := m.streams[frame.Header().StreamID]
	switch f := frame.(type) {
	case *http2.GoAwayFrame:
		m.err = errUnprocessed
		for id, s := range m.streams {
			if id > f.LastStreamID && s.head.status != 0 {
				m.end(s, errHTTP) // It has begun to answer, so that is false.
			} else if id > f.LastStreamID {
				m.end(s, errUnprocessed)
			}
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			m.window += int(f.Increment)
		} else if s != nil {
			s.credit += int(f.Increment)
		}
		m.changed.Broadcast()
	case *http2.RSTStreamFrame:
		if s != nil {
			m.end(s, errReset)
		}
	case *http2.MetaHeadersFrame:
		if s != nil {
			m.advance(s, s.readHead(f), f.StreamEnded())
		}
	case *http2.DataFrame:
		if s != nil {
			m.advance(s, s.readData(f.Data()), f.StreamEnded())
		}
	}
}

// advance notes that a frame of the response has been read, with the given result. The caller holds m.mu.
func (m *mux) advance(s *stream, err error, last bool) {
	s.active = m.heard
	if err == nil && last && s.head.length >= 0 && s.head.length != s.received {
		err = errHTTP
	}
	if err != nil || last {
		s.sample.total = m.heard.Sub(s.due)
		m.end(s, err)
	}
}

func (s *stream) readHead(f *http2.MetaHeadersFrame) (err error) {
	if s.head.status != 0 {
		return errHTTP
	}
	s.head.length = -1
	for _, field := range f.Fields {
		switch {
		case field.Name == ":status":
			s.head.status, err = strconv.Atoi(field.Value)
		case field.Name == "content-length":
			s.head.length, err = strconv.Atoi(field.Value)
		case field.Name == "content-type":
			s.head.events = strings.HasPrefix(field.Value, "text/event-stream")
		case strings.EqualFold(field.Name, openai.ReceiptHeader):
			s.head.receipt = field.Value
		}
		if err != nil {
			return errHTTP
		}
	}
	return nil
}

func (s *stream) readData(data []byte) error {
	s.buf, s.received = append(s.buf, data...), s.received+len(data)
	if s.head.status == 0 || s.received > maxResponse {
		return errHTTP
	}
	if s.head.status != 200 || !s.head.events {
		return nil
	}
	used, err := s.readEvents(s.buf, s.mux.heard)
	s.buf = s.buf[:copy(s.buf, s.buf[used:])]
	return err
}
