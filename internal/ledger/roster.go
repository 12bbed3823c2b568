package ledger

import (
	"context"
	"math"
	"strconv"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/evidence"
)

// Roster returns the latest roster of which the office has given notice, or nil. It asks a majority, so that no liar can
// hide one. A notice under a replaced key counts only from two replicas.
func (c *Client) Roster(ctx context.Context) (latest evidence.Roster, _ error) {
	lists, err := fromMajority(ctx, c, func(ctx context.Context, replica *Client) ([]evidence.RosterNotice, error) {
		p, err := quorum.Fetch[evidence.RosterNotice](ctx, replica.Client, replicapb.ReplicaClient.Roster, 0)
		return p.Facts, err
	})
	var holders evidence.Vouching
	for i, list := range lists {
		for _, notice := range list {
			believed := holders.Offer(strconv.Itoa(i), evidence.RestsOnReplacedKeys(c.Self.Accord(), math.MaxUint64, &notice))
			if believed && len(notice.Roster) > len(latest) {
				latest = notice.Roster
			}
		}
	}
	return latest, err
}
