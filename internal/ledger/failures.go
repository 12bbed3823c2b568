package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
)

// Each replica saves the bundle of every epoch that has a mismatch or a missed reveal, and gives it out whatever has become
// of the ledger. Such a bundle proves the verdicts that it has, but it may lack later votes. So these calls are for when
// the ledger cannot be read.

// listFailuresLimit is how long a replica has to list its saved bundles.
const listFailuresLimit = 3 * time.Second

// Failures returns the epochs for which a replica says that it has saved a bundle.
func (c *Client) Failures(ctx context.Context) ([]uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, listFailuresLimit)
	defer cancel()
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]uint64, error) {
		reply, err := r.Failures(ctx, &replicapb.Empty{})
		return reply.GetEpochs(), err
	})
}

// Failure returns the fullest of the bundles that the replicas have saved for an epoch, verified as by [Client.Bundle].
// One replica's answer is enough.
func (c *Client) Failure(ctx context.Context, epoch uint64) (*audit.Bundle, error) {
	var answers [][]byte
	var errs []error
	for _, replica := range c.Replicas {
		data, err := call(ctx, c.Pinned(replica), func(ctx context.Context, r replicapb.ReplicaClient) ([]byte, error) {
			return c.ReadEpoch(ctx, r.Failure, epoch)
		})
		if err != nil {
			errs = append(errs, err)
			continue
		}
		answers = append(answers, data)
	}
	if len(answers) == 0 {
		return nil, fmt.Errorf("no replica gave a saved bundle: %w", errors.Join(errs...))
	}
	return c.fullestBundle(epoch, answers)
}
