package wire

import (
	"fmt"
	"math/bits"

	"github.com/tapseal/tapseal/core/canon"
)

// This file defines the epoch log: the RFC 6962 tree whose leaf n-1 is the root of epoch n. What replicas
// cosign is a checkpoint of that log, so the tools and witnesses of other transparency logs work on it.
//
// Each seal carries the compact range of the epochs before it, in [Seal.Earlier]. So one seal is enough
// to compute its own checkpoint and to start the next seal, and no node has to store the tree.

// A CompactRange stands for the first n leaves of the epoch log. Those leaves form one complete subtree
// for each bit that is set in n, and the range lists the subtrees' roots, smallest first. For example, the
// range of 6 leaves has the root of leaves 4 and 5, and then that of leaves 0 to 3.
//
// The same hashes are the inclusion path of leaf n, in the tree of n+1 leaves.
type CompactRange []Hash

func (r *CompactRange) Code(c *canon.Coder) { canon.List(c, (*[]Hash)(r), (*Hash).Code) }

// LogRoot returns the root of the log that has the range's leaves, and then the given epoch root.
func (r CompactRange) LogRoot(epochRoot Hash) Hash {
	root := LeafHash(epochRoot[:])
	for _, subtree := range r {
		root = NodeHash(subtree, root)
	}
	return root
}

// CheckPrecedes checks that the range has the right number of hashes to stand for the epochs before the given one.
func (r CompactRange) CheckPrecedes(epoch uint64) error {
	if want := bits.OnesCount64(epoch - 1); len(r) != want {
		return fmt.Errorf("the compact range before epoch %d has %d hashes, and needs %d", epoch, len(r), want)
	}
	return nil
}

// LogRoot returns the root of the epoch log whose last leaf is this epoch's root.
func (s *Seal) LogRoot() Hash { return s.Earlier.LogRoot(s.Root()) }

// Next returns the start of the seal that follows s: its Epoch, Previous and Earlier.
func (s *Seal) Next() *Seal {
	// As in binary addition, the new leaf merges with one subtree for each carry. The minimum only
	// matters for a seal that [Seal.Verify] would refuse.
	root, carries := s.Root(), min(bits.TrailingZeros64(s.Epoch), len(s.Earlier))
	earlier := append(CompactRange{s.Earlier[:carries].LogRoot(root)}, s.Earlier[carries:]...)
	return &Seal{Epoch: s.Epoch + 1, Previous: root, Earlier: earlier, Latest: s.Latest}
}

// Cosignature returns the unsigned cosignature of the seal.
func (s *Seal) Cosignature() *Cosignature { return &Cosignature{Epoch: s.Epoch, LogRoot: s.LogRoot()} }
