package store

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/internal/disk"
)

// This file lets a busy store write over its expired files, so that it need not free their space, take it again and fill
// it with zeros. Until then such a file is a spare. See journal/reused-files.md.
//
// Its old shards must be as gone as a deleted file's, and must never pass for new ones. So each file of a busy store is
// masked: its bytes are XORed with the AES-CTR stream of a random key. That key is kept only in the file's name. Renaming
// the file to a spare's name destroys the key, and leaves noise. The mask is no further secret while the file is in use.

// leastReused is the size from which a file is worth reusing. Smaller ones are seldom synced, and are not masked.
const leastReused = 1 << 20

// ReuseSmallFiles does away with that size, for tests. Call it before the store is used.
func (s *Store) ReuseSmallFiles() { s.leastReused = 1 }

const maskKeySize = 16

// A mask turns a file's shards into its bytes, and back. The zero value changes nothing.
type mask struct{ block cipher.Block }

func newMask(key []byte) mask {
	block, _ := aes.NewCipher(key) // fails only for another size of key
	return mask{block}
}

// from returns the key stream from an offset on, or nil if there is no mask.
func (m mask) from(offset int64) cipher.Stream {
	if m.block == nil {
		return nil
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream, skipped := cipher.NewCTR(m.block, counter[:]), counter[:offset%aes.BlockSize]
	stream.XORKeyStream(skipped, skipped)
	return stream
}

// apply masks or unmasks the bytes at an offset, and returns them.
func (m mask) apply(b []byte, offset int64) []byte {
	if stream := m.from(offset); stream != nil {
		stream.XORKeyStream(b, b)
	}
	return b
}

// Unmask turns the content of the file of shards that has a base name into its shards, in place.
func Unmask(name string, content []byte) []byte {
	if f := fileNamed(strings.TrimSuffix(name, shardsSuffix)); f != nil {
		f.mask.apply(content, 0)
	}
	return content
}

// An unmasked is an open file of shards, whose reads are unmasked.
type unmasked struct {
	disk.File
	mask mask
}

func (u unmasked) ReadAt(b []byte, offset int64) (int, error) {
	n, err := u.File.ReadAt(b, offset)
	u.mask.apply(b[:n], offset)
	return n, err
}

// openShards opens a file for reading its shards.
func (s *Store) openShards(f *file) (disk.File, error) {
	handle, err := s.disk.Open(f.name(shardsSuffix), disk.ReadRandom)
	return unmasked{handle, f.mask}, err
}

// newFile returns a file that has yet to be created, with a new key if it is masked or reused.
func newFile(number uint64, masked, reused bool) *file {
	stem := digitsOf(number)
	if masked || reused {
		key := make([]byte, maskKeySize)
		_, _ = rand.Read(key) // never fails
		stem += "-" + hex.EncodeToString(key)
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
}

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

// keepAsSpare renames an expired file to a spare, and reports whether it has. A file that was ever found damaged may have
// bad sectors, and is not kept. The caller holds maintenance.
func (s *Store) keepAsSpare(f *file) bool {
	s.mu.Lock()
	sound := !f.unreadable && !f.suspect && !f.shrunk && f.index.gap == nil
	worthIt := f.mask.block != nil && f.size >= s.leastReused && s.spares.have(f.size)
	s.mu.Unlock()
	kept := spare{rand.Text() + spareSuffix, f.size}
	if !sound || !worthIt || s.disk.Rename(f.name(shardsSuffix), kept.name) != nil {
		return false
	}
	s.giveBack(kept)
	return true
}

// takeSpare returns the newest spare, which is the likeliest to be cached, or the zero value.
func (s *Store) takeSpare() spare {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.spares.files) == 0 {
		return spare{}
	}
	return s.spares.take(len(s.spares.files) - 1)
}

// freeSpares removes the oldest spares while there are too many, until it has freed so many bytes. The caller holds
// maintenance.
func (s *Store) freeSpares(most int64) error {
	for freed := int64(0); freed < most; {
		s.mu.Lock()
		if s.spares.have(0) {
			s.mu.Unlock()
			break
		}
		oldest := s.spares.take(0)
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

// findSpares takes in those that an earlier run left, while the store is being opened.
func (s *Store) findSpares(names []string) {
	for _, name := range names {
		if strings.HasSuffix(name, spareSuffix) {
			size, _ := s.disk.Size(name)
			s.spares.add(spare{name, max(size, 1)})
		}
	}
}
