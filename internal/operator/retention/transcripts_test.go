package retention_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// As at a real model's pace, over a thousand answers begin in one segment of frames, and each frame has a piece of every one.
func TestASampleByByteInACrowdedFrameReadsOnlyItsOwnRequest(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const answers, promptSize = 1200, 4 << 10 // their requests fill several segments
		ring := vaulttest.Start(t, 1)
		l := ring.Link(ring.Client(), 1)
		var numbers []uint64
		for range answers {
			number, _ := l.Ask(make([]byte, promptSize))
			numbers = append(numbers, number)
		}
		for range 3 {
			var pieces []link.Piece
			for _, number := range numbers {
				pieces = append(pieces, l.Piece(number, "token", wire.Open))
			}
			if err := l.Send(pieces...).Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
		}
		if len(l.Draws) != 3*answers {
			t.Fatalf("%d pieces can be drawn, want all %d", len(l.Draws), 3*answers)
		}
		for i := 0; i < len(l.Draws); i += 171 {
			if cost := ring.Cost(l.Draws[i]); cost.Segments[shard.Requests] != 1 {
				t.Errorf("a sample in frame %d read %d segments of requests, want 1", l.Draws[i].Record.Frame, cost.Segments[shard.Requests])
			}
		}
	})
}
