package replica

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/rules"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// This file saves and lists the facts from which readers derive findings. rules/incidents.go says why that is enough.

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
