package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
)

// This file has the calls that must not rest on one replica, because it could drop or leave out evidence.

// SaveVotes submits votes to every replica, and returns once a majority has answered. An honest replica answers only
// when it has synced to its own disk those that the ledger takes. From then on, one liar cannot erase them.
//
// Call [quorum.Client.Submit] first, so that the replicas do not all propose the same writes, and for the facts' results.
func (c *Client) SaveVotes(ctx context.Context, facts ...audit.Fact) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]error, error) { return replica.Submit(ctx, facts...) })
	return err
}

// Save sends probes, probe reports or notes to every replica, and returns once a majority has them all on disk. The
// error is ErrRejected if two replicas refuse one. After any error some replicas may have the facts, which then spread.
func (c *Client) Save(ctx context.Context, facts ...audit.Fact) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]error, error) {
		results, err := replica.Send(ctx, replicapb.ReplicaClient.Save, facts)
		return nil, cmp.Or(err, cmp.Or(results...))
	})
	return err
}

// CatchUp is like [quorum.Client.Amendments], but asks a majority of the replicas, so that one cannot hide an amendment.
func (c *Client) CatchUp(ctx context.Context) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]audit.Amendment, error) { return replica.Amendments(ctx) })
	return err
}

// Bundle returns a drawn epoch's evidence, or ErrNotYet. Of a majority's bundles, it is the fullest
// that passes [audit.Bundle.VerifySoFar]. Until the epoch is closed some challenges have no verdict, so
// [audit.Bundle.Verify] would fail.
func (c *Client) Bundle(ctx context.Context, epoch uint64) (*audit.Bundle, error) {
	// A large bundle takes seconds to verify, which must not count against a call's timeout. So it is verified afterwards.
	answers, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]byte, error) {
		return call(ctx, replica, func(ctx context.Context, r replicapb.ReplicaClient) ([]byte, error) {
			return c.ReadEpoch(ctx, r.Bundle, epoch)
		})
	})
	if err != nil {
		return nil, err
	}
	return c.fullestBundle(epoch, answers)
}

// fullness ranks a bundle by its failed verdicts, and then by its reveals and votes. Failures come first, or a liar could
// leave them out and make up the number with later votes. Unlike [audit.Bundle.Count], it is safe on an unverified bundle.
func fullness(b *audit.Bundle) []int {
	var failures, facts int
	for _, ch := range b.Challenges {
		if len(ch.Votes) > audit.Checkers { // It cannot verify, and comparing so many votes could take hours.
			return nil
		}
		if outcome := ch.Verdict().Outcome(); outcome == audit.Mismatch || outcome == audit.RevealMissed {
			failures++
		}
		if ch.Reveal != nil {
			facts += 1 + len(ch.Votes)
		}
	}
	return []int{failures, facts}
}

// fullestBundle decodes some replicas' bundles of an epoch. Of those that verify, it returns the fullest.
func (c *Client) fullestBundle(epoch uint64, answers [][]byte) (*audit.Bundle, error) {
	var bundles []*audit.Bundle
	for _, data := range answers {
		if b := new(audit.Bundle); audit.Unmarshal(data, b) == nil && b.Published.Seal.Epoch == epoch {
			bundles = append(bundles, b)
		}
	}
	a := c.Self.Accord()
	slices.SortStableFunc(bundles, func(x, y *audit.Bundle) int { return slices.Compare(fullness(y), fullness(x)) })
	err := errors.New("every answer is malformed, or of another epoch")
	for _, b := range bundles {
		err = b.VerifySoFar(a)
		if err == nil {
			return b, nil
		}
	}
	return nil, fmt.Errorf("the bundle of epoch %d: %w", epoch, err)
}
