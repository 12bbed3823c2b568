package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// This file has the calls by which the operator's nodes take part in the audit through the taps: first the one that a
// tap makes for them, and then those that a vault makes to a tap. Package tap/relay answers those.

// Prunable returns the verified seal of an epoch that a majority of the replicas has signed is settled. It is the
// given epoch or a later one.
func (c *Client) Prunable(ctx context.Context, atLeast uint64) (*SettledSeal, error) {
	return call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (*SettledSeal, error) {
		reply, err := tap.(quorum.Server).Relay.Prunable(ctx, &replicapb.Epoch{Epoch: atLeast})
		if err != nil {
			return nil, err
		}
		proof := new(wire.Reminder)
		if canon.Decode(reply.Reminder, proof.Code) != nil || reply.Epoch < atLeast || reply.Epoch > proof.Reach().Settled {
			return nil, errors.New("the tap does not prove that the epoch is settled")
		}
		if proof.Permit != nil {
			return nil, errors.New("the tap gives only its own word that the epoch is settled")
		}
		p, _, err := c.ParseSeal(ctx, tap, reply.Epoch, cmp.Or(reply.Seal, new(replicapb.Facts)))
		if err != nil {
			return nil, err
		}
		a, settled := c.Self.Accord(), &SettledSeal{Published: p, Proof: proof}
		_, err = proof.Verify(a)
		if err := cmp.Or(err, a.CheckVersion(&p.Seal)); err != nil { // so a has the true hold of every epoch so far
			return nil, err
		}
		if unheld := a.Unheld(reply.Epoch); unheld == reply.Epoch {
			settled.Unheld = p
		} else if unheld > 0 {
			settled.Unheld, _, err = c.ParseSeal(ctx, tap, unheld, cmp.Or(reply.Unheld, new(replicapb.Facts)))
		}
		return settled, err
	})
}

// A SettledSeal is a seal, with the proof that its epoch is settled.
type SettledSeal struct {
	*wire.Published
	Proof  *wire.Reminder
	Unheld *wire.Published // the seal up to which text may be pruned, or nil while every epoch is held
}

// PreferTapOf makes the client turn to an epoch's own tap, if that tap answers promptly. Each tap that holds openings posts them
// several times a second, and each post costs every replica a few syncs. So it is cheaper if all vaults use the same tap.
func (c *Client) PreferTapOf(ctx context.Context, epoch uint64) {
	ctx, cancel := context.WithTimeout(ctx, quorum.CheckEvery)
	defer cancel()
	taps := c.Servers()
	i := epoch % uint64(len(taps))
	if _, err := replicapb.NewRelayClient(c.Self.RPC.Dial(taps[i])).Open(ctx, &replicapb.Openings{Epoch: epoch}); err == nil {
		c.Preferred.Store(uint32(i))
	}
}

// KeepToDuty makes the client turn to an epoch's own tap, unless its present one is on duty for the oldest draw.
func (c *Client) KeepToDuty(oldest, epoch uint64) {
	taps := len(c.Servers())
	if quorum.DutyRank(int(c.Preferred.Load()%uint32(taps)), taps, oldest) >= quorum.FewTaps {
		c.Preferred.Store(uint32(min(epoch, oldest+quorum.FewTaps-1) % uint64(taps)))
	}
}

// Revealed returns which challenges have reveals that a majority of the replicas holds, as far as a tap knows. The caller names the
// epochs that it is working on, oldest first. If givenUp is not 0, it declares that it will open nothing more of that epoch or an earlier
// one, which lets their challenges be missed.
func (c *Client) Revealed(ctx context.Context, givenUp uint64, epochs ...uint64) (*replicapb.RevealedReply, error) {
	return call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (*replicapb.RevealedReply, error) {
		return tap.(quorum.Server).Relay.Revealed(ctx, &replicapb.RevealedRequest{Epochs: epochs, GivenUp: givenUp})
	})
}

// Judgments are what the replicas have told a tap of some settled epochs.
type Judgments struct {
	Verdicts map[uint64][]evidence.Reason // by index; only of the epochs for which the tap has a proof
	Lost     []*replicapb.OpeningRequest  // the openings that the tap would take back
	Tap      replicapb.RelayClient
}

// Judgments asks a tap about some epochs, which must be in order.
func (c *Client) Judgments(ctx context.Context, epochs ...uint64) (Judgments, error) {
	return call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (Judgments, error) {
		relay := tap.(quorum.Server).Relay
		reply, err := relay.Judged(ctx, &replicapb.JudgedRequest{Epochs: epochs})
		verdicts := map[uint64][]evidence.Reason{}
		for _, epoch := range epochs {
			if proved := provedVerdicts(c.Self.Accord(), epoch, reply.GetVerdicts()[epoch]); proved != nil {
				verdicts[epoch] = proved
			}
		}
		return Judgments{verdicts, reply.GetLost(), relay}, err
	})
}

// provedVerdicts returns the verdicts in some encoded [wire.VerdictLists], or nil unless a majority has signed them.
func provedVerdicts(a *wire.Accord, epoch uint64, proof []byte) []evidence.Reason {
	var lists wire.VerdictLists
	if canon.Decode(proof, lists.Code) != nil || len(lists) != a.Majority() {
		return nil
	}
	signers := map[string]bool{}
	for _, l := range lists {
		if signers[l.Signer] || l.Epoch != epoch || !bytes.Equal(l.Reasons, lists[0].Reasons) || l.Verify(a) != nil {
			return nil
		}
		signers[l.Signer] = true
	}
	verdicts := make([]evidence.Reason, len(lists[0].Reasons))
	for i, code := range lists[0].Reasons {
		if evidence.Reason(code) <= evidence.LastReason { // A newer release may have others.
			verdicts[i] = evidence.Reason(code)
		}
	}
	return verdicts
}

// ErrSlowTap means that a tap was ready for some openings, and then did not take them in the time that it had.
var ErrSlowTap = errors.New("the tap did not take the openings in time")

// HandIn finds a tap that can post openings promptly, and gives it some, each an encoded link.JointOpening. That tap
// has the given time to take them. ErrRejected means that one of them does not match its commitment, and that the
// others were taken. ErrFrozen means that the epoch is settled.
//
// The tap may die before it has posted them, so keep them until [Client.Revealed] has their challenges.
// The result has those that were new to the tap, as it encrypted them, each under one of its challenges.
func (c *Client) HandIn(
	ctx context.Context, epoch uint64, timeout time.Duration, openings ...[]byte,
) (map[uint32][]byte, error) {
	// The search may ask every tap at once, so it goes without the openings.
	relay, err := call(ctx, c, func(ctx context.Context, tap replicapb.ReplicaClient) (replicapb.RelayClient, error) {
		_, err := tap.(quorum.Server).Relay.Open(ctx, &replicapb.Openings{Epoch: epoch})
		return tap.(quorum.Server).Relay, err
	})
	if err != nil {
		return nil, err
	}
	var weight int64
	for _, opening := range openings {
		weight = min(weight+int64(len(opening)), quorum.MaxUploads)
	}
	if err := c.Uploads.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer c.Uploads.Release(weight)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	reply, err := relay.Open(ctx, &replicapb.Openings{Epoch: epoch, Openings: openings})
	if refusal := quorum.PermanentError(err); err == nil || refusal != nil {
		return reply.GetBlobs(), refusal
	}
	c.AskAnother()
	if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
		return nil, ErrSlowTap
	}
	return nil, fmt.Errorf("the tap did not take the openings: %w", err)
}
