package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// Draw submits the office's half of a draw, and returns the draw as the ledger holds it, with its times and a
// replica's signature. It returns ErrNotYet if the epoch is not published, if the epoch before it is not drawn, if the
// vaults are still busy with earlier epochs, or if the replicas have no room. It returns ErrUnavailable if no checker has
// sent the other half.
func (c *Client) Draw(ctx context.Context, d *wire.Draw) (*wire.Draw, error) {
	request := &replicapb.Data{Data: wire.Marshal(d)}
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (*wire.Draw, error) {
		reply, err := r.Draw(ctx, request)
		if err != nil {
			return nil, err
		}
		draws, err := quorum.Verified[wire.Draw](ctx, c.Client, r, reply)
		if err != nil {
			return nil, err
		}
		if len(draws) != 1 || draws[0].Epoch != d.Epoch || draws[0].Root != d.Root {
			return nil, errors.New("the answer is not this epoch's draw")
		}
		return &draws[0], nil
	})
}

// OfferDraw sends the checkers' half of a draw to every replica, since the office may ask any. It returns once all have
// answered, or after PollHold. A replica may forget it, so call it again until the epoch is drawn.
func (c *Client) OfferDraw(ctx context.Context, d *wire.Draw) {
	ctx, cancel := context.WithTimeout(ctx, quorum.PollHold)
	defer cancel()
	parallel.Each(c.Replicas, func(_ int, replica string) {
		replicapb.NewReplicaClient(c.Self.RPC.Dial(replica)).Draw(ctx, &replicapb.Data{Data: wire.Marshal(d)})
	})
}

// Epochs returns the summaries of up to limit published epochs, starting at from. A limit of 0 means all.
// The summary of an archived epoch never changes, so it need be fetched only once.
func (c *Client) Epochs(ctx context.Context, from uint64, limit int) ([]evidence.Summary, error) {
	return c.epochs(ctx, from, limit, false)
}

// EpochsOrHoles is like [Client.Epochs], but also takes the answer of a replica that has lost some old epochs. Each of
// those has a summary with only its number, marked as Unverified.
func (c *Client) EpochsOrHoles(ctx context.Context, from uint64, limit int) ([]evidence.Summary, error) {
	return c.epochs(ctx, from, limit, true)
}

func (c *Client) epochs(ctx context.Context, from uint64, limit int, holes bool) (all []evidence.Summary, _ error) {
	for skip := max(from, 1) - 1; ; {
		cursor := &replicapb.Cursor{After: skip + uint64(len(all)), Limit: quorum.MaxBatch}
		if limit > 0 {
			cursor.Limit = uint32(min(quorum.MaxBatch, limit-len(all)))
		}
		some, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]evidence.Summary, error) {
			reply, err := r.Epochs(ctx, cursor)
			if err != nil {
				return nil, err
			}
			some, err := quorum.Verified[evidence.Summary](ctx, c.Client, r, reply)
			return some, cmp.Or(checkOrder(some, cursor.After, holes), err)
		})
		if err != nil {
			return nil, err
		}
		for _, s := range some { // A majority has cosigned each, so a liar cannot make a hole of any size it likes.
			for epoch := skip + uint64(len(all)) + 1; epoch < s.Epoch; epoch++ {
				all = append(all, evidence.Summary{Epoch: epoch, Unverified: true})
			}
			all = append(all, s)
		}
		if limit > 0 && len(all) >= limit {
			return all[:limit], nil
		} else if len(some) < int(cursor.Limit) {
			return all, nil
		}
	}
}

func checkOrder(summaries []evidence.Summary, after uint64, holes bool) error {
	for i := range summaries {
		if summaries[i].Epoch <= after {
			return errors.New("the summaries are out of order")
		}
		if summaries[i].Epoch > after+1 && !holes {
			return fmt.Errorf("the summaries are out of order, or epoch %d is lost", after+1)
		}
		after = summaries[i].Epoch
	}
	return nil
}

// FailedEpochs returns those epochs of a range in which a replica counts a failed verdict.
func (c *Client) FailedEpochs(ctx context.Context, in EpochRange) (failed []uint64, _ error) {
	for {
		cursor := &replicapb.Cursor{After: in.Skip, Through: in.Through, Failed: true}
		some, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]evidence.Summary, error) {
			reply, err := r.Epochs(ctx, cursor)
			if err != nil {
				return nil, err
			}
			return quorum.Verified[evidence.Summary](ctx, c.Client, r, reply)
		})
		for _, s := range some {
			if !in.Has(s.Epoch) {
				return nil, errors.New("the summaries are out of order")
			}
			failed, in.Skip = append(failed, s.Epoch), s.Epoch
		}
		if err != nil || len(some) < quorum.MaxBatch {
			return failed, err
		}
	}
}
