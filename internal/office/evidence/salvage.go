package evidence

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
)

const (
	salvageIncidentsLimit = 3 * time.Second  // for the listing of incidents, which needs a majority
	salvageFailuresLimit  = 30 * time.Second // for all the bundles of one replica
)

// Salvage is for when [Reader.Next] fails or has Trouble, as it does once a lying replica has erased a seal, a draw or a
// bundle. It returns a copy of a reading, with the incidents and the failed verdicts that the replicas have saved outside the
// ledger. They can make a claim violated, and nothing that it adds can make one hold.
func (r *Reader) Salvage(ctx context.Context, last *Reading) *Reading {
	next := *last
	next.Salvaged = r.savedFailures(ctx, last)
	ctx, cancel := context.WithTimeout(ctx, salvageIncidentsLimit)
	defer cancel()
	listings, _ := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		l.incidents, l.cursor, err = r.ledger.Pinned(l.replica).Incidents(ctx, last.cursors[l.replica])
		return err
	})
	next.deriveFindings(last, listings, r.quorum())
	_ = r.spread(ctx, &next) // The reading is in doubt already.
	return &next
}

// savedFailures returns last.Salvaged, with the count of each saved bundle of an epoch in which last shows no failed verdict.
// It waits for every replica, since only one may have written a bundle before its epoch was erased.
func (r *Reader) savedFailures(ctx context.Context, last *Reading) map[uint64]*audit.Summary {
	var mu sync.Mutex // guards found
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
			a, err := r.self.Accord().Merge(bundle.Amendments) // The reader may have had no ledger to learn them from.
			if err != nil {
				return err
			}
			count := bundle.Count(a)
			mu.Lock()
			if count.Failures() > 0 && (found[epoch] == nil || count.Failures() > found[epoch].Failures()) {
				found[epoch] = count
			}
			mu.Unlock()
		}
		return nil
	}
	var fetching sync.WaitGroup
	for _, replica := range r.replicas {
		fetching.Go(func() { _ = fetch(ctx, replica) }) // Whatever was fetched counts, and the reading has its doubt already.
	}
	fetching.Wait()
	return found
}

func (r *Reading) showsFailure(epoch uint64) bool {
	return r.countsFailure(epoch) || r.Salvaged[epoch] != nil
}

func (r *Reading) countsFailure(epoch uint64) bool {
	return r.Epoch(epoch) != nil && r.Epoch(epoch).Failures() > 0
}

// Failed returns, in order, the count of each epoch that has a failed verdict, whether it was read or salvaged.
func (r *Reading) Failed() (failed []*audit.Summary) {
	for _, e := range r.Epochs {
		if e.Failures() > 0 {
			failed = append(failed, e)
		}
	}
	for epoch, e := range r.Salvaged {
		if !r.countsFailure(epoch) {
			failed = append(failed, e)
		}
	}
	slices.SortFunc(failed, func(x, y *audit.Summary) int { return cmp.Compare(x.Epoch, y.Epoch) })
	return failed
}

// Judge reads a period, and judges it. If the ledger cannot be read, that is an error, unless what the
// replicas have saved outside it proves a violation.
func (r *Reader) Judge(ctx context.Context, from, to time.Time) (audit.Standing, *Reading, error) {
	reading, err := r.Period(ctx, from, to)
	if err != nil {
		reading = new(Reading)
	}
	if err != nil || reading.Trouble != nil {
		reading = r.Salvage(ctx, reading)
	}
	s := reading.StandingBetween(r.self.Accord(), from, to, reading.Doubt(time.Now()))
	if s.Overall == audit.NotCompliant {
		err = nil
	}
	return s, reading, err
}
