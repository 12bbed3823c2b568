package vault_test

import (
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// Unlike other streams, the copies of long answers have many segments that grow at the same time, and no
// end marks. An opening would succeed without them, so this test looks at what it fetched.
func TestCopiesOfLongAnswersAreRepaired(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 9, shortSegments)
		l := ring.Link(ring.Client(), 1)
		r := rand.New(rand.NewPCG(1, 0))
		numbers := make([]uint64, 4)
		for i := range numbers {
			numbers[i], _ = l.Ask([]byte("a long story, please"))
		}
		talk := func(frames int) {
			for range frames {
				var pieces []link.Piece
				for _, number := range numbers {
					pieces = append(pieces, l.Piece(number, words(r, 2000), wire.Open))
				}
				confirm(t, l.Send(pieces...))
			}
		}
		talk(20)
		ring.AwaitRepair(ring.All()...)
		ring.Wipe(0, 1)
		talk(20)
		ring.Restart(0, 1)
		talk(20)
		ring.AwaitRepair(ring.All()...)
		ring.Stop(2, 3, 4)

		last := l.Draws[len(l.Draws)-len(numbers):]
		mustOpen(t, ring, last)
		for _, d := range last {
			if cost := ring.Cost(d); cost.Failed > 0 || cost.Segments[shard.Copies] == 0 {
				t.Errorf("an opening costs %+v", cost)
			}
		}
	})
}
