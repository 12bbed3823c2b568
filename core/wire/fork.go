package wire

import (
	"errors"
	"math"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tapseal/tapseal/core/canon"
)

// A Fork proves that a tap's key signed two histories of one lane, which an honest tap never does. It has
// two signed heads of the lane's Merkle log, and shows that the first Short.Size records under the head
// Long are not the records under the head Short.
type Fork struct {
	Short, Long Head   // Short.Size is at most Long.Size
	Root        Hash   // the root of Long's history at Short.Size; it is not Short.Root
	Proof       []Hash // the consistency proof from Root to Long.Root; empty if the sizes are equal
}

func (f *Fork) Code(c *canon.Coder) {
	CodeSigned(&f.Short, c)
	CodeSigned(&f.Long, c)
	f.Root.Code(c)
	canon.List(c, &f.Proof, (*Hash).Code)
}

// Verify checks both signatures, and that Short is not a prefix of Long.
func (f *Fork) Verify(a *Accord) error {
	if f.Short.Lane != f.Long.Lane || f.Root == f.Short.Root {
		return errors.New("the two heads do not contradict each other")
	}
	return errors.Join(f.Short.Verify(a), f.Long.Verify(a), CheckPrefix(f.Short.Size, f.Root, &f.Long, f.Proof))
}

// CheckPrefix verifies an RFC 6962 consistency proof, which shows that head's lane had the given root
// when it had the given size.
func CheckPrefix(size uint64, root Hash, head *Head, proof []Hash) error {
	if size == 0 || size > head.Size || head.Size > math.MaxInt64/4 {
		return errors.New("the sizes in a consistency proof are impossible")
	}
	hashes := make(tlog.TreeProof, len(proof))
	for i, hash := range proof {
		hashes[i] = tlog.Hash(hash)
	}
	return tlog.CheckTree(hashes, int64(head.Size), tlog.Hash(head.Root), int64(size), tlog.Hash(root))
}
