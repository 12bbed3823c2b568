package evidence

import (
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
)

const (
	salvageFindingsLimit = 3 * time.Second  // for the listing of findings, which needs the ledger's quorum
	salvageFailuresLimit = 30 * time.Second // for all the bundles of one replica
)

// Salvage is for when [Reader.Next] fails or has Trouble, as it does once a lying replica has erased a seal, a draw or a
// bundle. It returns a copy of a reading, with the findings and the failed verdicts that the replicas have saved outside the
// ledger. They can make a claim violated, and nothing that it adds can make one hold.
func (r *Reader) Salvage(ctx context.Context, last *Reading) *Reading {
	next := *last
	next.Salvaged = r.savedFailures(ctx, last)
	ctx, cancel := context.WithTimeout(ctx, salvageFindingsLimit)
	defer cancel()
	listings, _ := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		l.findings, l.cursor, err = r.ledger.Pinned(l.replica).Findings(ctx, last.cursors[l.replica])
		return err
	})
	next.mergeFindings(last, listings)
	return &next
}

// savedFailures returns last.Salvaged, with the count of each saved bundle of an epoch in which last shows no failed verdict.
func (r *Reader) savedFailures(ctx context.Context, last *Reading) map[uint64]*audit.Summary {
	var mu sync.Mutex // guards found, since a survey does not wait for every replica
	found := map[uint64]*audit.Summary{}
	maps.Copy(found, last.Salvaged)
	ctx, cancel := context.WithTimeout(ctx, salvageFailuresLimit)
	defer cancel()
	fetch := func(ctx context.Context, replica string) error {
		epochs, err := r.ledger.Pinned(replica).Failures(ctx)
		if err != nil {
			return err
		}
		for _, epoch := range epochs {
			if last.showsFailure(epoch) {
				continue
			}
			bundle, err := r.ledger.Pinned(replica).Failure(ctx, epoch)
			if err != nil {
				return err
			}
			count := bundle.Count(r.self.Accord())
			mu.Lock()
			if count.Failures() > 0 && (found[epoch] == nil || count.Failures() > found[epoch].Failures()) {
				found[epoch] = count
			}
			mu.Unlock()
		}
		return nil
	}
	// Whatever was fetched counts, so the survey's own result is of no use.
	_, _ = r.survey(ctx, func(ctx context.Context, l *listing) error {
		if err := fetch(ctx, l.replica); err != nil {
			return fmt.Errorf("%v", err) // not wrapped, so that the replica is not asked again
		}
		return nil
	})
	mu.Lock()
	defer mu.Unlock()
	return maps.Clone(found)
}

func (r *Reading) showsFailure(epoch uint64) bool {
	counted := epoch > 0 && epoch <= uint64(len(r.Epochs)) && r.Epochs[epoch-1].Failures() > 0
	return counted || r.Salvaged[epoch] != nil
}
