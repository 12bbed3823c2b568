package replica

import (
	"context"
	"errors"

	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file notices when the replicas' disks have no room for an epoch's blobs, which are its proofs and openings.
// That is recorded in the ledger, so that nobody is called late for it. rules/full.go has the effect on deadlines.

// firstWithoutRoom returns the first epoch for whose blobs no majority has room, or 0 if there is room for all. As a
// disk fills, a replica refuses blobs in this order, and firstWithoutRoom asks about each in turn:
//
// 1. those of every epoch but the oldest that is not archived;
// 2. those of the oldest epoch too;
// 3. evidence bundles, which are stored under lanes.Permanent.
//
// It returns an error unless a majority has just synced a write and has room at least for a bundle. keepTime then
// writes no tick, so ledger time stands still.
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
		// firstWithoutRoom checks only that there is some room, and these blobs may need more. Record the refusal
		// here, so that the vault is not called late for it.
		state := r.local()
		return errors.Join(err, r.commit(ctx, state.RecordNoRoom(epoch, state.Now())...))
	}
	return err
}
