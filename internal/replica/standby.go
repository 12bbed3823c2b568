package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/internal/rpc"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// This file has the calls that taps make on behalf of the operator's nodes, which cannot reach a replica.

// StandBy runs this replica's stopwatch for the reveal deadlines (see rules/lapse.go), and tells the tap what this
// replica holds. The tap believes only what a majority tells it.
func (s service) StandBy(ctx context.Context, req *pb.Data) (*pb.StandByReply, error) {
	state, tap := s.local(), rpc.Caller(ctx).Name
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
	reply.Prompt, reply.Revealed = s.stopwatch.StandBy(state, time.Since(s.started), tap, standby, nonce)
	return reply, nil
}

func (s service) Closings(ctx context.Context, req *pb.Epoch) (*pb.EpochList, error) {
	return answerQueued(ctx, s, func(state rules.State) (*pb.EpochList, error) {
		p, _, err := s.published(ctx, state, req.Epoch)
		if err != nil {
			return nil, err
		}
		return &pb.EpochList{Epochs: state.Closings(&p.Seal)}, nil
	})
}
