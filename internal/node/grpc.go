package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/url"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/tapseal/tapseal/audit"
)

const (
	// MaxMessage bounds every message between nodes. The largest opening fits in it.
	MaxMessage = 64 << 20

	// Fixed windows spare the pings that gRPC would send to size them.
	streamWindow = 8 << 20
	connWindow   = 32 << 20
	ioBuffer     = 256 << 10

	pingAfter   = 10 * time.Second // the least that gRPC allows
	pingTimeout = 5 * time.Second

	connectTimeout = 3 * time.Second

	// These hold for every connection, whatever its caller's ration.
	maxStreams       = 1024
	maxHeaders       = 8 << 10
	handshakeTimeout = 15 * time.Second
)

var redial = backoff.Config{BaseDelay: 25 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond}

// Dial returns the shared connection to the named node. It connects in the
// background, and again whenever it breaks.
func (s *Self) Dial(name string) *grpc.ClientConn {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conns[name] == nil {
		s.conns[name] = s.DialNew(name)
	}
	return s.conns[name]
}

// DialNew is like Dial, but the connection is the caller's own, to keep
// bulk traffic apart from urgent traffic. The caller closes it.
func (s *Self) DialNew(name string) *grpc.ClientConn {
	conn, err := grpc.NewClient("passthrough:///"+name,
		grpc.WithContextDialer(s.dialTCP),
		grpc.WithTransportCredentials(peerCredentials{credentials.NewTLS(s.TLS(name)), s, nil}),
		grpc.WithConnectParams(grpc.ConnectParams{Backoff: redial, MinConnectTimeout: connectTimeout}),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: pingAfter, Timeout: pingTimeout, PermitWithoutStream: true}),
		grpc.WithStaticStreamWindowSize(streamWindow), grpc.WithStaticConnWindowSize(connWindow),
		grpc.WithReadBufferSize(ioBuffer), grpc.WithWriteBufferSize(ioBuffer),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessage)),
		grpc.WithDisableRetry(), grpc.WithIdleTimeout(0),
	)
	if err != nil {
		panic(err) // only bad options fail here
	}
	conn.Connect()
	return conn
}

// dialTCP looks the address up at each attempt, since an amendment may move a node.
func (s *Self) dialTCP(ctx context.Context, name string) (net.Conn, error) {
	n, ok := s.Accord().Node(name)
	if !ok {
		return nil, fmt.Errorf("the accord has no node named %q", name)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", n.Addr)
}

// Access names, for each full method name, the roles that may call it.
type Access map[string][]audit.Role

type callerKey struct{}

// Caller returns the node that made the call being served.
func Caller(ctx context.Context) audit.Node {
	n, _ := ctx.Value(callerKey{}).(audit.Node)
	return n
}

// A Server serves gRPC, and on the same port each two-way stream as a [Pipe].
type Server struct {
	*grpc.Server
	self   *Self
	tables []Access
	pipes  map[string]func(*Pipe) error // by full method name

	running context.Context
	stop    context.CancelFunc
}

// Server returns a server that admits only the calls that one of the tables allows.
func (s *Self) Server(tables ...Access) *Server {
	srv := &Server{self: s, tables: append(slices.Clip(tables), readinessAccess), pipes: map[string]func(*Pipe) error{}}
	srv.running, srv.stop = context.WithCancel(context.Background())
	config := s.TLS("")
	for _, table := range tables {
		for method := range table {
			config.NextProtos = append(config.NextProtos, pipeProtocol+method)
		}
	}
	srv.Server = grpc.NewServer(
		grpc.Creds(rationedCredentials{peerCredentials{credentials.NewTLS(config), s, srv}, s}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(connWindow),
		grpc.ReadBufferSize(ioBuffer), grpc.WriteBufferSize(ioBuffer),
		grpc.MaxRecvMsgSize(MaxMessage),
		grpc.WaitForHandlers(true), // so that nothing writes to the node's folder once Serve has returned
		grpc.ForceServerCodecV2(wary),
		grpc.InTapHandle(func(ctx context.Context, call *tap.Info) (context.Context, error) { // unlike an interceptor, before a message is read
			ctx, err := srv.admit(ctx, callerOf(ctx).State, call.FullMethodName)
			return ctx, charge(ctx, err)
		}),
		grpc.UnaryInterceptor(chargeReply), grpc.StreamInterceptor(chargeStream),
		grpc.MaxConcurrentStreams(maxStreams), grpc.MaxHeaderListSize(maxHeaders), grpc.ConnectionTimeout(handshakeTimeout),
	)
	grpc_health_v1.RegisterHealthServer(srv, readiness{self: s})
	return srv
}

func (srv *Server) admit(ctx context.Context, state tls.ConnectionState, method string) (context.Context, error) {
	n, err := srv.self.Peer(state)
	if err != nil {
		return ctx, status.Error(codes.Unauthenticated, err.Error())
	}
	if !slices.ContainsFunc(srv.tables, func(t Access) bool { return slices.Contains(t[method], n.Role) }) {
		return ctx, status.Errorf(codes.PermissionDenied, "the role %s may not call %s", n.Role, method)
	}
	return context.WithValue(ctx, callerKey{}, n), nil
}

// RegisterService implements grpc.ServiceRegistrar.
func (srv *Server) RegisterService(service *grpc.ServiceDesc, impl any) {
	srv.Server.RegisterService(service, impl)
	for _, s := range service.Streams {
		if s.ClientStreams && s.ServerStreams {
			srv.pipes["/"+service.ServiceName+"/"+s.StreamName] = func(p *Pipe) error { return s.Handler(impl, p) }
		}
	}
}

// servePipe runs a call until it ends.
func (srv *Server) servePipe(conn *peerConn, under *socket, method string) {
	_ = conn.SetDeadline(time.Time{}) // the handshake's
	ctx, err := srv.admit(srv.running, conn.info.State, method)
	if caller := Caller(ctx); err == nil {
		// A pipe counts as a connection, and holds one message at a time. Its bytes are not metered.
		if counted := srv.self.connect(conn, caller); counted != nil {
			defer counted.leave()
			if caller.Role != audit.Tap {
				err = status.Error(codes.PermissionDenied, "of the callers with a ration, only taps may use a pipe")
			}
		}
	}
	p := newPipe(ctx, conn, under)
	if handle := srv.pipes[method]; err == nil && handle != nil {
		err = handle(p)
	}
	p.end(err)
}

// Stop ends every call, and waits for their handlers.
func (srv *Server) Stop() {
	srv.stop()
	srv.Server.Stop()
}

// Serve runs srv on the node's address until ctx ends.
func (s *Self) Serve(ctx context.Context, srv *Server) error {
	l, err := Listen(cmp.Or(s.Bind, s.Node().Addr))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, srv.Stop)()
	if err := srv.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

// Listen listens on the port of an address from the accord. A loopback address is taken as it is;
// any other may be a name or a translated address, so it means every interface.
func Listen(addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if host != "localhost" && !net.ParseIP(host).IsLoopback() {
		host = ""
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}

// ListenPublic listens at the URL that the accord gives a tap's clients, or the console's readers.
func (s *Self) ListenPublic() (net.Listener, error) {
	u, err := url.Parse(s.Node().Public)
	if err != nil {
		return nil, err
	}
	return Listen(net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), u.Scheme)))
}
