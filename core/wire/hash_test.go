package wire

import (
	"math/bits"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func TestTreeAgreesWithTlog(t *testing.T) {
	var stored []tlog.Hash
	read := tlog.HashReaderFunc(func(indexes []int64) (hashes []tlog.Hash, _ error) {
		for _, i := range indexes {
			hashes = append(hashes, stored[i])
		}
		return hashes, nil
	})
	var leaves []Hash
	for n := int64(1); n <= 70; n++ {
		data := []byte{byte(n)}
		hashes, _ := tlog.StoredHashes(n-1, data, read)
		stored, leaves = append(stored, hashes...), append(leaves, LeafHash(data))
		tree := NewTree(slices.Clone(leaves))
		if root, _ := tlog.TreeHash(n, read); tree.Root() != Hash(root) {
			t.Fatalf("the roots of %d leaves differ", n)
		}
		for i := range n {
			path := tree.AppendPath(nil, int(i))
			want, _ := tlog.ProveRecord(n, i, read)
			if !slices.EqualFunc(path, want, func(a Hash, b tlog.Hash) bool { return a == Hash(b) }) {
				t.Fatalf("the paths of leaf %d of %d differ", i, n)
			}
			for at := range n + 1 {
				if err := CheckPath(leaves[i], uint64(at), uint64(n), path, tree.Root()); (err == nil) != (at == i) {
					t.Fatalf("leaf %d of %d, checked at %d: %v", i, n, at, err)
				}
			}
		}
	}
}

func TestATreeThatIsBuiltInPartsIsTheSameTree(t *testing.T) {
	var root func(leaves []Hash) Hash // as RFC 6962 defines it
	root = func(leaves []Hash) Hash {
		if len(leaves) == 1 {
			return leaves[0]
		}
		left := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
		return NodeHash(root(leaves[:left]), root(leaves[left:]))
	}
	backwards := func(n int, do func(from, to int)) {
		for from := (n - 1) / TreePart * TreePart; from >= 0; from -= TreePart {
			do(from, min(from+TreePart, n))
		}
	}
	var tree Tree
	for _, n := range []int{1, 2, 63, 1000, 64, 65, 66, 127, 128, 129, 193, 3, 1025, 4097} {
		leaves := make([]Hash, n)
		for i := range leaves {
			leaves[i] = Hash{byte(i), byte(i >> 8), byte(n)}
		}
		tree = BuildTree(n, tree, backwards, func(part []Hash, from int) { copy(part, leaves[from:]) })
		want := root(leaves)
		for i, leaf := range leaves {
			err := CheckPath(leaf, uint64(i), uint64(n), tree.AppendPath(nil, i), want)
			if err != nil || tree.Root() != want {
				t.Fatalf("leaf %d of %d, or the root, is wrong: %v", i, n, err)
			}
		}
	}
}
