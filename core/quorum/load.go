package quorum

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/proto/replicapb"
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

// A check asks a server whether it can answer others.
type check func(timeout time.Duration) error

// checkOf returns the check for an attempt that ends with ctx. A node's calls share the one that is under way, or a slow
// server would get ever more. But behind much data a check would time out, so it then gets a connection of its own.
func (c *Client) checkOf(ctx context.Context, server string) check {
	apart := sync.OnceValue(func() *grpc.ClientConn {
		conn := c.Self.RPC.DialNew(server)
		context.AfterFunc(ctx, func() { conn.Close() })
		return conn
	})
	return func(timeout time.Duration) (err error) {
		ask := func(conn *grpc.ClientConn) (any, error) {
			ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(context.Background(), CheckKey, "yes"), timeout)
			defer cancel()
			return replicapb.NewReplicaClient(conn).Status(ctx, new(replicapb.StatusRequest))
		}
		if ctx.Value(loadKey{}).(*load).size() > 512<<10 && c.Replicas != nil { // Within the site links are fast.
			_, err = ask(apart())
		} else {
			_, err, _ = c.Self.Checks.Do(server, func() (any, error) { return ask(c.Self.RPC.Dial(server)) })
		}
		return err
	}
}
