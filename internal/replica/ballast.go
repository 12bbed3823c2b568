package replica

import (
	"context"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/nodedisk"
)

// A clean stop must write the ledger's file, the lanes' snapshot, and a handover note for each (see package handover).
// A full disk is just when somebody is likely to restart a replica. Package lanes stops writing before the disk is
// quite full, but that does not help if another program fills the rest. So a running replica takes some space for
// itself, the ballast, and frees it just before it stops. The ballast is a 64th of the disk, up to maxBallast.
const maxBallast = 64 << 20

// holdBallast sets space aside as soon as the disk has room, and gives it back when ctx ends. That is before
// handOver runs. A replica works without the space, so failures are only retried.
func (b *base) holdBallast(ctx context.Context) {
	folder := nodedisk.Of(b.self)
	for ctx.Err() == nil {
		// A start on a full disk needs the space that the last stop gave back, so take it only if plenty is left.
		free, total, err := folder.Space()
		if size := min(maxBallast, total/64); err == nil && free >= 8*size {
			if ballast, err := folder.Reserve(int64(size)); err == nil {
				<-ctx.Done()
				ballast.Close()
				return
			}
		}
		sleep.For(ctx, sleep.AfterFailure)
	}
}
