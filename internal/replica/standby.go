package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
)

// StandBy runs this replica's stopwatch for the reveal deadlines (see rules/lapse.go), and tells the tap what this
// replica holds. The tap believes only what a majority tells it.
func (s service) StandBy(ctx context.Context, req *pb.Data) (*pb.StandByReply, error) {
	state, tap := s.local(), rpc.Caller(ctx).Name
	s.observer.Called(tap, time.Since(s.started))
	if err := cmp.Or(s.lost(), s.ledger.Err(), checkNotRolledBack(state)); err != nil {
		return nil, toStatus(err)
	}
	var standby audit.Standby
	if len(req.Data) > 0 {
		if audit.Unmarshal(req.Data, &standby) != nil || standby.Signer != tap || standby.Verify(state.Accord) != nil {
			return nil, toStatus(rejected(errors.New("not a standby that the caller signed")))
		}
	}
	var nonce audit.Hash
	rand.Read(nonce[:])
	reply := &pb.StandByReply{Progress: s.progress(state).Message(), Nonce: nonce[:]}
	now := time.Since(s.started)
	reply.Prompt = s.stopwatch.StandBy(now, tap, standby, nonce)
	reply.Unfetched = s.stopwatch.Unfetched(now)
	revealed := s.revealed.Load()
	reply.Progress.Settled, reply.Revealed = revealed.Settled, revealed.Later
	return reply, nil
}

// Reveals tells a checker or another replica which reveals this replica has seen. They believe only what a majority tells them.
func (s service) Reveals(context.Context, *pb.Empty) (*pb.RevealsReply, error) {
	if err := cmp.Or(s.lost(), s.ledger.Err(), checkNotRolledBack(s.local())); err != nil {
		return nil, toStatus(err)
	}
	r := s.revealed.Load()
	if r.Later == nil {
		return nil, toStatus(errors.New("this replica has yet to read its saved reveals"))
	}
	return &pb.RevealsReply{Archived: r.Archived, Settled: r.Settled, Later: r.Later, Missed: r.Missed}, nil
}
