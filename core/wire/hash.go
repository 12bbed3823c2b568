package wire

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
)

// A Hash is a SHA-256 digest. Its text form is hexadecimal.
type Hash [32]byte

func (h Hash) String() string                   { return hex.EncodeToString(h[:]) }
func (h Hash) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, h[:]), nil }
func (h *Hash) UnmarshalText(text []byte) error { return unhex(h[:], text) }
func (h *Hash) Code(c *canon.Coder)             { c.Fixed(h[:]) }

// A Key is 32 bytes of key material. Its text form is hexadecimal.
type Key [32]byte

func (k Key) MarshalText() ([]byte, error)     { return hex.AppendEncode(nil, k[:]), nil }
func (k *Key) UnmarshalText(text []byte) error { return unhex(k[:], text) }

func unhex(dst, text []byte) error {
	if len(text) != 2*len(dst) {
		return fmt.Errorf("want %d hexadecimal digits, have %d", 2*len(dst), len(text))
	}
	_, err := hex.Decode(dst, text)
	return err
}

// LeafHash is the RFC 6962 hash of a leaf.
func LeafHash(data []byte) Hash {
	return sha256.Sum256(append(make([]byte, 1, 128), data...))
}

// NodeHash is the RFC 6962 hash of an interior node. It pads the input itself, and reads the hash from the saved state, which
// takes a quarter less time than [sha256.Sum256]. A tap hashes two nodes for every token.
func NodeHash(left, right Hash) Hash {
	const size, magic = 65, 4 // of the input, and of what precedes the hash in a state
	b := [2 * sha256.BlockSize]byte{0: 1, size: 0x80, 126: size * 8 >> 8, 127: size * 8 & 0xff}
	copy(b[1:], left[:])
	copy(b[33:], right[:])
	h := sha256.New()
	h.Write(b[:])
	_, _ = h.(interface{ AppendBinary([]byte) ([]byte, error) }).AppendBinary(b[:0]) // cannot fail
	return Hash(b[magic:])
}

// A Tree is an RFC 6962 Merkle tree with all its nodes in memory, so that any leaf's inclusion path is
// cheap to produce. It suits the small trees of frames and seals, and not the large ones of lanes.
type Tree struct {
	leaves int
	nodes  []Hash // the leaves, then each level above them, ending with the root
}

// NewTree builds the tree over the given leaf hashes, of which there must be at least one. It keeps the
// slice and appends the interior nodes to it, so the caller must not use the slice afterwards.
func NewTree(leaves []Hash) Tree {
	return BuildTree(len(leaves), Tree{nodes: leaves}, func(n int, do func(int, int)) { do(0, n) }, func([]Hash, int) {})
}

// TreePart is how many leaves have a subtree that [BuildTree] can hash apart from the rest.
const TreePart = 64

// BuildTree builds a tree of n leaves, in the memory of reused. split must call do for ranges that cover the leaves,
// and begin at multiples of TreePart. It may do so on several threads. For each range, fill writes the leaves.
func BuildTree(n int, reused Tree, split func(n int, do func(from, to int)), fill func(leaves []Hash, from int)) Tree {
	size := 1
	for level := n; level > 1; level = (level + 1) / 2 {
		size += level
	}
	t := Tree{n, slices.Grow(reused.nodes, max(0, size-len(reused.nodes)))[:size]}
	split(n, func(from, to int) {
		fill(t.nodes[from:to], from)
		t.join(from, to, 1, TreePart)
	})
	t.join(0, n, TreePart, n)
	return t
}

// join hashes the nodes above a range of leaves, from subtrees of small leaves up to those of large.
func (t Tree) join(from, to, small, large int) {
	for level, n, span := t.nodes, t.leaves, 1; n > 1 && span < large; level, n, span = level[n:], (n+1)/2, 2*span {
		for i := from / span; span >= small && i*span < to; i += 2 {
			level[n+i/2] = level[i] // an odd one out moves up unchanged
			if i+1 < n {
				level[n+i/2] = NodeHash(level[i], level[i+1])
			}
		}
	}
}

// Root returns the tree's root.
func (t Tree) Root() Hash { return t.nodes[len(t.nodes)-1] }

// AppendPath appends the inclusion path of leaf i, lowest sibling first.
func (t Tree) AppendPath(path []Hash, i int) []Hash {
	for level, n := t.nodes, t.leaves; n > 1; level, n, i = level[n:], (n+1)/2, i/2 {
		if i^1 < n {
			path = append(path, level[i^1])
		}
	}
	return path
}

// CheckPath verifies that path leads from the leaf at index to the root of a tree of the given size.
func CheckPath(leaf Hash, index, size uint64, path []Hash, root Hash) error {
	if index >= size {
		return errors.New("the index is outside the tree")
	}
	// inner is the number of levels before this leaf's path joins the path of the last leaf. Each of
	// those levels has a sibling. Above them the path runs along the tree's right edge, where a sibling
	// can only be on the left, and there is one for each remaining 1 bit of the index.
	inner := bits.Len64(index ^ (size - 1))
	if len(path) != inner+bits.OnesCount64(index>>inner) {
		return errors.New("the inclusion path has the wrong length")
	}
	for level, sibling := range path {
		if level < inner && index>>level&1 == 0 {
			leaf = NodeHash(leaf, sibling)
		} else {
			leaf = NodeHash(sibling, leaf)
		}
	}
	if leaf != root {
		return errors.New("the inclusion path does not lead to the root")
	}
	return nil
}
