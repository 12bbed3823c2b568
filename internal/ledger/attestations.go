package ledger

import (
	"context"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
)

// FollowAttestations calls changed with all the checkers' attestations, first as soon as the ledger answers and then
// whenever one is written. It carries on through any outage, until ctx ends.
func (c *Client) FollowAttestations(ctx context.Context, changed func(audit.Attestations)) {
	var known audit.Attestations
	for cursor := uint64(0); ctx.Err() == nil; {
		p, err := retry(ctx, func() (page[audit.Attestation], error) {
			return fetch[audit.Attestation](ctx, c, replicapb.ReplicaClient.Attestations, cursor)
		})
		if err != nil {
			sleep.For(ctx, PollHold)
		} else if p.cursor != cursor {
			known, cursor = known.With(p.facts...), p.cursor
			changed(known)
		}
	}
}
