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
	"github.com/tapseal/tapseal/internal/failpoint"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/rpc"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// access gives out hashes and counts to every role, and openings to checkers alone.
var access = rpc.Access{
	pb.Replica_Status_FullMethodName:     audit.Roles,
	pb.Replica_Links_FullMethodName:      audit.Roles,
	pb.Replica_Amendments_FullMethodName: audit.Roles,
	pb.Replica_Seal_FullMethodName:       audit.Roles,
	pb.Replica_Proofs_FullMethodName:     audit.Roles,
	pb.Replica_Reveals_FullMethodName:    audit.Roles,
	pb.Replica_Epochs_FullMethodName:     audit.Roles,
	pb.Replica_Bundle_FullMethodName:     audit.Roles,
	pb.Replica_Findings_FullMethodName:   {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_Releases_FullMethodName:   {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_Submit_FullMethodName:     {audit.Tap, audit.Vault, audit.Checker, audit.Office},
	pb.Replica_Draw_FullMethodName:       {audit.Office},
	pb.Replica_Remind_FullMethodName:     {audit.Office},
	pb.Replica_Unvoted_FullMethodName:    {audit.Checker},
	pb.Replica_Opening_FullMethodName:    {audit.Checker},

	// Probe counts would tell the operator how well it can pick probes out.
	pb.Replica_Observations_FullMethodName: {audit.Office, audit.Checker, audit.Replica},
	pb.Replica_ProbeReports_FullMethodName: {audit.Office, audit.Checker, audit.Replica},
}

type service struct {
	pb.UnimplementedReplicaServer
	*replica
}

// answer runs a call on a book that is current, in the caller's turn.
func answer[T any](ctx context.Context, s service, do func(book) (*T, error)) (*T, error) {
	return answerNow(ctx, s, func(b book) (*T, error) { return inTurn(ctx, &s.turns, b, do) })
}

// answerNow takes no turn, and is for calls that cost little or mostly wait. It says what kind their error is.
func answerNow[T any](ctx context.Context, s service, do func(book) (*T, error)) (*T, error) {
	var reply *T
	b, err := s.read(ctx)
	if err == nil {
		reply, err = do(b)
	}
	return reply, coded(err)
}

// coded gives an error the code by which a ledger.Client knows whether to try another replica.
func coded(err error) error {
	if err == nil {
		return nil
	}
	for kind, code := range map[error]codes.Code{
		ledger.ErrNotYet: codes.FailedPrecondition, ledger.ErrFrozen: codes.OutOfRange, ledger.ErrRejected: codes.InvalidArgument,
		ledger.ErrHistoryLost: codes.DataLoss,
	} {
		if errors.Is(err, kind) {
			return status.Error(code, strings.TrimPrefix(err.Error(), kind.Error()+": "))
		}
	}
	return status.Error(codes.Unavailable, err.Error())
}

func rejected(err error) error { return fmt.Errorf("%w: %w", ledger.ErrRejected, err) }

var errBatch = rejected(fmt.Errorf("a call takes up to %d items, and at most one blob for each", ledger.MaxBatch))

func (b book) reply(cursor uint64, facts ...[]byte) *pb.Facts {
	return &pb.Facts{Facts: facts, Cursor: cursor, Amendments: b.last("amendment")}
}

// hold is await for a call that waits for news.
func (s service) hold(ctx context.Context, b book, done func(book) bool) book {
	ctx, cancel := context.WithTimeout(ctx, ledger.PollHold)
	defer cancel()
	b, _ = s.await(ctx, b, done)
	return b
}

func (s service) Status(ctx context.Context, req *pb.StatusRequest) (*pb.Progress, error) {
	return answerNow(ctx, s, func(b book) (reply *pb.Progress, _ error) {
		var now time.Duration
		s.hold(ctx, b, func(b book) bool {
			p := s.progress(b)
			now, reply = p.Time, &pb.Progress{
				Time: req.Known.GetTime(), Sealed: p.Sealed, Published: p.Published, Drawn: p.Drawn,
				Settled: p.Settled, Frozen: p.Frozen, Amendments: p.Amendments, Findings: p.Findings,
			}
			return req.Known == nil || !proto.Equal(reply, req.Known)
		})
		reply.Time = int64(now)
		return reply, nil
	})
}

func (s service) Links(ctx context.Context, _ *pb.Empty) (*pb.LinkList, error) {
	return answer(ctx, s, func(b book) (*pb.LinkList, error) {
		reply := new(pb.LinkList)
		for _, l := range b.links(*s.hearing.Load()) {
			reply.Links = append(reply.Links, &pb.Link{Tap: l.Tap, Lane: l.Lane, Gap: l.Gap, Silence: int64(l.Silence)})
		}
		return reply, nil
	})
}

func (s service) Amendments(ctx context.Context, _ *pb.Empty) (*pb.Facts, error) {
	return answerNow(ctx, s, func(b book) (*pb.Facts, error) { return b.reply(0, b.values("amendment/")...), nil })
}

func (s service) Submit(ctx context.Context, req *pb.Submission) (*pb.Results, error) {
	return answer(ctx, s, func(b book) (*pb.Results, error) {
		if len(req.Facts) > ledger.MaxBatch || len(req.Blobs) > len(req.Facts) {
			return nil, errBatch
		}
		offers, blobs := make([]offer, len(req.Facts)), newBlobSet(req.Blobs...)
		for i, data := range req.Facts {
			offers[i] = offer{rpc.Caller(ctx).Name, data, blobs}
		}
		results, err := s.submit(ctx, b, offers)
		reply := new(pb.Results)
		for _, err := range results {
			result := &pb.Result{Code: pb.Result_STORED}
			switch {
			case errors.Is(err, ledger.ErrConflict):
				result.Code = pb.Result_CONFLICT
			case errors.Is(err, ledger.ErrFrozen):
				result.Code = pb.Result_FROZEN
			case err != nil:
				result.Code, result.Reason = pb.Result_REJECTED, err.Error()
			}
			reply.Results = append(reply.Results, result)
		}
		return reply, err
	})
}

// seeThrough is how long a write goes on after its caller has left.
const seeThrough = 5 * time.Second

// submit writes the offers that the rules admit. A majority holds each blob before a fact names it.
//
// A blob that no fact names takes room and gets no verdict, so a vault must have no way to leave many.
// A replica stores one at a time for each challenge, and goes on to the fact even if the vault hangs up.
func (r *replica) submit(caller context.Context, b book, offers []offer) ([]error, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(caller))
	defer cancel()
	defer context.AfterFunc(caller, func() { time.AfterFunc(seeThrough, cancel) })()
	var (
		results = make([]error, len(offers))
		facts   = make([]audit.Fact, len(offers))
		writes  = make([]*kv.Txn, len(offers))
		h       = *r.hearing.Load()
	)
	for i, o := range offers {
		facts[i], writes[i], results[i] = b.admit(o, h)
	}
	var (
		admitted []int // the offer behind each transaction
		txns     []kv.Txn
		blobs    = map[uint64]blobSet{} // by epoch
	)
	// The challenges are claimed all at once. Otherwise two vaults with rival blobs for one exchange could each get some.
	r.uploads.claiming.Lock()
	for i, t := range writes {
		if t == nil {
			continue
		}
		if reveal, ok := facts[i].(*audit.Reveal); ok {
			if storing, taken := r.uploads.claims.LoadOrStore(reveal.Key(), reveal.Blob); !taken {
				defer r.uploads.claims.Delete(reveal.Key())
			} else if storing != reveal.Blob {
				results[i] = errRival
				continue
			}
			if held, ok := r.local().Get(reveal.Key()); ok { // b may be from before a rival finished
				results[i] = collision(reveal, held)
				continue
			}
			if blobs[reveal.Epoch] == nil {
				blobs[reveal.Epoch] = blobSet{}
			}
			blobs[reveal.Epoch][reveal.Blob] = offers[i].blobs[reveal.Blob]
		}
		admitted, txns = append(admitted, i), append(txns, *t)
	}
	r.uploads.claiming.Unlock()
	stored := map[uint64]map[audit.Hash]audit.Hash{} // by epoch, and then by the opening's own hash
	for epoch, set := range blobs {
		var salted blobSet
		salted, stored[epoch] = b.salt(epoch, set)
		if err := r.storeOpenings(ctx, epoch, salted); err != nil {
			return nil, err
		}
	}
	for j, i := range admitted {
		if reveal, ok := facts[i].(*audit.Reveal); ok {
			txns[j] = b.storedAs(txns[j], reveal, stored[reveal.Epoch][reveal.Blob])
		}
	}
	failpoint.At("admit")
	outcomes, err := r.apply(ctx, txns...)
	for j, outcome := range outcomes {
		if i := admitted[j]; !outcome.OK {
			results[i] = collision(facts[i], outcome.Conflict)
		}
	}
	return results, err
}

func (s service) Draw(ctx context.Context, req *pb.Data) (*pb.Facts, error) {
	return answer(ctx, s, func(b book) (*pb.Facts, error) {
		d := new(audit.Draw)
		if err := audit.Unmarshal(req.Data, d); err != nil {
			return nil, rejected(err)
		}
		d, err := s.draw(ctx, b, d)
		if err != nil {
			return nil, err
		}
		return s.local().reply(0, audit.Marshal(d)), nil
	})
}

func (s service) Seal(ctx context.Context, req *pb.Epoch) (*pb.Facts, error) {
	return answer(ctx, s, func(b book) (*pb.Facts, error) {
		p, d, err := s.published(ctx, b, req.Epoch)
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
		return b.reply(0, facts...), nil
	})
}

// underReview checks that an epoch is drawn and not frozen.
func (b book) underReview(epoch uint64) error {
	if epoch == 0 || epoch > b.drawn() {
		return fmt.Errorf("%w: epoch %d is not drawn", ledger.ErrNotYet, epoch)
	}
	if epoch <= b.frozen() {
		return ledger.ErrFrozen
	}
	return nil
}

// stream answers with something large.
func (s service) stream(out grpc.ServerStreamingServer[pb.Data], do func(context.Context, book) ([]byte, error)) error {
	data, err := answer(out.Context(), s, func(b book) (*[]byte, error) {
		data, err := do(out.Context(), b)
		return &data, err
	})
	if err != nil {
		return err
	}
	for chunk := range slices.Chunk(*data, chunkSize) {
		if err := out.Send(&pb.Data{Data: chunk}); err != nil {
			return coded(err)
		}
	}
	return nil
}

func (s service) Proofs(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	return s.stream(out, func(ctx context.Context, b book) ([]byte, error) {
		if err := b.underReview(req.Epoch); err != nil {
			return nil, err
		}
		data, err := s.proofs(ctx, b, req.Epoch)
		if err != nil && ctx.Err() == nil {
			s.unproved.Store(int64(s.local().now()))
		}
		return data, err
	})
}

func (s service) Bundle(req *pb.Epoch, out grpc.ServerStreamingServer[pb.Data]) error {
	return s.stream(out, func(ctx context.Context, b book) ([]byte, error) { return s.bundle(ctx, b, req.Epoch) })
}

func (s service) Reveals(ctx context.Context, req *pb.Epoch) (*pb.Facts, error) {
	return answer(ctx, s, func(b book) (*pb.Facts, error) {
		if err := b.underReview(req.Epoch); err != nil {
			return nil, err
		}
		return b.reply(0, b.values(audit.EpochPrefix(req.Epoch)+"reveal/")...), nil
	})
}

func (s service) Unvoted(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerNow(ctx, s, func(b book) (*pb.Facts, error) {
		var reveals [][]byte
		cursor := req.After
		b = s.hold(ctx, b, func(b book) bool {
			reveals, cursor = b.unvoted(rpc.Caller(ctx).Name, cursor, ledger.MaxBatch)
			return len(reveals) > 0
		})
		return b.reply(cursor, reveals...), nil
	})
}

func (s service) Epochs(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answer(ctx, s, func(b book) (*pb.Facts, error) {
		var summaries [][]byte
		published := b.published()
		for last := req.After; last < published && len(summaries) < min(int(req.Limit), ledger.MaxBatch); last++ {
			e, archived := b.Get(epochKey("archive", last+1))
			if !archived {
				e = b.signed(b.summary(last+1, s.counts.of(b, last+1)))
			}
			summaries = append(summaries, e.Value)
		}
		return b.reply(0, summaries...), nil
	})
}

func (s service) Findings(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answer(ctx, s, func(b book) (*pb.Facts, error) {
		page, cursor := b.findingsPage(req.After)
		return b.reply(cursor, page...), nil
	})
}

// findingsPage returns as many findings after a revision as suit one message, and the revision to go on from.
func (b book) findingsPage(after uint64) (page [][]byte, cursor uint64) {
	size := 0
	for e := range b.findings(after) {
		page, size = append(page, e.Value), size+len(e.Value) // one may hold a whole seal
		if len(page) == ledger.MaxBatch || size >= chunkSize {
			return page, e.Revision
		}
	}
	return page, b.Revision()
}

func (s service) Observations(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answer(ctx, s, func(b book) (*pb.Facts, error) {
		page, cursor := b.observationsPage(req.After)
		return b.reply(cursor, page...), nil
	})
}

func (s service) ProbeReports(ctx context.Context, _ *pb.Empty) (*pb.Facts, error) {
	return answer(ctx, s, func(b book) (*pb.Facts, error) {
		reply := b.reply(0)
		for _, e := range b.latestReports() {
			reply.Facts = append(reply.Facts, e.Value)
		}
		return reply, nil
	})
}

func (s service) Releases(ctx context.Context, req *pb.ReleasesRequest) (*pb.Standings, error) {
	return answer(ctx, s, func(b book) (*pb.Standings, error) {
		if len(req.Releases) > ledger.MaxBatch {
			return nil, errBatch
		}
		releases := make([]audit.Release, len(req.Releases))
		for i, data := range req.Releases {
			err := audit.Unmarshal(data, &releases[i])
			if err == nil && req.Complain {
				err = releases[i].Verify(b.accord)
			}
			if err != nil {
				return nil, rejected(err)
			}
		}
		inquiries, err := s.inquire(ctx, b, releases)
		if err != nil {
			return nil, err
		}
		reply := new(pb.Standings)
		for _, q := range inquiries {
			if req.Complain && q.standing.State == ledger.Missing {
				if err := q.release.VerifyIn(b.accord, b.sealed()+1); err != nil {
					return nil, rejected(err)
				}
				if err := s.complain(ctx, b, &q); err != nil {
					return nil, err
				}
			}
			reply.Standings = append(reply.Standings, &pb.Standing{State: pb.Standing_State(q.standing.State), Epoch: q.standing.Epoch})
		}
		return reply, nil
	})
}
