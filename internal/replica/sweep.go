package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/rules"
)

// An epoch's openings are usually deleted together, when the epoch is archived. If they do not all fit on the replicas' disks, the
// epoch never gets that far. Nor are more drawn while they crowd it. So a replica whose disk is full or crowded sweeps: it deletes its own copy of two kinds of blob.
//
//   - An opening on whose challenges every checker has voted, or whose challenges have had verdicts for thirdVoteWait. That
//     never becomes false.
//   - A blob that no reveal names, which a failed upload or a rival tap has left. But this replica may have endorsed a batch that
//     names it. So it first dooms the blob, and deletes it only once the slot that was next at that moment is decided. Endorsing a
//     blob lifts its doom.

// A sweeper does that.
type sweeper struct {
	*base
	copier   *copier
	decider  *decider
	observer *rules.Observer
	doomed   *doomedBlobs
}

func (s *sweeper) start(t *tasks) {
	t.repeat("sweeping voted openings", time.Second/2, s.sweepVoted())
	t.repeat("sweeping unnamed blobs", time.Second/2, s.sweepUnnamed)
	t.repeat("sweeping blobs of later epochs", time.Second/2, s.sweepAhead)
}

func (s *sweeper) lacksRoom() bool { return s.lanes.Full() != nil || s.lanes.Crowded() }

// thirdVoteWait is how long a full replica keeps an opening for the third checker. Two make a verdict, so one that is down or slow must
// not stop the audit and the service.
const thirdVoteWait = 10 * time.Second

// doomedFor is how long a blob that no reveal names has to get into a batch.
const doomedFor = 2 * time.Second

// doomedBlobs are the blobs that the running sweep means to delete.
type doomedBlobs struct {
	mu     sleep.Mutex // also held while any is deleted
	hashes map[wire.Hash]bool
}

// lift keeps the running sweep from deleting some blobs, unless it already has.
func (d *doomedBlobs) lift(hashes []wire.Hash) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, hash := range hashes {
		delete(d.hashes, hash)
	}
}

// sweepVoted returns the task that deletes the first kind of blob. It works while this replica is catching up, when it may be copying such blobs.
func (s *sweeper) sweepVoted() task {
	judgedAt := map[wire.Hash]time.Time{} // when each blob was first seen to lack only third votes
	return func(_ context.Context, state rules.State) error {
		before := judgedAt
		judgedAt = map[wire.Hash]time.Time{}
		for epoch, drawn := state.LastArchived()+1, state.LastDrawn(); epoch <= drawn && s.lacksRoom(); epoch++ {
			free, judged, _ := state.SortOpenings(epoch, s.lanes.ListBlobs(epoch))
			for _, hash := range judged {
				judgedAt[hash] = cmp.Or(before[hash], time.Now())
				if time.Since(judgedAt[hash]) > min(thirdVoteWait, state.Accord.InForce(epoch).Policy.Grace.Duration) {
					s.observer.DroppedOpenings(epoch)
					free = append(free, hash)
				}
			}
			if err := s.freeOpenings(epoch, free); err != nil {
				return err
			}
		}
		return nil
	}
}

// sweepUnnamed is the task that deletes the second kind.
func (s *sweeper) sweepUnnamed(ctx context.Context, state rules.State) error {
	if !s.lacksRoom() && !s.lanes.WantsSweep() {
		return nil
	}
	doomed, unnamed := map[wire.Hash]bool{}, map[uint64][]wire.Hash{}
	for epoch, drawn := state.LastArchived()+1, state.LastDrawn(); epoch <= drawn; epoch++ {
		_, _, unnamed[epoch] = state.SortOpenings(epoch, s.lanes.ListBlobs(epoch))
		for _, hash := range unnamed[epoch] {
			doomed[hash] = true
		}
	}
	if len(doomed) == 0 {
		return nil
	}
	s.doomed.mu.Lock()
	s.doomed.hashes = doomed
	s.doomed.mu.Unlock()
	state, err := s.copier.fresh(ctx) // An earlier process may have endorsed too.
	if err != nil || !sleep.For(ctx, doomedFor) {
		return err
	}
	for epoch, hashes := range unnamed {
		slot := state.NextSlot(evidence.Reveals, epoch)
		if len(hashes) > 0 && !s.local().IsDecided(slot) && s.local().Unrevealed(epoch) > 0 {
			if err := s.decider.decide(ctx, slot, evidence.Batch{}.Marshal()); err != nil {
				return err
			}
		}
		s.doomed.mu.Lock()
		_, _, hashes = s.local().SortOpenings(epoch, hashes)
		err := s.freeOpenings(epoch, slices.DeleteFunc(hashes, func(hash wire.Hash) bool { return !doomed[hash] }))
		s.doomed.mu.Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}

// sweepAhead is the task that deletes the blobs of epochs that have not begun. Only a liar stores those.
func (s *sweeper) sweepAhead(ctx context.Context, state rules.State) error {
	if !s.lacksRoom() {
		return nil
	}
	ahead := s.lanes.BlobsAfter(state.LastSealed() + 1)
	if len(ahead) == 0 {
		return nil
	}
	state, err := s.copier.fresh(ctx)
	for epoch, hashes := range ahead {
		if err == nil && epoch > state.LastSealed()+1 {
			err = s.lanes.FreeBlobs(epoch, hashes)
		}
	}
	return err
}

func (s *sweeper) freeOpenings(epoch uint64, hashes []wire.Hash) error {
	if len(hashes) == 0 {
		return nil
	}
	// The facts that make them needless may be in memory alone, since a disk that is full is also one whose syncs fail.
	if err := s.store.Sync(); err != nil {
		synced := s.local()
		synced.View = s.store.Synced()
		if synced.View == nil || synced.LastDrawn() < epoch {
			return err
		}
		voted, judged, _ := synced.SortOpenings(epoch, hashes)
		hashes = append(voted, judged...)
		if len(hashes) == 0 {
			return err
		}
	}
	s.self.Log.Info("deleting openings that are no longer needed, to make room", "epoch", epoch, "blobs", len(hashes))
	return s.lanes.FreeBlobs(epoch, hashes)
}
