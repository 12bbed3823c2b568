package node

import (
	"context"
	"crypto/tls"
	"net"
	"strings"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/tapseal/tapseal/audit"
)

// A handshake is how gRPC makes its connections: mutual TLS, after which a server puts the caller under its ration.
type handshake struct {
	credentials.TransportCredentials
	self   *Self
	server *Server // nil at the end that dials
}

func (h handshake) Clone() credentials.TransportCredentials { return h }

func (h handshake) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secure, auth, err := h.TransportCredentials.ClientHandshake(ctx, authority, raw)
	if err != nil {
		return nil, nil, err
	}
	conn, _, err := h.self.remember(secure, auth.(credentials.TLSInfo).State)
	return conn, auth, err
}

// ServerHandshake keeps a connection that asks for a pipe or for gossip from gRPC, and returns when its call has ended.
func (h handshake) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under := &socket{Conn: raw}
	unwatch := context.AfterFunc(h.server.running, func() { raw.Close() }) // Stop waits for every handshake, a stranger's too
	secure, auth, err := h.TransportCredentials.ServerHandshake(under)
	if unwatch(); err != nil {
		return nil, nil, err
	}
	info := callerInfo{TLSInfo: auth.(credentials.TLSInfo)}
	if info.State.NegotiatedProtocol == gossipProtocol {
		h.server.serveGossip(secure, info.State)
		return nil, nil, credentials.ErrConnDispatched
	}
	conn, caller, err := h.self.remember(secure, info.State)
	if err != nil {
		return nil, nil, err
	}
	info.conn = h.self.connect(conn, caller)
	if method, ok := strings.CutPrefix(info.State.NegotiatedProtocol, pipeProtocol); ok {
		h.server.servePipe(conn, under, info, method)
		return nil, nil, credentials.ErrConnDispatched
	}
	if info.conn != nil {
		conn = info.conn
	}
	return conn, info, nil
}

// A callerInfo is what a server knows of a connection.
type callerInfo struct {
	credentials.TLSInfo
	conn *rationedConn // nil if the caller has no ration
}

func callerOf(ctx context.Context) callerInfo {
	p, _ := peer.FromContext(ctx)
	return p.AuthInfo.(callerInfo)
}

// remember lists a connection until it is closed, so that SetAccord can cut it: a stream's
// caller is checked only when it opens, and may stay for days. It also says who the peer is.
func (s *Self) remember(secure net.Conn, state tls.ConnectionState) (net.Conn, audit.Node, error) {
	conn := &peerConn{secure, s, state}
	s.peers.Store(conn, nil)
	n, err := s.Peer(state)
	if err != nil { // retired during the handshake
		conn.Close()
		return nil, n, err
	}
	return conn, n, nil
}

type peerConn struct {
	net.Conn
	self  *Self
	state tls.ConnectionState
}

func (c *peerConn) Close() error {
	c.self.peers.Delete(c)
	return c.Conn.Close()
}
