package rpc

import (
	"bufio"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
)

// keptBuffer is the largest buffer that a stream keeps for reuse with its next message.
const keptBuffer = 1 << 20

// A socket is the TCP connection beneath the TLS of a [Stream]. It lets a sender write without blocking.
//
// During the handshake it passes reads and writes straight through. After takeOver, Write only adds to
// a queue, and push sends the queue. Usually that is one non-blocking system call, made by the sender
// itself. If the kernel will not take everything, a background goroutine drains the rest.
type socket struct {
	net.Conn
	in    *bufio.Reader   // nil until takeOver
	raw   syscall.RawConn // nil if the connection is not the kernel's
	heard atomic.Bool     // set by each read, and cleared by the stream's heartbeat

	peeking bool // Read returns only what is in the buffer; owned by the stream's receiver

	mu       sync.Mutex
	queue    []byte
	draining bool      // a goroutine is waiting for the kernel to take more
	drained  sync.Cond // signalled when that goroutine takes the queue, or ends
	err      error
}

// takeOver switches to queued writes. Call it after the handshake, before anything else is read or written.
func (s *socket) takeOver() (err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.in, s.drained.L = bufio.NewReaderSize(s.Conn, 64<<10), &s.mu
	if c, ok := s.Conn.(syscall.Conn); ok {
		s.raw, err = c.SyscallConn()
	}
	return err
}

func (s *socket) Read(b []byte) (int, error) {
	if s.in == nil {
		return s.Conn.Read(b)
	}
	if s.peeking && s.in.Buffered() == 0 {
		return 0, os.ErrDeadlineExceeded // which TLS takes as temporary
	}
	defer s.heard.Store(true)
	return s.in.Read(b)
}

func (s *socket) Write(b []byte) (int, error) {
	s.mu.Lock()
	if s.in == nil {
		s.mu.Unlock()
		return s.Conn.Write(b)
	}
	defer s.mu.Unlock()
	if s.err == nil && len(s.queue) > 2*MaxMessage {
		s.err = errors.New("the peer does not read")
	}
	if s.err != nil {
		return 0, s.err
	}
	s.queue = append(s.queue, b...)
	return len(b), nil
}

// push writes as much of the queue as the kernel will take without blocking, and starts drain for the
// rest.
func (s *socket) push() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining || s.err != nil || len(s.queue) == 0 {
		return s.err
	}
	var n int
	if s.raw != nil {
		s.err = s.raw.Write(func(fd uintptr) bool {
			n, _ = syscall.Write(int(fd), s.queue) // if the error persists, drain will meet it again and report it
			return true
		})
	} else if c, ok := s.Conn.(interface{ TryWrite([]byte) int }); ok { // the same, on a simulated network
		n = c.TryWrite(s.queue)
	}
	if s.err == nil && n < len(s.queue) {
		s.queue, s.draining = s.queue[max(n, 0):], true
		go s.drain()
	} else {
		s.queue = emptied(s.queue)
	}
	return s.err
}

// drain writes the queue with blocking calls until it is empty. It does not hold s.mu while it writes.
func (s *socket) drain() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.queue) > 0 && s.err == nil {
		taken := s.queue
		s.queue = nil
		s.drained.Broadcast()
		s.mu.Unlock()
		_, err := s.Conn.Write(taken)
		s.mu.Lock()
		s.err = errors.Join(s.err, err)
	}
	s.draining = false
	s.drained.Broadcast()
}

// await returns once at most streamWindow bytes are queued, or writing has failed.
func (s *socket) await() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.draining && len(s.queue) > streamWindow {
		s.drained.Wait()
	}
}

// emptied returns a buffer for reuse, or nil if it has grown too large to be worth keeping.
func emptied(buffer []byte) []byte {
	if cap(buffer) > keptBuffer {
		return nil
	}
	return buffer[:0]
}
