package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has the calls that must not rest on one replica, because it could drop or leave out evidence.

// Save is like [quorum.Client.Submit], for a caller that needs all of the facts saved. The error is ErrRejected if one is refused.
func (c *Client) Save(ctx context.Context, facts ...wire.Fact) error {
	results, err := c.Submit(ctx, facts...)
	return cmp.Or(err, cmp.Or(results...))
}

// Amend submits an amendment, and returns nil only if the ledger has taken it. The replica that says so could be lying, so Amend
// then asks a majority. If the amendment replaces the caller's key, they show that they have it by no longer answering.
func (c *Client) Amend(ctx context.Context, m *wire.Amendment) error {
	amended, err := c.Self.Accord().Merge([]wire.Amendment{*m})
	if err != nil {
		return err
	}
	own, _ := amended.Own().Node(c.Self.Name)
	keyReplaced := own.Key != c.Self.Secrets.Public()
	if err := c.Save(ctx, m); err != nil {
		return err
	}
	err = c.CatchUp(ctx)
	switch {
	case c.Self.Accord().Includes(amended.Version()) || err != nil && keyReplaced:
		return nil
	case err != nil:
		return fmt.Errorf("the amendment may be in the ledger, but that cannot be confirmed: %w", err)
	}
	return errors.New("a replica said that it had taken the amendment, but the others lack it: that replica is lying")
}

// CatchUp is like [quorum.Client.UpdateAccord], but asks a majority of the replicas, so that one cannot hide an
// amendment.
func (c *Client) CatchUp(ctx context.Context) error {
	_, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) (*wire.Accord, error) {
		return replica.UpdateAccord(ctx)
	})
	return err
}

// LastSealed returns the last epoch that two of a majority of the replicas say is sealed.
func (c *Client) LastSealed(ctx context.Context) (uint64, error) {
	status, err := c.AgreedStatus(ctx)
	return status.Sealed, err
}

// Bundle returns a drawn epoch's evidence, or ErrNotYet. Of a majority's bundles, it is the fullest
// that passes [evidence.Bundle.VerifySoFar]. Until the epoch is closed some challenges have no verdict, so
// [evidence.Bundle.Verify] would fail.
//
// It also learns the amendments that the bundle has, so the caller's accord is then the one to read the bundle with.
func (c *Client) Bundle(ctx context.Context, epoch uint64) (*evidence.Bundle, error) {
	answers, err := c.bundles(ctx, epoch, false)
	if err != nil {
		return nil, err
	}
	return c.fullestBundle(epoch, answers)
}

// OwnVotes returns the calling checker's votes in a drawn epoch, by their challenges. It has all that a majority has
// saved, apart from those that came too late for the archive.
func (c *Client) OwnVotes(ctx context.Context, epoch uint64) (map[uint32]*evidence.Vote, error) {
	answers, err := c.bundles(ctx, epoch, false)
	a, own := c.Self.Accord(), map[uint32]*evidence.Vote{}
	for _, data := range answers {
		b, err := evidence.Unpack(a, data)
		if err != nil || b.Published.Seal.Epoch != epoch || b.VerifySoFar(a) != nil {
			continue
		}
		for _, ch := range b.Challenges {
			for _, v := range ch.Votes {
				if v.Signer == c.Self.Name {
					own[v.Index] = &v
				}
			}
		}
	}
	return own, err
}

// FinalBundle is [Client.Bundle] for a copy that is handed over or kept. Once the epoch is archived, it returns the one
// bundle whose SHA-256 is in the epoch's summary, without any vote that came too late for that.
func (c *Client) FinalBundle(ctx context.Context, epoch uint64) (*evidence.Bundle, error) {
	answers, err := c.bundles(ctx, epoch, true)
	if err != nil {
		return nil, err
	}
	return c.finalBundle(epoch, answers)
}

// finalBundle is like fullestBundle, but prefers the archived one. Until there is one, each replica signs its own. So two answers that
// are the same bytes are the archived bundle, unless a liar has copied an honest replica's, which is then as good as any.
func (c *Client) finalBundle(epoch uint64, answers [][]byte) (*evidence.Bundle, error) {
	for i, data := range answers {
		if len(data) > 0 && slices.ContainsFunc(answers[:i], func(other []byte) bool { return bytes.Equal(data, other) }) {
			return c.fullestBundle(epoch, answers[i:i+1])
		}
	}
	return c.fullestBundle(epoch, answers)
}

// bundles returns a majority's encoded bundles of an epoch, unverified. It leaves out any whose amendments are not the ledger's:
// a liar can add one that both parties signed but never enacted, or leave one out, and the copy would later fail to verify.
func (c *Client) bundles(ctx context.Context, epoch uint64, asArchived bool) ([][]byte, error) {
	// A large bundle takes seconds to verify, which must not count against a call's timeout. So it is verified afterwards.
	answers, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]byte, error) {
		return replica.encodedBundle(ctx, &replicapb.Epoch{Epoch: epoch, AsArchived: asArchived})
	})
	if err != nil {
		return nil, err
	}
	var kept [][]byte
	caughtUp := false
	for _, data := range answers {
		b, err := evidence.Unpack(c.Self.Accord(), data)
		ahead := errors.Is(err, evidence.ErrLacksAmendments) ||
			err == nil && uint64(len(b.Amendments)) > c.Self.Accord().AmendmentCount()
		if ahead && !caughtUp {
			if err := c.CatchUp(ctx); err != nil {
				return nil, err
			}
			caughtUp = true
			b, err = evidence.Unpack(c.Self.Accord(), data)
		}
		if err == nil && hasTheAmendmentsOf(c.Self.Accord(), b) {
			kept = append(kept, data)
		}
	}
	if len(kept) == 0 {
		return nil, fmt.Errorf("the bundle of epoch %d is malformed, or has other amendments than the ledger", epoch)
	}
	return kept, nil
}

// encodedBundle returns one replica's bundle, unverified.
func (c *Client) encodedBundle(ctx context.Context, request *replicapb.Epoch) ([]byte, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]byte, error) {
		return c.ReadEpoch(ctx, r.Bundle, request)
	})
}

// hasTheAmendmentsOf reports whether a bundle has only amendments that a has, and all of those that its seal rests on.
func hasTheAmendmentsOf(a *wire.Accord, b *evidence.Bundle) bool {
	own, err := a.At(0).Merge(b.Amendments)
	return err == nil && a.Includes(own.Version()) && own.Includes(b.Published.Seal.Version)
}

// SavedBundle is like [Client.FinalBundle], but needs only one replica, which need not have caught up.
func (c *Client) SavedBundle(ctx context.Context, epoch uint64) (*evidence.Bundle, error) {
	answers, errs := make([][]byte, len(c.Replicas)), make([]error, len(c.Replicas))
	parallel.Each(c.Replicas, func(i int, name string) {
		request := &replicapb.Epoch{Epoch: epoch, Alone: true, AsArchived: true}
		answers[i], errs[i] = c.Pinned(name).encodedBundle(ctx, request)
	})
	bundle, err := c.finalBundle(epoch, answers)
	if err != nil {
		return nil, errors.Join(append(errs, err)...)
	}
	return bundle, nil
}

// fullness ranks a bundle by its violations, then by the challenges that were given up, its verdicts, its votes, and
// its reveals. In any other order a liar could leave some out, and make up the number with later votes, or with what it
// alone holds.
// Unlike [evidence.Bundle.Count], it is safe on an unverified bundle.
func fullness(b *evidence.Bundle) []int {
	var failures, givenUp, verdicts, votes, reveals int
	for _, ch := range b.Challenges {
		if len(ch.Votes) > wire.Checkers { // It cannot verify, and comparing so many votes could take hours.
			return nil
		}
		if verdict := ch.Verdict(); verdict == evidence.NotReplayable {
			givenUp++
		} else if outcome := verdict.Outcome(); outcome == evidence.Mismatch || outcome == evidence.RevealMissed {
			failures++
		} else if outcome == evidence.Match {
			verdicts++
		}
		if ch.Reveal != nil {
			votes, reveals = votes+len(ch.Votes)+len(ch.FirstVotes), reveals+1
		}
	}
	return []int{failures, givenUp, verdicts, votes, reveals}
}

// fullestBundle decodes some replicas' bundles of an epoch. Of those that verify, it returns the fullest.
func (c *Client) fullestBundle(epoch uint64, answers [][]byte) (*evidence.Bundle, error) {
	var bundles []*evidence.Bundle
	for _, data := range answers {
		if b, err := evidence.Unpack(c.Self.Accord(), data); err == nil && b.Published.Seal.Epoch == epoch {
			bundles = append(bundles, b)
		}
	}
	a := c.Self.Accord()
	slices.SortStableFunc(bundles, func(x, y *evidence.Bundle) int { return slices.Compare(fullness(y), fullness(x)) })
	err := errors.New("every answer is malformed, or of another epoch")
	for _, b := range bundles {
		err = b.VerifySoFar(a)
		if err == nil {
			return b, nil
		}
	}
	return nil, fmt.Errorf("the bundle of epoch %d: %w", epoch, err)
}

// LastArchived returns the last epoch that a replica can prove to be archived, or 0. All the epochs up to it are closed.
func (c *Client) LastArchived(ctx context.Context) (uint64, error) {
	p, err := quorum.Fetch[evidence.Certificate](ctx, c.Client, func(r replicapb.ReplicaClient, ctx context.Context, _ *replicapb.Cursor, _ ...grpc.CallOption) (*replicapb.Facts, error) {
		return r.Archived(ctx, new(replicapb.Empty))
	}, 0)
	if len(p.Facts) != 1 || !p.Facts[0].Decides(evidence.Archive) {
		return 0, err
	}
	return p.Facts[0].Slot.Epoch, nil
}

// savedOnly is the key of the gRPC metadata that [SavedOnly] sets.
const savedOnly = "tapseal-saved-only"

// SavedOnly returns a context under which a replica that has caught up lists epochs and incidents, and gives bundles, from what it has
// saved itself. It then needs no majority, so its answers may be out of date.
func SavedOnly(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, savedOnly, "yes")
}

// AsksForSavedOnly reports whether a call to a replica was made under [SavedOnly].
func AsksForSavedOnly(call context.Context) bool {
	return len(metadata.ValueFromIncomingContext(call, savedOnly)) > 0
}
