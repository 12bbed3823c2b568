// Package tile keeps one lane's RFC 6962 Merkle tree on disk, in constant memory. Read tree.go first.
//
// Records are stored 256 to a tile. A tile has a header, then its records, then a checksum. The header is the tree's
// compact range (see merkle.CompactRange) just before the tile's first record. That is, for subtrees of 256 records,
// of 512, of 1,024 and so on, it holds the hash of the last complete one. The header has three uses:
//
//   - Any hash that a proof needs is one read away.
//   - Each tile can be checked against the next one's header.
//   - Everything before a tile can be deleted with no further work.
package tile

import (
	"github.com/tapseal/tapseal/core/merkle"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	height = 8 // of the subtree that one tile holds
	levels = merkle.Levels

	// Records is how many records make a tile.
	Records = 1 << height
	// MaxSize bounds a lane's records. It allows ten months at 40,000 records a second through one tap.
	MaxSize = 1<<levels - 1

	headerBytes = (levels - height) * len(wire.Hash{})
)

// newTile returns a tile with no records yet, that is, only a header. The tile follows the records that r covers,
// so r.Size must be a multiple of Records. The levels within a tile are left out, since nothing after
// a tile's end depends on them.
func newTile(r *merkle.CompactRange) []byte {
	tile := make([]byte, 0, Bytes)
	for level := height; level < levels; level++ {
		tile = append(tile, r.Last[level][:]...)
	}
	return tile
}

// rangeAfter returns the compact range at the end of tile number n, which may be partial.
func rangeAfter(n uint64, tile []byte) merkle.CompactRange {
	r := merkle.CompactRange{Size: n * Records}
	for level := height; level < levels; level++ {
		r.Last[level] = headerHash(tile, level)
	}
	r.Add(tile[headerBytes:])
	return r
}

// headerHash returns the hash that a tile's header holds for the given level of the tree.
func headerHash(tile []byte, level int) wire.Hash {
	return wire.Hash(tile[(level-height)*len(wire.Hash{}):])
}
