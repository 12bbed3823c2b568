package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// This file deletes from the disk what the audit no longer needs. Any replica can write to the ledger that a lane is closed
// or that an epoch is archived, so each replica first verifies the signed evidence for itself: the published seal that
// closes the lane, or the epoch's bundle with a verdict for every challenge.

// A cleaner is the state of the task cleanDisk. Each number is the last epoch for which that step has been done. Every step
// is idempotent, so after a restart they are all done again.
type cleaner struct {
	*replica
	sealsRead, expiryProved uint64
	pruned, dropped         uint64
	toClose                 []audit.Head
}

// cleanDisk returns the task that makes this replica's disk follow the ledger. It closes the lanes that seals
// have closed, prunes expired records, and deletes the blobs of archived epochs.
//
// It first verifies the evidence, and stores what that proves in r.proved. This step works even while the replica's lanes
// are catching up, because they need its result in order to catch up.
func (r *replica) cleanDisk() task {
	c := &cleaner{replica: r}
	return func(ctx context.Context, state rules.State) error {
		proved := *r.proved.Load()
		err := errors.Join(c.proveClosings(state, &proved), c.proveArchives(ctx, state, &proved))
		r.proved.Store(&proved)
		return errors.Join(err, c.clean(state, &proved))
	}
}

// proveClosings adds to proved the lanes that newly published seals have closed.
func (c *cleaner) proveClosings(state rules.State, proved *lanes.Proved) error {
	heads, err := state.ClosedHeads(c.sealsRead)
	if err != nil {
		return err
	}
	c.sealsRead, c.toClose = state.LastPublished(), append(c.toClose, heads...)
	if len(heads) == 0 {
		return nil
	}
	ends := map[audit.LaneID]audit.Head{}
	maps.Copy(ends, proved.Ends)
	maps.DeleteFunc(ends, func(id audit.LaneID, end audit.Head) bool { return proved.Expired(id) > end.Size })
	for _, head := range heads {
		ends[head.Lane] = head
	}
	proved.Ends = ends
	return nil
}

// proveArchives verifies the bundles of newly archived epochs, in order, and then notes in proved which records have expired.
//
// A process begins with the latest bundle, so that a start need not read years of them. Replicas that were running have
// checked the earlier ones, and would have kept the records of any that failed.
func (c *cleaner) proveArchives(ctx context.Context, state rules.State, proved *lanes.Proved) error {
	archived, next := state.LastArchived(), proved.Archived+1
	if proved.Archived == 0 {
		next = max(next, archived)
	}
	for epoch := next; epoch <= archived; epoch++ {
		if _, err := c.verifiedArchive(ctx, state, epoch); err != nil {
			return fmt.Errorf("the archived bundle of epoch %d: %w", epoch, err)
		}
		proved.Archived = epoch
	}
	if expired := state.LastExpired(0); expired > c.expiryProved && expired < proved.Archived {
		kept, err := state.VerifiedSeal(expired + 1)
		if err != nil {
			return err
		}
		proved.OldestKept, c.expiryProved = kept, expired
	}
	return nil
}

// clean closes, prunes and deletes as far as has been proved.
func (c *cleaner) clean(state rules.State, proved *lanes.Proved) error {
	if len(c.toClose) > 0 {
		if err := c.lanes.Close(c.toClose...); err != nil {
			return err
		}
		c.toClose = nil
	}
	if expired := state.LastExpired(0); expired > c.pruned && expired == c.expiryProved {
		failpoint.At("prune")
		heads := state.ExpiredHeads(c.pruned, expired)
		for i := range heads {
			heads[i].Size = min(heads[i].Size, proved.Expired(heads[i].Lane))
		}
		if err := c.lanes.Prune(heads...); err != nil {
			return err
		}
		c.pruned = expired
	}
	if proved.Archived > c.dropped {
		if err := c.lanes.DropBlobs(proved.Archived); err != nil {
			return err
		}
		c.dropped = proved.Archived
	}
	return nil
}
