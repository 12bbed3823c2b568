package replica

import (
	"cmp"
	"context"
	"crypto/sha256"

	"google.golang.org/grpc"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/recovery"
)

// Testify goes through the same pages as a reader does, so that each waits its turn in the queue.
func (s *service) Testify(req *pb.Cursor, out grpc.ServerStreamingServer[pb.Facts]) error {
	ctx := out.Context()
	state, err := s.copier.read(ctx)
	if err == nil {
		err = s.guard.check(s.local(), recovery.Audit)
	}
	if err := cmp.Or(toStatus(err), checkCaller(ctx, s.local())); err != nil {
		return err
	}
	t := &evidence.Testimony{
		Scope:  evidence.Scope{Skip: req.After, Through: req.Through, Unobserved: req.Skip},
		Sealed: state.LastSealed(), Archived: state.LastArchived(), Succeeds: state.Accord.Loss() != nil,
	}
	observed := []ledger.EpochRange{{Skip: t.Unobserved}}
	if len(req.Omitted) == 2 && req.Omitted[0] > 0 {
		t.Omitted = evidence.Omission{First: req.Omitted[0], Last: req.Omitted[1], AfterMicro: req.GetDate()}
		if err := state.CheckOmission(t.Omitted); err != nil {
			return toStatus(err)
		}
		observed = []ledger.EpochRange{{Skip: t.Unobserved, Through: t.Omitted.First - 1}, {Skip: t.Omitted.Last}}
	}
	type listing func(context.Context, *pb.Cursor) (*pb.Facts, error)
	send := func(list listing, at *pb.Cursor) (*pb.Facts, error) {
		page, err := list(ctx, at)
		if err != nil {
			return nil, err
		}
		t.Amendments = max(t.Amendments, page.Amendments)
		for _, fact := range page.Facts {
			t.Facts = append(t.Facts, sha256.Sum256(fact))
		}
		return page, toStatus(out.Send(page))
	}
	for after, last := t.Skip, t.LastSummary(); after < last; after += quorum.MaxBatch {
		if _, err := send(s.Epochs, &pb.Cursor{After: after, Limit: uint32(min(last-after, quorum.MaxBatch))}); err != nil {
			return err
		}
	}
	sendAll := func(list listing, in ledger.EpochRange) error {
		for after, done := uint64(0), false; !done; {
			page, err := send(list, &pb.Cursor{After: after, Skip: in.Skip, Through: in.Through})
			if err != nil {
				return err
			}
			after, done = page.Cursor, ledger.IsLastPage(page.Facts)
		}
		return nil
	}
	incidents := ledger.EpochRange{Skip: t.Skip}
	if state.HasHadBypass() {
		incidents.Skip = 0
	}
	if err := sendAll(s.Incidents, incidents); err != nil {
		return err
	}
	for _, in := range observed {
		if err := sendAll(s.Observations, in); err != nil {
			return err
		}
	}
	if _, err := send(s.Roster, new(pb.Cursor)); err != nil { // It dates the key that signs a dossier of many sites.
		return err
	}
	s.self.Sign(t)
	return toStatus(out.Send(&pb.Facts{Facts: [][]byte{wire.Marshal(withoutFacts(t))}}))
}

// withoutFacts returns a signed testimony less its hashes, which the caller has, and which may not fit in a message.
func withoutFacts(t *evidence.Testimony) *evidence.Testimony {
	short := *t
	short.Facts = nil
	return &short
}
