package replica

import (
	"context"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// Lease signs that the calling tap's key is live, as answerNow has checked. It first reads from a majority. Otherwise a replica that was cut off before
// an amendment or a withdrawal would go on renewing, and a liar could add the second lease.
func (s *service) Lease(ctx context.Context, _ *pb.Empty) (*pb.Data, error) {
	date := s.self.Machine.Now().Truncate(time.Minute) // before the reading, after which this process may be paused
	return answerNow(ctx, s.copier.recent, func(state rules.State) (*pb.Data, error) {
		if err := s.guard.check(state, recovery.Seal); err != nil { // An awaited node may have the key's withdrawal.
			return nil, err
		}
		tap := rpc.Caller(ctx)
		lease := &wire.Lease{Tap: tap.Name, TapKey: tap.Key, Date: uint64(max(0, date.Unix()))}
		s.self.Sign(lease)
		return &pb.Data{Data: wire.Marshal(lease)}, nil
	})
}
