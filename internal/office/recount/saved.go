package recount

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// No claim can hold without a majority of the replicas that can write. But a violation is proved by its signatures, whoever has kept
// them, and an operator must not be able to hide one by filling the replicas' disks.

// orSaved is for a reading that failed with the given error. If what single replicas have saved proves a violation that last lacks,
// it returns last with that added, and with the error as its Trouble. So it does if the replicas run, but await one that may
// know more. Otherwise it returns the error.
func (r *Reader) orSaved(ctx context.Context, last *Reading, failure error) (*Reading, error) {
	if len(r.replicas) == 1 || ctx.Err() != nil {
		return nil, failure
	}
	ctx = ledger.SavedOnly(ctx)
	asking, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	listings, err := r.survey(asking, func(ctx context.Context, l *listing) error { return r.listNews(ctx, last, l, new(relisting)) })
	if err != nil {
		return nil, failure
	}
	// With a listing that has no epochs, no count is taken for final.
	recent, _, err := r.recount(ctx, append(slices.Clip(listings), new(listing)), last.Epochs[last.Archived:])
	next := *last
	next.Read, next.Trouble, next.Epochs = time.Now(), failure, append(slices.Clip(last.Epochs[:last.Archived]), recent...)
	if err != nil || next.checkChain(next.Archived) != nil {
		return nil, failure
	}
	next.dateBySeals()
	next.completeEpochs()
	dropUnvouched(r.self.Accord(), r.vouching, listings)
	next.deriveFindings(last, listings, r.quorum())
	next.listConcealment(time.Time{})
	if next.Violations() <= last.Violations() && !errors.Is(failure, quorum.ErrNotYet) {
		return nil, failure
	}
	return &next, nil
}

// Violations counts a reading's failed verdicts and findings of concealment.
func (r *Reading) Violations() (n uint64) {
	for _, e := range r.Epochs {
		n += uint64(e.Failures())
	}
	concealments := slices.DeleteFunc(slices.Clone(r.Findings), func(f *evidence.Finding) bool { return f.Kind() != "concealment" })
	return n + uint64(len(concealments))
}
