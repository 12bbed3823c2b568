package intake

import (
	"io"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
)

// An epoller waits in the kernel, on the loop's own thread. Its sockets are taken out of Go's poller, which would
// otherwise wake another thread for each message.
type epoller struct {
	fd, bell int // bell is an eventfd, whose id is 0
	woken    woken
	ready    []int32
	events   [256]unix.EpollEvent
}

// newPoller returns the best poller for connections that are the kernel's, or are not. A thread that waits in the
// kernel keeps its place in Go's scheduler for some milliseconds, so a process with only one place cannot afford that.
func newPoller(kernels bool) poller {
	if !kernels || runtime.GOMAXPROCS(0) == 1 {
		return newPortablePoller()
	}
	p := new(epoller)
	p.fd, _ = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.bell, _ = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if p.watch(p.bell, 0) != nil { // also if either of those failed, for lack of descriptors
		p.close()
		return newPortablePoller()
	}
	return p
}

func (p *epoller) watch(fd int, id int32) error {
	return unix.EpollCtl(p.fd, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: id})
}

func (p *epoller) add(id int32, s *rpc.Stream) (source, error) {
	own := &socket{poller: p, id: id}
	return own, s.Socket().Move(func(fd int) (_ int, _ io.WriteCloser, err error) {
		if own.fd, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0); err != nil {
			return 0, nil, err
		}
		if err = p.watch(own.fd, id); err != nil {
			own.Close()
		}
		return own.fd, own, err
	})
}

func (p *epoller) wake(id int32) {
	p.woken.put(id)
	_, _ = unix.Write(p.bell, []byte{1, 0, 0, 0, 0, 0, 0, 0}) // fails only if it has been rung already
}

func (p *epoller) wait(limit time.Duration) []int32 {
	timeout := 0
	if limit == forever {
		timeout = -1
	} else if limit > 0 { // EpollWait counts whole milliseconds. If this fails, the wait is only longer or shorter.
		sleep.Punctual()
		_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}, new(unix.NsecToTimespec(int64(limit))), nil)
	}
	n, _ := unix.EpollWait(p.fd, p.events[:], timeout) // fails only if a signal interrupts it
	events := p.events[:max(n, 0)]
	if slices.ContainsFunc(events, func(e unix.EpollEvent) bool { return e.Fd == 0 }) {
		_, _ = unix.Read(p.bell, make([]byte, 8))
	}
	p.ready = p.woken.swap(p.ready)
	for _, e := range events {
		if !slices.Contains(p.ready, e.Fd) {
			p.ready = append(p.ready, e.Fd)
		}
	}
	return p.ready
}

func (p *epoller) close() {
	unix.Close(p.fd)
	unix.Close(p.bell)
}

// A socket is a connection's descriptor, of which Go's poller knows nothing.
type socket struct {
	poller *epoller
	id     int32

	mu sync.RWMutex // held to use fd, or exclusively to close it
	fd int          // -1 once it is closed

	dry bool // it has had nothing more to read in this turn
}

func (s *socket) expect() { s.dry = false }

func (s *socket) mute(muted bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: s.id}
	if muted {
		event.Events = unix.EPOLLONESHOT // A hang-up is always reported, but thus only once.
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	_ = unix.EpollCtl(s.poller.fd, unix.EPOLL_CTL_MOD, s.fd, &event) // fails only once the socket is closed
}

func (s *socket) Read(b []byte) (int, error) {
	if s.dry {
		return 0, os.ErrDeadlineExceeded
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	n, err := unix.Read(s.fd, b)
	s.dry = n < len(b)
	switch {
	case err == unix.EAGAIN:
		return 0, os.ErrDeadlineExceeded
	case err != nil:
		return 0, os.NewSyscallError("read", err) // TLS would take a bare ETIMEDOUT for temporary.
	case n == 0:
		return 0, io.EOF
	}
	return n, nil
}

// Write waits until the kernel has taken all of b.
func (s *socket) Write(b []byte) (written int, _ error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for written < len(b) {
		n, err := unix.Write(s.fd, b[written:])
		if err == unix.EAGAIN {
			_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.fd), Events: unix.POLLOUT}}, -1) // The next write tells.
		} else if err != nil {
			return written, os.NewSyscallError("write", err)
		}
		written += max(n, 0)
	}
	return written, nil
}

func (s *socket) Close() error {
	s.mu.RLock()
	_ = unix.Shutdown(s.fd, unix.SHUT_RDWR) // ends a Write that waits
	s.mu.RUnlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	fd := s.fd
	if fd < 0 {
		return net.ErrClosed
	}
	s.fd = -1
	return unix.Close(fd)
}
