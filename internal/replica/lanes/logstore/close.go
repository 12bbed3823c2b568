package logstore

import (
	"crypto/sha256"

	"github.com/tapseal/tapseal/core/wire"
)

// Close is for a clean stop. Call it after Stop, when nothing else is using the store, which stays stopped.
// It writes all that the store has in memory as a snapshot with no journal after it. A crash meanwhile leaves the
// previous snapshot and its journal.
//
// It returns the snapshot's digest. The next start compares that with OpenedAs, to tell whether the disk is
// just as this stop left it (see package handover).
func (s *Store) Close() (wire.Hash, error) {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	err := s.writeSnapshot(s.journal.rotate(), func() error { return nil }) // the journal can no longer be synced
	return s.written, err
}

// OpenedAs returns the digest of the snapshot that Open found, for comparison with the one that Close
// returned. It is zero if a journal followed that snapshot, or if Open found any problem.
func (s *Store) OpenedAs() wire.Hash { return s.openedAs }

// digest covers everything but the full tiles. The heads in the snapshot commit to those.
func (s *snapshot) digest() wire.Hash { return sha256.Sum256(s.entries) }
