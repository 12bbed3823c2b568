// Package tile keeps one lane's RFC 6962 tree on disk, in constant memory.
//
// Records are stored 256 to a tile. A tile starts with the tree's spine at its first record,
// and ends with a checksum. So any hash that a proof needs is one read away, each tile can be
// checked against the next, and everything before a tile can be dropped with no further work.
package tile

import (
	"math/bits"

	"github.com/tapseal/tapseal/audit"
)

const (
	height = 8
	levels = 40

	// Records is how many records make a tile.
	Records = 1 << height
	// MaxSize bounds a lane: half a year at 40,000 records a second through one tap.
	MaxSize = 1<<levels - 1

	spineBytes = (levels - height) * len(audit.Hash{})
)

// A Spine is all that it takes to go on with a tree: its last complete subtree at each level.
// The zero Spine is that of the empty tree.
type Spine struct {
	Size uint64
	last [levels]audit.Hash
}

// Add appends encoded records.
func (s *Spine) Add(records []byte) {
	for ; len(records) > 0; records = records[audit.RecordSize:] {
		hash, level := audit.LeafHash(records[:audit.RecordSize]), 0
		for ; s.Size>>level&1 == 1; level++ {
			s.last[level], hash = hash, audit.NodeHash(s.last[level], hash)
		}
		s.last[level] = hash
		s.Size++
	}
}

// Root returns the tree's root; that of the empty tree is zero.
func (s *Spine) Root() audit.Hash {
	if s.Size == 0 {
		return audit.Hash{}
	}
	root := s.last[bits.TrailingZeros64(s.Size)]
	for rest := s.Size & (s.Size - 1); rest != 0; rest &= rest - 1 {
		root = audit.NodeHash(s.last[bits.TrailingZeros64(rest)], root)
	}
	return root
}

// newTile starts the tile that follows s, which must end a tile. The levels within a tile
// are left out, since nothing after its end depends on them.
func (s *Spine) newTile() []byte {
	tile := make([]byte, 0, Bytes)
	for level := height; level < levels; level++ {
		tile = append(tile, s.last[level][:]...)
	}
	return tile
}

// spineAfter returns the spine at the end of tile number n, which may be partial.
func spineAfter(n uint64, tile []byte) Spine {
	s := Spine{Size: n * Records}
	for level := height; level < levels; level++ {
		s.last[level] = spineHash(tile, level)
	}
	s.Add(tile[spineBytes:])
	return s
}

func spineHash(tile []byte, level int) audit.Hash {
	return audit.Hash(tile[(level-height)*len(audit.Hash{}):])
}
