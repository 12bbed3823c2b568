package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// outside lists the roles that may read hashes and counts. The operator's nodes cannot even connect (see rpc.MayTalk).
var outside = []audit.Role{audit.Tap, audit.Replica, audit.Office, audit.Checker}

// orRetired adds retired taps, so that one which was away can find out that it should exit.
var orRetired = append([]audit.Role{audit.Retired}, outside...)

// access says which roles may make each call. Only checkers may read openings.
var access = rpc.Access{
	pb.Replica_Status_FullMethodName:     orRetired,
	pb.Replica_Links_FullMethodName:      outside,
	pb.Replica_Amendments_FullMethodName: orRetired,
	pb.Replica_Seal_FullMethodName:       outside,
	pb.Replica_Proofs_FullMethodName:     outside,
	pb.Replica_StandBy_FullMethodName:    {audit.Tap},
	pb.Replica_Verdicts_FullMethodName:   {audit.Tap},
	pb.Replica_Epochs_FullMethodName:     outside,
	pb.Replica_Bundle_FullMethodName:     outside,
	pb.Replica_Failures_FullMethodName:   {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_Failure_FullMethodName:    {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_Incidents_FullMethodName:  {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_Releases_FullMethodName:   {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_Saved_FullMethodName:      {audit.Replica},
	pb.Replica_Submit_FullMethodName:     {audit.Tap, audit.Checker, audit.Office},
	pb.Replica_Draw_FullMethodName:       {audit.Office, audit.Checker},
	pb.Replica_Remind_FullMethodName:     {audit.Office},
	pb.Replica_Reveals_FullMethodName:    {audit.Checker, audit.Replica},
	pb.Replica_Unvoted_FullMethodName:    {audit.Checker},
	pb.Replica_Opening_FullMethodName:    {audit.Checker},

	// These two include the checkers' counts of their probes, which would tell the operator how well it can
	// distinguish probes from customers' requests.
	pb.Replica_Observations_FullMethodName: {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_ProbeReports_FullMethodName: {audit.Office, audit.Checker, audit.Replica},

	pb.Replica_Attestations_FullMethodName: {audit.Tap, audit.Office, audit.Checker, audit.Replica},

	pb.Replica_Save_FullMethodName:  {audit.Office, audit.Checker},
	pb.Replica_Notes_FullMethodName: {audit.Office},
}

// A service answers the calls in core/proto/replicapb/replica.proto, which documents them.
type service struct {
	pb.UnimplementedReplicaServer
	*replica
}

// answerQueued runs a call on an up-to-date state, once the fair queue has a slot for the caller.
func answerQueued[T any](ctx context.Context, s service, do func(rules.State) (*T, error)) (*T, error) {
	return answerNow(ctx, s, func(state rules.State) (*T, error) { return inQueue(ctx, &s.queue, state, do) })
}

// answerNow runs a call on an up-to-date state, without queueing. It is for calls that cost little or mostly wait.
func answerNow[T any](ctx context.Context, s service, do func(rules.State) (*T, error)) (*T, error) {
	var reply *T
	state, err := s.read(ctx)
	if err == nil {
		reply, err = do(state)
	}
	return reply, toStatus(err)
}

// toStatus gives an error its gRPC code, from which a ledger.Client recovers the kind of error.
// An error of no known kind is Unavailable, which makes the client try another replica.
func toStatus(err error) error {
	if err == nil {
		return nil
	}
	for kind, code := range map[error]codes.Code{
		rules.ErrNotYet: codes.FailedPrecondition, rules.ErrFrozen: codes.OutOfRange, rules.ErrRejected: codes.InvalidArgument,
		ledger.ErrHistoryLost: codes.DataLoss,
	} {
		if errors.Is(err, kind) {
			return status.Error(code, strings.TrimPrefix(err.Error(), kind.Error()+": "))
		}
	}
	return status.Error(codes.Unavailable, err.Error())
}

func rejected(err error) error { return fmt.Errorf("%w: %w", rules.ErrRejected, err) }

var errBatch = rejected(fmt.Errorf("a call takes up to %d items, and at most one blob for each", ledger.MaxBatch))

// factsReply wraps encoded facts. cursor says where the next page starts, and is 0 in a reply that has no next page.
// The reply also has the number of amendments, by which the caller sees whether its accord is behind. A liar can put
// any number in the ledger, so it is never more than this replica has verified.
func factsReply(state rules.State, cursor uint64, facts ...[]byte) *pb.Facts {
	return &pb.Facts{Facts: facts, Cursor: cursor, Amendments: min(state.AmendmentCount(), state.Accord.AmendmentCount())}
}

// longPoll holds a call until a state satisfies done, or for at most ledger.PollHold. It returns the last state that it saw.
func (s service) longPoll(ctx context.Context, state rules.State, done func(rules.State) bool) rules.State {
	ctx, cancel := context.WithTimeout(ctx, ledger.PollHold)
	defer cancel()
	state, _ = s.await(ctx, state, done)
	return state
}

func (s service) Status(ctx context.Context, req *pb.StatusRequest) (*pb.Progress, error) {
	return answerNow(ctx, s, func(state rules.State) (reply *pb.Progress, _ error) {
		var now time.Duration
		s.longPoll(ctx, state, func(state rules.State) bool {
			// Ledger time changes at every tick, so leave it out of the comparison with what the caller knows.
			p := s.progress(state)
			now, reply = p.Time, p.Message()
			reply.Time = req.Known.GetTime()
			return req.Known == nil || !proto.Equal(reply, req.Known)
		})
		reply.Time = int64(now)
		return reply, nil
	})
}

func (s service) Links(ctx context.Context, _ *pb.Empty) (*pb.LinkList, error) {
	return answerQueued(ctx, s, func(state rules.State) (*pb.LinkList, error) {
		reply := new(pb.LinkList)
		for _, l := range state.Links(*s.lastHeard.Load()) {
			reply.Links = append(reply.Links, &pb.Link{Tap: l.Tap, Lane: l.Lane, Gap: l.Gap, Silence: int64(l.Silence)})
		}
		return reply, nil
	})
}

func (s service) Amendments(ctx context.Context, _ *pb.Empty) (*pb.Facts, error) {
	return answerNow(ctx, s, func(state rules.State) (*pb.Facts, error) { return factsReply(state, 0, state.Amendments()...), nil })
}

func (s service) Submit(ctx context.Context, req *pb.Submission) (*pb.Results, error) {
	return answerQueued(ctx, s, func(state rules.State) (*pb.Results, error) {
		if len(req.Facts) > ledger.MaxBatch || len(req.Blobs) > len(req.Facts) {
			return nil, errBatch
		}
		offers, blobs := make([]rules.Offer, len(req.Facts)), rules.NewBlobSet(req.Blobs...)
		for i, data := range req.Facts {
			offers[i] = rules.Offer{Caller: rpc.Caller(ctx).Name, Data: data, Blobs: blobs}
		}
		results, err := s.submit(ctx, state, offers)
		return resultsReply(results), err
	})
}

func resultsReply(results []error) *pb.Results {
	reply := new(pb.Results)
	for _, err := range results {
		result := &pb.Result{Code: pb.Result_STORED}
		switch {
		case errors.Is(err, rules.ErrConflict):
			result.Code = pb.Result_CONFLICT
		case errors.Is(err, rules.ErrFrozen):
			result.Code = pb.Result_FROZEN
		case err != nil:
			result.Code, result.Reason = pb.Result_REJECTED, err.Error()
		}
		reply.Results = append(reply.Results, result)
	}
	return reply
}

func (s service) Draw(ctx context.Context, req *pb.Data) (*pb.Facts, error) {
	return answerQueued(ctx, s, func(state rules.State) (*pb.Facts, error) {
		d := new(audit.Draw)
		if err := audit.Unmarshal(req.Data, d); err != nil {
			return nil, rejected(err)
		}
		if rpc.Caller(ctx).Role == audit.Checker {
			return new(pb.Facts), s.holdCheckersProof(state, d)
		}
		d, err := s.draw(ctx, state, d)
		if err != nil {
			return nil, err
		}
		return factsReply(s.local(), 0, audit.Marshal(d)), nil
	})
}

func (s service) Seal(ctx context.Context, req *pb.Epoch) (*pb.Facts, error) {
	state, err := s.readSaved(ctx, false)
	if err != nil {
		return nil, toStatus(err)
	}
	reply, err := inQueue(ctx, &s.queue, state, func(state rules.State) (*pb.Facts, error) {
		p, d, err := s.published(ctx, state, req.Epoch)
		if err != nil {
			return nil, err
		}
		facts := [][]byte{audit.Marshal(&p.Seal)}
		for _, co := range p.Cosignatures {
			facts = append(facts, audit.Marshal(&co))
		}
		if d != nil {
			facts = append(facts, audit.Marshal(d))
		}
		return factsReply(state, 0, facts...), nil
	})
	return reply, toStatus(err)
}

// sendChunks answers a call with data that may be too large for one message. The caller's slot must have been released,
// because the caller may be slow to read.
func sendChunks(out grpc.ServerStreamingServer[pb.Data], data []byte) error {
	for chunk := range slices.Chunk(data, chunkSize) {
		if err := out.Send(&pb.Data{Data: chunk}); err != nil {
			return toStatus(err)
		}
	}
	return nil
}

func (s service) Proofs(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	data, err := answerQueued(out.Context(), s, func(state rules.State) (*[]byte, error) {
		if err := state.CheckUnderReview(req.Epoch); err != nil {
			return nil, err
		}
		data, err := s.proofs(out.Context(), state, req.Epoch)
		return &data, err
	})
	if err != nil {
		return err
	}
	return sendChunks(out, *data)
}

func (s service) Bundle(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	data, err := answerFromEvidence(out.Context(), s, func(state rules.State) (*[]byte, error) {
		data, err := s.bundle(out.Context(), state, req.Epoch)
		return &data, err
	})
	if err != nil {
		return err
	}
	return sendChunks(out, *data)
}

func (s service) Unvoted(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerNow(ctx, s, func(state rules.State) (*pb.Facts, error) {
		var reveals [][]byte
		cursor := req.After
		state = s.longPoll(ctx, state, func(state rules.State) bool {
			reveals, cursor = state.Unvoted(rpc.Caller(ctx).Name, cursor, ledger.MaxBatch)
			return len(reveals) > 0
		})
		return factsReply(state, cursor, reveals...), nil
	})
}

// Opening gives out only a blob that a reveal names, and that will therefore be judged.
//
// It tries this replica's own state first, and asks a quorum only if that fails.
// A stale state does no harm, because the caller can tell the right blob by its hash.
func (s service) Opening(ctx context.Context, req *pb.OpeningRequest) (*pb.OpeningReply, error) {
	if len(req.Hash) != len(audit.Hash{}) {
		return nil, toStatus(rejected(errors.New("not a hash")))
	}
	hash := audit.Hash(req.Hash)
	overLimit := func(size int) bool { return req.Limit > 0 && size > int(req.Limit) }
	fetch := func(state rules.State) (*pb.OpeningReply, error) {
		if err := state.CheckUnderReview(req.Epoch); err != nil {
			return nil, err
		}
		r := state.Reveal(req.Epoch, req.Index)
		if r == nil || r.Blob != hash {
			return nil, rejected(errors.New("that is not the blob of the challenge's reveal"))
		}
		stored, salt := state.StoredOpening(r)
		if size := s.lanes.BlobSize(req.Epoch, stored) - salt; overLimit(size) {
			return &pb.OpeningReply{Size: uint32(size)}, nil
		}
		blob, err := s.lanes.Blob(ctx, req.Epoch, stored)
		blob = blob[:max(0, len(blob)-salt)]
		reply := &pb.OpeningReply{Size: uint32(len(blob))}
		if !overLimit(len(blob)) { // The size above is unknown if only other replicas hold the blob.
			reply.Blob = blob
		}
		return reply, err
	}
	if reply, err := inQueue(ctx, &s.queue, s.local(), fetch); err == nil {
		return reply, nil
	}
	return answerQueued(ctx, s, fetch)
}

func (s service) Epochs(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerFromEvidence(ctx, s, func(state rules.State) (*pb.Facts, error) {
		var summaries [][]byte
		published := state.LastSavedSeal()
		for last := req.After; last < published && len(summaries) < min(int(req.Limit), ledger.MaxBatch); last++ {
			summary, err := s.summary(ctx, state, last+1)
			if err != nil {
				return nil, err
			}
			summaries = append(summaries, summary)
		}
		return factsReply(state, 0, summaries...), nil
	})
}

func (s service) ProbeReports(ctx context.Context, _ *pb.Empty) (*pb.Facts, error) {
	return answerQueued(ctx, s, func(state rules.State) (*pb.Facts, error) {
		reply := factsReply(state, 0)
		for _, report := range state.LatestProbeReports() {
			reply.Facts = append(reply.Facts, audit.Marshal(report))
		}
		return reply, nil
	})
}

func (s service) Attestations(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerNow(ctx, s, func(state rules.State) (*pb.Facts, error) {
		var all [][]byte
		var cursor uint64
		state = s.longPoll(ctx, state, func(state rules.State) bool {
			var revision uint64
			all, revision = state.Attestations()
			cursor = revision + 1 // never 0, so that a first call is answered at once
			return cursor != req.After
		})
		if cursor == req.After {
			all = nil
		}
		return factsReply(state, cursor, all...), nil
	})
}

func (s service) Releases(ctx context.Context, req *pb.ReleasesRequest) (*pb.ReleaseStatuses, error) {
	return answerQueued(ctx, s, func(state rules.State) (*pb.ReleaseStatuses, error) {
		if len(req.Releases) > ledger.MaxBatch {
			return nil, errBatch
		}
		releases := make([]audit.Release, len(req.Releases))
		for i, data := range req.Releases {
			err := audit.Unmarshal(data, &releases[i])
			if err == nil && req.Complain {
				err = releases[i].Verify(state.Accord)
			}
			if err != nil {
				return nil, rejected(err)
			}
		}
		lookups, err := s.lookUp(ctx, state, releases)
		if err != nil {
			return nil, err
		}
		reply := new(pb.ReleaseStatuses)
		for _, q := range lookups {
			if req.Complain && q.status.State == ledger.Missing {
				if err := audit.VerifyReleaseIn(&q.release, state.Accord, state.LastSealed()+1); err != nil {
					return nil, rejected(err)
				}
				if err := s.complain(ctx, state, &q); err != nil {
					return nil, err
				}
			}
			found := &pb.ReleaseStatus{State: pb.ReleaseStatus_State(q.status.State), Epoch: q.status.Epoch}
			if req.Prove && q.status.State == ledger.Sealed {
				found.Proof = q.included.Marshal()
			}
			reply.Statuses = append(reply.Statuses, found)
		}
		return reply, nil
	})
}
