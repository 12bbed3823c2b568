package api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/wire"
)

// A socket is a client's connection beneath TLS, which can be read and written without blocking.
//
// Its backlog is bounded, because its [conn] is not written while it has one. See also [http2Conn.listens].
type socket struct {
	nonblock.Conn
	sealed     *[]byte // where writes go, while they are being gathered
	conn       *conn
	server     *server
	closed     atomic.Bool
	signed     bool // see [wire.Connection]
	alpn       bool // the client named a protocol in its handshake
	choseHTTP2 bool // and that was HTTP/2
	late       bool // it was accepted after the server began to send clients away

	proxied  bool // it is from Options.ProxyProtocolFrom
	forwards bool // it is from Options.ForwardedForFrom
	nearby   bool // it is either, or its peer's address is not a public one, so that it may be a balancer's

	// For tenure.go.
	accepted time.Time
	tenure   float64

	place   place
	evicted atomic.Bool // it has lost its place, and takes no more calls
	callsMu sync.Mutex
	calls   []*place

	// Owned by the goroutine that opens the connection, and then guarded by its lock.
	stepBegan   time.Time     // zero unless it has a turn: see turns.go
	awaited     time.Duration // for how long the handshake has waited for the client
	stepped     bool          // it has had a turn
	abandoned   bool          // its client left before that was given
	handshaking bool
	asksHealth  bool   // in the clear, where a handshake was due
	ahead       []byte // what was read for the handshake, and TLS has yet to take
	polled      bool   // the loops have it
	allowance   int    // how many more bytes it may read in this turn
	signature   string // until the first request has taken it
}

// newConn wraps a connection. It closes it and returns nil if the client has gone, or can get no place.
func (s *server) newConn(accepted net.Conn) *conn {
	c := &conn{server: s}
	socket := &c.socket
	socket.conn, socket.server = c, s
	socket.late, socket.accepted, socket.tenure = s.leaving.Err() != nil, time.Now(), drawTenure()
	peer := peerOf(accepted)
	socket.proxied, socket.forwards = within(s.ProxyProtocolFrom, peer), within(s.ForwardedForFrom, peer)
	socket.nearby = socket.proxied || socket.forwards || peer.IsPrivate() || !peer.IsGlobalUnicast()
	socket.Init(accepted, s.ClientTimeout)
	socket.SetMode(nonblock.Direct)
	socket.MayWait = func(since, moved time.Time) bool { return len(socket.openCalls()) > 0 && s.mayWait(since, moved) }
	socket.place = place{client: client{addressOf(peer), 1}, socket: socket}
	var lost *place
	ok := s.conns.Add(1) <= withLeaving(s.MaxConns) && !socket.wasReset() &&
		(socket.proxied || !s.handshakes.refuses(socket.place.address) || socket.peek() != tlsHandshake)
	if ok {
		ok, lost = s.connPlaces.take(&socket.place)
	}
	if !ok {
		socket.Close()
		return nil
	} else if lost != nil {
		go s.evictConn(lost.socket)
	}
	return c
}

func (s *socket) addCall(p *place) {
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	s.calls = append(s.calls, p)
}

func (s *socket) removeCall(p *place) {
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	s.calls = slices.DeleteFunc(s.calls, func(other *place) bool { return other == p })
}

func (s *socket) openCalls() []*place {
	s.callsMu.Lock()
	defer s.callsMu.Unlock()
	return slices.Clone(s.calls)
}

func (s *socket) Close() error {
	if !s.closed.Swap(true) {
		s.server.connPlaces.giveUp(&s.place)
		s.server.conns.Add(-1)
	}
	return s.Conn.Close()
}

// Read waits for the client only until the loops have the connection.
func (s *socket) Read(b []byte) (n int, err error) {
	switch {
	case len(s.ahead) > 0:
	case s.polled && s.allowance <= 0:
		return 0, nonblock.ErrWouldBlock
	case s.polled:
		n, err = s.ReadNow(b)
		s.allowance -= n
		return n, err
	case s.handshaking:
		err = s.readStep()
	default:
		return s.Conn.Read(b)
	}
	n = copy(b, s.ahead)
	s.ahead = s.ahead[n:]
	if len(s.ahead) == 0 {
		s.ahead = nil
	}
	return n, err
}

// readStep waits for the client's next message in a handshake, and then for a turn in which to handle it.
func (s *socket) readStep() error {
	s.endStep()
	message, began := make([]byte, 4<<10), time.Now()
	_ = s.SetReadDeadline(began.Add(s.server.ClientTimeout - s.awaited))
	n, err := s.Conn.Read(message)
	if n == 0 {
		return err
	}
	s.awaited += time.Since(began)
	s.asksHealth = s.asksHealth || bytes.HasPrefix(message[:n], []byte("GET /health "))
	if !s.server.handshakes.begin(line{s.place.address, s.stepped || s.asksHealth}, nil) {
		return net.ErrClosed
	}
	s.stepBegan, s.stepped = time.Now(), true
	s.abandoned = s.wasReset()
	if s.abandoned {
		return net.ErrClosed
	}
	s.ahead = message[:n]
	return nil
}

// endStep ends the step of a handshake, if one has begun.
func (s *socket) endStep() {
	if !s.stepBegan.IsZero() {
		took := min(time.Since(s.stepBegan), tolerableLag)
		if s.abandoned { // Those must leave as fast as they are accepted.
			took = 0
		}
		s.server.handshakes.end(took, s.server.readers.crowded())
		s.stepBegan = time.Time{}
	}
}

func (s *socket) Write(b []byte) (int, error) {
	if s.sealed != nil {
		*s.sealed = append(*s.sealed, b...)
		return len(b), nil
	}
	return s.Conn.Write(b)
}

// writeThrough writes a scratch's wire to the socket or to its TLS, which would make a system call for each record.
func (s *socket) writeThrough(to net.Conn, w *scratch) error {
	const record = 16 << 10
	if len(w.wire) <= record {
		_, err := to.Write(w.wire)
		return err
	}
	w.sealed, s.sealed = w.sealed[:0], &w.sealed
	_, err := to.Write(w.wire)
	s.sealed = nil
	if err == nil {
		_, err = s.Conn.Write(w.sealed)
	}
	return err
}

// closeWrite tells the client that nothing more will be sent, to the socket or to its TLS.
func (s *socket) closeWrite(to net.Conn) {
	for _, layer := range []net.Conn{to, s.Conn.Conn} {
		if layer, ok := layer.(interface{ CloseWrite() error }); ok {
			_ = layer.CloseWrite()
		}
	}
	s.Control(func(fd int) { _ = syscall.Shutdown(fd, syscall.SHUT_WR) }) // which may have left that connection for the poller
}

// wasReset reports whether the client has reset the connection. The kernel would still hand out all that it had sent.
func (s *socket) wasReset() bool {
	return s.ask(func(fd int) bool {
		pending, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ERROR)
		return pending == int(syscall.ECONNRESET) || pending == int(syscall.EPIPE) // Other errors may pass.
	})
}

const tlsHandshake = 22 // the first byte of one

// peek returns the next byte that the kernel holds from the client, or -1.
func (s *socket) peek() int {
	var b [1]byte
	if s.ask(func(fd int) bool { n, _, _ := syscall.Recvfrom(fd, b[:], syscall.MSG_PEEK); return n > 0 }) {
		return int(b[0])
	}
	return -1
}

// refuseIfGone is a [tls.Config.GetConfigForClient], which runs just before the costly part of a handshake. It ends one whose
// client has hung up after its first message.
func refuseIfGone(hello *tls.ClientHelloInfo) error {
	s := hello.Conn.(*socket)
	gone := s.ask(func(fd int) bool {
		n, _, err := syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK)
		return err == nil && n == 0 || err == syscall.ECONNRESET
	})
	s.abandoned = gone
	if gone || s.closed.Load() { // A socket that the server has closed cannot be asked.
		return net.ErrClosed
	}
	return nil
}

// isBehind reports whether the kernel holds over so many bytes that the client has no room for. It would take a
// megabyte or so before a write had to wait.
func (s *socket) isBehind(bytes int) bool {
	const unsentBytes = 0x894B // Linux's SIOCOUTQNSD
	return s.ask(func(fd int) bool {
		n, err := unix.IoctlGetInt(fd, unsentBytes)
		return err == nil && n > bytes
	})
}

// unacknowledged returns how many bytes the kernel holds for the client, unless the connection has been reset.
func (s *socket) unacknowledged() (bytes int64) {
	const queuedBytes = 0x5411 // Linux's SIOCOUTQ
	s.Control(func(fd int) {
		if _, err := syscall.Getpeername(fd); err == nil {
			n, _ := unix.IoctlGetInt(fd, queuedBytes)
			bytes = int64(n)
		}
	})
	return bytes
}

// acknowledge has the kernel acknowledge an upload now, and not with the answer. A client that uses BBR would take the
// wait for a slow network, and send its next uploads at a few megabytes a second. See journal/agents-tail.md.
func (s *socket) acknowledge() {
	const quickAck = 12 // Linux's TCP_QUICKACK
	s.ask(func(fd int) bool { return syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, quickAck, 1) == nil })
}

func (s *socket) ask(question func(fd int) bool) (yes bool) {
	s.Control(func(fd int) { yes = question(fd) })
	return yes
}

// whyGone returns the reason with which the calls of a broken connection end.
func (s *socket) whyGone() wire.FinishReason {
	if errors.Is(s.Err(), os.ErrDeadlineExceeded) {
		return wire.SlowReader
	}
	return wire.ClientGone
}

// ConnectionOf returns a connection's statement, unsigned. It is nil before TLS 1.3, where whoever has the
// certificate's key may be able to work out the connection's keys.
func ConnectionOf(version uint16, export func(string, []byte, int) ([]byte, error)) *wire.Connection {
	if version < tls.VersionTLS13 {
		return nil
	}
	binding, err := export("EXPORTER-Channel-Binding", nil, len(wire.Hash{})) // RFC 9266
	if err != nil {
		return nil
	}
	return &wire.Connection{Binding: wire.Hash(binding)}
}
