package logstore

import (
	"crypto/sha256"

	"github.com/tapseal/tapseal/audit"
)

// Close writes all that a stopped shelf has in memory as a snapshot, with no journal after it, and returns
// that snapshot's digest. A crash meanwhile leaves the previous snapshot, and its journal is still whole.
// The shelf stays stopped. Nothing else may be using it.
func (s *Store) Close() (audit.Hash, error) {
	s.snapshotting.Lock()
	defer s.snapshotting.Unlock()
	err := s.writeSnapshot(s.journal.rotate(), func() error { return nil }) // the journal can no longer be synced
	return s.written, err
}

// OpenedAs returns the digest of the snapshot that Open found. It is zero
// if a journal followed that snapshot, or if anything was wrong.
func (s *Store) OpenedAs() audit.Hash { return s.openedAs }

// digest covers everything but the full tiles, which the heads in it commit to.
func (s *snapshot) digest() audit.Hash { return sha256.Sum256(s.entries) }
