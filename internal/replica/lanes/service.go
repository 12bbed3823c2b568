package lanes

import (
	"context"
	"iter"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
)

// This file connects the store to the network. service receives other replicas' questions, and taps' batches
// (append.go). peers sends this replica's own questions. answer.go has what is done with each message.

// Access says who may call the service that Register adds.
var Access = rpc.Access{
	pb.Lanes_Append_FullMethodName: {wire.Tap},
	pb.Lanes_Ask_FullMethodName:    {wire.Replica},
}

// Register adds the service by which taps and other replicas reach the store.
func (s *Store) Register(srv *rpc.Server) { pb.RegisterLanesServer(srv, service{store: s}) }

// service is the gRPC server of a Store.
type service struct {
	pb.UnimplementedLanesServer
	store *Store
}

// maxQuestions bounds the questions in progress. A sync cannot be cancelled, so behind a hung disk they would pile up.
const maxQuestions = 1024

// Ask answers one question from another replica.
func (s service) Ask(ctx context.Context, q *pb.Question) (*pb.Answer, error) {
	from := slices.Index(s.store.accord().Replicas(), rpc.Caller(ctx).Name)
	if from < 0 || from == s.store.me {
		return nil, status.Error(codes.PermissionDenied, "only the other replicas may ask")
	}
	return s.answer(ctx, from, q)
}

// answer answers a question from any replica. This replica calls it directly for its questions to itself.
func (s service) answer(ctx context.Context, from int, q *pb.Question) (*pb.Answer, error) {
	defer s.store.questions.Add(-1)
	if s.store.questions.Add(1) > maxQuestions {
		return nil, status.Error(codes.Unavailable, "too many questions are waiting for this replica's disk")
	}
	inc := s.store.current.Load()
	if inc == nil {
		return nil, status.Error(codes.Unavailable, ErrCatchingUp.Error())
	}
	a, err := inc.answer(ctx, from, q)
	if err == nil {
		a.Incarnations, err = inc.syncBeforeReply()
	}
	if err != nil {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return a, nil
}

// peers implements network (quorum.go) over gRPC. It has one function for each replica, including this one.
type peers []func(context.Context, *pb.Question) (*pb.Answer, error)

func (p peers) ask(ctx context.Context, to []int, q *pb.Question, timeout time.Duration) iter.Seq[reply] {
	return func(yield func(reply) bool) {
		replies := make(chan reply, len(to))
		calls := context.WithoutCancel(ctx)
		if timeout > transferTimeout { // A hung replica must not keep so much in memory for long. It can copy it later.
			var stop context.CancelFunc
			calls, stop = context.WithCancel(calls)
			defer time.AfterFunc(transferTimeout, stop)
		}
		for _, i := range to {
			go func() {
				// The call goes on even after the caller has its quorum and cancels ctx,
				// so that the slowest replica gets the write too.
				ctx, cancel := context.WithTimeout(calls, timeout)
				defer cancel()
				a, err := p[i](ctx, q)
				if err != nil || len(a.Incarnations) != len(p) {
					a = nil
				}
				replies <- reply{i, a}
			}()
		}
		late := time.After(timeout + tick) // the call to this replica ignores its timeout if the disk hangs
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
