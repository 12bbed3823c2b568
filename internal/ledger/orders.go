package ledger

import (
	"context"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// WaitingOrders returns the orders that any of a majority of the replicas says wait for a seal, oldest epoch first.
// A liar can add only what the office once signed.
func (c *Client) WaitingOrders(ctx context.Context) ([]wire.Order, error) {
	lists, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]wire.Order, error) {
		p, err := quorum.Fetch[wire.Order](ctx, replica.Client, replicapb.ReplicaClient.Orders, 0)
		return p.Facts, err
	})
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(o, p wire.Order) int { return strings.Compare(o.Key(), p.Key()) })
	return slices.CompactFunc(all, func(o, p wire.Order) bool { return o.Key() == p.Key() }), err
}

// Drawn returns the verified seal and draw of an epoch that is held. A draw normally follows its seal at once, and a
// replica could hide it. So Drawn asks each replica twice, with pauses, before it returns ErrNotYet.
func (c *Client) Drawn(ctx context.Context, epoch uint64) (*wire.Seal, *wire.Draw, error) {
	for range 2 * len(c.Replicas) {
		reply, p, err := c.SealReply(ctx, epoch)
		if err != nil {
			return nil, nil, err
		}
		d := new(wire.Draw)
		err = wire.Unmarshal(reply.Facts[len(reply.Facts)-1], d)
		if err == nil && d.Root == p.Seal.Root() && d.Verify(c.Self.Accord()) == nil {
			return &p.Seal, d, nil
		}
		c.AskAnother()
		sleep.For(ctx, quorum.PollHold/4)
	}
	return nil, nil, quorum.ErrNotYet
}
