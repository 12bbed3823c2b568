// Package merkle computes the root of a lane's RFC 6962 tree as records are appended, in constant memory.
// A lane is a tap's append-only log, and each of its records is one leaf. A tap uses this package to compute
// the root that it signs, and a replica to check that root.
package merkle

import (
	"math/bits"

	"github.com/tapseal/tapseal/core/wire"
)

// Levels bounds a tree's height: a tree must have fewer than 2^Levels leaves.
const Levels = 40

// A CompactRange holds the few hashes that are needed to append to a tree and to compute its root.
// The zero value is that of the empty tree.
//
// A tree of Size leaves consists of one complete subtree for each bit that is set in Size.
// For example, 6 leaves are a subtree of 4 and a subtree of 2.
type CompactRange struct {
	Size uint64
	// Last[i] is the root of the latest complete subtree of 2^i leaves. Add and Root read it only if bit i of
	// Size is set. Add keeps the other entries up to date too, because package tile makes proofs from them.
	Last [Levels]wire.Hash
}

// Add appends encoded records, each as one leaf.
func (r *CompactRange) Add(records []byte) {
	for ; len(records) > 0; records = records[wire.RecordSize:] {
		// As in binary addition, the new leaf merges with a subtree for each trailing 1 bit of Size.
		hash, level := wire.LeafHash(records[:wire.RecordSize]), 0
		for ; r.Size>>level&1 == 1; level++ {
			r.Last[level], hash = hash, wire.NodeHash(r.Last[level], hash)
		}
		r.Last[level] = hash
		r.Size++
	}
}

// Root returns the tree's root. That of the empty tree is the zero hash.
func (r *CompactRange) Root() wire.Hash {
	if r.Size == 0 {
		return wire.Hash{}
	}
	root := r.Last[bits.TrailingZeros64(r.Size)]
	for rest := r.Size & (r.Size - 1); rest != 0; rest &= rest - 1 {
		root = wire.NodeHash(r.Last[bits.TrailingZeros64(rest)], root)
	}
	return root
}
