package ledger

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

// Remind shows a replica a published seal, as [quorum.Client.Remind] does.
func (c *Client) Remind(ctx context.Context, seal *wire.Published) error {
	_, err := c.Client.Remind(ctx, wire.Reminder{Seal: seal}, nil)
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
	// AskWithdrawn, followed by a node's name, gets yes if that node's latest key is withdrawn.
	AskWithdrawn = "withdrawn "
	// AskAwaitsReveals gets yes if the replica is sound, but takes no records because reveals are overdue.
	AskAwaitsReveals = "awaits-reveals"
)

// WorksWithin is how long a replica tries, when it is asked [AskWorksWithout].
const WorksWithin = 5 * time.Second

// AskLacksEngine is what an office asks a checker: whether it cannot replay some model that is in service.
const AskLacksEngine = "lacks-engine"
