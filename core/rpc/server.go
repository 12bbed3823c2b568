package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/tapseal/tapseal/core/config"
	"github.com/tapseal/tapseal/core/wire"
)

// Access names, for each full method name, the roles that may call it.
type Access map[string][]wire.Role

// A call's context holds who made it, and the reason if the call is to be refused.
type (
	callerKey  struct{}
	refusalKey struct{}
)

// Caller returns the node that made the call being served.
func Caller(ctx context.Context) wire.Node {
	n, _ := ctx.Value(callerKey{}).(wire.Node)
	return n
}

// A Server serves gRPC. A caller may also reach any two-way streaming method as a framed [Stream], on the
// same port, and the same handler serves both.
type Server struct {
	grpc     *grpc.Server // register services only through RegisterService, which adds the access checks
	endpoint *Endpoint
	tables   []Access
	streams  map[string]func(*Stream) error // by full method name

	running context.Context
	stop    context.CancelFunc
}

// Server returns a server that admits only the calls that one of the tables allows.
func (e *Endpoint) Server(tables ...Access) *Server {
	srv := &Server{endpoint: e, tables: append(slices.Clip(tables), healthAccess), streams: map[string]func(*Stream) error{}}
	srv.running, srv.stop = context.WithCancel(context.Background())
	config := e.TLS("")
	for _, table := range tables {
		for method := range table {
			config.NextProtos = append(config.NextProtos, streamProtocol+method)
		}
	}
	admitGossip(config)
	streams := uint32(maxStreams)
	if e.node().Role == wire.Checker { // Its replayers keep several open for each profile. Others have their quotas.
		streams = 1 << 20
	}
	srv.grpc = grpc.NewServer(
		grpc.Creds(handshake{credentials.NewTLS(config), e, srv}),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: never, Timeout: ackTimeout}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.StaticStreamWindowSize(streamWindow), grpc.StaticConnWindowSize(connWindow),
		grpc.ReadBufferSize(ioBuffer), grpc.WriteBufferSize(ioBuffer),
		grpc.MaxRecvMsgSize(e.maxMessage()),
		grpc.WaitForHandlers(true), // so that nothing writes to the node's folder once Serve has returned
		grpc.ForceServerCodecV2(bounded),
		grpc.InTapHandle(srv.begin),
		grpc.MaxConcurrentStreams(streams), grpc.MaxHeaderListSize(maxHeaders), grpc.ConnectionTimeout(deadAfter),
	)
	grpc_health_v1.RegisterHealthServer(srv, healthService{config: e.config})
	return srv
}

// begin checks a call's access and counts the call against its caller's quota, as soon as its headers are
// read. gRPC calls this hook a "tap handle", which has nothing to do with Tapseal's taps.
//
// If the call is refused, begin only notes that in the context, for the handler to return. If begin
// returned the error itself, gRPC would keep the call and its connection until a deadline that the caller
// chooses.
func (srv *Server) begin(ctx context.Context, call *tap.Info) (context.Context, error) {
	ctx, err := srv.admit(ctx, callerOf(ctx).State, call.FullMethodName)
	err = charge(ctx, err)
	if err != nil {
		ctx = context.WithValue(ctx, refusalKey{}, err)
	}
	return ctx, nil
}

// admit checks that the peer's role may call a method, and returns a context from which [Caller] can
// read the peer.
func (srv *Server) admit(ctx context.Context, state tls.ConnectionState, method string) (context.Context, error) {
	n, err := srv.endpoint.Peer(state)
	if err != nil {
		return ctx, status.Error(codes.Unauthenticated, err.Error())
	}
	dead := srv.endpoint.config.CheckKey(n)
	if dead != nil {
		n.Role = wire.Retired
	}
	if !slices.ContainsFunc(srv.tables, func(t Access) bool { return slices.Contains(t[method], n.Role) }) {
		return ctx, status.Error(codes.PermissionDenied, cmp.Or(dead, fmt.Errorf("the role %s may not call %s", n.Role, method)).Error())
	}
	return context.WithValue(ctx, callerKey{}, n), nil
}

// RegisterService implements grpc.ServiceRegistrar. It wraps each handler, for two purposes. A call that
// begin refused fails before its message is read, which is sooner than an interceptor could act. And
// replies count against the caller's quota.
func (srv *Server) RegisterService(service *grpc.ServiceDesc, impl any) {
	if wrap := srv.endpoint.Hooks.Service; wrap != nil {
		service = wrap(service)
	}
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
			srv.streams["/"+service.ServiceName+"/"+s.StreamName] = func(stream *Stream) error { return s.Handler(impl, stream) }
		}
	}
	srv.grpc.RegisterService(&guarded, impl)
}

// serveStream runs the handler of a framed stream until it ends. For quotas, the stream counts as one
// connection. Its bytes are not metered, because it holds only one message in memory at a time.
func (srv *Server) serveStream(conn net.Conn, under *socket, info callerInfo, method string) {
	if info.conn != nil {
		defer info.conn.leave()
	}
	_ = conn.SetDeadline(time.Time{}) // clear the handshake's deadline
	ctx, err := srv.admit(srv.running, info.State, method)
	stream := srv.endpoint.newStream(ctx, Caller(ctx), method, conn, under)
	stream.serving = true
	switch handle := srv.streams[method]; {
	case err != nil:
		stream.end(err)
	case info.conn != nil && Caller(ctx).Role != wire.Tap && Caller(ctx).Role != wire.Replica:
		stream.end(status.Error(codes.PermissionDenied, "of the callers with a quota, only taps and replicas may use a stream"))
	case handle == nil:
		stream.end(status.Errorf(codes.Unimplemented, "%s is not a two-way stream", method))
	default:
		stream.end(stream.serve(handle))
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
func (e *Endpoint) Serve(ctx context.Context, srv *Server) error {
	l, err := e.config.Network.Listen(cmp.Or(e.Bind, e.node().Addr))
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, srv.Stop)()
	if err := srv.Serve(l); ctx.Err() == nil {
		return err
	}
	return nil
}

// Listen listens on the port of an address from the accord. It binds a loopback address exactly. Any
// other address may be a DNS name or behind NAT, so for those it listens on every interface.
func Listen(addr string) (net.Listener, error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	if !config.IsLoopback(host) {
		host = ""
	}
	return net.Listen("tcp", net.JoinHostPort(host, port))
}
