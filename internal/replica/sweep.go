package replica

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A sweep frees space on a full disk, by deleting those of an epoch's openings that the checkers no longer need. Each
// sweep first gives the epoch a new salt, which is appended to every opening that is stored from then on. An opening
// that was being stored under the old salt gets no reveal, and the vault must offer it again. rules/sweep.go explains
// why that makes deleting safe.

// sweepEvery is the ledger time between sweeps. Each sweep makes the vaults repeat the calls that were under way.
const sweepEvery = 2 * time.Second

// staleUploadWait is how long a sweep waits between writing its new salt and deleting. The disk is still full in that
// time, so it refuses the uploads that began under the old salt. Without the wait, those uploads would be the first to
// take the freed room, though their reveals can no longer be written.
const staleUploadWait = 500 * time.Millisecond

// sweep is the task that makes room when not even the oldest epoch's openings fit. It then sweeps every epoch that is
// drawn and not frozen. A replica that is catching up also sweeps each epoch that has been swept before, because it
// may be copying blobs that are no longer needed.
func (r *replica) sweep(ctx context.Context, state rules.State) error {
	state = r.awaitSweep(ctx, state)
	oldest := state.LastArchived() + 1
	refused := state.NoRoomWithin(oldest, 2*sweepEvery)
	catchingUp := r.lanes.Err() != nil
	for epoch, drawn := state.LastFrozen()+1, state.LastDrawn(); epoch <= drawn; epoch++ {
		if refused || catchingUp && state.WasSwept(epoch) {
			if err := r.sweepEpoch(ctx, state, epoch); err != nil {
				return err
			}
		}
	}
	return nil
}

// awaitSweep waits until ledger time passes the next multiple of sweepEvery, so that all replicas sweep together.
// An opening needs room on a majority at the same moment. If the replicas took turns, each would be refilled with
// openings that the others still refuse, and none would ever be stored. The timeout is for when ledger time stands still.
func (r *replica) awaitSweep(ctx context.Context, state rules.State) rules.State {
	ctx, cancel := context.WithTimeout(ctx, sweepEvery*3/2)
	defer cancel()
	period := state.Now() / sweepEvery
	state, _ = r.await(ctx, state, func(s rules.State) bool { return s.Now()/sweepEvery != period })
	return state
}

// sweepEpoch lists the epoch's blobs, writes a new salt, and deletes the listed blobs that are not needed. The order matters.
func (r *replica) sweepEpoch(ctx context.Context, state rules.State, epoch uint64) error {
	held := r.lanes.ListBlobs(epoch)
	if len(state.UnneededBlobs(epoch, held)) == 0 {
		return nil
	}
	salt := make([]byte, rules.SaltSize)
	rand.Read(salt)
	results, err := r.apply(ctx, rules.StartSweep(epoch, salt))
	if err != nil || !results[0].OK {
		return err
	}
	if !sleep.For(ctx, staleUploadWait) {
		return ctx.Err()
	}
	// This state includes the new salt, and so every reveal that will ever name a blob in held.
	state = r.local()
	if epoch <= state.LastArchived() {
		return nil
	}
	unneeded := state.UnneededBlobs(epoch, held)
	r.self.Log.Info("deleting openings that are no longer needed, to make room", "epoch", epoch, "blobs", len(unneeded))
	return r.lanes.FreeBlobs(epoch, unneeded)
}
