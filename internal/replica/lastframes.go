package replica

import (
	"context"
	"errors"
	"slices"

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
	earlier := s.local().LastLanes(wire.LaneID{Tap: tap, Number: req.Below - 1}, lastLanes) // which wraps around for 0
	for _, id := range slices.Backward(earlier) {
		if len(reply.Frames) == lastFrames {
			break
		}
		r, err := s.lanes.LastFrame(ctx, id)
		if err != nil && !errors.Is(err, lanes.ErrPruned) {
			return nil, toStatus(err)
		}
		if err == nil && r != nil {
			reply.Frames = append(reply.Frames, &pb.LastFrame{
				Lane: id.Number, Conn: r.Conn, First: r.First, Frame: r.Frame, Digest: r.Digest[:], TotalBytes: r.Totals.Bytes,
			})
		}
	}
	return reply, nil
}
