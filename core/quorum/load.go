package quorum

import (
	"context"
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
