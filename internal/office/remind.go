package office

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/ledger"
)

// remindEvery is the pause between two reminders to one replica. A replica that has just started waits a
// while for a reminder before it cosigns any root, and this pause is much shorter than that wait.
const remindEvery = 250 * time.Millisecond

// remind sends one replica a reminder, which is the last seal that the office accepted, again and again
// until ctx ends.
//
// If all the replicas are restored from old copies of their disks, nothing on those disks shows that
// history is missing. But the replicas then find that they lack the office's seal, and they stop before
// they can publish a second root for an epoch.
func (o *office) remind(ctx context.Context, replica string) {
	client := o.ledger.Pinned(replica)
	for ctx.Err() == nil {
		accepted := o.last.Load()
		err := client.Remind(ctx, accepted)
		if errors.Is(err, ledger.ErrHistoryLost) && accepted != nil && o.alarm() == nil {
			o.self.Log.Error("the replicas have stopped", "accepted", accepted.Epoch, "error", err)
			o.setErr(fmt.Errorf("%w: %w", errRewritten, ledger.ErrHistoryLost))
		}
		sleep.For(ctx, remindEvery)
	}
}
