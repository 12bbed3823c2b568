package ledger

import (
	"context"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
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
