package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/receipt/bodies"
)

// portsPerSource keeps each source address to half of Linux's 28,232
// ephemeral ports, past which finding a free one takes milliseconds.
const portsPerSource = 14_000

// maxJoining limits how many connections a pool dials at once. A new connection costs both ends more than a
// request does. So if every arrival during a short stall got its own, the stall would turn into a lasting
// overload.
const maxJoining = 16

// A pool holds the clients of one link, each of which has one connection or a share of one. It grows as requests overlap, up to
// its limit. Beyond the limit, arrivals (scheduled requests) wait in the backlog, and their wait counts as
// latency.
type pool struct {
	*generator
	verifier *bodies.Verifier // nil for a bare server

	url     *url.URL
	address string
	tap     string // the tap that must sign the link's receipts, or empty if it is not known
	limit   int
	dials   atomic.Uint32

	lateDials atomic.Int64 // those after the warm-up

	multiplexed bool // its clients speak HTTP/2

	// Each pool counts for itself. With one lock for all, a thread that lost its core while counting would stop them all.
	counting   sync.Mutex // guards these three
	result     *Result
	totals     Counts
	handshakes Latency

	mu      sync.Mutex // guards the rest
	size    int
	joining int       // how many of the size clients are still connecting
	idle    []*client // a stack, so that the next client used has its memory in the cache
	backlog []arrival
	closed  bool
	newest  *mux // the connection that the next client joins, if they speak HTTP/2
}

// defaultConnections is what the limit on open files allows, within reason.
func defaultConnections() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return 512
	}
	return max(int(min(files.Cur, 1<<17))-128, 64)
}

// newPools returns two pools for each link: one for orderly clients, and one for unruly ones, which misbehave
// on purpose (see unruly.go). It divides the connections among the pools in advance, so that trouble in one
// pool cannot starve the others inside the generator.
func (g *generator) newPools() (orderly, unruly []*pool, err error) {
	for i, weight := range linkWeights(len(g.Links)) {
		u, err := url.Parse(g.Links[i])
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, nil, fmt.Errorf("the link %q is not an http or https URL", g.Links[i])
		}
		newPool := func(share float64) *pool {
			tap, verifier := g.tapAt(g.Links[i])
			return &pool{
				generator: g, url: u, address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)), tap: tap,
				verifier: verifier,
				limit:    max(1, int(share*weight*float64(g.Connections))), result: newResult(time.Time{}),
			}
		}
		orderly, unruly = append(orderly, newPool(1-g.Unruly)), append(unruly, newPool(g.Unruly))
		if g.Streams > 0 {
			orderly[i].multiplexed = true
			orderly[i].limit *= g.Streams
		}
	}
	return orderly, unruly, nil
}

// tapAt returns the name of the tap that an accord lists at a URL, or "" if there is none. It also returns a verifier
// of the link's receipts, or nil for a bare server.
func (g *generator) tapAt(link string) (string, *bodies.Verifier) {
	if g.Accord == nil {
		return "", nil
	}
	for _, a := range append([]*wire.Accord{g.Accord}, g.Others...) {
		for _, n := range a.Directory().StayingNodes() {
			if n.Role == wire.Tap && n.Public == link {
				return n.Name, bodies.NewVerifier(a)
			}
		}
	}
	return "", bodies.NewVerifier(g.Accord)
}

// open connects clients ahead of the run, enough for the given number of overlapping requests.
// Clients that cannot connect try again when they have something to send.
func (p *pool) open(n int) {
	for range min(n, p.limit) {
		c := p.newClient()
		if c.attach() != nil {
			return
		}
		p.size++
		p.idle = append(p.idle, c)
		p.clients.Go(c.run)
	}
}

func (p *pool) newClient() *client { return &client{pool: p, work: make(chan arrival, 1)} }

// submit gives an arrival to an idle client, or queues it. It never blocks.
func (p *pool) submit(a arrival) {
	p.pending.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch last := len(p.idle) - 1; {
	case last >= 0:
		p.idle[last].work <- a
		p.idle = p.idle[:last]
	case a.group == Unruly && p.size == p.limit: // do not queue it: unruly requests are slow, and would hold up the end of the run
		p.finish(&a, &sample{outcome: failed, reason: errLate.Error()})
	default:
		p.backlog = append(p.backlog, a)
		p.grow()
	}
}

// grow adds a client for the backlog, if there is room. The caller holds p.mu.
func (p *pool) grow() {
	if p.joining >= min(len(p.backlog), maxJoining) || p.size == p.limit {
		return
	}
	p.size++
	p.joining++
	p.clients.Go(func() {
		c := p.newClient()
		_ = c.attach() // if this fails, its first request tries again and reports why
		p.free(c)
		p.mu.Lock()
		p.joining--
		p.grow()
		p.mu.Unlock()
		c.run()
	})
}

// free gives a client its next arrival, or keeps it until there is one.
func (p *pool) free(c *client) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case len(p.backlog) > 0:
		c.work <- p.backlog[0]
		p.backlog = p.backlog[1:]
	case p.closed:
		close(c.work)
	default:
		p.idle = append(p.idle, c)
	}
}

func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, c := range p.idle {
		close(c.work)
	}
	p.idle, p.closed = nil, true
}

// dialTCP returns a TCP connection to the link.
func (p *pool) dialTCP() (net.Conn, error) {
	if p.Dial != nil {
		ctx, cancel := context.WithTimeout(p.ctx, p.Timeout)
		defer cancel()
		return p.Dial(ctx, p.address)
	}
	dialer := net.Dialer{Timeout: p.Timeout, KeepAlive: -1}
	if source := p.source(); source.IsValid() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(source, 0))
		dialer.Control = func(_, _ string, c syscall.RawConn) error {
			const bindAddressNoPort = 24 // choose the port when connecting, not by searching at bind
			return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_IP, bindAddressNoPort, 1) })
		}
	}
	conn, err := dialer.DialContext(p.ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	_ = conn.(*net.TCPConn).SetLinger(0) // so that closed connections hold no ports
	return conn, nil
}

// dial returns a connection, and the TCP connection under it.
func (p *pool) dial() (outer, tcp net.Conn, err error) {
	if p.measuring.Load() {
		p.lateDials.Add(1)
		defer p.noteHandshake(time.Now())
	}
	tcp, err = p.dialTCP()
	if err != nil {
		return nil, nil, err
	}
	_ = tcp.SetDeadline(time.Now().Add(p.Timeout))
	if p.url.Scheme == "http" {
		return tcp, tcp, nil
	}
	config := new(tls.Config)
	if p.TLS != nil {
		config = p.TLS.Clone()
	}
	config.ServerName, config.NextProtos = p.url.Hostname(), []string{"http/1.1"}
	if p.multiplexed {
		config.NextProtos = []string{"h2"}
	}
	secure := tls.Client(tcp, config)
	if err := secure.HandshakeContext(p.ctx); err != nil {
		tcp.Close()
		return nil, nil, err
	}
	return secure, tcp, nil
}

func (p *pool) noteHandshake(began time.Time) {
	took := time.Since(began)
	p.counting.Lock()
	defer p.counting.Unlock()
	p.handshakes.record(took)
}

// source picks the source address for the next connection. If the link is on loopback and the pool needs more
// ports than one address has, it cycles through 127.0.0.1, 127.0.0.2 and so on. Otherwise it returns the zero
// Addr, which leaves the choice to the kernel.
func (p *pool) source() netip.Addr {
	if p.From.IsValid() {
		return p.From
	}
	conns := p.limit
	if p.multiplexed {
		conns /= p.Streams
	}
	to, err := netip.ParseAddr(p.url.Hostname())
	if conns <= portsPerSource || err != nil || !to.Is4() || !to.IsLoopback() || runtime.GOOS != "linux" {
		return netip.Addr{}
	}
	sources := uint32(min(conns/portsPerSource+1, 254))
	return netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + p.dials.Add(1)%sources)})
}
