package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/url"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/tapseal/tapseal/audit"
)

// Access names, for each full method name, the roles that may call it.
type Access map[string][]audit.Role

// A call's context holds who made it, and why it is refused if it is.
type (
	callerKey  struct{}
	refusalKey struct{}
)

// Caller returns the node that made the call being served.
func Caller(ctx context.Context) audit.Node {
	n, _ := ctx.Value(callerKey{}).(audit.Node)
	return n
}

// A Server serves gRPC, and on the same port each two-way stream as a [Pipe].
type Server struct {
	grpc   *grpc.Server // takes services only by way of RegisterService, which guards them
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
	admitGossip(config)
	srv.grpc = grpc.NewServer(
		grpc.Creds(handshake{credentials.NewTLS(config), s, srv}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: pingAfter, Timeout: pingTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(connWindow),
		grpc.ReadBufferSize(ioBuffer), grpc.WriteBufferSize(ioBuffer),
		grpc.MaxRecvMsgSize(MaxMessage),
		grpc.WaitForHandlers(true), // so that nothing writes to the node's folder once Serve has returned
		grpc.ForceServerCodecV2(wary),
		grpc.InTapHandle(srv.begin),
		grpc.MaxConcurrentStreams(maxStreams), grpc.MaxHeaderListSize(maxHeaders), grpc.ConnectionTimeout(handshakeTimeout),
	)
	grpc_health_v1.RegisterHealthServer(srv, readiness{self: s})
	return srv
}

// begin judges and charges a call as soon as its headers are read. It leaves the refusing to the handler:
// gRPC would keep a call that is refused here, and its connection, until a deadline that the caller chooses.
func (srv *Server) begin(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := srv.admit(ctx, callerOf(ctx).State, call.FullMethodName)
	if err = charge(ctx, err); err != nil {
		ctx = context.WithValue(ctx, refusalKey{}, err)
	}
	return ctx, nil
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

// RegisterService implements grpc.ServiceRegistrar. Each handler refuses a call
// before its message is read, which an interceptor cannot, and charges for its answers.
func (srv *Server) RegisterService(service *grpc.ServiceDesc, impl any) {
	guarded := *service
	guarded.Methods, guarded.Streams = slices.Clone(service.Methods), slices.Clone(service.Streams)
	for i, m := range service.Methods {
		guarded.Methods[i].Handler = func(impl any, ctx context.Context, read func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			if err, refused := ctx.Value(refusalKey{}).(error); refused {
				return nil, err
			}
			reply, err := m.Handler(impl, ctx, read, nil)
			if err != nil {
				return nil, err
			}
			return charged(ctx, reply)
		}
	}
	for i, s := range service.Streams {
		guarded.Streams[i].Handler = func(impl any, stream grpc.ServerStream) error {
			if err, refused := stream.Context().Value(refusalKey{}).(error); refused {
				return err
			}
			return s.Handler(impl, chargedStream{stream})
		}
		if s.ClientStreams && s.ServerStreams {
			srv.pipes["/"+service.ServiceName+"/"+s.StreamName] = func(p *Pipe) error { return s.Handler(impl, p) }
		}
	}
	srv.grpc.RegisterService(&guarded, impl)
}

// servePipe runs a call until it ends. Under a ration, a pipe counts as a
// connection, and holds one message at a time. Its bytes are not metered.
func (srv *Server) servePipe(conn net.Conn, under *socket, info callerInfo, method string) {
	if info.conn != nil {
		defer info.conn.leave()
	}
	_ = conn.SetDeadline(time.Time{}) // the handshake's
	ctx, err := srv.admit(srv.running, info.State, method)
	p := newPipe(ctx, conn, under)
	switch handle := srv.pipes[method]; {
	case err != nil:
		p.end(err)
	case info.conn != nil && Caller(ctx).Role != audit.Tap:
		p.end(status.Error(codes.PermissionDenied, "of the callers with a ration, only taps may use a pipe"))
	case handle == nil:
		p.end(status.Errorf(codes.Unimplemented, "%s is not a two-way stream", method))
	default:
		p.end(handle(p))
	}
}

// Serve serves the connections of l until Stop is called.
func (srv *Server) Serve(l net.Listener) error { return srv.grpc.Serve(l) }

// Stop ends every call, and waits for their handlers.
func (srv *Server) Stop() {
	srv.stop()
	srv.grpc.Stop()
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
	return Listen(u.Host)
}
