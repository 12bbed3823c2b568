package gateway

import (
	"slices"

	"github.com/tapseal/tapseal/core/link"
)

// A pieceSorter puts a frame's pieces in order of exchange. The vaults keep the difference between one piece's number
// and the next, which then takes only a few bits.
type pieceSorter struct {
	keys   []uint64
	pieces []link.Piece
}

// sorted returns the same pieces, which are valid until the next call. It leaves a few as they are.
func (s *pieceSorter) sorted(pieces []link.Piece) []link.Piece {
	if len(pieces) < smallFrame {
		return pieces
	}
	s.keys, s.pieces = s.keys[:0], slices.Delete(s.pieces, 0, len(s.pieces))
	for i := range pieces { // Pieces are too large to move more than once. The numbers' low halves order them well enough.
		s.keys = append(s.keys, pieces[i].Exchange<<32|uint64(i))
	}
	slices.Sort(s.keys)
	for _, key := range s.keys {
		s.pieces = append(s.pieces, pieces[uint32(key)])
	}
	return s.pieces
}
