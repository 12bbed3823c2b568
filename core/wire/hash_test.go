package wire

import (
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
