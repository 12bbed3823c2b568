package office

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/sleep"
)

// remindEvery is well within the time for which a replica that has just started waits for a reminder.
const remindEvery = 250 * time.Millisecond

// remind keeps showing one replica the last accepted seal, until ctx ends. Replicas that were restored from
// old copies cannot tell by themselves, and this stops them before they publish a second root for an epoch.
func (o *office) remind(ctx context.Context, replica string) {
	client := o.ledger.Pinned(replica)
	for ctx.Err() == nil {
		accepted := o.last.Load()
		err := client.Remind(ctx, accepted)
		if errors.Is(err, ledger.ErrHistoryLost) && accepted != nil && o.alarm() == nil {
			o.self.Log.Error("the replicas have stopped", "accepted", accepted.Epoch, "error", err)
			o.report(fmt.Errorf("%w: %w", errRewritten, ledger.ErrHistoryLost))
		}
		sleep.For(ctx, remindEvery)
	}
}
