package nonblock

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/sleep"
)

// An epoller takes its sockets out of Go's poller, which would wake a thread for each message.
//
// It still waits through Go's poller, so that it keeps no thread. That watches the gate, a second epoll set which holds
// only the first, and reports it only once after each call of Wait.
type epoller struct {
	fd     int
	gate   *os.File
	raw    syscall.RawConn // of the gate
	events [512]unix.EpollEvent

	mu      sync.Mutex
	sockets []*socket // by descriptor
}

func newKernelPoller() (Poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	gate, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(fd)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = cmp.Or(unix.SetNonblock(gate, true), unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	p := &epoller{fd: fd, gate: os.NewFile(uintptr(gate), "gate")}
	p.raw, _ = p.gate.SyscallConn() // fails only for a nil file
	if err != nil {
		p.Close()
		return nil, os.NewSyscallError("epoll_ctl", err)
	}
	return p, nil
}

func (p *epoller) Poll() (found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := len(p.events); n == len(p.events); {
		n, _ = unix.EpollWait(p.fd, p.events[:], 0) // fails only once the poller is closed
		for _, e := range p.events[:max(n, 0)] {
			if s := p.sockets[e.Fd]; s != nil {
				found = s.note(e.Events) || found
			}
		}
	}
	return found
}

func (p *epoller) Wait() bool {
	armed := false
	return p.raw.Read(func(gate uintptr) (woken bool) {
		if armed {
			_, _ = unix.EpollWait(int(gate), make([]unix.EpollEvent, 1), 0) // which disarms it
			return true
		}
		armed = true
		p.mu.Lock()
		defer p.mu.Unlock()
		return unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, p.fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}) != nil
	}) == nil
}

func (p *epoller) Close() {
	p.gate.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	unix.Close(p.fd)
	p.fd = -1
}

func (p *epoller) Add(c *Conn, ready func()) error {
	s := &socket{conn: c, poller: p, ready: ready}
	c.source = s
	return c.Move(func(fd int) (_ int, _ io.WriteCloser, err error) {
		s.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return 0, nil, os.NewSyscallError("fcntl", err)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		const events = unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLOUT | unix.EPOLLET
		if err := unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, s.fd, &unix.EpollEvent{Events: events, Fd: int32(s.fd)}); err != nil {
			unix.Close(s.fd)
			return 0, nil, os.NewSyscallError("epoll_ctl", err)
		}
		p.sockets = append(p.sockets, make([]*socket, max(0, s.fd+1-len(p.sockets)))...)
		p.sockets[s.fd] = s
		return s.fd, s, nil
	})
}

// A socket is a connection's descriptor, of which Go's poller knows nothing. It is used only under its connection's mu,
// and only while that has not been closed.
type socket struct {
	conn     *Conn
	ready    func()
	readable atomic.Bool // bytes may have come since a read last found fewer than it asked for
	hungUp   atomic.Bool // so that the end follows the last bytes with no further event
	room     atomic.Pointer[chan struct{}]

	poller   *epoller
	fd       int       // guarded by the poller's mu; -1 once it is closed
	deadline time.Time // for Write, whose caller sets it
}

// note takes in the socket's events, and reports whether there is something to read.
func (s *socket) note(events uint32) bool {
	s.wakeWriter()
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		s.hungUp.Store(true)
	} else if events&unix.EPOLLIN == 0 {
		return false
	}
	s.readable.Store(true)
	s.ready()
	return true
}

func (s *socket) wakeWriter() {
	if room := s.room.Load(); room != nil {
		sleep.Wake(*room)
	}
}

func (s *socket) pending() bool { return s.readable.Load() }

func (s *socket) Read(b []byte) (int, error) {
	if !s.readable.Swap(false) {
		return 0, ErrWouldBlock
	}
	n, err := 0, net.ErrClosed
	s.conn.Control(func(fd int) { n, _, err = unix.Recvfrom(fd, b, 0) }) // Read would first go through the layer of files.
	switch {
	case err == unix.EAGAIN:
		return 0, ErrWouldBlock
	case err != nil:
		return 0, net.ErrClosed // TLS would take a bare ETIMEDOUT for temporary.
	case n == 0:
		return 0, io.EOF
	case n == len(b) || s.hungUp.Load():
		s.readable.Store(true)
	}
	return n, nil
}

func (s *socket) SetWriteDeadline(t time.Time) error {
	s.deadline = t
	return nil
}

// Write waits until the kernel has taken all of b. It needs somebody to be polling.
func (s *socket) Write(b []byte) (written int, _ error) {
	room := make(chan struct{}, 1)
	s.room.Store(&room)
	defer s.room.Store(nil)
	var late <-chan time.Time
	if !s.deadline.IsZero() {
		late = time.After(time.Until(s.deadline))
	}
	for written < len(b) {
		n, err := 0, net.ErrClosed
		s.conn.Control(func(fd int) { n, err = unix.Write(fd, b[written:]) })
		written += max(n, 0)
		if err == unix.EAGAIN {
			select {
			case <-room:
			case <-late:
				return written, os.ErrDeadlineExceeded
			}
		} else if err != nil {
			return written, os.NewSyscallError("write", err)
		}
	}
	return written, nil
}

func (s *socket) Close() error {
	defer s.wakeWriter()
	s.poller.mu.Lock()
	fd := s.fd
	if fd >= 0 {
		s.poller.sockets[fd], s.fd = nil, -1
	}
	s.poller.mu.Unlock()
	if fd < 0 {
		return net.ErrClosed
	}
	return unix.Close(fd)
}
