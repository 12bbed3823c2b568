package lanes

import (
	"context"
	"iter"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/rpc"
	pb "github.com/tapseal/tapseal/proto/lanepb"
)

// Access says who may call the service that Register adds.
var Access = rpc.Access{
	pb.Lanes_Append_FullMethodName: {audit.Tap},
	pb.Lanes_Ask_FullMethodName:    {audit.Replica},
}

// Register adds the service by which taps and other replicas reach the store.
func (s *Store) Register(srv *rpc.Server) { pb.RegisterLanesServer(srv, service{store: s}) }

type service struct {
	pb.UnimplementedLanesServer
	store *Store
}

func (s service) Append(call pb.Lanes_AppendServer) error {
	tap := rpc.Caller(call.Context()).Name
	for batch := new(pb.Batch); call.RecvMsg(batch) == nil; {
		ack := &pb.Ack{Status: pb.Ack_LATER}
		if b := s.store.current.Load(); b != nil {
			var err error
			if ack, err = b.appendBatch(tap, batch); err != nil {
				return status.Error(codes.InvalidArgument, err.Error())
			}
			start := time.Now()
			if ack.Incarnations, err = b.syncBeforeReply(); err != nil {
				ack = &pb.Ack{Status: pb.Ack_LATER}
			}
			s.store.syncSeconds.Observe(time.Since(start).Seconds())
		}
		if err := call.Send(ack); err != nil {
			return err
		}
	}
	return nil
}

// maxQuestions bounds those being answered. A sync cannot be cancelled, so behind a hung disk they would pile up.
const maxQuestions = 1024

func (s service) Ask(ctx context.Context, q *pb.Question) (*pb.Answer, error) {
	defer s.store.questions.Add(-1)
	if s.store.questions.Add(1) > maxQuestions {
		return nil, status.Error(codes.Unavailable, "too many questions are waiting for this replica's disk")
	}
	b := s.store.current.Load()
	if b == nil {
		return nil, status.Error(codes.Unavailable, ErrCatchingUp.Error())
	}
	a, err := b.answer(ctx, q)
	if err == nil {
		a.Incarnations, err = b.syncBeforeReply()
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return a, nil
}

// peers is the network over gRPC: one function for each replica, this one included.
type peers []func(context.Context, *pb.Question) (*pb.Answer, error)

func (p peers) ask(ctx context.Context, to []int, q *pb.Question, timeout time.Duration) iter.Seq[reply] {
	return func(yield func(reply) bool) {
		replies := make(chan reply, len(to))
		for _, i := range to {
			go func() {
				// A majority does not cancel the rest, so that the slowest replica gets the write too.
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
				defer cancel()
				a, err := p[i](ctx, q)
				if err != nil || len(a.Incarnations) != len(p) {
					a = nil
				}
				replies <- reply{i, a}
			}()
		}
		late := time.After(timeout + tick) // this replica's own disk may hang
		for range to {
			var r reply
			select {
			case r = <-replies:
			case <-ctx.Done():
				return
			case <-late:
				return
			}
			if r.Answer != nil && !yield(r) {
				return
			}
		}
	}
}
