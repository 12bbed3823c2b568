package ledger

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
)

// Inspectors' notes are not in the ledger, where a liar could erase them. Each replica saves them for itself, and a
// reader takes the union of all their lists.

// FollowNotes passes one replica's notes to take, verified and a page at a time, until ctx ends. An empty page means
// that take has seen all that the replica has, and FollowNotes then pauses before it asks again. A note may be passed
// more than once.
func (c *Client) FollowNotes(ctx context.Context, replica string, pause time.Duration, take func([]evidence.Note)) {
	for after := uint64(0); ; {
		p, err := quorum.Fetch[evidence.Note](ctx, c.Pinned(replica).Client, replicapb.ReplicaClient.Notes, after)
		if err == nil {
			take(p.Facts)
			after = p.Cursor
		}
		wait := pause
		if err == nil && len(p.Facts) > 0 {
			wait = quorum.RetryDelay // not zero, or a liar with an endless list could keep a core busy
		}
		if !sleep.For(ctx, wait) {
			return
		}
	}
}
