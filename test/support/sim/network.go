package sim

import (
	"cmp"
	"context"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"
)

// latency is how long bytes take to arrive. Without one, no fault could fall between a message and its reply.
// Arrivals are rounded up to a multiple of it, so that the clock has fewer instants to stop at.
const latency = 250 * time.Microsecond

// A Network is TCP in memory. Bytes that cannot pass are held, and arrive once they can, as they do when TCP resends
// them. A write never blocks.
type Network struct {
	mu        sync.Mutex // guards the network, its listeners and connections, and the state of machines and processes
	listeners map[string]*listener
	owners    map[string]*Machine // the last machine that listened at each address
	conns     map[*conn]bool      // the open ones
	cuts      []*Cut
	redirects map[string]string // from an address to the one that now gets its new connections
	lastPort  int
	lastAddr  int // see FreeAddr
	machines  int
	perByte   time.Duration // see LimitRate
	changed   chan struct{} // closed and replaced when a fault begins or ends
}

// A Cut reports whether bytes are held on a route. It must not use the network.
type Cut func(Route) bool

// A Route is one direction of a connection.
type Route struct {
	From, To *Machine
	Addr     string   // to which the connection was made
	Caller   *Machine // From or To, whichever did not listen at Addr
}

// NewNetwork returns a network with no machines.
func NewNetwork() *Network {
	return &Network{
		listeners: map[string]*listener{}, owners: map[string]*Machine{}, conns: map[*conn]bool{},
		redirects: map[string]string{}, lastPort: 20000, changed: make(chan struct{}),
	}
}

// change begins or ends a fault, and wakes whatever may have been waiting for that.
func (n *Network) change(do func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	do()
	close(n.changed)
	n.changed = make(chan struct{})
	for c := range n.conns {
		c.wake.Broadcast()
	}
}

// AddCut holds some traffic until the result, or Heal, is called.
func (n *Network) AddCut(holds Cut) (heal func()) {
	n.change(func() { n.cuts = append(n.cuts, &holds) })
	return func() {
		n.change(func() { n.cuts = slices.DeleteFunc(n.cuts, func(c *Cut) bool { return c == &holds }) })
	}
}

// Heal undoes every cut.
func (n *Network) Heal() { n.change(func() { n.cuts = nil }) }

// Redirect sends new connections for one address to another, until the result is called.
func (n *Network) Redirect(from, to string) (undo func()) {
	n.change(func() { n.redirects[from] = to })
	return func() { n.change(func() { delete(n.redirects, from) }) }
}

// LimitRate makes each byte take some time to send, on every connection by itself. Without it, size costs nothing.
func (n *Network) LimitRate(perByte time.Duration) { n.change(func() { n.perByte = perByte }) }

// FreeAddr returns an address that nothing has had.
func (n *Network) FreeAddr() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lastAddr++
	return "127.0.0.2:" + strconv.Itoa(1024+n.lastAddr)
}

// Close closes every connection and listener, and undoes every cut.
func (n *Network) Close() {
	n.change(func() {
		for conn := range n.conns {
			conn.close()
		}
		for _, l := range n.listeners {
			l.close()
		}
		n.cuts, n.owners = nil, nil
	})
}

// await waits until ready returns true, or ctx ends. The caller holds mu.
func (n *Network) await(ctx context.Context, ready func() bool) error {
	for !ready() {
		changed := n.changed
		n.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		n.mu.Lock()
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

// passes reports whether bytes get from one machine to another. The caller holds mu.
func (n *Network) passes(from, to *Machine, addr string) bool {
	route := Route{From: from, To: to, Addr: addr, Caller: from}
	if len(n.cuts) > 0 && n.owners[addr] == from {
		route.Caller = to
	}
	return !from.off && !to.off && (from == to || !slices.ContainsFunc(n.cuts, func(c *Cut) bool { return (*c)(route) }))
}

// Dial implements rpc.Network. It hangs while the other machine is cut off or has no power.
func (p *Process) Dial(ctx context.Context, addr string) (net.Conn, error) {
	time.Sleep(2 * latency)
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	addr = cmp.Or(n.redirects[addr], addr)
	err := n.await(ctx, func() bool {
		far := n.owners[addr]
		return p.dead || !p.paused && (far == nil || n.passes(p.Machine, far, addr) && n.passes(far, p.Machine, addr))
	})
	l := n.listeners[addr]
	if err == nil && (l == nil || p.dead) {
		err = syscall.ECONNREFUSED
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: tcpAddr(addr), Err: err}
	}
	n.lastPort++
	near := &conn{process: p, dialled: addr, local: &net.TCPAddr{IP: p.ip, Port: n.lastPort % 65536}}
	far := &conn{process: l.process, dialled: addr, local: l.Addr()}
	near.peer, far.peer = far, near
	for _, c := range []*conn{near, far} {
		c.wake.L, n.conns[c] = &n.mu, true
	}
	l.waiting = append(l.waiting, far)
	l.wake.Broadcast()
	return near, nil
}

func tcpAddr(addr string) *net.TCPAddr {
	host, port, _ := net.SplitHostPort(addr)
	number, _ := strconv.Atoi(port)
	return &net.TCPAddr{IP: net.ParseIP(host), Port: number}
}

// Listen implements rpc.Network. Port 0 asks for a free one.
func (p *Process) Listen(addr string) (net.Listener, error) {
	n := p.net
	n.mu.Lock()
	defer n.mu.Unlock()
	if host, anyPort := strings.CutSuffix(addr, ":0"); anyPort {
		n.lastPort++
		addr = host + ":" + strconv.Itoa(n.lastPort)
	}
	if n.listeners[addr] != nil || p.dead {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: tcpAddr(addr), Err: syscall.EADDRINUSE}
	}
	l := &listener{process: p, addr: addr}
	l.wake.L, n.listeners[addr], n.owners[addr] = &n.mu, l, p.Machine
	return l, nil
}

type listener struct {
	process *Process
	addr    string
	waiting []*conn
	closed  bool
	wake    sync.Cond
}

func (l *listener) Accept() (net.Conn, error) {
	l.wake.L.Lock()
	defer l.wake.L.Unlock()
	for !l.closed && len(l.waiting) == 0 {
		l.wake.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.waiting[0]
	l.waiting = l.waiting[1:]
	return c, nil
}

func (l *listener) Addr() net.Addr { return tcpAddr(l.addr) }

func (l *listener) Close() error {
	l.wake.L.Lock()
	defer l.wake.L.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if l.closed {
		return
	}
	l.closed = true
	delete(l.process.net.listeners, l.addr)
	for _, c := range l.waiting {
		c.close()
	}
	l.wake.Broadcast()
}

// A conn is one end of a connection.
type conn struct {
	process *Process
	peer    *conn
	dialled string
	local   net.Addr

	incoming  []segment
	sent      time.Time // when the last byte that was written has left
	maxUnsent int       // see LimitUnsent
	closed    bool
	shut      bool // for writing
	dropped   bool // it was closed with some of the peer's bytes unread, or more came afterwards
	lost      bool // its machine lost power, so the peer was told nothing
	unheard   bool // it has written to a peer that was lost, whose machine will reset the connection when it is back

	deadline time.Time // for reads
	alarm    time.Time // when timer fires, or zero
	timer    *time.Timer
	wake     sync.Cond
}

// A segment is bytes on their way. With no data, it is the end of the stream.
type segment struct {
	data    []byte
	arrives time.Time
}

func (c *conn) Read(b []byte) (int, error) {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	for ; ; c.wake.Wait() {
		now := time.Now()
		switch {
		case c.closed:
			return 0, net.ErrClosed
		case !c.deadline.IsZero() && !now.Before(c.deadline):
			return 0, os.ErrDeadlineExceeded
		}
		c.wakeAt(c.deadline)
		if len(c.incoming) == 0 && !c.unheard || !c.hears() {
			continue
		}
		switch {
		case len(c.incoming) == 0:
			return 0, syscall.ECONNRESET
		case now.Before(c.incoming[0].arrives):
			c.wakeAt(c.incoming[0].arrives)
		case c.incoming[0].data == nil:
			return 0, io.EOF
		default:
			return c.take(b), nil
		}
	}
}

// hears reports whether the peer's bytes can reach this end.
func (c *conn) hears() bool {
	near, far := c.process, c.peer.process
	return !near.paused && !far.paused && near.net.passes(far.Machine, near.Machine, c.dialled)
}

// take moves bytes of the first segment to b.
func (c *conn) take(b []byte) int {
	first := &c.incoming[0]
	n := copy(b, first.data)
	first.data = first.data[n:]
	if len(first.data) == 0 {
		c.incoming = slices.Delete(c.incoming, 0, 1)
	}
	return n
}

// wakeAt wakes the reader no later than at a time, unless that is zero.
func (c *conn) wakeAt(at time.Time) {
	if at.IsZero() || c.closed || !c.alarm.IsZero() && !at.Before(c.alarm) {
		return
	}
	c.alarm = at
	if c.timer != nil {
		c.timer.Reset(time.Until(at))
		return
	}
	c.timer = time.AfterFunc(time.Until(at), func() {
		c.wake.L.Lock()
		defer c.wake.L.Unlock()
		c.alarm = time.Time{}
		c.wake.Broadcast()
	})
}

func (c *conn) Write(b []byte) (int, error) {
	time.Sleep(c.untilRoom())
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	if c.closed || c.shut {
		return 0, net.ErrClosed
	}
	if len(b) > 0 {
		c.send(b)
	}
	return len(b), nil
}

// TryWrite is a write that must not block, for which package nonblock would make a system call on a real connection.
func (c *conn) TryWrite(b []byte) int {
	if c.untilRoom() > 0 {
		return 0
	}
	n, _ := c.Write(b)
	return n
}

// Unacknowledged reports whether something that was written cannot reach the peer's machine.
func (c *conn) Unacknowledged() bool {
	near, far := c.process, c.peer.process
	near.net.mu.Lock()
	defer near.net.mu.Unlock()
	unread := len(c.peer.incoming) > 0 || c.peer.dropped
	return !c.closed && (c.unheard || unread && !near.net.passes(near.Machine, far.Machine, c.dialled))
}

// LimitUnsent makes writes wait while so many bytes have yet to leave, which they do only under [Network.LimitRate].
func (c *conn) LimitUnsent(bytes int) { c.process.net.change(func() { c.maxUnsent = bytes }) }

func (c *conn) untilRoom() time.Duration {
	n := c.process.net
	n.mu.Lock()
	defer n.mu.Unlock()
	if c.maxUnsent == 0 {
		return 0
	}
	return time.Until(c.sent) - time.Duration(c.maxUnsent)*n.perByte
}

// send sends bytes, or with nil the end of the stream.
func (c *conn) send(b []byte) {
	if now := time.Now(); c.sent.Before(now) {
		c.sent = now
	}
	c.sent = c.sent.Add(time.Duration(len(b)) * c.process.net.perByte)
	distance := time.Duration(c.process.distance.Load() + c.peer.process.distance.Load())
	to, arrives := c.peer, c.sent.Add(distance+2*latency-1).Truncate(latency)
	switch last := len(to.incoming) - 1; {
	case to.lost:
		c.unheard = true
		c.wakeAt(arrives)
	case to.closed:
		to.dropped = true
	case b != nil && last >= 0 && to.incoming[last].arrives.Equal(arrives):
		to.incoming[last].data = append(to.incoming[last].data, b...)
	default:
		to.incoming = append(to.incoming, segment{slices.Clone(b), arrives})
		to.wakeAt(arrives)
	}
}

func (c *conn) Close() error {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	c.close()
	return nil
}

// CloseWrite ends what this end sends, and lets it go on reading.
func (c *conn) CloseWrite() error {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	if !c.closed && !c.shut && !c.lost {
		c.send(nil)
	}
	c.shut = true
	return nil
}

func (c *conn) close() {
	if c.closed {
		return
	}
	if !c.lost {
		c.send(nil)
	}
	c.closed, c.dropped, c.incoming = true, len(c.incoming) > 0, nil
	delete(c.process.net.conns, c)
	if c.timer != nil {
		c.timer.Stop()
	}
	c.wake.Broadcast()
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.wake.L.Lock()
	defer c.wake.L.Unlock()
	c.deadline = t
	c.wake.Broadcast()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr              { return c.local }
func (c *conn) RemoteAddr() net.Addr             { return c.peer.local }
