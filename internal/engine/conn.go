package engine

import (
	"context"
	"errors"
	"net"
	"syscall"

	"github.com/tapseal/tapseal/core/rpc"
)

// This file makes the connections to a server. Each request has its own: see [NewServer].

// dial returns a connection for one request.
//
// Whoever closes a TCP connection first holds its port for a minute, and Linux has 28,232 for each address that it talks to. A router
// is one address, so 470 requests a second would use them all. A reset holds none. Nothing is lost by it, since we close only once
// we have the whole answer, or want no more of it.
func dial(ctx context.Context, network rpc.Network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	conn, err := network.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	if tcp, ok := conn.(*net.TCPConn); ok {
		tcp.SetLinger(0) // It fails only for a connection that has ended already.
	}
	return requestConn{conn}, nil
}

// A requestConn lets the server's response decide how a request ends. A server may refuse one by its headers, say for a wrong key,
// and hang up while a long body is on its way. The HTTP client would report that it failed to write, and drop the refusal.
type requestConn struct{ net.Conn }

// Write discards what the server no longer takes. The next read gets its response, or shows that there is none.
func (c requestConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	if errors.Is(err, syscall.EPIPE) || errors.Is(err, syscall.ECONNRESET) {
		return len(p), nil
	}
	return n, err
}

// lacksPorts reports whether err says that this machine has no port left for a server. That says nothing about the server.
func lacksPorts(err error) bool { return errors.Is(err, syscall.EADDRNOTAVAIL) }
