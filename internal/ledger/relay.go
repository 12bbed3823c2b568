package ledger

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/proto/replicapb"
)

// This file has the calls by which the operator's nodes take part in the audit through the taps: first the one that a
// tap makes for them, and then those that a vault makes to a tap. Package tap/relay answers those.

// PrunableSeals fetches and verifies the seals that the vaults need to prune all that a settled epoch allows: that
// epoch's, and any earlier ones that closed a lane for which it does not speak. It returns the replicas' replies, by
// epoch, for a tap to pass on. It fetches none that is in held.
func (c *Client) PrunableSeals(ctx context.Context, settled uint64, held map[uint64]*replicapb.Facts) (map[uint64]*replicapb.Facts, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (map[uint64]*replicapb.Facts, error) {
		closings, err := r.Closings(ctx, &replicapb.Epoch{Epoch: settled})
		if err != nil {
			return nil, err
		}
		seals := map[uint64]*replicapb.Facts{}
		for _, epoch := range append(closings.Epochs, settled) {
			if epoch > settled {
				return nil, errors.New("the answer names an epoch that is not settled")
			}
			seals[epoch] = held[epoch]
			if seals[epoch] != nil {
				continue
			}
			if seals[epoch], err = r.Seal(ctx, &replicapb.Epoch{Epoch: epoch}); err != nil {
				return nil, err
			}
			if _, _, err := c.parseSeal(ctx, r, epoch, seals[epoch]); err != nil {
				return nil, err
			}
		}
		return seals, nil
	})
}

// Prunable returns verified seals, oldest first, of epochs that a majority of the replicas has told a tap are settled.
// The last is of the given epoch or a later one, and together they speak for every lane that was closed by then.
func (c *Client) Prunable(ctx context.Context, atLeast uint64) ([]*audit.Seal, error) {
	return call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (seals []*audit.Seal, _ error) {
		reply, err := tap.(server).relay.Prunable(ctx, &replicapb.Epoch{Epoch: atLeast})
		if err != nil {
			return nil, err
		}
		for _, epoch := range slices.Sorted(maps.Keys(reply.Seals)) {
			p, _, err := c.parseSeal(ctx, tap, epoch, reply.Seals[epoch])
			if err != nil {
				return nil, err
			}
			seals = append(seals, &p.Seal)
		}
		return seals, nil
	})
}

// Revealed returns the challenges of an epoch whose reveals a majority of the replicas holds, as far as a tap knows.
func (c *Client) Revealed(ctx context.Context, epoch uint64) (audit.ChallengeSet, error) {
	return call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (audit.ChallengeSet, error) {
		reply, err := tap.(server).relay.Revealed(ctx, &replicapb.Epoch{Epoch: epoch})
		return reply.GetData(), err
	})
}

// HandIn finds a tap that can post openings promptly, and gives it some, each an encoded link.JointOpening. That tap
// has the given time to take them. ErrRejected means that one of them does not match its commitment, and that the
// others were taken. ErrFrozen means that the epoch is settled.
//
// The tap may die before it has posted them, so keep them until [Client.Revealed] has their challenges.
func (c *Client) HandIn(ctx context.Context, epoch uint64, timeout time.Duration, openings ...[]byte) error {
	// The search may ask every tap at once, so it goes without the openings.
	relay, err := call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (replicapb.RelayClient, error) {
		_, err := tap.(server).relay.Open(ctx, &replicapb.Openings{Epoch: epoch})
		return tap.(server).relay, err
	})
	if err != nil {
		return err
	}
	var weight int64
	for _, opening := range openings {
		weight = min(weight+int64(len(opening)), maxUploads)
	}
	if err := c.uploads.Acquire(ctx, weight); err != nil {
		return err
	}
	defer c.uploads.Release(weight)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err = relay.Open(ctx, &replicapb.Openings{Epoch: epoch, Openings: openings})
	if refusal := permanentError(err); err == nil || refusal != nil {
		return refusal
	}
	c.AskAnother()
	return fmt.Errorf("the tap did not take the openings: %w", err)
}
