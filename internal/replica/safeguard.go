package replica

import (
	"context"
	"errors"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// safeguardEvery is the pause between two rounds of the task.
const safeguardEvery = time.Second

// A safeguard is the state of the task that keeps the saved evidence complete, and small.
type safeguard struct {
	*replica
	leftOut map[uint64]int // for each archived epoch, how many saved facts its bundle lacked when last compared
}

func (r *replica) safeguard() task {
	s := &safeguard{replica: r, leftOut: map[uint64]int{}}
	return func(ctx context.Context, _ rules.State) error {
		// Each step is tried even if one before it failed, because a liar can make any one of them fail.
		return errors.Join(s.copyEvidence(ctx), s.saveFailures(ctx), s.pursue(ctx), s.restore(ctx), s.prune(ctx), r.syncEvidence())
	}
}

// saveAfterHalt is the task that takes the safeguard's place once this replica has halted.
func (r *replica) saveAfterHalt(ctx context.Context, _ rules.State) error {
	if r.halted() == nil {
		return nil
	}
	_, _ = r.barrier(ctx) // Only so that this replica knows whether it is stranded.
	return errors.Join(r.copyEvidence(ctx), r.saveFailures(ctx), r.syncEvidence())
}

// pursue looks up each complaint that this replica has heard, until it is an exhibit or its record turns up.
func (s *safeguard) pursue(ctx context.Context) error {
	for release := range s.local().SavedComplaints() {
		state, err := s.read(ctx)
		if err != nil {
			return err
		}
		lookups, err := s.lookUp(ctx, state, []audit.Release{*release})
		if err != nil {
			return err
		}
		if lookups[0].status.State == ledger.Missing && !state.HasExhibit(release.Lane, audit.ReceiptMissing, audit.ReceiptUnproven) {
			err = s.complain(ctx, state, &lookups[0])
		} else {
			err = s.changeEvidence(func(rules.State) kv.Txn { return rules.DropComplaint(release.Lane) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// restore puts erased votes back into the ledger.
func (s *safeguard) restore(ctx context.Context) error {
	state := s.local()
	for epoch := range state.SavedEpochs() {
		if state.CheckUnderReview(epoch) != nil || s.savedCounts.GetSaved(state, epoch).Votes() <= s.counts.Get(state, epoch).Votes() {
			continue
		}
		later, err := s.read(ctx) // This replica's ledger may only be behind.
		if err != nil {
			return err
		}
		later.Saved = state.Saved
		if err := s.commit(ctx, later.RestoreVotes(epoch)...); err != nil {
			return err
		}
	}
	return nil
}

// prune deletes the saved facts that are in an archived bundle, once this replica has its own copy of that. It takes the
// epochs in order.
func (s *safeguard) prune(ctx context.Context) error {
	state := s.local()
	for epoch := range state.SavedEpochs() {
		if state.SavedCount(epoch) == s.leftOut[epoch] {
			continue
		}
		if _, failureUnwritten := s.evidence.failures.due.Load(epoch); failureUnwritten || epoch > s.proved.Load().Archived {
			return nil
		}
		archive, err := s.verifiedArchive(ctx, state, epoch)
		if err != nil || !s.holds(archive) {
			return err
		}
		bundle, _, err := s.archivedBundle(ctx, epoch, archive.Chunks)
		if err != nil {
			return err
		}
		err = s.changeEvidence(func(state rules.State) kv.Txn { return state.KeepBundle(epoch, bundle, archive) })
		if err != nil {
			return err
		}
		s.evidence.verified.Delete(epoch)
		if left := s.local().SavedCount(epoch); left > 0 {
			s.leftOut[epoch] = left
		}
	}
	return nil
}
