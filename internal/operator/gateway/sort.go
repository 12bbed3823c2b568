package gateway

import (
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/link"
)

// A pieceSorter puts a frame's pieces in order of exchange. The vaults keep the difference between one piece's number
// and the next, which then takes only a few bits.
type pieceSorter struct {
	keys, spare []sortKey // Pieces are too large to move more than once.
	pieces      []link.Piece
}

// fewPieces are not worth sorting.
const fewPieces = 96

type sortKey struct {
	rank     uint16
	position uint32
}

// sorted returns the same pieces, which are valid until the next call. It leaves a few as they are. Of any others, those that
// are over 65,535 exchanges older than the newest come first, in no order.
func (s *pieceSorter) sorted(pieces []link.Piece) []link.Piece {
	if len(pieces) < fewPieces {
		return pieces
	}
	var newest uint64
	for i := range pieces {
		newest = max(newest, pieces[i].Exchange)
	}
	s.keys, s.pieces = s.keys[:0], slices.Delete(s.pieces, 0, len(s.pieces))
	for i := range pieces {
		s.keys = append(s.keys, sortKey{uint16(math.MaxUint16 - min(newest-pieces[i].Exchange, math.MaxUint16)), uint32(i)})
	}
	s.sortByByte(0)
	s.sortByByte(8)
	for _, key := range s.keys {
		s.pieces = append(s.pieces, pieces[key.position])
	}
	return s.pieces
}

// sortByByte is one pass of a radix sort, which has no branch for the processor to guess wrong.
func (s *pieceSorter) sortByByte(shift uint) {
	var next [256]uint32 // where each byte's keys go
	for _, key := range s.keys {
		next[uint8(key.rank>>shift)]++
	}
	for b, at := 0, uint32(0); b < len(next); b++ {
		next[b], at = at, at+next[b]
	}
	sorted := slices.Grow(s.spare[:0], len(s.keys))[:len(s.keys)]
	for _, key := range s.keys {
		at := &next[uint8(key.rank>>shift)]
		sorted[*at] = key
		*at++
	}
	s.keys, s.spare = sorted, s.keys
}
