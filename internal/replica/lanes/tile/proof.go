package tile

import (
	"fmt"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/merkle"
	"github.com/tapseal/tapseal/core/wire"
)

// This file makes Merkle proofs, and searches the records. Package tlog decides which subtrees' hashes a proof needs,
// and a hashReader finds them in the tiles. A subtree at level L has 2^L records, so a tile is a subtree at level 8 (height).

// A hashReader implements tlog.HashReader for a tree. It reads each tile at most once.
type hashReader struct{ *Tree }

func (t *Tree) hashReader() hashReader {
	if t.cache == nil {
		t = new(t.Cached(new(Cache)))
	}
	return hashReader{t}
}

func (h hashReader) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	out := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		if _, known := h.cache.hashes[index]; !known {
			level, n := tlog.SplitStoredHashIndex(index)
			hash, err := h.subtree(level, uint64(n))
			if err != nil {
				return nil, err
			}
			h.cache.hashes[index] = hash
		}
		out[i] = tlog.Hash(h.cache.hashes[index])
	}
	return out, nil
}

// subtree returns the hash of the n-th complete subtree at a level.
func (h hashReader) subtree(level int, n uint64) (wire.Hash, error) {
	start, end := n<<level, (n+1)<<level
	switch {
	case end > h.Size():
		return wire.Hash{}, fmt.Errorf("lane %s has only %d records", h.lane, h.Size())
	case h.Size()>>level == n+1 && (level >= height || start/Records == h.Size()/Records):
		// It is the last complete subtree at its level, so the compact range in memory has it. For a subtree smaller
		// than a tile, that is certain only within the last tile, since Resume restores no such hashes of earlier tiles.
		return h.compact.Last[level], nil
	case level < height:
		// It lies within one tile, so it is computed from that tile's records.
		tile, err := h.read(start / Records)
		if err != nil {
			return wire.Hash{}, err
		}
		var s merkle.CompactRange
		s.Add(tile[headerBytes:][start%Records*wire.RecordSize:][:wire.RecordSize<<level])
		return s.Root(), nil
	}
	// It spans whole tiles. Its hash is in the header of every tile from its own end until the
	// next subtree at its level is complete, so the first such tile that is not pruned will do.
	at := max(end, h.Base)
	if at>>level != n+1 {
		return wire.Hash{}, ErrPruned
	}
	tile, err := h.read(at / Records)
	if err != nil {
		return wire.Hash{}, err
	}
	return headerHash(tile, level), nil
}

// RootAt returns the root that the tree had at an earlier size, which must be from Base to Size.
func (t *Tree) RootAt(size uint64) (wire.Hash, error) {
	switch size {
	case 0:
		return wire.Hash{}, nil
	case t.Size():
		return t.Root(), nil
	}
	root, err := tlog.TreeHash(int64(size), t.hashReader())
	return wire.Hash(root), err
}

// Path returns the inclusion path of the record at index, in the tree of the first size records. size must be at most Size.
func (t *Tree) Path(index, size uint64) ([]wire.Hash, error) {
	return convertProof(tlog.ProveRecord(int64(size), int64(index), t.hashReader()))
}

// Consistency proves that the tree of the first short records is a prefix of the tree of the first long records.
// long must be at most Size.
func (t *Tree) Consistency(short, long uint64) ([]wire.Hash, error) {
	return convertProof(tlog.ProveTree(int64(long), int64(short), t.hashReader()))
}

func convertProof[Proof ~[]tlog.Hash](proof Proof, err error) ([]wire.Hash, error) {
	out := make([]wire.Hash, len(proof))
	for i, hash := range proof {
		out[i] = wire.Hash(hash)
	}
	return out, err
}

// Search returns the index of the first record in [Base, size) for which past is true, or size if there is none.
// It is a binary search, so once past is true for a record, it must be true for all later ones.
func (t *Tree) Search(size uint64, past func(*wire.Record) bool) (index uint64, err error) {
	h := t.hashReader()
	found := sort.Search(int(size-t.Base), func(i int) bool {
		at := t.Base + uint64(i)
		var tile []byte
		var record wire.Record
		if err == nil {
			tile, err = h.read(at / Records)
		}
		if err == nil {
			record, err = ParseRecord(tile[headerBytes:][at%Records*wire.RecordSize:][:wire.RecordSize])
		}
		return err != nil || past(&record)
	})
	return t.Base + uint64(found), err
}

// ParseRecord decodes one record.
func ParseRecord(data []byte) (r wire.Record, err error) {
	err = canon.Decode(data, r.Code)
	return r, err
}
