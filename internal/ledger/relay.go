package ledger

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
)

// This file has the calls by which the operator's nodes take part in the audit through the taps: first the one that a
// tap makes for them, and then those that a vault makes to a tap. Package tap/relay answers those.

// SealReply fetches and verifies a published seal, and returns the replica's reply for a tap to pass on.
func (c *Client) SealReply(ctx context.Context, epoch uint64) (*replicapb.Facts, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Facts, error) {
		reply, err := r.Seal(ctx, &replicapb.Epoch{Epoch: epoch})
		if err == nil {
			_, _, err = c.parseSeal(ctx, r, epoch, reply)
		}
		return reply, err
	})
}

// Prunable returns the verified seal of an epoch that a majority of the replicas has told a tap is settled. It is the
// given epoch or a later one.
func (c *Client) Prunable(ctx context.Context, atLeast uint64) (*audit.Published, error) {
	return call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (*audit.Published, error) {
		reply, err := tap.(server).relay.Prunable(ctx, &replicapb.Epoch{Epoch: atLeast})
		if err != nil {
			return nil, err
		}
		p, _, err := c.parseSeal(ctx, tap, reply.Epoch, cmp.Or(reply.Seal, new(replicapb.Facts)))
		return p, err
	})
}

// PreferTapOf makes the client turn to an epoch's own tap, if that tap answers promptly. Each tap that holds openings posts them
// several times a second, and each post costs every replica a few syncs. So it is cheaper if all vaults use the same tap.
func (c *Client) PreferTapOf(ctx context.Context, epoch uint64) {
	ctx, cancel := context.WithTimeout(ctx, checkEvery)
	defer cancel()
	taps := c.servers()
	i := epoch % uint64(len(taps))
	if _, err := replicapb.NewRelayClient(c.self.RPC.Dial(taps[i])).Open(ctx, &replicapb.Openings{Epoch: epoch}); err == nil {
		c.preferred.Store(uint32(i))
	}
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
