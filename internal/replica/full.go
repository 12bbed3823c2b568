package replica

import (
	"context"
	"errors"

	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// firstWithoutRoom returns the first epoch for whose blobs no majority has room, or 0 if there is room for all.
// Replicas that are short of space keep what is left for the oldest epoch, and the very last for bundles.
// It returns an error, and so stops ledger time, unless a majority has just synced a write and has room for a bundle.
func (r *replica) firstWithoutRoom(ctx context.Context, state rules.State) (uint64, error) {
	err := r.lanes.Writable(ctx, state.LastDrawn()+1)
	if !errors.Is(err, lanes.ErrFull) {
		return 0, err
	}
	oldest := state.LastArchived() + 1
	err = r.lanes.Writable(ctx, oldest)
	if !errors.Is(err, lanes.ErrFull) {
		return oldest + 1, err
	}
	return oldest, r.lanes.Writable(ctx, lanes.Permanent)
}

// putOpenings stores an epoch's openings on a majority.
func (r *replica) putOpenings(ctx context.Context, epoch uint64, blobs [][]byte) error {
	if r.local().NoRoomFor(epoch) {
		// Do not try: a minority that has room would fill up with blobs that no reveal names.
		return lanes.ErrFull
	}
	_, err := r.lanes.PutBlobs(ctx, epoch, blobs...)
	if errors.Is(err, lanes.ErrFull) {
		// A tick checks only that there is some room, and these blobs may need more. Record the refusal here,
		// so that the vault is not called late for it.
		state := r.local()
		return errors.Join(err, r.commit(ctx, state.RecordNoRoom(epoch, state.Now())...))
	}
	return err
}
