package office

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/sleep"
)

// remindEvery is much shorter than the time for which a replica that has just started waits for a
// reminder before it cosigns.
const remindEvery = 250 * time.Millisecond

// remind sends one replica the last accepted seal, again and again until ctx ends. If all the replicas
// are restored from old copies of their disks, nothing on those disks shows it. The office's seal does,
// and stops them before they publish a second root for an epoch.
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
