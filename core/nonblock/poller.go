package nonblock

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/sleep"
)

// A Poller tells one goroutine which of many connections have something to read. Between its calls of Wait, bytes that
// arrive wake nobody.
type Poller interface {
	// Add takes over the reading of a connection, which from then on is read by [Conn.ReadNow]. Poll calls ready whenever
	// more has arrived, or the connection has ended. It need not do so again for bytes that were left unread.
	Add(c *Conn, ready func()) error
	// Poll calls the connections' ready functions, and reports whether it called any. It never waits, and may be called during Wait.
	Poll() bool
	// Wait returns once Poll may find something. It returns false once the poller is closed.
	Wait() bool
	Close()
}

// NewPoller returns the best poller for the connections of a listener, or for those that are like a connection.
func NewPoller(like io.Closer) (Poller, error) {
	switch like.(type) {
	case *net.TCPListener, *net.TCPConn:
		return newKernelPoller()
	}
	return newPortablePoller(), nil
}

// ErrWouldBlock is the result of a read that found nothing. It is a timeout, because crypto/tls can carry on after one.
var ErrWouldBlock = os.ErrDeadlineExceeded

// A source reads a connection for [Conn.ReadNow].
type source interface {
	Read([]byte) (int, error)
	pending() bool
}

// ReadNow reads what has arrived on a connection that a [Poller] has, or returns [ErrWouldBlock].
func (c *Conn) ReadNow(b []byte) (int, error) { return c.source.Read(b) }

// Pending reports whether ReadNow may find something of which the poller has already told.
func (c *Conn) Pending() bool { return c.source.pending() }

// A portablePoller works on any connection, such as a simulated one. It reads ahead on a goroutine for each.
type portablePoller struct {
	bell   chan struct{}
	closed atomic.Bool

	mu    sync.Mutex
	ready []func()
}

func newPortablePoller() Poller { return &portablePoller{bell: make(chan struct{}, 1)} }

func (p *portablePoller) Poll() bool {
	p.mu.Lock()
	ready := p.ready
	p.ready = nil
	select {
	case <-p.bell:
	default:
	}
	p.mu.Unlock()
	for _, f := range ready {
		f()
	}
	return len(ready) > 0
}

func (p *portablePoller) Wait() bool {
	if !p.closed.Load() {
		<-p.bell
	}
	return !p.closed.Load()
}

func (p *portablePoller) Close() {
	p.closed.Store(true)
	sleep.Wake(p.bell)
}

func (p *portablePoller) Add(c *Conn, ready func()) error {
	r := &readAhead{Conn: c.Conn, room: make(chan struct{}, 1)}
	c.mu.Lock()
	c.source, c.out = r, r
	c.mu.Unlock()
	go func() {
		for chunk := make([]byte, 16<<10); ; {
			n, err := r.Conn.Read(chunk)
			full := r.put(chunk[:n], err)
			p.mu.Lock()
			p.ready = append(p.ready, ready)
			sleep.Wake(p.bell)
			p.mu.Unlock()
			if err != nil {
				return
			}
			if full {
				<-r.room
			}
		}
	}()
	return nil
}

// A readAhead stands in for the kernel's buffer of a connection.
type readAhead struct {
	net.Conn
	room chan struct{} // rung when unread has been emptied, or the connection closed

	mu     sync.Mutex
	unread bytes.Buffer
	err    error // follows unread
}

func (r *readAhead) put(b []byte, err error) (full bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unread.Write(b)
	r.err = err
	return r.unread.Len() >= 1<<20
}

func (r *readAhead) Read(b []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.unread.Len() == 0 {
		return 0, cmp.Or(r.err, ErrWouldBlock)
	}
	n, _ := r.unread.Read(b)
	if r.unread.Len() == 0 {
		r.unread = bytes.Buffer{}
		sleep.Wake(r.room)
	}
	return n, nil
}

func (r *readAhead) pending() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.unread.Len() > 0 || r.err != nil
}

func (r *readAhead) Close() error {
	defer sleep.Wake(r.room)
	return r.Conn.Close()
}
