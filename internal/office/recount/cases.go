package recount

import (
	"context"
	"fmt"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// CasesSince returns the verified statements of cases that were saved since a reading, which may be the zero one. It
// reads no epoch.
func CasesSince(ctx context.Context, self *node.Self, last *Reading) (facts []wire.Fact, _ error) {
	r := &Reader{self: self, ledger: ledger.New(self), vouching: new(evidence.Vouching)}
	r.replicas = self.Accord().Replicas()
	r = r.verifyingOnce()
	listings, err := r.survey(ctx, func(ctx context.Context, l *listing) (err error) {
		l.incidents, _, err = r.ledger.Pinned(l.replica).Incidents(ctx, last.cursors[l.replica])
		return err
	})
	if err != nil {
		return nil, err
	}
	if len(listings) < r.quorum() {
		return nil, fmt.Errorf("%w: only %d answered, so cases may be missing", quorum.ErrUnavailable, len(listings))
	}
	dropUnvouched(r.self.Accord(), r.vouching, listings)
	for _, l := range listings {
		for _, f := range l.incidents {
			if _, ok := f.(evidence.CaseFact); ok {
				facts = append(facts, f)
			}
		}
	}
	return facts, nil
}
