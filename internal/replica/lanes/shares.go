package lanes

import (
	"crypto/sha256"
	"maps"
	"slices"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A blob is stored before any certificate names it, so a liar could fill the disk. Each other replica therefore has two
// shares for blobs that nothing names: one for what it sends, and one for what is copied from it. Honest replicas
// pass a liar's blobs on, and must still be able to send their own.

const (
	sharesOfRoom = 16
	leastShare   = 64 << 20
	leastCharge  = 16 << 10 // since each blob also takes memory
)

// shares is kept only in memory.
type shares struct {
	mu sleep.Mutex
	of map[shareID]*share
}

type shareID struct {
	replica int
	copied  bool
}

type share struct {
	blobs         map[uint64]map[wire.Hash]uint64 // what each is charged, by epoch; some may have been named since
	used, settled uint64                          // their sum, and what that was when they were last looked at
}

// isOverShare reports whether a share is used up. It then also has the blobs that nothing names swept.
func (inc *incarnation) isOverShare(id shareID) bool {
	inc.shares.mu.Lock()
	defer inc.shares.mu.Unlock()
	s := inc.shares.of[id]
	if s == nil {
		return false
	}
	limit := max(inc.space.Load().above(newWork)/sharesOfRoom, leastShare)
	if s.used < min(limit, 2*s.settled+leastShare) {
		return false
	}
	s.used = 0
	for epoch, charged := range s.blobs {
		gone := func(hash wire.Hash) bool { return !inc.blobs.Has(epoch, hash) }
		unnamed := map[wire.Hash]uint64{}
		if held := slices.DeleteFunc(slices.Collect(maps.Keys(charged)), gone); len(held) > 0 {
			for _, hash := range inc.Unnamed(epoch, held) {
				unnamed[hash], s.used = charged[hash], s.used+charged[hash]
			}
		}
		s.blobs[epoch] = unnamed
		if len(unnamed) == 0 {
			delete(s.blobs, epoch)
		}
	}
	s.settled = s.used
	if s.used >= limit {
		inc.wantsSweep.Store(true)
	}
	return s.used >= limit
}

// leavesRoomForBundles reports whether a replica's unnamed bundles, with size bytes more, take no more room than they
// leave. False bundles are deleted only as true ones are archived, so a liar must not take the last room for those.
func (inc *incarnation) leavesRoomForBundles(from, size int) bool {
	inc.shares.mu.Lock()
	defer inc.shares.mu.Unlock()
	needed, s := 2*uint64(size), inc.shares.of[shareID{replica: from}]
	room := inc.space.Load().above(archiving)
	if s != nil && needed+s.used > room {
		for _, hash := range inc.Unnamed(Permanent, slices.Collect(maps.Keys(s.blobs[Permanent]))) {
			if inc.blobs.Has(Permanent, hash) {
				needed += s.blobs[Permanent][hash]
			}
		}
	}
	return needed <= room
}

// charge adds stored blobs to a share.
func (inc *incarnation) charge(id shareID, epoch uint64, blobs [][]byte) {
	if inc.Unnamed == nil || id.replica == inc.me {
		return
	}
	inc.shares.mu.Lock()
	defer inc.shares.mu.Unlock()
	if inc.shares.of == nil {
		inc.shares.of = map[shareID]*share{}
	}
	if inc.shares.of[id] == nil {
		inc.shares.of[id] = &share{blobs: map[uint64]map[wire.Hash]uint64{}}
	}
	s := inc.shares.of[id]
	if s.blobs[epoch] == nil {
		s.blobs[epoch] = map[wire.Hash]uint64{}
	}
	for _, data := range blobs {
		size := uint64(max(len(data), leastCharge))
		s.blobs[epoch][sha256.Sum256(data)], s.used = size, s.used+size
	}
}

// WantsSweep reports whether another replica's share has been found full since the last call.
func (s *Store) WantsSweep() bool {
	inc := s.current.Load()
	return inc != nil && inc.wantsSweep.Swap(false)
}

func setOf(hashes []wire.Hash) map[wire.Hash]bool {
	set := map[wire.Hash]bool{}
	for _, hash := range hashes {
		set[hash] = true
	}
	return set
}
