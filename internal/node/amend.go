package node

import (
	"context"
	"fmt"
	"net"
	"strings"
	"time"

	"google.golang.org/grpc/credentials"

	"github.com/tapseal/tapseal/audit"
)

// SetAccord replaces the accord with an amended one. New calls from keys that it
// retires are refused at once, and their open connections are soon cut.
func (s *Self) SetAccord(a *audit.Accord) {
	was := s.Node()
	if is, _ := a.Node(s.Name); is.Key != was.Key || is.Addr != was.Addr || is.Public != was.Public {
		s.replace(fmt.Errorf("an amendment changed the key or address of %s; start it again as the accord now says", s.Name))
	}
	s.accord.Store(a) // only now, so that whoever sees it also sees the standing lost
	time.AfterFunc(lastWords, func() {
		for conn := range s.peers.Range {
			if _, err := s.Peer(conn.(*peerConn).info.State); err != nil {
				conn.(*peerConn).Close()
			}
		}
	})
}

// lastWords lets an office that has just retired its own key hear that it did.
const lastWords = time.Second

// Standing returns a context that ends, with the reason as its cause, once an amendment
// gives the node another key or address. Only a new process can take those up, and
// what this one signs from then on may not verify.
func (s *Self) Standing() context.Context { return s.standing }

// peerCredentials are mutual TLS that remembers its connections, for SetAccord.
// A stream's caller is checked only when it opens, and may stay for days.
type peerCredentials struct {
	credentials.TransportCredentials
	self   *Self
	server *Server // nil at the end that dials
}

func (c peerCredentials) Clone() credentials.TransportCredentials { return c }

func (c peerCredentials) ClientHandshake(ctx context.Context, authority string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c.self.remember(c.TransportCredentials.ClientHandshake(ctx, authority, raw))
}

// ServerHandshake keeps a connection that asks for a pipe from gRPC, and returns when its call has ended.
func (c peerCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	under := &socket{Conn: raw}
	conn, info, err := c.self.remember(c.TransportCredentials.ServerHandshake(under))
	if peer, ok := conn.(*peerConn); ok {
		if method, ok := strings.CutPrefix(peer.info.State.NegotiatedProtocol, pipeProtocol); ok {
			c.server.servePipe(peer, under, method)
			return nil, nil, credentials.ErrConnDispatched
		}
	}
	return conn, info, err
}

func (s *Self) remember(conn net.Conn, info credentials.AuthInfo, err error) (net.Conn, credentials.AuthInfo, error) {
	if err != nil {
		return nil, nil, err
	}
	peer := &peerConn{conn, s, info.(credentials.TLSInfo)}
	s.peers.Store(peer, nil)
	if _, err := s.Peer(peer.info.State); err != nil { // retired during the handshake
		peer.Close()
		return nil, nil, err
	}
	return peer, info, nil
}

type peerConn struct {
	net.Conn
	self *Self
	info credentials.TLSInfo
}

func (c *peerConn) Close() error {
	c.self.peers.Delete(c)
	return c.Conn.Close()
}
