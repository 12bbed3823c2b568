package lanes

import (
	"errors"

	"github.com/tapseal/tapseal/core/wire"
)

// A replica must write in order to free space. An epoch's openings are deleted when the epoch is archived, and its
// records a receipt window later. Before that, the epoch needs a seal, a draw with its proofs, openings, votes,
// a bundle and the passing of ledger time, all of which are writes. So a replica keeps a reserve. As its disk
// fills, it refuses new work first, and the writes that finish old work last.
//
// For example, with a reserve of 1 GiB, taps' records are refused once less than 1 GiB is free. The oldest epoch's
// openings are taken until 384 MiB is left, and evidence bundles until 128 MiB is left.

// reserve is the free space below which a disk counts as full. A disk of under 8 GiB reserves an eighth of its size instead.
const reserve = 1 << 30

// A priority is how many eighths of the reserve a write must leave free. So a lower number is more urgent.
type priority uint64

const (
	// newWork is records from taps, blobs of all epochs but the oldest, and copying in the background.
	newWork priority = 8
	// oldestEpoch is the proofs and openings of the epoch that will be archived next.
	oldestEpoch priority = 3
	// catchingUp is what a replica must copy from the others at its start (join.go), or so that an epoch can be cut (cut.go).
	catchingUp priority = 2
	// archiving is evidence bundles, and the test write (Store.Writable) that must succeed before ledger time advances.
	// The last eighth is left for the ledger's own file.
	archiving priority = 1
)

// ErrFull means that a write was refused for lack of space.
var ErrFull = errors.New("the disk is full but for the reserve that lets the audit finish")

// space is a measurement of the disk.
type space struct {
	free, reserve uint64
	// unnamed is the bytes of the bundles that no certificate names, if less than the reserve is free. A liar can store
	// those, and they are deleted only once later epochs are archived. So they count as part of the reserve.
	unnamed uint64
}

// full reports whether there is no room for new work.
func (s *space) full() bool { return s.free+s.unnamed < s.reserve || !s.fits(oldestEpoch, 0) }

// fits reports whether a write of the given priority and size may be made.
func (s *space) fits(p priority, size int) bool { return s.free >= s.reserve*uint64(p)/8+uint64(size) }

// above returns how many bytes writes of the given priority may still take.
func (s *space) above(p priority) uint64 { return s.free - min(s.free, s.reserve*uint64(p)/8) }

// measureSpace updates inc.space, and logs when the disk becomes full.
func (inc *incarnation) measureSpace() error {
	free, total, err := inc.disk.Space()
	if err != nil {
		return err
	}
	now := &space{free: free, reserve: min(reserve, total/8)}
	if now.full() && inc.Unnamed != nil && inc.blobs != nil {
		for _, hash := range inc.Unnamed(Permanent, inc.blobs.List(Permanent)) {
			now.unnamed += uint64(inc.blobs.Size(Permanent, hash))
		}
	}
	was := inc.space.Swap(now)
	if now.full() && (was == nil || !was.full()) {
		inc.log.Error("taking no new work until the audit has freed some space", "problem", ErrFull, "free", free)
	}
	return nil
}

// full reports whether the disk had no room for new work when it was last measured.
func (inc *incarnation) full() bool { return inc.space.Load().full() }

// hasRoom measures the disk, and reports whether a write of the given priority and size may be made.
func (inc *incarnation) hasRoom(p priority, size int) bool {
	return inc.measureSpace() == nil && inc.space.Load().fits(p, size)
}

// hasRoomForBlobs reports whether the replica takes that many bytes of an epoch's blobs.
func (inc *incarnation) hasRoomForBlobs(epoch uint64, size int) bool {
	if epoch == Permanent {
		return inc.hasRoom(archiving, size)
	}
	// The oldest epoch is the first whose blobs have not been dropped. A later epoch's blobs are taken until the disk
	// counts as full, even if the last of them reach into the reserve. If they were refused any sooner, the replica
	// would still take taps' records while it refused the openings of those records.
	oldest := inc.logStore.Metadata().Dropped + 1
	return inc.hasRoom(oldestEpoch, size) && (epoch <= oldest || !inc.full())
}

// copyPriority is the priority of copying what this replica lacks. Copying is more urgent while the replica is catching up.
func (inc *incarnation) copyPriority() priority {
	if inc.ready() {
		return newWork
	}
	return catchingUp
}

// RoomForOpenings returns how many more bytes long prompts may take. It leaves other requests half a reserve.
func (s *Store) RoomForOpenings() uint64 {
	inc := s.current.Load()
	if inc == nil {
		return 0
	}
	return inc.space.Load().above(newWork + newWork/2)
}

// Crowded reports whether openings take over half as much room as they leave. No further epoch should then be drawn, so
// that those under way still fit, and the taps' records too.
func (s *Store) Crowded() bool {
	inc := s.current.Load()
	return inc != nil && inc.blobs.Passing() > max(s.RoomForOpenings()/2, inc.space.Load().reserve/4)
}

// ListBlobs returns the hashes of the blobs that this replica holds of an epoch, even while it is catching up.
func (s *Store) ListBlobs(epoch uint64) []wire.Hash {
	if inc := s.current.Load(); inc != nil {
		return inc.blobs.List(epoch)
	}
	return nil
}

// BlobsAfter is like [Store.ListBlobs], for every later epoch.
func (s *Store) BlobsAfter(epoch uint64) map[uint64][]wire.Hash {
	held := map[uint64][]wire.Hash{}
	if inc := s.current.Load(); inc != nil {
		for _, of := range inc.blobs.Summaries() {
			if of.Epoch > epoch && of.Epoch != Permanent {
				held[of.Epoch] = inc.blobs.List(of.Epoch)
			}
		}
	}
	return held
}

// FreeBlobs deletes some of an epoch's blobs from this replica alone, even while it is catching up. The
// caller must know that nobody will ever need them. This incarnation does not copy them from other replicas again.
func (s *Store) FreeBlobs(epoch uint64, hashes []wire.Hash) error {
	if inc := s.current.Load(); inc != nil {
		return inc.blobs.Free(epoch, hashes)
	}
	return ErrCatchingUp
}
