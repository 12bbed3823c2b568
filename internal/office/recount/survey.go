package recount

import (
	"context"
	"errors"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// A listing is one replica's answer to a survey, which is a question that is put to all replicas at once.
// Each survey fills in only the fields that it needs. The signatures have been checked, but the replica
// may have left things out or miscounted verdicts.
type listing struct {
	replica   string
	epochs    []evidence.Summary
	anchor    *evidence.Summary // if it lists no epochs, the last that it has of those before
	incidents []wire.Fact
	links     []quorum.Link
	cursor    uint64 // where the next listing of incidents or observations resumes
	whole     bool   // that cursor is at the end; see relist.go
	archived  uint64
	failed    []uint64 // epochs

	observations ledger.Observations
}

func (r *Reader) quorum() int { return len(r.replicas)/2 + 1 }

// alone reports whether so many listings could all be a liar's, although the reader asks other replicas too.
func (r *Reader) alone(listings int) bool { return listings == 1 && len(r.replicas) > 1 }

// survey calls list for every replica at once, and returns as soon as a majority has answered. Reads are
// linearizable, so if one of those replicas is honest, the listings hold everything that had been
// written. If a majority does not answer in time, survey returns the listings that it has. It fails only
// if no replica answered.
func (r *Reader) survey(ctx context.Context, list func(context.Context, *listing) error) ([]*listing, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	started := time.Now()
	answers := quorum.AskEach(ctx, r.replicas, func(replica string) (*listing, error) {
		l := &listing{replica: replica}
		return l, list(ctx, l)
	})
	var (
		listings []*listing
		errs     []error
		giveUp   <-chan time.Time
	)
	for len(listings) < r.quorum() && len(listings)+len(errs) < len(r.replicas) {
		select {
		case a := <-answers:
			if a.Err != nil {
				errs = append(errs, a.Err)
				continue
			}
			listings = append(listings, a.Value)
			if len(listings) == 2 { // The first may be a liar's, which must not cut the wait short.
				giveUp = time.After(max(rpc.AnswerTimeout, time.Since(started)))
			}
		case <-giveUp:
			return listings, nil
		}
	}
	if len(listings) == 0 {
		return nil, errors.Join(errs...)
	}
	return listings, nil
}
