package lanes

import (
	"errors"

	"github.com/tapseal/tapseal/audit"
)

// Freeing space takes writes. An epoch's openings are deleted when it is archived, and its records a
// receipt window later. To get there it needs a seal, a draw with its proofs, openings, votes, a
// bundle and the passing of ledger time. So a replica keeps a reserve, and as its disk fills it
// refuses new work first and the writes that finish old work last.

// reserve is the free space below which a disk counts as full, or an eighth of a smaller disk.
const reserve = 1 << 30

// A priority is how many eighths of the reserve a write must leave free.
type priority uint64

const (
	// newWork is records from taps, blobs of all epochs but the oldest, and copying in the background.
	newWork priority = 8
	// oldestEpoch is the proofs and openings of the epoch that will be archived next.
	oldestEpoch priority = 3
	// catchingUp is what a replica must copy from the others in order to join them, or to hold a cut.
	catchingUp priority = 2
	// archiving is bundles, and the sync that lets ledger time advance. The last eighth is the ledger's.
	archiving priority = 1
)

// ErrFull means that a write was refused for lack of space.
var ErrFull = errors.New("the disk is full but for the reserve that lets the audit finish")

// space is a measurement of the disk.
type space struct{ free, reserve uint64 }

// fits reports whether a write of the given priority and size may be made.
func (s *space) fits(p priority, size int) bool { return s.free >= s.reserve*uint64(p)/8+uint64(size) }

// measureSpace finds out how much room the disk has.
func (b *incarnation) measureSpace() error {
	free, total, err := b.disk.Space()
	if err != nil {
		return err
	}
	now := &space{free, min(reserve, total/8)}
	was := b.space.Swap(now)
	if !now.fits(newWork, 0) && (was == nil || was.fits(newWork, 0)) {
		b.log.Error("taking no new work until the audit has freed some space", "problem", ErrFull, "free", free)
	}
	return nil
}

// full reports whether the disk had no room for new work when it was last measured.
func (b *incarnation) full() bool { return !b.space.Load().fits(newWork, 0) }

// hasRoom measures the disk, and reports whether a write of the given priority and size may be made.
func (b *incarnation) hasRoom(p priority, size int) bool {
	return b.measureSpace() == nil && b.space.Load().fits(p, size)
}

// hasRoomForBlobs reports whether the replica takes that many bytes of an epoch's blobs.
func (b *incarnation) hasRoomForBlobs(epoch uint64, size int) bool {
	if epoch == Permanent {
		return b.hasRoom(archiving, size)
	}
	// A later epoch's blobs may cross into the reserve, which makes the disk full. If they were refused
	// before that, the replica would go on serving while it took no openings.
	oldest := b.logs.Metadata().Dropped + 1
	return b.hasRoom(oldestEpoch, size) && (epoch <= oldest || !b.full())
}

// copyPriority is the priority of filling in what this replica lacks.
func (b *incarnation) copyPriority() priority {
	if b.ready() {
		return newWork
	}
	return catchingUp
}

// ListBlobs returns the hashes of the blobs that this replica holds of an epoch, even while it is catching up.
func (s *Store) ListBlobs(epoch uint64) []audit.Hash {
	if b := s.current.Load(); b != nil {
		return b.blobs.List(epoch)
	}
	return nil
}

// FreeBlobs deletes some of an epoch's blobs from this replica alone, even while it is catching up.
// The caller must know that nobody will ever need them. They are not copied again until the next boot.
func (s *Store) FreeBlobs(epoch uint64, hashes []audit.Hash) error {
	if b := s.current.Load(); b != nil {
		return b.blobs.Free(epoch, hashes)
	}
	return ErrCatchingUp
}
