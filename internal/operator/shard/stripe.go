package shard

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// This file turns a block into a stripe, which is one shard for each of several vaults, and back. The block is first
// encrypted and then erasure-coded, so a vault can rebuild a shard without decrypting anything.

// maxWidth is what the four bits of a shard's index allow.
const maxWidth = 15

// Valid reports whether a shard can carry the shape.
func (s Shape) Valid() bool { return s.Data >= 1 && s.Parity >= 0 && s.Width() <= maxWidth }

var codes sync.Map // Shape to reedsolomon.Encoder, which caches its inverted matrices

func (s Shape) code() reedsolomon.Encoder {
	code, ok := codes.Load(s)
	if !ok {
		made, err := reedsolomon.New(s.Data, s.Parity, reedsolomon.WithMaxGoroutines(1))
		if err != nil {
			panic(err) // only for a shape that is not Valid
		}
		code, _ = codes.LoadOrStore(s, made)
	}
	return code.(reedsolomon.Encoder)
}

// ErrTooFew means that the shards at hand do not suffice for a block.
var ErrTooFew = errors.New("too few shards")

// A Coder turns the blocks of one segment into stripes and back. Each segment has its own AES-256-GCM key. Each
// block has a random nonce, so a nonce is not repeated even if a segment's name were used twice. A Coder is not
// safe for concurrent use.
type Coder struct {
	aead    cipher.AEAD
	scratch []byte
}

// NewCoder derives the segment's key from the retention key, which is the secret that all the operator's gateways and
// vaults share.
func NewCoder(key []byte, segment Segment) *Coder {
	info := binary.AppendUvarint(segment.Stream.Append([]byte("tapseal retention v1\x00")), segment.Start)
	derived := must(hkdf.Key(sha256.New, key, nil, string(info), 32))
	return &Coder{aead: must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(derived))))}
}

// Fingerprint returns a short identifier of a retention key, which reveals nothing about the key.
func Fingerprint(key []byte) uint64 {
	return binary.BigEndian.Uint64(must(hkdf.Key(sha256.New, key, nil, "tapseal retention fingerprint", 8)))
}

// must is for calls that fail only on arguments that this package never gives them.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// blockLabel returns the associated data of a block's encryption, which binds the ciphertext to the block's number.
func blockLabel(block uint64) []byte { return binary.BigEndian.AppendUint64(nil, block) }

// stripeMemory has Split's scratch space. All segments share it, so that it is in the processor's caches.
var stripeMemory = sync.Pool{New: func() any { return new([]byte) }}

// Split encrypts a block and returns the encoded shards of its stripe. The shards take their Segment, Block, Limit,
// Shape and Placement from s.
func (c *Coder) Split(s Shard, block []byte) [][]byte {
	sealed := len(block) + c.aead.Overhead()
	each := (sealed + s.Shape.Data - 1) / s.Shape.Data
	s.Padding = each*s.Shape.Data - sealed
	memory := stripeMemory.Get().(*[]byte)
	defer stripeMemory.Put(memory)
	*memory = slices.Grow((*memory)[:0], each*s.Shape.Width())[:each*s.Shape.Width()]
	c.aead.Seal((*memory)[:0], nil, block, blockLabel(s.Block))
	clear((*memory)[sealed : sealed+s.Padding])
	parts := slices.AppendSeq(make([][]byte, 0, s.Shape.Width()), slices.Chunk(*memory, each))
	if err := s.Shape.code().Encode(parts); err != nil {
		panic(err) // the parts have the right number and size
	}
	return s.stripe(parts)
}

// EndMarks returns a segment's encoded end marks, one for each of its vaults. s.Block must be the segment's last
// block, and s.Limit its exact limit.
func EndMarks(s Shard) [][]byte { return s.stripe(make([][]byte, s.Shape.Width())) }

// stripe replaces each part with the encoding of a shard that has the header s and that part as its data.
func (s Shard) stripe(parts [][]byte) [][]byte {
	all := make([]byte, 0, len(parts)*(len(parts[0])+40))
	for i, part := range parts {
		at := len(all)
		s.Index, s.Data = i, part
		all = s.Append(all)
		parts[i] = all[at:len(all):len(all)]
	}
	return parts
}

// Join rebuilds and decrypts a block from some shards of its stripe, and appends it to dst.
func (c *Coder) Join(dst []byte, shards []Shard) ([]byte, error) {
	parts, err := arrange(shards)
	if err != nil {
		return nil, err
	}
	s := shards[0]
	if err := s.Shape.code().ReconstructData(parts); err != nil {
		return nil, ErrDamaged
	}
	c.scratch = c.scratch[:0]
	for _, part := range parts[:s.Shape.Data] {
		c.scratch = append(c.scratch, part...)
	}
	dst = slices.Grow(dst, len(c.scratch))
	if dst, err = c.aead.Open(dst, nil, c.scratch[:len(c.scratch)-s.Padding], blockLabel(s.Block)); err != nil {
		return nil, ErrDamaged
	}
	return dst, nil
}

// Unsplit returns the block of which Split has made a stripe, in this process.
func (c *Coder) Unsplit(stripe [][]byte) []byte {
	shards := make([]Shard, len(stripe))
	for i, encoded := range stripe {
		shards[i], _, _ = Parse(encoded) // If that fails, so does Join.
	}
	return must(c.Join(nil, shards))
}

// Rebuild returns the encoding of a stripe's shard at index, the same bytes
// that the gateway wrote. It needs no key.
func Rebuild(shards []Shard, index int) ([]byte, error) {
	parts, err := arrange(shards)
	if err != nil {
		return nil, err
	}
	s := shards[0]
	if index >= len(parts) {
		return nil, ErrDamaged
	}
	wanted := make([]bool, len(parts))
	wanted[index] = true
	if s.Shape.code().ReconstructSome(parts, wanted) != nil {
		return nil, ErrDamaged
	}
	s.Index, s.Data = index, parts[index]
	return s.Append(nil), nil
}

// arrange returns the shards' data by index in the stripe, with nil for each shard that is missing.
func arrange(shards []Shard) ([][]byte, error) {
	if !Enough(shards) {
		return nil, ErrTooFew
	}
	first := shards[0]
	parts := make([][]byte, first.Shape.Width())
	for _, s := range shards {
		if s.Shape != first.Shape || len(s.Data) != len(first.Data) || len(s.Data) == 0 {
			return nil, ErrDamaged
		}
		parts[s.Index] = s.Data
	}
	return parts, nil
}

// Enough reports whether some shards of one stripe suffice to rebuild its block. Duplicates count once.
func Enough(shards []Shard) bool {
	var seen [maxWidth]bool
	distinct := 0
	for _, s := range shards {
		if !seen[s.Index] {
			seen[s.Index] = true
			distinct++
		}
	}
	return distinct > 0 && distinct >= shards[0].Shape.Data
}
