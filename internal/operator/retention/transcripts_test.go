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

// Clients, or a stall, can bring together answers whose requests lie far apart. They may end in one frame, or begin one by one
// and go on together.
func TestASampleByByteReadsFewRequestsWhateverSharesItsFrame(t *testing.T) {
	const answers = 40
	for _, c := range []struct {
		name          string
		prompt, other int // the sizes of each answer's prompt, and of the other requests that come between two of them
		begun         bool
	}{
		{"large requests", 64 << 10, 0, false},
		{"large requests that have begun", 64 << 10, 0, true},
		{"tiny requests", 20, 60 << 10, false},
		{"tiny requests that have begun", 20, 60 << 10, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			sim.Test(t, func(t *testing.T) {
				ring := vaulttest.Start(t, 1)
				l := ring.Link(ring.Client(), 1)
				var numbers []uint64
				for range answers {
					number, _ := l.Ask(make([]byte, c.prompt))
					numbers = append(numbers, number)
					for range 5 { // which end the segment of requests
						l.Ask(make([]byte, c.other))
					}
					if c.begun {
						l.Send(l.Piece(number, "first", wire.Open))
					}
				}
				var pieces []link.Piece
				for _, number := range numbers {
					pieces = append(pieces, l.Piece(number, "last", wire.Stop))
				}
				if err := l.Send(pieces...).Wait(t.Context()); err != nil {
					t.Fatal(err)
				}
				for _, d := range l.Draws[len(l.Draws)-8:] {
					const most = 8 + 1 // the others' requests, and its own
					if cost := ring.Cost(d); cost.Segments[shard.Requests]+cost.Segments[shard.Bulk] > most {
						t.Fatalf("a sample by %v read these segments: %v", d.Sample.By, cost.Segments)
					}
				}
				if err := ring.Open(l.Draws...); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
