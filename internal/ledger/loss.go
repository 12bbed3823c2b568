package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
)

// Remind sends a replica the last seal that the caller knows, or nil if it knows none. The office and the checkers may
// call it. If the ledger does not have that seal, a majority of the replicas must have been restored from old copies,
// which they cannot notice by themselves. They then stop permanently, and the error wraps [quorum.ErrHistoryLost].
func (c *Client) Remind(ctx context.Context, accepted *wire.Published) error {
	return c.RemindOfAudit(ctx, accepted, 0, false)
}

// RemindOfAudit is like [Client.Remind], but a checker also says up to which epoch the challenges had all been revealed.
// sawNoSeal tells a node that remembers a ledger without seals from one that remembers nothing.
func (c *Client) RemindOfAudit(ctx context.Context, accepted *wire.Published, settled uint64, sawNoSeal bool) error {
	req := &replicapb.Reminder{Settled: settled, SawNoSeal: sawNoSeal}
	if accepted != nil {
		req.Data = wire.Marshal(accepted)
	}
	remind := func(ctx context.Context, r replicapb.ReplicaClient) (*replicapb.Empty, error) {
		return r.Remind(ctx, req)
	}
	_, err := call(ctx, c, remind)
	if a := c.Self.Accord(); errors.Is(err, quorum.ErrRejected) && accepted != nil && a.AmendmentCount() > 0 { // Old copies may lack those too.
		req.Data = wire.Marshal(&wire.AmendedSeal{Amendments: a.Amendments(), Published: *accepted})
		_, err = call(ctx, c, remind)
	}
	return err
}

// AskEvidenceKept is a question for a replica's health check. The answer is no if a bundle, or an opening that a verdict waits for,
// is gone from every replica.
const AskEvidenceKept = "evidence-kept"

// These are more such questions.
const (
	// AskArchiving gets no if an epoch has long had its verdicts, and is still not archived.
	AskArchiving = "archiving"
	// AskWorksWithout, followed by another replica's name, has the replica try whether it could be in a majority without that one.
	AskWorksWithout = "works-without "
)

// WorksWithin is how long a replica tries, when it is asked [AskWorksWithout].
const WorksWithin = 5 * time.Second
