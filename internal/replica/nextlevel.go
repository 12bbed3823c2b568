//go:build nextlevel

package replica

import (
	"context"
	"sync"

	"google.golang.org/grpc"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// This file is for tests alone. It serves the call that level 3 adds, which a real release would declare in replica.proto.

func init() {
	var first sync.Once
	work := func(server any, ctx context.Context, read func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		s, from := server.(*service), new(pb.Cursor)
		first.Do(func() { s.self.Log.Info("a checker has made the call of level 3") })
		if err := read(from); err != nil {
			return nil, err
		}
		return s.Unvoted(ctx, from)
	}
	described := &pb.Replica_ServiceDesc
	described.Methods = append(described.Methods, grpc.MethodDesc{MethodName: ledger.WorkMethod, Handler: work})
	access["/"+described.ServiceName+"/"+ledger.WorkMethod] = []wire.Role{wire.Checker}
}
