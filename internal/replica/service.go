package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// outside lists the roles that may read hashes and counts. The operator's nodes cannot even connect (see rpc.MayTalk).
var outside = []wire.Role{wire.Tap, wire.Replica, wire.Office, wire.Checker}

// orRetired adds dead keys, so that a node which was away can find out that it should exit.
var orRetired = append([]wire.Role{wire.Retired}, outside...)

// access says which roles may make each call. Only checkers may read openings.
var access = rpc.Access{
	pb.Replica_Status_FullMethodName:     orRetired,
	pb.Replica_Head_FullMethodName:       {wire.Checker},
	pb.Replica_Links_FullMethodName:      outside,
	pb.Replica_Amendments_FullMethodName: orRetired,
	pb.Replica_Seal_FullMethodName:       outside,
	pb.Replica_Proofs_FullMethodName:     outside,
	pb.Replica_StandBy_FullMethodName:    {wire.Tap},
	pb.Replica_Verdicts_FullMethodName:   {wire.Tap},
	pb.Replica_Lost_FullMethodName:       {wire.Tap, wire.Checker},
	pb.Replica_Vouch_FullMethodName:      {wire.Tap},
	pb.Replica_Lease_FullMethodName:      {wire.Tap},
	pb.Replica_LastFrames_FullMethodName: {wire.Tap},
	pb.Replica_Epochs_FullMethodName:     outside,
	pb.Replica_Bundle_FullMethodName:     outside,
	pb.Replica_Incidents_FullMethodName:  {wire.Office, wire.Checker, wire.Replica},
	pb.Replica_Releases_FullMethodName:   {wire.Office, wire.Checker, wire.Replica},
	pb.Replica_Saved_FullMethodName:      {wire.Replica},
	pb.Replica_Endorse_FullMethodName:    {wire.Replica},
	pb.Replica_Cosign_FullMethodName:     {wire.Replica},
	pb.Replica_Archived_FullMethodName:   outside,
	pb.Replica_Submit_FullMethodName:     {wire.Tap, wire.Office, wire.Checker},
	pb.Replica_Draw_FullMethodName:       {wire.Office, wire.Checker},
	pb.Replica_Remind_FullMethodName:     {wire.Office, wire.Checker, wire.Tap},
	pb.Replica_Orders_FullMethodName:     {wire.Office},
	pb.Replica_Book_FullMethodName:       {wire.Office},
	pb.Replica_Roster_FullMethodName:     {wire.Checker},
	pb.Replica_Unvoted_FullMethodName:    {wire.Checker},
	pb.Replica_Opening_FullMethodName:    {wire.Checker},

	// These include the checkers' counts of their probes, which would tell the operator how well it can
	// distinguish probes from customers' requests.
	pb.Replica_Observations_FullMethodName: {wire.Office, wire.Checker, wire.Replica},
	pb.Replica_Testify_FullMethodName:      {wire.Office, wire.Checker, wire.Replica},
	pb.Replica_ProbeReports_FullMethodName: {wire.Office, wire.Checker, wire.Replica},

	pb.Replica_Attestations_FullMethodName: {wire.Tap, wire.Office, wire.Checker, wire.Replica},

	pb.Replica_Save_FullMethodName:  {wire.Tap, wire.Office, wire.Checker, wire.Retired}, // A dead key may only withdraw itself.
	pb.Replica_Notes_FullMethodName: {wire.Office},

	pb.Replica_Bulletin_FullMethodName: {wire.Tap, wire.Office},
}

// A service answers the calls in core/proto/replicapb/replica.proto, which documents them.
type service struct {
	pb.UnimplementedReplicaServer
	*replica
	observer *rules.Observer

	queue    fairQueue
	verdicts verdictCache
	latest   atomic.Pointer[progress]      // the last that was computed
	shown    atomic.Pointer[quorum.Status] // the last whose facts a majority is known to have saved
	bulletin atomic.Pointer[pb.Data]       // see bulletin.go
	upgraded atomic.Uint64                 // see [ledger.Upgraded]
}

// A reading is how a call gets its state: copier.read for an answer that must never go back, or else copier.fresh.
type reading func(context.Context) (rules.State, error)

// evidenceOf returns the reading for the evidence of the epochs from first to last. It is like read, unless the caller
// asks only for what this replica has saved.
func (s *service) evidenceOf(first, last uint64) reading {
	return func(ctx context.Context) (rules.State, error) {
		if ledger.AsksForSavedOnly(ctx) {
			return s.local(), nil // Even before it has caught up: the reader takes it only as proof of a violation.
		}
		state, err := s.copier.fresh(ctx)
		if err != nil {
			return state, err
		}
		if err := s.guard.check(state, recovery.Audit); err != nil { // A reader then asks at once for what is saved.
			return state, fmt.Errorf("%w: %w", rules.ErrNotYet, err)
		}
		state = s.archiver.awaitEndings(ctx, state, first, last)
		return state, s.copier.show(ctx, state)
	}
}

// answerQueued runs a call on an up-to-date state, once the fair queue has a slot for the caller.
func answerQueued[T any](ctx context.Context, s *service, read reading, do func(rules.State) (*T, error)) (*T, error) {
	return answerNow(ctx, read, func(state rules.State) (*T, error) {
		return inQueue(ctx, &s.queue, func() (*T, error) { return do(state) })
	})
}

// answerNow runs a call on an up-to-date state, without queueing. It is for calls that cost little or mostly wait.
func answerNow[T any](ctx context.Context, read reading, do func(rules.State) (*T, error)) (*T, error) {
	state, err := read(ctx)
	if err != nil {
		return nil, toStatus(err)
	}
	if err := checkCaller(ctx, state); err != nil {
		return nil, err
	}
	reply, err := do(state)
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
		quorum.ErrHistoryLost: codes.DataLoss,
	} {
		if errors.Is(err, kind) {
			return status.Error(code, strings.TrimPrefix(err.Error(), kind.Error()+": "))
		}
	}
	return status.Error(codes.Unavailable, err.Error())
}

func rejected(err error) error { return fmt.Errorf("%w: %w", rules.ErrRejected, err) }

var errBatch = rejected(fmt.Errorf("a call takes up to %d items, and at most one blob for each", quorum.MaxBatch))

// factsReply wraps encoded facts. cursor says where the next page starts, and is 0 in a reply that has no next page.
// The reply also has the number of amendments, by which the caller sees whether its accord is behind.
func factsReply(state rules.State, cursor uint64, facts ...[]byte) *pb.Facts {
	return &pb.Facts{Facts: facts, Cursor: cursor, Amendments: state.AmendmentCount()}
}

// longPoll holds a call until a state satisfies done, or for at most quorum.PollHold. It returns the last state that it saw.
func (s *service) longPoll(ctx context.Context, state rules.State, done func(rules.State) bool) rules.State {
	ctx, cancel := context.WithTimeout(ctx, quorum.PollHold)
	defer cancel()
	state, _ = s.await(ctx, state, done)
	return state
}

func (s *service) Status(ctx context.Context, req *pb.StatusRequest) (*pb.Progress, error) {
	if len(metadata.ValueFromIncomingContext(ctx, quorum.CheckKey)) > 0 {
		return new(pb.Progress), toStatus(s.copier.checkInTouch(ctx))
	}
	state, err := s.copier.polling(req.Known == nil && !isRepeated(ctx))(ctx)
	if err != nil {
		return nil, toStatus(err)
	}
	var reply *pb.Progress
	state = s.longPoll(ctx, state, func(state rules.State) bool {
		// Ledger time changes at every tick, so leave it out of the comparison with what the caller knows.
		reply = s.progress(state).Message()
		reply.Time, reply.Upgraded = req.Known.GetTime(), req.Known.GetUpgraded()
		return req.Known == nil || !proto.Equal(reply, req.Known)
	})
	reply.Time, reply.Upgraded = int64(s.clock.Now()), s.upgraded.Load()
	// Most new facts do not change the status, and need not be spread for it.
	status := s.timeless(state)
	if shown := s.shown.Load(); shown == nil || *shown != status {
		if err := s.copier.show(ctx, state); err != nil {
			return nil, toStatus(err)
		}
		s.shown.Store(&status)
	}
	return reply, nil
}

func (s *service) Links(ctx context.Context, _ *pb.Empty) (*pb.LinkList, error) {
	return answerQueued(ctx, s, s.copier.polling(!isRepeated(ctx)), func(state rules.State) (*pb.LinkList, error) {
		reply := new(pb.LinkList)
		for _, l := range state.Links(s.fencer.lastHeard()) {
			link := &pb.Link{Tap: l.Tap, Lane: l.Lane, Gap: l.Gap, Silence: int64(l.Silence)}
			if claim := state.LaneClaim(wire.LaneID{Tap: l.Tap, Number: l.Lane}); claim != nil {
				link.Build, link.BuildSince = claim.Running.Build, claim.Running.Since
			}
			reply.Links = append(reply.Links, link)
		}
		return reply, nil
	})
}

func (s *service) Head(_ context.Context, l *pb.Link) (*pb.Facts, error) {
	head, err := s.lanes.Head(wire.LaneID{Tap: l.Tap, Number: l.Lane})
	if err != nil || head.Size == 0 {
		return new(pb.Facts), nil
	}
	return &pb.Facts{Facts: [][]byte{wire.Marshal(&head)}}, nil
}

// Amendments gives another replica all that this one has adopted, without which it could not copy from a majority itself.
func (s *service) Amendments(ctx context.Context, caller *pb.AccordVersion) (*pb.Facts, error) {
	if rpc.Caller(ctx).Role == wire.Replica {
		return quorum.AmendmentsFor(s.local().Accord, caller), nil
	}
	state, err := s.copier.read(ctx)
	if err != nil {
		return nil, toStatus(err)
	}
	return quorum.AmendmentsFor(state.LedgerAccord(), caller), nil
}

func (s *service) Archived(ctx context.Context, _ *pb.Empty) (*pb.Facts, error) {
	return answerNow(ctx, s.copier.read, func(state rules.State) (*pb.Facts, error) {
		if f := state.ArchiveCertificate(state.LastArchived()); f != nil {
			return factsReply(state, 0, wire.Marshal(f)), nil
		}
		return factsReply(state, 0), nil
	})
}

func (s *service) resultsReply(results []error) *pb.Results {
	reply := &pb.Results{Run: s.runID}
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

func (s *service) Draw(ctx context.Context, req *pb.Data) (*pb.Facts, error) {
	return answerQueued(ctx, s, s.copier.fresh, func(state rules.State) (*pb.Facts, error) {
		d := new(wire.Draw)
		if err := wire.Unmarshal(req.Data, d); err != nil {
			return nil, rejected(err)
		}
		if rpc.Caller(ctx).Role == wire.Checker {
			return new(pb.Facts), s.drawer.holdCheckersProof(state, d)
		}
		d, err := s.drawer.draw(ctx, state, d)
		if err != nil {
			return nil, err
		}
		return factsReply(s.local(), 0, wire.Marshal(d)), nil
	})
}

func (s *service) Seal(ctx context.Context, req *pb.Epoch) (*pb.Facts, error) {
	return answerQueued(ctx, s, s.copier.read, func(state rules.State) (*pb.Facts, error) {
		p, d, err := s.bundler.published(ctx, state, req.Epoch)
		if err != nil {
			return nil, err
		}
		seal := p.Seal
		if rpc.Caller(ctx).Role == wire.Tap {
			seal = seal.Bare()
		}
		facts := [][]byte{wire.Marshal(&seal)}
		for _, co := range p.Cosignatures {
			facts = append(facts, wire.Marshal(&co))
		}
		if d != nil {
			facts = append(facts, wire.Marshal(d))
		}
		return factsReply(state, 0, facts...), nil
	})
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

func (s *service) Proofs(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	data, err := answerQueued(out.Context(), s, s.copier.fresh, func(state rules.State) (*[]byte, error) {
		proofs, err := s.prover.proofs(out.Context(), state, req.Epoch)
		return new(quorum.MarshalProofs(proofs)), err
	})
	if err != nil {
		return err
	}
	return sendChunks(out, *data)
}

func (s *service) Bundle(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	if err := checkCaller(out.Context(), s.local()); err != nil {
		return err
	} else if req.Stored {
		return s.sendFiledBundle(req.Epoch, out)
	}
	read := s.evidenceOf(req.Epoch, req.Epoch)
	if req.Alone {
		read = func(context.Context) (rules.State, error) { return s.local(), nil }
	} else if err := s.guard.check(s.local(), recovery.Audit); err != nil && !ledger.AsksForSavedOnly(out.Context()) {
		return toStatus(err) // ErrNotYet would mean that the epoch is not drawn.
	}
	bundle, err := answerQueued(out.Context(), s, read, func(state rules.State) (*evidence.Bundle, error) {
		if archive := state.Archive(req.Epoch); archive != nil && req.AsArchived {
			return s.bundler.archivedBundle(out.Context(), archive)
		}
		return s.bundler.bundle(out.Context(), state, req.Epoch)
	})
	if err != nil {
		return err
	}
	// With no majority, the caller may be unable to fetch amendments.
	if req.Alone || ledger.AsksForSavedOnly(out.Context()) {
		return sendChunks(out, wire.Marshal(bundle))
	}
	return sendChunks(out, bundle.Pack())
}

func (s *service) Unvoted(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerNow(ctx, s.copier.polling(req.After == 0), func(state rules.State) (*pb.Facts, error) {
		var reveals [][]byte
		revision := s.revisionAt(req.After)
		state = s.longPoll(ctx, state, func(state rules.State) bool {
			reveals, revision = state.Unvoted(rpc.Caller(ctx).Name, revision)
			return len(reveals) > 0
		})
		return factsReply(state, s.cursorAt(revision), reveals...), nil
	})
}

// Opening gives out only a blob that a reveal names, and that will therefore be judged.
//
// It tries this replica's own state first, and asks a quorum only if that fails.
// A stale state does no harm, because the caller can tell the right blob by its hash.
func (s *service) Opening(ctx context.Context, req *pb.OpeningRequest) (*pb.OpeningReply, error) {
	if len(req.Hash) != len(wire.Hash{}) {
		return nil, toStatus(rejected(errors.New("not a hash")))
	}
	hash := wire.Hash(req.Hash)
	overLimit := func(size int) bool { return req.Limit > 0 && size > int(req.Limit) }
	fetch := func(state rules.State) (*pb.OpeningReply, error) {
		if err := state.CheckUnderReview(req.Epoch); err != nil {
			return nil, err
		}
		r := state.Reveal(req.Epoch, req.Index)
		if r == nil { // The checker may have seen its certificate first, and must not give up.
			return nil, fmt.Errorf("%w: the challenge has no reveal", rules.ErrNotYet)
		}
		if r.Blob != hash {
			return nil, rejected(errors.New("that is not the blob of the challenge's reveal"))
		}
		if size := s.lanes.BlobSize(req.Epoch, hash); overLimit(size) {
			return &pb.OpeningReply{Size: uint32(size)}, nil
		}
		blob, err := s.lanes.Blob(ctx, req.Epoch, hash)
		reply := &pb.OpeningReply{Size: uint32(len(blob))}
		if !overLimit(len(blob)) { // The size above is unknown if only other replicas hold the blob.
			reply.Blob = blob
		}
		return reply, err
	}
	alone := func(context.Context) (rules.State, error) { return s.local(), s.guard.checkReady() }
	if reply, err := answerQueued(ctx, s, alone, fetch); err == nil {
		return reply, nil
	}
	return answerQueued(ctx, s, s.copier.fresh, fetch)
}

func (s *service) Epochs(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerQueued(ctx, s, s.evidenceOf(req.After+1, math.MaxUint64), func(state rules.State) (*pb.Facts, error) {
		if req.Failed {
			return s.bundler.failedEpochs(ctx, state, ledger.EpochRange{Skip: req.After, Through: req.Through})
		}
		var summaries [][]byte
		published := state.LastSealed()
		for last := req.After; last < published && len(summaries) < min(int(req.Limit), quorum.MaxBatch); last++ {
			summary, err := s.bundler.summary(ctx, state, last+1)
			if errors.Is(err, errChapter) { // The caller sees the hole, and can still read the present.
				continue
			} else if err != nil {
				return nil, err
			}
			summaries = append(summaries, wire.Marshal(summary))
		}
		return factsReply(state, 0, summaries...), nil
	})
}

func (s *service) ProbeReports(ctx context.Context, _ *pb.Empty) (*pb.Facts, error) {
	return answerQueued(ctx, s, s.copier.fresh, func(state rules.State) (*pb.Facts, error) {
		reply := factsReply(state, 0)
		for _, report := range state.LatestProbeReports() {
			reply.Facts = append(reply.Facts, wire.Marshal(report))
		}
		return reply, nil
	})
}

func (s *service) Orders(ctx context.Context, _ *pb.Cursor) (*pb.Facts, error) {
	return answerQueued(ctx, s, s.copier.fresh, func(state rules.State) (*pb.Facts, error) {
		reply := factsReply(state, 0)
		for _, o := range state.WaitingOrders() {
			reply.Facts = append(reply.Facts, wire.Marshal(&o))
		}
		return reply, nil
	})
}

func (s *service) Roster(ctx context.Context, _ *pb.Cursor) (*pb.Facts, error) {
	return answerNow(ctx, s.copier.fresh, func(state rules.State) (*pb.Facts, error) {
		return factsReply(state, 0, state.RosterNotice()...), s.guard.check(state, recovery.Audit)
	})
}

func (s *service) Attestations(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerNow(ctx, s.copier.polling(req.After == 0), func(state rules.State) (*pb.Facts, error) {
		var all [][]byte
		var cursor uint64
		state = s.longPoll(ctx, state, func(state rules.State) bool {
			var revision uint64
			all, revision = state.Attestations()
			cursor = s.cursorAt(revision) // never 0, so that a first call is answered at once
			return cursor != req.After
		})
		if cursor == req.After {
			all = nil
		}
		return factsReply(state, cursor, all...), nil
	})
}

func (s *service) Releases(ctx context.Context, req *pb.ReleasesRequest) (*pb.ReleaseStatuses, error) {
	return answerQueued(ctx, s, s.copier.fresh, func(state rules.State) (*pb.ReleaseStatuses, error) {
		if len(req.Releases) > quorum.MaxBatch {
			return nil, errBatch
		}
		releases := make([]wire.Release, len(req.Releases))
		for i, data := range req.Releases {
			err := wire.Unmarshal(data, &releases[i])
			if err == nil && req.Complain {
				err = releases[i].Verify(state.Accord)
			}
			if err != nil {
				return nil, rejected(err)
			}
		}
		lookups, err := s.receipts.lookUp(ctx, state, releases)
		if err != nil {
			return nil, err
		}
		// That a record is committed rests on the lanes alone, and so on no fact that a later reader might lack.
		if slices.ContainsFunc(lookups, func(q releaseLookup) bool { return q.status.State != ledger.Committed }) {
			if err := s.copier.show(ctx, state); err != nil {
				return nil, err
			}
		}
		reply := new(pb.ReleaseStatuses)
		for _, q := range lookups {
			if tap := q.release.Lane.Tap; q.status.State == ledger.Missing && (state.AwaitsRecords(tap) || state.LacksAReplica()) {
				if _, closed := state.Closed(q.release.Lane); !closed && req.Partial {
					q.status.State = ledger.Awaited
				} else if !closed {
					return nil, fmt.Errorf("most replicas have restarted, and %s or an absent replica has yet to send its records again", tap)
				}
			}
			if req.Complain && q.status.State == ledger.Missing {
				if err := s.receipts.takeComplaint(ctx, state, &q); err != nil {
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

// isRepeated reports whether the call being served is [rpc.Repeated].
func isRepeated(call context.Context) bool { return rpc.Knows(call, nil) }
