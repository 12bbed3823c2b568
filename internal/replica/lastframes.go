package replica

import (
	"context"
	"errors"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// These bound the lanes that LastFrames looks at, and those that it returns.
const (
	lastLanes  = 1024
	lastFrames = 16
)

// LastFrames tells a tap that has restarted how far its earlier lanes came, so that the vaults can check that they hold that much.
func (s *service) LastFrames(ctx context.Context, req *pb.LastFramesRequest) (*pb.LastFramesReply, error) {
	if err := s.guard.checkReady(); err != nil {
		return nil, toStatus(err)
	}
	reply, tap := new(pb.LastFramesReply), rpc.Caller(ctx).Name
	latest := min(s.local().LatestLane(tap), req.Below-1) // which wraps around for 0
	for n := latest; n > 0 && latest-n < lastLanes && len(reply.Frames) < lastFrames; n-- {
		r, err := s.lanes.LastFrame(ctx, wire.LaneID{Tap: tap, Number: n})
		if err != nil && !errors.Is(err, lanes.ErrPruned) {
			return nil, toStatus(err)
		}
		if err == nil && r != nil {
			reply.Frames = append(reply.Frames, &pb.LastFrame{
				Lane: n, Conn: r.Conn, First: r.First, Frame: r.Frame, Digest: r.Digest[:], TotalBytes: r.Totals.Bytes,
			})
		}
	}
	return reply, nil
}
