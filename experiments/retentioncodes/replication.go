// Package retentioncodes holds the ways of retaining that lost to a 6+3 code at write:
// three-way replication with and without later coding, other shapes of code, and cheaper compression.
//
//	go test ./retentioncodes -bench . -benchtime 1x
//
// Each runs the real writer against real vaults, over TLS and with real syncs, all
// in one process. journal/retention.md has the figures.
package retentioncodes

import (
	"context"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/operator/shard"
)

// Replication sends each block whole to three neighbouring vaults, and confirms it
// at two. A code with one data shard is just that, so reading, scrubbing and repair
// work unchanged, and nothing but the choice itself differs from the product.
var Replication = shard.Shape{Data: 1, Parity: 2}

// NewClient returns a gateway's client that writes with the given shape.
func NewClient(ctx context.Context, self *node.Self, shape shard.Shape) (*retention.Client, error) {
	return retention.NewClientWithCode(ctx, self, func(int) shard.Shape { return shape })
}
