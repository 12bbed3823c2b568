package logstore

import (
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/disk"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
)

// This file recovers from a failed write or fsync without a restart, by writing the store's recent state again from
// memory. It involves no other replica. A damaged tile is replaced in another way, by Store.RepairTile in put.go.

// ErrBeyondRepair means that memory is not enough to make the disk whole again. The disk must then be
// opened afresh, and trusted no more than at any other start.
var ErrBeyondRepair = errors.New("the disk cannot be repaired from memory")

// Fail makes Sync fail until the next Repair. It is for a failed write elsewhere on the same disk.
func (s *Store) Fail(why error) { s.journal.fail(why) }

// Repair makes a failed store usable again, with everything that it held. After any error the store
// stays failed, and the caller should retry unless the error is ErrBeyondRepair.
//
// A failed write or fsync leaves it unknown what the disk holds. The kernel may go on showing data
// that it has given up writing, and report success for the next fsync. So Repair relies on nothing
// that was written since the last snapshot. It writes those tiles again from memory, and replaces
// the snapshot and the journal with a new snapshot of memory. The older tiles are not in memory,
// so it checks that they are all still there: the failure may have been somebody changing the disk.
// checkRest must do the same for whatever else the caller keeps on the disk.
//
// The commit point is the rename of the snapshot. A crash before that leaves the old snapshot and its journal.
func (s *Store) Repair(checkRest func() error) error {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	if s.Err() == nil {
		return nil
	}
	generation, err := s.journal.abandon()
	if err != nil {
		return err
	}
	err = s.rewrite(generation, checkRest)
	if disk.Classify(err) == disk.Absent {
		return fmt.Errorf("%w: %w", ErrBeyondRepair, err)
	}
	if err != nil {
		return err
	}
	return s.journal.resume()
}

// rewrite makes all that is in memory durable, as tiles and a snapshot. It relies on nothing in the journal.
func (s *Store) rewrite(generation uint64, checkRest func() error) error {
	if err := s.journal.reserve(); err != nil {
		return err
	}
	for _, id := range s.Lanes() {
		if err := s.rewriteTiles(id); err != nil {
			return err
		}
	}
	// The checks come before the snapshot, so that a disk which fails them is not made to look recent.
	return s.writeSnapshot(generation, func() error { return errors.Join(s.checkTiles(), checkRest()) })
}

// rewriteTiles writes again the tiles of a lane that no snapshot has synced yet.
func (s *Store) rewriteTiles(id wire.LaneID) error {
	l := s.lock(id)
	defer l.mu.Unlock()
	for _, t := range l.unsynced {
		if l.expired(t) {
			continue
		}
		if err := s.disk.Write(t.File, t.Offset, t.Data); err != nil {
			return err
		}
	}
	return nil
}

// expired reports whether a tile is no longer needed, so that its file may have been deleted.
func (l *lane) expired(t tile.Saved) bool {
	return l.Gone() || (t.Number+1)*tile.Records <= l.Pruned
}

// checkTiles fails unless every tile reads with the right checksum.
func (s *Store) checkTiles() error {
	for _, id := range s.Lanes() {
		_, tree := s.Lane(id)
		for n, end := tree.Full(); n < end; n++ {
			_, err := tree.Tile(n)
			if errors.As(err, new(tile.Damage)) {
				return fmt.Errorf("%w: %w", ErrBeyondRepair, err)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
