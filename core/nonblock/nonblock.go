// Package nonblock has a connection whose writes never wait, to lie beneath crypto/tls. TLS must never see half of a record
// written, so Write always takes everything. What the kernel has no room for goes into a backlog, which a goroutine sends
// as the peer catches up. The writer must bound that backlog. With a [Poller], its reads never wait either.
package nonblock

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
)

// A Mode says what [Conn.Write] does.
type Mode uint8

const (
	Blocking  Mode = iota // the same as on any other connection, which suits a handshake
	Direct                // one system call, made by the writer itself
	Gathering             // nothing until Push, so that several records share a system call
)

// A Conn is safe for concurrent use, once Init has been called. Close it, and not the connection that it wraps.
type Conn struct {
	net.Conn
	// Raw is nil if the connection is not the kernel's.
	Raw syscall.RawConn
	// MayWait, if it is set, is asked at each timeout of a backlog, and may grant another.
	MayWait func(began, moved time.Time) bool

	source source // nil unless a [Poller] has it

	mu      sync.Mutex
	mode    Mode
	fd      int            // -1 once it is closed, or without Raw; Raw would cost each token three cache misses
	out     io.WriteCloser // Conn, or what Move has put in its place
	backlog []byte
	cleared chan struct{} // nil unless a goroutine is sending the backlog; closed once it has, or has failed
	err     error         // why a backlog could not be sent; no write succeeds after that
	timeout time.Duration
}

// Init wraps a connection, which starts out Blocking. A backlog fails if it is not sent within the timeout, unless that is 0.
func (c *Conn) Init(conn net.Conn, timeout time.Duration) {
	c.Conn, c.out, c.fd, c.timeout = conn, conn, -1, timeout
	if tcp, ok := conn.(*net.TCPConn); ok {
		c.Raw, _ = tcp.SyscallConn()                           // fails only for a nil connection
		_ = c.Raw.Control(func(fd uintptr) { c.fd = int(fd) }) // fails only for a closed one
	}
}

// LimitUnsent has the kernel take no more while it holds so many bytes that it has yet to send. It would otherwise take
// megabytes, which nothing could overtake.
func (c *Conn) LimitUnsent(bytes int) {
	const notSentLowWater = 25 // Linux's TCP_NOTSENT_LOWAT
	if c.Raw != nil {
		_ = c.Raw.Control(func(fd uintptr) {
			_ = syscall.SetsockoptInt(descriptor(fd), syscall.IPPROTO_TCP, notSentLowWater, bytes)
		})
	} else if simulated, ok := c.Conn.(interface{ LimitUnsent(int) }); ok {
		simulated.LimitUnsent(bytes)
	}
}

// Control calls f with the connection's descriptor, unless it has none or is closed. f must not block.
func (c *Conn) Control(f func(fd int)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.fd >= 0 {
		f(c.fd)
	}
}

// SetMode changes how later writes are made.
func (c *Conn) SetMode(m Mode) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.mode = m
}

func (c *Conn) Close() error {
	c.mu.Lock()
	c.fd = -1 // first, because another connection can get the number as soon as this one is closed
	out := c.out
	c.mu.Unlock()
	return out.Close()
}

// Move closes the wrapped connection, after duplicate has made another descriptor for it, and a writer that waits on
// that. Writes and Close then go to those, and reading is up to the caller.
func (c *Conn) Move(duplicate func(fd int) (int, io.WriteCloser, error)) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.cleared != nil {
		c.mu.Unlock()
		_ = c.Flush() // Later writes fail too.
		c.mu.Lock()
	}
	fd, out, err := duplicate(c.fd)
	if err != nil {
		return err
	}
	c.fd, c.out = fd, out
	return c.Conn.Close()
}

func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	if c.mode == Blocking {
		c.mu.Unlock()
		return c.Conn.Write(b)
	}
	defer c.mu.Unlock()
	switch {
	case c.err != nil:
		return 0, c.err
	case c.mode == Gathering || c.cleared != nil:
		c.backlog = append(c.backlog, b...)
	default:
		c.send(b)
	}
	return len(b), nil
}

// Push sends what has been gathered. It returns how much of the backlog is waiting behind what is being sent.
func (c *Conn) Push() (waiting int, _ error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if gathered := c.backlog; len(gathered) > 0 && c.cleared == nil && c.err == nil {
		c.backlog = Emptied(gathered)
		c.send(gathered)
	}
	return len(c.backlog), c.err
}

// send writes what the kernel takes at once, and makes a backlog of the rest. The caller holds c.mu, and there is no backlog.
func (c *Conn) send(b []byte) {
	var n int
	if c.fd >= 0 {
		n, _ = syscall.Write(descriptor(c.fd), b) // if it fails, sendBacklog will meet the same error
	} else if simulated, ok := c.Conn.(interface{ TryWrite([]byte) int }); ok {
		n = simulated.TryWrite(b)
	}
	if n < len(b) {
		c.backlog, c.cleared = append(c.backlog, b[max(n, 0):]...), make(chan struct{})
		go c.sendBacklog()
	}
}

// sendBacklog writes until the backlog is empty, or the timeout has passed. It does not hold c.mu while it writes.
func (c *Conn) sendBacklog() {
	began := time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	out := c.out
	timed, _ := out.(interface{ SetWriteDeadline(time.Time) error })
	if c.timeout > 0 {
		_ = timed.SetWriteDeadline(began.Add(c.timeout))
	}
	for moved := began; len(c.backlog) > 0 && c.err == nil; {
		next := c.backlog
		c.backlog = nil
		c.mu.Unlock()
		n, err := out.Write(next)
		if n > 0 {
			moved = time.Now()
		}
		if errors.Is(err, os.ErrDeadlineExceeded) && c.MayWait != nil && c.MayWait(began, moved) {
			err = timed.SetWriteDeadline(time.Now().Add(c.timeout))
		}
		c.mu.Lock()
		c.backlog, c.err = slices.Insert(c.backlog, 0, next[n:]...), err
	}
	close(c.cleared)
	c.backlog, c.cleared = nil, nil
}

// CaughtUp reports whether the kernel has taken all that was sent.
func (c *Conn) CaughtUp() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.cleared == nil && c.err == nil
}

// Backlog returns how many bytes wait behind those that are being sent.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.backlog)
}

// Err returns why a backlog could not be sent, or nil.
func (c *Conn) Err() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.err
}

// Flush waits until the kernel has taken all that was sent before it, or returns why it never will.
func (c *Conn) Flush() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cleared := c.cleared; cleared != nil {
		c.mu.Unlock()
		<-cleared
		c.mu.Lock()
	}
	return c.err
}

// Emptied returns a buffer for reuse, or nil if it has grown too large to be worth keeping.
func Emptied(buffer []byte) []byte {
	if cap(buffer) > 1<<20 {
		return nil
	}
	return buffer[:0]
}
