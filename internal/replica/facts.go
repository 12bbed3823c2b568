package replica

import (
	"cmp"
	"context"
	"math"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/recovery"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file makes and lists the facts from which readers derive findings.

// A measurer signs what this replica has seen of gaps, delays and probes. The other parts tell the observer of those.
type measurer struct {
	*base
	copier   *copier
	observer *rules.Observer
}

func (m *measurer) start(t *tasks) {
	t.repeat("measuring", rules.TickEvery, m.measure)
	t.repeat("saving facts on a majority", time.Second, m.trySaving)
}

// measure is the task that saves what this replica's observer has measured, and the exhibits that the saved probes make.
func (m *measurer) measure(_ context.Context, state rules.State) error {
	var facts []wire.Fact
	for _, e := range state.BypassExhibits() {
		m.sign(e)
		facts = append(facts, e)
	}
	for _, measurement := range m.observer.Follow(state, m.uptime()) {
		facts = append(facts, measurement)
	}
	m.change(m.observer.Save) // The task copying syncs it.
	if m.options.Invent != nil {
		facts = append(facts, m.options.Invent(state)...)
	}
	return m.saveOwn(facts...)
}

// trySaving is the task that tells the observer whether the replicas can save facts. It finds out only while an epoch is waiting for some.
func (m *measurer) trySaving(ctx context.Context, state rules.State) error {
	if state.LastDrawn() > state.LastArchived() {
		if err := m.copier.spreadAll(ctx); err != nil {
			return err
		}
	}
	m.observer.Spread(m.uptime())
	return nil
}

func (s *service) Incidents(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	read := func(ctx context.Context) (rules.State, error) {
		state, err := s.evidenceOf(1, math.MaxUint64)(ctx)
		if err == nil && !ledger.AsksForSavedOnly(ctx) {
			err = s.guard.awaitCopies(ctx, recovery.Accuse, state.RevisionOfExhibits())
		}
		return state, err
	}
	return answerQueued(ctx, s, read, func(state rules.State) (*pb.Facts, error) {
		return s.page(state, req.After, func(state rules.State, after uint64, limit int) ([][]byte, uint64) {
			return state.IncidentsPageAfter(req.Skip, after, limit)
		}), nil
	})
}

func (s *service) Observations(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerQueued(ctx, s, s.copier.read, func(state rules.State) (*pb.Facts, error) {
		if req.Date != nil {
			sheets, err := state.TimesheetsBy(time.UnixMicro(*req.Date))
			return factsReply(state, 0, sheets...), err
		}
		after := req.After - s.runID
		if after>>rules.PlaceBits > s.store.View().Revision() { // It is from another process.
			after = 0
		}
		facts, cursor, err := state.ObservationsPage(req.Skip+1, cmp.Or(req.Through, math.MaxUint64), after, quorum.MaxBatch)
		if err != nil {
			return nil, err
		}
		page := factsReply(state, s.runID+cursor, facts...)
		if req.Through > 0 || !ledger.IsLastPage(page.Facts) {
			return page, nil
		}
		watches, err := s.timekeeper.ownWatches(state)
		page.Facts = append(page.Facts, watches...)
		return page, err
	})
}

// Notes needs no quorum, since the office asks every replica.
func (s *service) Notes(_ context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return s.page(s.local(), req.After, rules.State.NotesPage), nil
}
