package replica

import (
	"context"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	pb "github.com/tapseal/tapseal/proto/replicapb"
)

// A liar that erased watches or probe reports from the ledger would change the figures of coverage. So each replica keeps
// the latest version of each in its saved evidence (saved.go), and lists them from there. Replicas do not copy these from
// each other, because a reader merges the listings of a majority.

// copyObservations saves, without syncing them, the observations that are new in this replica's copy of the ledger.
func (r *replica) copyObservations() error {
	if _, err := r.openEvidence(); err != nil {
		return err
	}
	r.evidence.observing.Lock()
	defer r.evidence.observing.Unlock()
	for state := r.local(); r.evidence.observed != state.View.Revision(); {
		page, cursor := state.ObservationsPage(r.evidence.observed, ledger.MaxBatch)
		var valid []audit.Fact
		for _, data := range page {
			if f, err := audit.ParseFact(data); err == nil && state.IsNewObservation(f) && f.Verify(state.Accord) == nil {
				valid = append(valid, f)
			}
		}
		if err := r.saveObservations(valid); err != nil {
			return err
		}
		r.evidence.observed = cursor
	}
	return nil
}

// saveObservations saves the new observations among some verified facts, without syncing them.
func (r *replica) saveObservations(facts []audit.Fact) error {
	if r.options.Forget || !slices.ContainsFunc(facts, r.local().IsNewObservation) {
		return nil
	}
	store, err := r.openEvidence()
	if err != nil {
		return err
	}
	state := r.local()
	store.Update(func(draft *kv.View) {
		state.Saved = draft
		for _, f := range facts {
			if state.IsNewObservation(f) {
				draft.Apply(rules.Save(f))
			}
		}
	})
	return nil
}

func (s service) Observations(ctx context.Context, req *pb.Cursor) (*pb.Facts, error) {
	return answerQueued(ctx, s, func(rules.State) (*pb.Facts, error) {
		if err := s.copyObservations(); err != nil {
			return nil, err
		}
		epochs := ledger.EpochRange{Skip: req.Skip, Through: req.Through}
		unwanted := func(data []byte) bool {
			f, err := audit.ParseFact(data)
			return err != nil || !epochs.HasObservation(f)
		}
		// An empty page ends the listing, so go past those that have nothing of these epochs.
		for after := req.After; ; {
			page := s.evidence.page(s.local(), after, rules.State.SavedObservationsPage)
			last := len(page.Facts) == 0
			page.Facts, after = slices.DeleteFunc(page.Facts, unwanted), page.Cursor
			if last || len(page.Facts) > 0 {
				return page, nil
			}
		}
	})
}
