package quorum

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"
)

// A load is how many bytes the largest attempt of a call is known to carry. The call's timers allow for that.
type load struct{ bytes atomic.Int64 }

type loadKey struct{}

func (l *load) size() int { return int(l.bytes.Load()) }

// Carries tells the call whose attempt has ctx that its reply has at least so many bytes. Requests are measured anyway.
func Carries(ctx context.Context, bytes int) {
	if l, ok := ctx.Value(loadKey{}).(*load); ok && bytes > l.size() {
		l.bytes.Store(int64(bytes))
	}
}

// A measuredConn tells a call the size of its request.
type measuredConn struct{ grpc.ClientConnInterface }

func (c measuredConn) Invoke(ctx context.Context, method string, request, reply any, o ...grpc.CallOption) error {
	Carries(ctx, proto.Size(request.(proto.Message)))
	return c.ClientConnInterface.Invoke(ctx, method, request, reply, o...)
}

// A checkConn carries the checks of one attempt. Behind much data on the same connection they would time out, so they then
// get one of their own.
type checkConn struct {
	grpc.ClientConnInterface
	apart func() *grpc.ClientConn
}

// forChecks returns the connection for the checks of an attempt that ends with ctx.
func (c *Client) forChecks(ctx context.Context, server string) checkConn {
	if c.Replicas == nil { // Within the site links are fast, and a tap allows few connections.
		return checkConn{ClientConnInterface: c.Self.RPC.Dial(server)}
	}
	return checkConn{c.Self.RPC.Dial(server), sync.OnceValue(func() *grpc.ClientConn {
		conn := c.Self.RPC.DialNew(server)
		context.AfterFunc(ctx, func() { conn.Close() })
		return conn
	})}
}

func (c checkConn) Invoke(ctx context.Context, method string, request, reply any, o ...grpc.CallOption) error {
	const much = 512 << 10
	if l, ok := ctx.Value(loadKey{}).(*load); ok && l.size() > much && c.apart != nil {
		return c.apart().Invoke(ctx, method, request, reply, o...)
	}
	return c.ClientConnInterface.Invoke(ctx, method, request, reply, o...)
}
