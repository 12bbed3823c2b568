package replica

import (
	"context"
	"errors"
	"time"

	"github.com/tapseal/tapseal/audit"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file takes and lists the facts that need no order, and so are only in the saved evidence (rules/saved.go).

// measure is the task that saves what this replica's observer has measured, and the exhibits that the saved probes make.
func (r *replica) measure(_ context.Context, state rules.State) error {
	if err := r.copyLedger(); err != nil {
		return err
	}
	state.Saved = r.evidence.view()
	var facts []audit.Fact
	for _, e := range state.BypassExhibits() {
		r.sign(e)
		facts = append(facts, e)
	}
	for _, m := range r.observer.Follow(state, time.Since(r.started)) {
		facts = append(facts, m)
	}
	if r.options.Invent != nil {
		r.self.Log.Warn("signing false measurements")
		facts = append(facts, r.options.Invent(state)...)
	}
	return r.saveOwn(facts...)
}

// saveExhibit signs and saves an exhibit, unless it is nil or its topic has one.
func (r *replica) saveExhibit(e *audit.Exhibit) error {
	if e == nil || r.local().HasSaved(e.Key()) {
		return nil
	}
	r.sign(e)
	return r.saveOwn(e)
}

// saveOwn adds facts that this replica has just signed to its saved evidence, where the others fetch them. They are
// there even if the disk is full, and the task safeguard then logs that and syncs them later.
func (r *replica) saveOwn(facts ...audit.Fact) error {
	if len(facts) == 0 {
		return nil
	}
	if err := context.Cause(r.self.Current()); err != nil { // An amendment has retired the key.
		return err
	}
	if err := r.addVerified(facts...); err != nil {
		return err
	}
	_ = r.syncEvidence()
	return nil
}

// Incidents needs no ledger, so it is answered even if an epoch has been erased, or this replica has halted.
func (s service) Incidents(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	page, err := inQueue(ctx, &s.queue, rules.State{}, func(rules.State) (*pb.Facts, error) {
		if err := s.copyEvidence(ctx); err != nil {
			return nil, err
		}
		page := s.evidence.page(s.forListing(), req.After, rules.State.IncidentsPage)
		if len(page.Facts) > 0 {
			_ = s.syncEvidence() // What a reader has seen should outlive a crash, but a full disk must not hide it.
		}
		return page, nil
	})
	return page, toStatus(err)
}

// Save syncs the facts that the rules admit. It reads the ledger from a quorum only before it refuses one as too early.
func (s service) Save(ctx context.Context, req *pb.Submission) (*pb.Results, error) {
	results, err := inQueue(ctx, &s.queue, rules.State{}, func(rules.State) (*pb.Results, error) {
		if len(req.Facts) > ledger.MaxBatch {
			return nil, errBatch
		}
		if _, err := s.openEvidence(); err != nil {
			return nil, err
		}
		results, fresh := make([]error, len(req.Facts)), false
		for i, data := range req.Facts {
			offer := rules.Offer{Caller: rpc.Caller(ctx).Name, Data: data}
			f, refusal := s.forListing().AdmitToSave(offer)
			if errors.Is(refusal, rules.ErrNotYet) && !fresh {
				if _, err := s.read(ctx); err != nil {
					return nil, err
				}
				fresh = true
				f, refusal = s.forListing().AdmitToSave(offer)
			}
			results[i] = refusal
			if refusal != nil {
				continue
			}
			if probe, ok := f.(*audit.Probe); ok {
				s.observer.Probed(probe)
			}
			if err := s.addVerified(f); err != nil {
				return nil, err
			}
		}
		return resultsReply(results), s.syncEvidence()
	})
	return results, toStatus(err)
}

func (s service) Observations(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerFromEvidence(ctx, s, func(state rules.State) (*pb.Facts, error) {
		page := s.evidence.page(state, req.After, func(state rules.State, after uint64, limit int) ([][]byte, uint64) {
			return state.ObservationsPage(ledger.EpochRange{Skip: req.Skip, Through: req.Through}.HasObservation, after, limit)
		})
		page.Time = int64(state.Now())
		return page, nil
	})
}

// Notes needs no quorum, since the office asks every replica.
func (s service) Notes(_ context.Context, req *pb.Cursor) (*pb.Facts, error) {
	if _, err := s.openEvidence(); err != nil {
		return nil, toStatus(err)
	}
	return s.evidence.page(s.forListing(), req.After, rules.State.NotesPage), nil
}
