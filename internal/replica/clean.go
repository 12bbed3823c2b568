package replica

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// A cleaner deletes from the disk what certificates have shown that the audit no longer needs. Every step is
// idempotent, so after a restart they are all done again.
type cleaner struct {
	*base
	proved atomic.Pointer[lanes.Proved] // how far it may go; replaced, and never modified

	// Only its task uses these.
	revision uint64 // of the store, as far as it has been read
	expired  uint64
	unneeded uint64 // see [rules.State.LastUnneeded]
	dropped  uint64 // the last epoch whose blobs have been deleted
	toClose  []wire.Head

	reminders  *reminders
	attendance rules.Attendance
	ticked     time.Time
}

func newCleaner(b *base, r *reminders) *cleaner {
	c := &cleaner{base: b, reminders: r, ticked: time.Now()}
	c.proved.Store(new(lanes.Proved))
	return c
}

func (c *cleaner) start(t *tasks) { t.repeat("cleaning the disk", rules.TickEvery, c.cleanDisk) }

// cleanDisk is the task that closes the lanes that seals have closed, prunes expired records, and deletes the blobs of
// archived epochs.
//
// It first stores in c.proved how far it may go. That step works even while the replica's lanes are catching up,
// because they need its result in order to catch up.
func (c *cleaner) cleanDisk(_ context.Context, state rules.State) error {
	if state.View.Revision() != c.revision {
		c.prove(state)
	}
	c.noteAttendance(state)
	return c.clean(state)
}

// noteAttendance runs the receipt window's clock: see rules/attendance.go.
func (c *cleaner) noteAttendance(state rules.State) {
	heard := slices.ContainsFunc(state.Accord.Directory().StayingNames(wire.Office), func(office string) bool {
		at, ever := c.reminders.remindedAt.Load(office)
		return ever && time.Since(at.(time.Time)) < 2*quorum.PollHold
	})
	notes := c.attendance.Tick(state, min(time.Since(c.ticked), 2*quorum.PollHold), heard)
	c.ticked = time.Now()
	if len(notes.Put) > 0 {
		c.change(func(rules.State) kv.Txn { return notes })
	}
}

func (c *cleaner) prove(state rules.State) {
	proved := *c.proved.Load()
	proved.Last, proved.Archived = state.Seal(state.LastSealed()), state.LastArchived()
	if expired := state.LastExpired(); expired > c.expired {
		proved.OldestKept, c.expired = state.Seal(expired+1), expired
	}
	c.unneeded = state.LastUnneeded(c.expired)
	if heads := state.ClosedHeads(c.revision); len(heads) > 0 {
		ends := map[wire.LaneID]wire.Head{}
		maps.Copy(ends, proved.Ends)
		maps.DeleteFunc(ends, func(id wire.LaneID, end wire.Head) bool { return proved.Expired(id) > end.Size })
		for _, head := range heads {
			ends[head.Lane] = head
		}
		proved.Ends, c.toClose = ends, append(c.toClose, heads...)
	}
	c.revision = state.View.Revision()
	c.proved.Store(&proved)
}

func (c *cleaner) clean(state rules.State) error {
	if len(c.toClose) > 0 {
		if err := c.lanes.Close(c.toClose...); err != nil {
			return err
		}
		c.toClose = nil
	}
	if c.unneeded > state.LastForgotten() {
		failpoint.At("prune")
		if err := c.lanes.Prune(state.ExpiredHeads(c.unneeded)...); err != nil {
			return err
		}
		c.change(func(rules.State) kv.Txn { return rules.Forget(c.unneeded) }, rules.State.Prune)
	}
	if archived := state.LastArchived(); archived > c.dropped {
		if err := c.lanes.DropBlobs(archived); err != nil {
			return err
		}
		c.dropped = archived
	}
	return nil
}
