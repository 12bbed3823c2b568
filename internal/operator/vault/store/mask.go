package store

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/tapseal/tapseal/core/overwrite"
	"github.com/tapseal/tapseal/internal/disk"
)

// The old shards of a file that is reused must be as gone as a deleted file's, and must never pass for new ones. So each file
// of a busy store is masked: its bytes are XORed with the AES-CTR stream of a random key. Destroying the key leaves noise.
// The mask is no further secret while the file is in use.
//
// From level 2, a masked file begins with a head of two equal blocks, so that one bad sector does not lose it. Each has
// headMagic, the key, zeros and a CRC-32C of those. Such a file also has a syncMark before each write (see scan.go).
// At level 1 it has neither, and its name has the key.
const (
	maskKeySize = 16
	headMagic   = "tapseal vault key 1\n"
	headSize    = 2 * overwrite.Block
)

// UseHeads makes the files that are masked from now on have heads. Only releases of level 2 or later can read those.
func (s *Store) UseHeads() { s.heads.Store(true) }

// A mask turns a file's shards into its bytes, and back. The zero value changes nothing.
type mask struct {
	block cipher.Block
	head  []byte // as it should be, or nil if the file has none
	// spoilt is the offset of a block of the head that could not be read, plus one, or 0.
	spoilt int64
}

func newKey() []byte {
	key := make([]byte, maskKeySize)
	_, _ = rand.Read(key) // never fails
	return key
}

func newMask(key []byte) mask {
	block, _ := aes.NewCipher(key) // fails only for another size of key
	return mask{block: block}
}

// headMask returns the mask of a file that has a head.
func headMask(key []byte) mask {
	block := make([]byte, overwrite.Block-4)
	copy(block, headMagic+string(key))
	m := newMask(key)
	m.head = slices.Repeat(binary.BigEndian.AppendUint32(block, disk.Checksum(0, block)), 2)
	return m
}

// maskIn returns the file's mask, given its content. If all of a head is damaged, the file looks like one that has no mask and
// no shards.
func (f *file) maskIn(content io.ReaderAt) (m mask) {
	if f.mask.block != nil {
		return f.mask
	}
	var spoilt int64
	block := make([]byte, overwrite.Block)
	for at := int64(0); at < headSize; at += overwrite.Block {
		n, _ := content.ReadAt(block, at)
		if rest, ok := bytes.CutPrefix(block, []byte(headMagic)); ok {
			if found := headMask(rest[:maskKeySize]); bytes.Equal(found.head[:overwrite.Block], block[:n]) {
				m = found
				continue
			}
		}
		spoilt = at + 1
	}
	if m.head != nil {
		m.spoilt = spoilt
	}
	return m
}

// start returns the offset at which the file's writes begin.
func (m mask) start() int64 { return int64(len(m.head)) }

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

// Unmask returns the shards in the content of the file that has a base name. It changes the content.
func Unmask(name string, content []byte) []byte {
	f := fileNamed(strings.TrimSuffix(name, shardsSuffix))
	if f == nil {
		return content
	}
	m := f.maskIn(bytes.NewReader(content))
	m.apply(content, 0)
	if m.head == nil {
		return content
	}
	return bytes.ReplaceAll(content[min(headSize, len(content)):], syncMark, nil)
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
func (s *Store) openShards(f *file) (unmasked, error) {
	handle, err := s.disk.Open(f.name(shardsSuffix), disk.ReadRandom)
	if err != nil {
		return unmasked{}, err
	} else if f.plain {
		return unmasked{File: handle}, nil
	}
	return unmasked{handle, f.maskIn(handle)}, nil
}

// mendHead writes the spoilt block of a file's head again.
func (s *Store) mendHead(f *file, m mask) error {
	s.maintenance.Lock()
	defer s.maintenance.Unlock()
	handle, err := s.disk.Open(f.name(shardsSuffix), disk.WriteExisting)
	if err != nil {
		return unlessGone(err)
	}
	_, err = handle.WriteAt(m.head[:overwrite.Block], m.spoilt-1)
	return errors.Join(err, handle.SyncData(), handle.Close())
}
