//go:build !nextlevel

package ledger

import (
	"context"

	"github.com/tapseal/tapseal/core/proto/replicapb"
)

// askUnvoted asks a replica for the reveals that lack this checker's vote. nextlevel.go has another way.
func (*Client) askUnvoted(ctx context.Context, r replicapb.ReplicaClient, from *replicapb.Cursor) (*replicapb.Facts, error) {
	return r.Unvoted(ctx, from)
}
