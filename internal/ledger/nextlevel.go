//go:build nextlevel

package ledger

import (
	"context"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
)

// This file is for tests alone, and shows how to add a call. From level 3, a checker gets its work by a new one.
//
// The caller goes by the level in force, as far as it knows. By then no earlier build runs. The server answers both calls at
// either level, since one of the two may have heard of the epoch first.

// WorkMethod is the new call, which package replica serves.
const WorkMethod = "Work"

func (c *Client) askUnvoted(ctx context.Context, r replicapb.ReplicaClient, from *replicapb.Cursor) (*replicapb.Facts, error) {
	if c.Self.Level() < 3 {
		return r.Unvoted(ctx, from)
	}
	reply, method := new(replicapb.Facts), "/"+replicapb.Replica_ServiceDesc.ServiceName+"/"+WorkMethod
	return reply, c.Self.RPC.Dial(r.(quorum.Server).Name).Invoke(ctx, method, from, reply)
}
