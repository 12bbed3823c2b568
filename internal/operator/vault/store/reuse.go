package store

import (
	"crypto/rand"
	"encoding/hex"
	"slices"
	"strings"
)

// This file lets a busy store write over its expired files, so that it need not free their space, take it again and fill
// it with zeros. Until then such a file is a spare. See journal/reused-files.md.
// Only masked files are reused (see mask.go).

// leastReused is the size from which a file is worth reusing. Smaller ones are seldom synced, and are not masked.
const leastReused = 1 << 20

// ReuseSmallFiles does away with that size, for tests. Call it before the store is used.
func (s *Store) ReuseSmallFiles() { s.leastReused = 1 }

// newFile returns a file that has yet to be created, with a new key in its name if keyed is set.
func newFile(number uint64, keyed, reused bool) *file {
	stem := digitsOf(number)
	if keyed {
		stem += "-" + hex.EncodeToString(newKey())
	}
	if reused {
		stem += reusedMark
	}
	f := fileNamed(stem)
	f.spans = spans{}
	return f
}

// A spare is a file of noise.
type spare struct {
	name string
	size int64
	mask mask // that its head gives, if it has one
	// unfit means that it is only to be freed. It may still have its old key, or may not exist.
	unfit bool
}

func (p spare) fits(head bool) bool { return !p.unfit && head == (p.mask.head != nil) }

// spares is a store's account of them. It is guarded by Store.mu.
type spares struct {
	files []spare // oldest first
	bytes int64

	room int64 // see AllowSpares
	// wanted is how much was written between the last two calls of FinishFiles, which is about an epoch. So a store that
	// has gone quiet soon keeps none.
	wanted, written int64
}

func (p *spares) add(s spare) { p.files, p.bytes = append(p.files, s), p.bytes+s.size }

// take removes one from the account.
func (p *spares) take(i int) spare {
	s := p.files[i]
	p.files, p.bytes = slices.Delete(p.files, i, i+1), p.bytes-s.size
	return s
}

func (p *spares) have(room int64) bool { return p.bytes+room <= min(p.room, p.wanted) }

// AllowSpares says how many bytes the store may keep in spares. Prune frees any more. At first it may keep none.
func (s *Store) AllowSpares(bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spares.room = max(bytes, 0)
}

// keepAsSpare renames an expired file to a spare and destroys its key, and reports whether it has renamed it. A file that was ever found
// damaged may have bad sectors, and is not kept. The caller holds maintenance.
func (s *Store) keepAsSpare(f *file) bool {
	s.mu.Lock()
	sound := !f.unreadable && !f.suspect && !f.shrunk && f.index.gap == nil
	worthIt := f.size >= s.leastReused && s.spares.have(f.size)
	s.mu.Unlock()
	if !sound || !worthIt {
		return false
	}
	handle, err := s.openShards(f)
	if err != nil || handle.Close() != nil || handle.mask.block == nil {
		return false
	}
	kept := spare{name: rand.Text() + spareSuffix, size: f.size}
	if s.disk.Rename(f.name(shardsSuffix), kept.name) != nil {
		return false
	}
	if s.heads.Load() || handle.mask.head != nil {
		// The next file's head is written now, so that its first write waits for no further sync. No crash may leave
		// that head under the old name, or the old head under the next.
		kept.mask, kept.size = headMask(newKey()), max(kept.size, headSize)
		kept.unfit = s.disk.SyncNames() != nil || s.disk.Write(kept.name, 0, kept.mask.head) != nil || s.disk.Sync(kept.name) != nil
	}
	s.giveBack(kept)
	return true
}

// takeSpare returns the newest spare that has a head or has none, or the zero value. The newest is the likeliest to be cached.
func (s *Store) takeSpare(head bool) spare {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, p := range slices.Backward(s.spares.files) {
		if p.fits(head) {
			return s.spares.take(i)
		}
	}
	return spare{}
}

// freeSpares removes the spares that cannot be used, and the oldest while there are too many, until it has freed so many
// bytes. The caller holds maintenance.
func (s *Store) freeSpares(most int64) error {
	for freed := int64(0); freed < most; {
		s.mu.Lock()
		unfit := slices.IndexFunc(s.spares.files, func(p spare) bool { return !p.fits(s.heads.Load()) })
		if unfit < 0 && s.spares.have(0) {
			s.mu.Unlock()
			break
		}
		oldest := s.spares.take(max(unfit, 0))
		s.mu.Unlock()
		if err := s.free(oldest.name, oldest.size); err != nil {
			s.giveBack(oldest)
			return err
		}
		freed += oldest.size
	}
	return nil
}

// giveBack puts a spare into the account, after it has been made, or could not be removed.
func (s *Store) giveBack(unused spare) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.spares.add(unused)
}

// discard leaves a file that holds nothing of use for Prune to remove, which tries until it succeeds.
func (s *Store) discard(name string, size int64) {
	s.giveBack(spare{name: name, size: max(size, 1), unfit: true})
}

// findSpares takes in those that an earlier run left, while the store is being opened.
func (s *Store) findSpares(names []string) {
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			size, _ := s.disk.Size(name)
			s.discard(name, size)
		}
	}
}
