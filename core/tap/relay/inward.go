package relay

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/core/canon"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// This file answers the operator's nodes, from memory only. If the tap asked a replica on their behalf, they could
// signal by what they asked for, and when. They verify the seals, draws and amendments for themselves.
// No answer may depend on a probe, or on one checker: docs/inspect/threat-model.md lists all that flows inward.

var access = rpc.Access{
	pb.Replica_Status_FullMethodName:     {wire.Gateway, wire.Vault, wire.Retired},
	pb.Replica_Amendments_FullMethodName: {wire.Gateway, wire.Vault, wire.Retired},
	pb.Replica_Seal_FullMethodName:       {wire.Vault},
	pb.Replica_Proofs_FullMethodName:     {wire.Vault},
	pb.Relay_Report_FullMethodName:       {wire.Gateway, wire.Vault},
	pb.Relay_Withdrawals_FullMethodName:  {wire.Gateway, wire.Vault},
	pb.Relay_Prunable_FullMethodName:     {wire.Vault},
	pb.Relay_Revealed_FullMethodName:     {wire.Vault},
	pb.Relay_Judged_FullMethodName:       {wire.Vault},
	pb.Relay_Stored_FullMethodName:       {wire.Vault},
	pb.Relay_Open_FullMethodName:         {wire.Vault},
	pb.Relay_Restore_FullMethodName:      {wire.Vault},
}

var (
	errAskAnother = status.Error(codes.Unavailable, "this tap is out of touch with the replicas, behind or busy")
	errSettled    = status.Error(codes.OutOfRange, "the epoch is settled")
)

// A service answers the calls in access. The files in core/proto/replicapb document them.
type service struct {
	pb.UnimplementedReplicaServer
	pb.UnimplementedRelayServer
	*Relay
}

func (r *Relay) server() *rpc.Server {
	srv := r.self.RPC.Server(access)
	pb.RegisterReplicaServer(srv, service{Relay: r})
	pb.RegisterRelayServer(srv, service{Relay: r})
	return srv
}

// poll is like await, but waits for at most quorum.PollHold, after which the caller gets an answer and asks again.
func (s service) poll(ctx context.Context, done func() bool) bool {
	ctx, cancel := context.WithTimeout(ctx, quorum.PollHold)
	defer cancel()
	return s.await(ctx, done)
}

func (s service) Status(ctx context.Context, req *pb.StatusRequest) (*pb.Progress, error) {
	var known quorum.Status
	var inTouch bool
	s.poll(ctx, func() bool {
		known, inTouch = s.status, s.inTouch()
		known.Amendments, known.Frozen = s.self.Accord().AmendmentCount(), s.judged
		timeless := known.Message()
		timeless.Time = req.Known.GetTime()
		return !inTouch || req.Known == nil || !proto.Equal(timeless, req.Known)
	})
	if !inTouch {
		return nil, errAskAnother
	}
	reply := known.Message()
	if req.Prove {
		reach := wire.Reach{Sealed: known.Sealed, Settled: known.Settled}
		s.poll(ctx, func() bool { return s.Memory.Reminder().Reach().Covers(reach) })
		reply.Reminder = canon.Encode(s.Memory.Reminder().Code)
	}
	return reply, nil
}

func (s service) Report(context.Context, *pb.Empty) (*pb.TapReport, error) {
	return s.Relay.Report.Load(), nil
}

func (s service) Withdrawals(context.Context, *pb.Data) (*pb.Data, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, one := range s.replies {
		if s.majority(func(a reply) bool { return slices.Equal(a.Withdrawals, one.Withdrawals) }) {
			return &pb.Data{Data: one.Withdrawals}, nil
		}
	}
	return nil, errAskAnother
}

func (s service) Amendments(_ context.Context, caller *pb.AccordVersion) (*pb.Facts, error) {
	return quorum.AmendmentsFor(s.self.Accord(), caller), nil
}

// draw returns the draw of an unsettled epoch. It waits a little for one that the tap is about to fetch.
func (s service) draw(ctx context.Context, epoch uint64) (d *draw, err error) {
	err = errAskAnother
	s.poll(ctx, func() bool {
		switch {
		case epoch <= s.status.Settled:
			err = errSettled
		case !s.inTouch() || s.duty.excused:
		case s.draws[epoch] == nil:
			return false
		default:
			d, err = s.draws[epoch], nil
		}
		return true
	})
	return d, err
}

func (s service) Seal(ctx context.Context, req *pb.Epoch) (*pb.Facts, error) {
	d, err := s.draw(ctx, req.Epoch)
	if err != nil {
		return nil, err
	}
	return &pb.Facts{Facts: d.SealReply.Facts, Amendments: s.self.Accord().AmendmentCount()}, nil
}

func (s service) Proofs(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	d, err := s.draw(out.Context(), req.Epoch)
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(d.encodedProofs, 256<<10) {
		if err := out.Send(&pb.Data{Data: chunk}); err != nil {
			return err
		}
	}
	return nil
}

func (s service) Prunable(ctx context.Context, req *pb.Epoch) (*pb.SettledSeal, error) {
	var reply *pb.SettledSeal
	if !s.poll(ctx, func() bool { reply = s.prunable; return reply != nil && reply.Epoch >= req.Epoch }) {
		return nil, errAskAnother
	}
	return reply, nil
}

// Revealed is what a vault asks several times a second, from when it has fetched and verified a draw until all its challenges have
// reveals. So it is also how the tap knows that the vaults are there, and what they have given up.
func (s service) Revealed(_ context.Context, req *pb.RevealedRequest) (*pb.RevealedReply, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.inTouch() || len(req.Epochs) == 0 || max(req.Epochs[0], req.GivenUp) > s.offered() {
		return nil, errAskAnother
	}
	if oldest := s.status.Settled + 1; slices.Contains(req.Epochs, oldest) {
		s.hearing.asked = oldest
	}
	s.hearing.givenUp = max(s.hearing.givenUp, req.GivenUp)
	reply := &pb.RevealedReply{Settled: s.status.Settled, Revealed: map[uint64][]byte{}}
	for epoch, d := range s.draws {
		reply.Revealed[epoch] = slices.Clone(d.revealed)
	}
	return reply, nil
}
