package replica

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// Bulletin only carries an office's word to the taps, which verify it. It is no fact, and is never saved.
func (s *service) Bulletin(ctx context.Context, req *pb.Data) (*pb.Data, error) {
	const most = 1 << 20
	if rpc.Caller(ctx).Role == wire.Tap {
		return s.bulletin.Load(), nil
	} else if len(req.Data) > most {
		return nil, status.Error(codes.InvalidArgument, "the bulletin is too large")
	}
	s.bulletin.Store(req)
	return new(pb.Data), nil
}
