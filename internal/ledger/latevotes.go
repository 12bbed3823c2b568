package ledger

import (
	"context"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// WithLateVotes returns the bundle that also has the votes which came too late for one from [Client.FinalBundle], or
// nil if there are none.
func (c *Client) WithLateVotes(ctx context.Context, final *evidence.Bundle) (*evidence.Bundle, error) {
	if VotesIn(final) == len(final.Challenges)*wire.Checkers {
		return nil, nil
	}
	full, err := c.Bundle(ctx, final.Published.Seal.Epoch)
	if err != nil || VotesIn(full) <= VotesIn(final) {
		return nil, err
	}
	return full, nil
}

// VotesIn counts a bundle's votes.
func VotesIn(b *evidence.Bundle) (n int) {
	for _, ch := range b.Challenges {
		n += len(ch.Votes)
	}
	return n
}
