package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// StandBy runs this replica's stopwatch for the reveal deadlines (see rules/lapse.go), and tells the tap what this
// replica holds. The tap believes only what a majority tells it.
func (s service) StandBy(ctx context.Context, req *pb.Data) (*pb.StandByReply, error) {
	state, tap := s.local(), rpc.Caller(ctx).Name
	s.observer.Called(tap, time.Since(s.started))
	if err := s.checkReady(); err != nil {
		return nil, toStatus(err)
	}
	var standby wire.Standby
	if len(req.Data) > 0 {
		if wire.Unmarshal(req.Data, &standby) != nil || standby.Signer != tap || standby.Verify(state.Accord) != nil {
			return nil, toStatus(rejected(errors.New("not a standby that the caller signed")))
		}
	}
	var nonce wire.Hash
	rand.Read(nonce[:])
	progress := s.progress(state)
	reply := &pb.StandByReply{Progress: progress.Message(), Nonce: nonce[:], Revealed: progress.revealed}
	now := time.Since(s.started)
	reply.Prompt = s.stopwatch.StandBy(now, tap, standby, nonce)
	reply.Unfetched = s.stopwatch.Unfetched(now)
	reply.LostOpening = s.firstLostBlob(state.LastArchived())
	return reply, nil
}
