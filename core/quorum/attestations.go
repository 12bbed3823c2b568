package quorum

import (
	"context"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// FollowAttestations calls changed with all the checkers' attestations, first as soon as the ledger answers and then
// whenever one is written. It carries on through any outage, until ctx ends.
func (c *Client) FollowAttestations(ctx context.Context, changed func(wire.Attestations)) {
	var known wire.Attestations
	for cursor := uint64(0); ctx.Err() == nil; {
		p, err := Retry(ctx, func() (Page[wire.Attestation], error) {
			return Fetch[wire.Attestation](ctx, c, replicapb.ReplicaClient.Attestations, cursor)
		})
		if err != nil {
			sleep.For(ctx, PollHold)
		} else if p.Cursor != cursor {
			known, cursor = known.With(p.Facts...), p.Cursor
			changed(known)
		}
	}
}
