package load

import (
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

	"github.com/tapseal/tapseal/audit"
)

// portsPerSource keeps each source address to half of Linux's 28,232
// ephemeral ports, past which finding a free one takes milliseconds.
const portsPerSource = 14_000

// A pool is the clients of one link. It grows to its limit as requests overlap.
// Past the limit arrivals wait, and their wait counts as latency.
type pool struct {
	*generator
	url     *url.URL
	address string
	tap     string // whose receipts the link must give, if the accord says
	limit   int
	dials   atomic.Uint32

	mu      sync.Mutex
	size    int
	idle    []*client // the latest is used first, while its memory is warm
	backlog []arrival
	closed  bool
}

// defaultConnections is what the limit on open files allows, within reason.
func defaultConnections() int {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return 512
	}
	return max(int(min(files.Cur, 1<<17))-128, 64)
}

// newPools shares the connections out beforehand, so that trouble on one link,
// or with unruly clients, cannot starve the others inside the generator.
func (g *generator) newPools() (orderly, unruly []*pool, err error) {
	for i, weight := range linkWeights(len(g.Links)) {
		u, err := url.Parse(g.Links[i])
		if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "" {
			return nil, nil, fmt.Errorf("the link %q is not an http or https URL", g.Links[i])
		}
		port := u.Port()
		if port == "" {
			port = u.Scheme
		}
		newPool := func(share float64) *pool {
			return &pool{
				generator: g, url: u, address: net.JoinHostPort(u.Hostname(), port), tap: g.tapAt(g.Links[i]),
				limit: max(1, int(share*weight*float64(g.Connections))),
			}
		}
		orderly, unruly = append(orderly, newPool(1-g.Unruly)), append(unruly, newPool(g.Unruly))
	}
	return orderly, unruly, nil
}

func (g *generator) tapAt(link string) string {
	if g.Accord != nil {
		for _, n := range g.Accord.Nodes {
			if n.Role == audit.Tap && n.Public == link {
				return n.Name
			}
		}
	}
	return ""
}

func (p *pool) submit(a arrival) {
	p.pending.Add(1)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch last := len(p.idle) - 1; {
	case last >= 0:
		p.idle[last].work <- a
		p.idle = p.idle[:last]
	case p.size < p.limit:
		p.size++
		c := &client{pool: p, work: make(chan arrival, 1)}
		c.work <- a
		p.clients.Go(c.run)
	case a.group == Unruly: // a queue of them would hold up the end of the run
		p.finish(&a, &sample{outcome: failed, reason: errLate.Error()})
	default:
		p.backlog = append(p.backlog, a)
	}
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

// dial returns a connection, and the TCP connection under it.
func (p *pool) dial() (net.Conn, *net.TCPConn, error) {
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
		return nil, nil, err
	}
	tcp := conn.(*net.TCPConn)
	_ = tcp.SetLinger(0) // so that closed connections hold no ports
	if p.url.Scheme == "https" {
		config := new(tls.Config)
		if p.TLS != nil {
			config = p.TLS.Clone()
		}
		config.ServerName = p.url.Hostname()
		conn = tls.Client(conn, config)
	}
	return conn, tcp, conn.SetDeadline(time.Now().Add(p.Timeout))
}

// source picks the next source address, when one loopback address has too few ports.
func (p *pool) source() netip.Addr {
	to, err := netip.ParseAddr(p.url.Hostname())
	if p.limit <= portsPerSource || err != nil || !to.Is4() || !to.IsLoopback() || runtime.GOOS != "linux" {
		return netip.Addr{}
	}
	sources := uint32(min(p.limit/portsPerSource+1, 254))
	return netip.AddrFrom4([4]byte{127, 0, 0, byte(1 + p.dials.Add(1)%sources)})
}
