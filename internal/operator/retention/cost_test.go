package retention_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// pacedLink retains what a link sends at a real model's pace: each frame has one token of a fifth of the open answers, and an
// answer has 200 tokens. It returns every hundredth draw of the second half.
func pacedLink(t testing.TB, ring *vaulttest.Ring, open, frames int) (draws []vaulttest.Draw) {
	const turns, tokens = 5, 200
	random, l := rand.New(rand.NewPCG(1, 2)), ring.Link(ring.Client(), 1)
	text := func(size int) []byte {
		b := make([]byte, size)
		for i := range b {
			b[i] = 'a' + byte(random.IntN(16))
		}
		return b
	}
	numbers, left := make([]uint64, open), make([]int, open)
	for frame := range frames {
		var pieces []link.Piece
		for i := frame % turns; i < open; i += turns {
			if left[i] == 0 {
				numbers[i], _ = l.Ask(text(4000))
				left[i] = 1 + random.IntN(2*tokens)
			}
			left[i]--
			finish := wire.Open
			if left[i] == 0 {
				finish = wire.Stop
			}
			pieces = append(pieces, l.Piece(numbers[i], string(text(2+random.IntN(5))), finish))
		}
		if err := l.Send(pieces...).Wait(t.Context()); err != nil {
			t.Fatal(err)
		}
		_, all := l.Cut()
		for _, d := range all {
			if frame >= frames/2 && (d.Sample.By != wire.ByByte || random.IntN(tokens) == 0) && random.IntN(50) == 0 {
				draws = append(draws, d)
			}
		}
	}
	l.Close()
	return draws
}

func TestOpenersWithACacheInCommonFetchEachSegmentOnce(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 9)
		draws, reader := pacedLink(t, ring, 500, 3000), ring.Self("vault-0")
		if err := ring.Open(draws[0]); err != nil {
			t.Fatal(err)
		}
		var fetched int
		cache := new(retention.Cache)
		for _, d := range draws {
			opener := retention.Opener{Cache: cache}
			if _, err := opener.Open(t.Context(), reader, d.Sample, &d.Record); err != nil {
				t.Fatal(err)
			}
			fetched += opener.Cost.TotalBytes()
		}
		if stored := int(ring.Bytes()); len(draws) < 20 || fetched > stored*6/9 {
			t.Errorf("%d openings fetched %d bytes, from shards of %d", len(draws), fetched, stored)
		}
	})
}

// BenchmarkPacedOpening opens samples of a link with 3,000 open answers. In a long epoch each sample is alone in its
// segments, and in a short one they are shared.
func BenchmarkPacedOpening(b *testing.B) {
	ring := vaulttest.Start(b, 9)
	all, reader := pacedLink(b, ring, 3000, 3000), ring.Self("vault-0")
	for _, by := range []wire.Basis{wire.ByRequest, wire.ByByte} {
		draws := slices.DeleteFunc(slices.Clone(all), func(d vaulttest.Draw) bool { return d.Sample.By != by })
		for _, segments := range []string{"alone", "shared"} {
			b.Run(by.String()+"/"+segments, func(b *testing.B) {
				opener := new(retention.Opener)
				for i := 0; b.Loop(); i++ {
					if segments == "alone" || i%len(draws) == 0 {
						opener = new(retention.Opener)
					}
					d := draws[len(draws)-1-i%len(draws)]
					if _, err := opener.Open(b.Context(), reader, d.Sample, &d.Record); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
