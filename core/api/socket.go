package api

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/openai"
)

// A socket is a client's TCP connection, which can be read and written without blocking. It lies beneath
// crypto/tls, which must never see half of a record written. So Write always takes everything: what the
// kernel has no room for goes into a backlog, which a goroutine sends as the client catches up.
//
// The backlog is bounded by its writers. A [reply] writes nothing more until the backlog is gone. And Read
// waits for the same, since a client can make TLS write by sending it a key update.
type socket struct {
	halfCloser
	raw    syscall.RawConn
	server *server

	// ordinary makes the socket behave like any other connection, for the TLS handshake and for net/http. It
	// changes only while nobody else uses the socket, and there is no backlog.
	ordinary bool

	// Owned by the goroutine that reads.
	reading     readMode
	handshaking bool

	mu      sync.Mutex
	fd      int // of the connection, or -1 once it is closed; going through raw would cost each token three cache misses
	backlog []byte
	cleared chan struct{} // nil if there is no backlog; closed once it has been sent, or has failed
	err     error         // why a backlog could not be sent; no write succeeds after that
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

// newSocket returns a socket that starts out ordinary. It fails if the server already has [Options.MaxConns].
func newSocket(tcp *net.TCPConn, server *server) (*socket, error) {
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil, err
	}
	if server.conns.Add(1) > int64(server.MaxConns) {
		server.conns.Add(-1)
		return nil, openai.ErrOverloaded
	}
	s := &socket{halfCloser: tcp, raw: raw, server: server, ordinary: true}
	_ = raw.Control(func(fd uintptr) { s.fd = int(fd) }) // cannot fail, since nobody else could have closed it
	return s, nil
}

func (s *socket) Close() error {
	s.mu.Lock()
	if s.fd >= 0 {
		s.server.conns.Add(-1)
	}
	s.fd = -1 // first, because another connection can get the number as soon as this one is closed
	s.mu.Unlock()
	return s.halfCloser.Close()
}

// Read returns bytes only when it is their turn to be handled. Whatever a client makes the server do, in TLS, in HTTP/2 or
// on the short path, begins here.
func (s *socket) Read(b []byte) (int, error) {
	n, err := s.read(b)
	switch turns := &s.server.turns; {
	case n == 0:
	case s.handshaking:
		turns.wait(connectingStep)
	case s.ordinary:
		turns.wait(generalStep)
	case n > smallStep:
		turns.wait(costlyStep)
	default:
		turns.wait(cheapStep)
	}
	return n, err
}

func (s *socket) read(b []byte) (n int, err error) {
	if s.reading == readNothing {
		return 0, errWouldBlock
	}
	if s.flush() != nil {
		return 0, net.ErrClosed
	}
	if s.reading == readBlocking {
		return s.halfCloser.Read(b)
	}
	closed := s.raw.Control(func(fd uintptr) {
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

// Write never blocks, unless the socket is ordinary.
func (s *socket) Write(b []byte) (int, error) {
	if s.ordinary {
		return s.halfCloser.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return 0, s.err
	}
	if s.cleared != nil {
		s.backlog = append(s.backlog, b...)
		return len(b), nil
	}
	n, _ := syscall.Write(s.fd, b) // if it fails, sendBacklog will meet the same error
	if n < len(b) {
		s.backlog, s.cleared = append(s.backlog, b[max(n, 0):]...), make(chan struct{})
		go s.sendBacklog()
	}
	return len(b), nil
}

// sendBacklog writes until the backlog is empty, or the timeout has passed.
func (s *socket) sendBacklog() {
	_ = s.SetWriteDeadline(time.Now().Add(s.server.ClientTimeout))
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.backlog) > 0 && s.err == nil {
		next := s.backlog
		s.backlog = nil
		s.mu.Unlock()
		_, err := s.halfCloser.Write(next)
		s.mu.Lock()
		s.err = err
	}
	close(s.cleared)
	s.backlog, s.cleared = nil, nil
}

// caughtUp reports whether the kernel has taken all that was written.
func (s *socket) caughtUp() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cleared == nil && s.err == nil
}

// flush waits until the kernel has taken all that was written before it, or returns why it never will.
func (s *socket) flush() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if cleared := s.cleared; cleared != nil {
		s.mu.Unlock()
		<-cleared
		s.mu.Lock()
	}
	return s.err
}

// timedOut reports whether the client failed to read a backlog in time.
func (s *socket) timedOut() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return errors.Is(s.err, os.ErrDeadlineExceeded)
}
