package api

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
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
// Its backlog is bounded by its writers. A [reply] writes nothing more until the backlog is gone. And Read
// waits for the same, since a client can make TLS write by sending it a key update.
type socket struct {
	nonblock.Conn
	server *server
	closed atomic.Bool
	signed bool // see [wire.Connection]
	alpn   bool // the client named a protocol in its handshake
	late   bool // it was accepted after the server began to send clients away

	proxied  bool // it is from Options.ProxyProtocolFrom
	forwards bool // it is from Options.ForwardedForFrom
	nearby   bool // it is either, or its peer's address is not a public one, so that it may be a balancer's

	// For tenure.go.
	accepted time.Time
	tenure   float64
	refused  atomic.Bool
	dismiss  atomic.Pointer[func()] // sends its client away now, if that loses no answer

	place   place
	evicted atomic.Bool // it has lost its place, and takes no more calls
	callsMu sync.Mutex
	calls   []*place

	// Owned by the goroutine that reads.
	reading     readMode
	handshaking bool
	asksHealth  bool   // in the clear, where a handshake was due
	signature   string // until the first request has taken it
}

// A readMode says how far [socket.Read] goes to find bytes.
type readMode uint8

const (
	readBlocking readMode = iota // wait for the client
	readReady                    // take only what the kernel already has
	readNothing                  // do not even ask the kernel, so that TLS returns only what it has buffered
)

// errWouldBlock is the result of a read that found nothing, and was not to wait. It is a timeout, because
// crypto/tls can carry on after one.
var errWouldBlock = os.ErrDeadlineExceeded

// newSocket wraps a connection. It closes it and returns nil if the client has gone, or can get no place.
func (s *server) newSocket(accepted net.Conn) *socket {
	socket := &socket{server: s, late: s.leaving.Err() != nil, accepted: time.Now(), tenure: drawTenure()}
	peer := peerOf(accepted)
	socket.proxied, socket.forwards = within(s.ProxyProtocolFrom, peer), within(s.ForwardedForFrom, peer)
	socket.nearby = socket.proxied || socket.forwards || peer.IsPrivate() || !peer.IsGlobalUnicast()
	socket.Init(accepted, s.ClientTimeout)
	socket.MayWait = func(since, moved time.Time) bool { return len(socket.openCalls()) > 0 && s.mayWait(since, moved) }
	socket.place = place{client: client{addressOf(peer), 1}, socket: socket}
	var lost *place
	ok := s.conns.Add(1) <= withLeaving(s.MaxConns) && !socket.wasReset()
	if ok {
		ok, lost = s.connPlaces.take(&socket.place)
	}
	if !ok {
		socket.Close()
		return nil
	} else if lost != nil {
		go s.evictConn(lost.socket)
	}
	return socket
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

// Read returns bytes only when it is their turn to be handled. Whatever a client makes the server do, in TLS or in
// either version of HTTP, begins here.
func (s *socket) Read(b []byte) (int, error) {
	n, err := s.read(b)
	step := cheapStep
	switch {
	case n == 0:
		return 0, err
	case s.handshaking:
		step = connectingStep
		s.asksHealth = s.asksHealth || bytes.HasPrefix(b[:n], []byte("GET /health "))
	case n > smallStep:
		step = costlyStep
	}
	// Bytes that are sent and abandoned cost a flood nothing, and would keep the clients who are still there waiting.
	if s.server.turns.wait(step) && s.wasReset() {
		return 0, net.ErrClosed
	}
	return n, err
}

// wasReset reports whether the client has reset the connection. The kernel would still hand out all that it had sent.
func (s *socket) wasReset() bool {
	return s.ask(func(fd int) bool {
		pending, _ := syscall.GetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_ERROR)
		return pending == int(syscall.ECONNRESET) || pending == int(syscall.EPIPE) // Other errors may pass.
	})
}

// refuseIfGone is a [tls.Config.GetConfigForClient], which runs just before the costly part of a handshake. It ends one whose
// client has hung up after its first message.
func refuseIfGone(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	gone := hello.Conn.(*socket).ask(func(fd int) bool {
		n, _, err := syscall.Recvfrom(fd, make([]byte, 1), syscall.MSG_PEEK)
		return err == nil && n == 0 || err == syscall.ECONNRESET
	})
	if gone || hello.Context().Err() != nil { // A socket that the server has closed cannot be asked.
		return nil, net.ErrClosed
	}
	return nil, nil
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

// acknowledge has the kernel acknowledge an upload now, and not with the answer. A client that uses BBR would take the
// wait for a slow network, and send its next uploads at a few megabytes a second. See journal/agents-tail.md.
func (s *socket) acknowledge() {
	const quickAck = 12 // Linux's TCP_QUICKACK
	s.ask(func(fd int) bool { return syscall.SetsockoptInt(fd, syscall.IPPROTO_TCP, quickAck, 1) == nil })
}

func (s *socket) ask(question func(fd int) bool) (yes bool) {
	if s.Raw != nil {
		_ = s.Raw.Control(func(fd uintptr) { yes = question(int(fd)) })
	}
	return yes
}

func (s *socket) read(b []byte) (n int, err error) {
	if s.reading == readNothing {
		return 0, errWouldBlock
	}
	if s.Flush() != nil {
		return 0, net.ErrClosed
	}
	if s.reading == readBlocking || s.Raw == nil {
		return s.Conn.Read(b)
	}
	closed := s.Raw.Control(func(fd uintptr) {
		for err = syscall.EINTR; err == syscall.EINTR; {
			n, err = syscall.Read(int(fd), b)
		}
	})
	switch {
	case n > 0:
		return n, nil
	case err == syscall.EAGAIN:
		return 0, errWouldBlock
	case err == nil && closed == nil:
		return 0, io.EOF
	}
	return 0, net.ErrClosed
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
