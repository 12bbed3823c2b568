package gateway

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/tapseal/tapseal/core/link"
)

func TestSortingKeepsEveryPiece(t *testing.T) {
	const first = 1 << 40
	var sorter pieceSorter
	for _, n := range []int{3000, fewPieces} {
		var pieces []link.Piece
		for _, i := range rand.Perm(n) {
			pieces = append(pieces, link.Piece{Exchange: first + uint64(i), Text: []byte(strconv.Itoa(i))})
		}
		sorted := sorter.sorted(pieces)
		if len(sorted) != n {
			t.Fatalf("%d of %d pieces are left", len(sorted), n)
		}
		for i, p := range sorted {
			if p.Exchange != first+uint64(i) || string(p.Text) != strconv.Itoa(i) {
				t.Fatalf("piece %d of %d is %+v", i, n, p)
			}
		}
	}
}

// BenchmarkSorting takes a paced link's frames: a fifth of 5,000 open answers, in the order of no engine in particular.
func BenchmarkSorting(b *testing.B) {
	var frames [64][]link.Piece
	for i := range frames {
		for _, number := range rand.Perm(8000)[:1000] {
			frames[i] = append(frames[i], link.Piece{Exchange: uint64(number)})
		}
	}
	var s pieceSorter
	for i := 0; b.Loop(); i++ {
		s.sorted(frames[i%len(frames)])
	}
}
