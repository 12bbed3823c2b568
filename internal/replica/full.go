package replica

import (
	"context"
	"errors"
	"time"

	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
)

// Ledger time goes on while the replicas' disks are full, because freeing them waits for the grace
// period and the receipt window. But full replicas take the blobs of the oldest epoch alone, and in
// the end none, and nobody may be called late for what we refuse. So each tick notes the epochs
// for which there is no room, and their deadlines start again from the last such note.

// refusedAt returns the last ledger time at which the replicas had no room for an epoch's blobs, or 0.
func (b book) refusedAt(epoch uint64) time.Duration {
	var s stamp
	b.note(epochKey("full", epoch), &s)
	return s.at
}

// refusing reports whether the replicas have no room for an epoch's blobs at present.
func (b book) refusing(epoch uint64) bool {
	return b.has(epochKey("full", epoch)) && b.refusedAt(epoch) >= b.now()
}

// noteRefusals notes that there is no room at a ledger time for the blobs of an epoch and all later
// ones. That concerns those whose openings are still awaited, and the next to be drawn.
func (b book) noteRefusals(from uint64, at time.Duration) (txns []kv.Txn) {
	for epoch, drawn := max(from, b.frozen()+1), b.drawn(); epoch <= drawn+1; epoch++ {
		if epoch > drawn || b.pace(epoch).owed > 0 && b.unrevealed(epoch) > 0 {
			note := noteEntry(epochKey("full", epoch), &stamp{max(at, b.refusedAt(epoch))})
			txns = append(txns, b.thisTick(unfrozen(epoch, kv.Txn{Put: []kv.Entry{note}})))
		}
	}
	return txns
}

// revealPeriod returns when the time for an epoch's reveals began and when they are due.
// Those are the draw's own times, unless the replicas have since had no room for the openings.
func (b book) revealPeriod(epoch uint64) (began, due time.Duration) {
	d := b.draw(epoch)
	began = max(d.At, b.refusedAt(epoch))
	return began, began + d.Due - d.At
}

// firstRefused returns the first epoch for whose blobs no majority has room, or 0 if there is none.
// It fails unless a majority has just synced a write and has room for a bundle.
func (r *replica) firstRefused(ctx context.Context, b book) (uint64, error) {
	err := r.lanes.Writable(ctx, b.drawn()+1)
	if !errors.Is(err, lanes.ErrFull) {
		return 0, err
	}
	oldest := b.archived() + 1
	err = r.lanes.Writable(ctx, oldest)
	if !errors.Is(err, lanes.ErrFull) {
		return oldest + 1, err
	}
	return oldest, r.lanes.Writable(ctx, lanes.Permanent)
}

// putOpenings stores an epoch's openings on a majority.
func (r *replica) putOpenings(ctx context.Context, epoch uint64, blobs [][]byte) error {
	if r.local().refusing(epoch) {
		return lanes.ErrFull // a minority that has room would otherwise fill up with blobs that no reveal names
	}
	_, err := r.lanes.PutBlobs(ctx, epoch, blobs...)
	if errors.Is(err, lanes.ErrFull) {
		// The ticks may see room for small blobs, though there was none for these.
		b := r.local()
		return errors.Join(err, r.commit(ctx, b.noteRefusals(epoch, b.now())...))
	}
	return err
}
