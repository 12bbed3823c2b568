package api

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
)

// A demuxListener divides connections between the short path, which is this package's own minimal
// HTTP/1.1 server (conn.go), and net/http. It is the listener that net/http accepts from. It starts every
// TCP connection on the short path. Of those, its Accept returns only the ones that go on to
// send a request in HTTP/1 which the short path does not handle.
type demuxListener struct {
	net.Listener
	ctx     context.Context
	server  *server
	running *sync.WaitGroup
	general chan net.Conn // connections for net/http to serve
	failed  chan error    // errors from the underlying listener
}

// newDemuxListener accepts connections from l until ctx ends. It adds its goroutines to running.
func (s *server) newDemuxListener(ctx context.Context, l net.Listener, running *sync.WaitGroup) *demuxListener {
	d := &demuxListener{Listener: l, ctx: ctx, server: s, running: running, general: make(chan net.Conn), failed: make(chan error)}
	running.Go(func() {
		for ctx.Err() == nil {
			conn, err := l.Accept()
			if err == nil {
				s.turns.wait(connectingStep)
				running.Go(func() { d.route(conn) })
				continue
			}
			select {
			case d.failed <- err: // net/http decides whether to retry or give up
			case <-ctx.Done():
			}
		}
	})
	return d
}

// route serves a connection on the short path for as long as it can, and then hands it to net/http.
func (d *demuxListener) route(accepted net.Conn) {
	tcp, ok := accepted.(*net.TCPConn)
	if !ok { // the short path makes its own system calls
		if d.server.TLS != nil {
			config := d.server.TLS.Clone()
			config.NextProtos = nil // so does HTTP/2
			accepted = tls.Server(accepted, config)
		}
		d.handOver(accepted)
		return
	}
	socket, err := newSocket(tcp, d.server)
	if err != nil {
		accepted.Close()
		return
	}
	c, general := d.server.newConn(d.ctx, socket)
	if c == nil {
		d.handOver(general)
		return
	}
	// A TLS handshake has left this goroutine with a large stack, so a new one takes over.
	d.running.Go(func() {
		if general := c.run(d.ctx); general != nil {
			d.handOver(general)
		}
	})
}

func (d *demuxListener) handOver(conn net.Conn) {
	d.server.handedOver.Add(1)
	select {
	case d.general <- conn:
	case <-d.ctx.Done():
		conn.Close()
	}
}

// Accept returns the next connection that has left the short path.
func (d *demuxListener) Accept() (net.Conn, error) {
	select {
	case conn := <-d.general:
		return conn, nil
	case err := <-d.failed:
		return nil, err
	case <-d.ctx.Done():
		return nil, net.ErrClosed
	}
}

// A generalConn is a connection that has left the short path for net/http.
type generalConn struct {
	halfCloser
	server  *server
	unread  []byte // what the short path had already read
	lengths lengthCheck

	// handled says that a handler has the current request. Until then, whatever is written is one of net/http's own refusals.
	handled atomic.Bool
}

// halfCloser is the part of a TCP or TLS connection that net/http needs. It hides methods such as WriteTo, which
// would read from the socket directly and skip a generalConn's unread bytes.
type halfCloser interface {
	net.Conn
	CloseWrite() error
}

func (s *server) newGeneralConn(conn halfCloser, unread []byte) *generalConn {
	return &generalConn{halfCloser: conn, server: s, unread: unread}
}

// Read fails within the head of a request that has two lengths. net/http then refuses it, and closes the connection.
func (c *generalConn) Read(b []byte) (n int, err error) {
	if c.lengths.err() != nil {
		return 0, c.lengths.err()
	}
	if c.unread == nil {
		n, err = c.halfCloser.Read(b)
	} else {
		n = copy(b, c.unread)
		c.unread = c.unread[n:]
	}
	if len(c.unread) == 0 {
		c.unread = nil
	}
	return c.lengths.scan(b[:n]), err
}

func (c *generalConn) Write(b []byte) (int, error) {
	if !c.handled.Load() {
		c.server.awaitTick()
	}
	return c.halfCloser.Write(b)
}

// connKey is the key under which a request's context has its connection.
type connKey struct{}

// setHandled sets [generalConn.handled], if conn is one.
func setHandled(conn any, handled bool) {
	if c, ok := conn.(*generalConn); ok {
		c.handled.Store(handled)
	}
}
