package ledger

import (
	"context"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// Head returns the latest valid head of a lane that one of a majority has. It is zero if they have none.
func (c *Client) Head(ctx context.Context, lane wire.LaneID) (latest wire.Head, _ error) {
	ask := func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Facts, error) {
		return r.Head(ctx, &replicapb.Link{Tap: lane.Tap, Lane: lane.Number})
	}
	replies, err := quorum.CallMajority(ctx, c.Client, ask)
	for _, reply := range replies {
		var head wire.Head
		if len(reply.Facts) == 1 && wire.Unmarshal(reply.Facts[0], &head) == nil && head.Lane == lane &&
			head.Size > latest.Size && head.Verify(c.Self.Accord()) == nil {
			latest = head
		}
	}
	return latest, err
}
