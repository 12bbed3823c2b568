package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/tapseal/tapseal/core/wire"
)

// handshake implements gRPC's transport credentials. It does mutual TLS, and on the server's side it
// then puts the connection under its caller's quota.
type handshake struct {
	credentials.TransportCredentials
	endpoint *Endpoint
	server   *Server // nil at the end that dials
}

func (h handshake) Clone() credentials.TransportCredentials { return h }

func (h handshake) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secure, auth, err := h.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	conn, _, err := h.endpoint.track(secure, auth.(credentials.TLSInfo).State, true)
	if err != nil {
		return nil, nil, err
	}
	return watch(conn), auth, nil
}

// ServerHandshake passes an ordinary connection on to gRPC. But a caller can name another protocol in the
// TLS handshake (ALPN): a framed stream (stream.go), or the exchange of amendments (gossip.go).
// ServerHandshake serves those itself, and returns only when the call has ended.
func (h handshake) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under := newSocket(raw)
	// Server.Stop waits for every handshake. Close the connection when the server stops, so that a stranger
	// who stalls a handshake cannot delay that.
	unwatch := context.AfterFunc(h.server.running, func() { under.Close() })
	secure, auth, err := h.TransportCredentials.ServerHandshake(under)
	unwatch()
	if err != nil {
		return nil, nil, err
	}
	info := callerInfo{TLSInfo: auth.(credentials.TLSInfo)}
	if info.State.NegotiatedProtocol == gossipProtocol {
		h.server.serveGossip(secure, info.State)
		return nil, nil, credentials.ErrConnDispatched
	}
	conn, caller, err := h.endpoint.track(secure, info.State, false)
	if err != nil {
		return nil, nil, err
	}
	info.conn = h.endpoint.meter(conn, caller)
	if method, ok := strings.CutPrefix(info.State.NegotiatedProtocol, streamProtocol); ok {
		h.server.serveStream(conn, under, info, method)
		return nil, nil, credentials.ErrConnDispatched
	}
	if info.conn != nil {
		conn = info.conn
	}
	return watch(conn), info, nil
}

// A callerInfo is what a server knows of a connection.
type callerInfo struct {
	credentials.TLSInfo
	conn *meteredConn // nil if the caller has no quota
}

func callerOf(ctx context.Context) callerInfo {
	p, _ := peer.FromContext(ctx)
	return p.AuthInfo.(callerInfo)
}

// track adds a connection to e.peers until it is closed, so that CloseRetired can find it. It returns the
// wrapped connection and its peer.
func (e *Endpoint) track(secure net.Conn, state tls.ConnectionState, dialled bool) (net.Conn, wire.Node, error) {
	conn := &peerConn{secure, e, state}
	e.peers.Store(conn, nil)
	n, err := e.Peer(state) // an amendment may have retired the peer's key during the handshake
	if err == nil {
		err = e.checkVersion(n, state)
	}
	if err == nil && dialled { // A caller may still ask whether it should exit.
		err = e.config.CheckKey(n)
	}
	if err != nil {
		conn.Close()
		return nil, n, err
	}
	return conn, n, nil
}

// A peerConn is a connection that removes itself from its endpoint's list when it is closed.
type peerConn struct {
	net.Conn
	endpoint *Endpoint
	state    tls.ConnectionState
}

func (c *peerConn) Close() error {
	c.endpoint.peers.Delete(c)
	return c.Conn.Close()
}
