package retention_test

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// Whatever reads an exchange must first get the tokens that wait in its tail: a segment's transcripts, a copy, a
// renewal, and a piece that is too large for the tail. The first answers never end, so later ones want their places.
func TestSlowAnswersOpenWholeAcrossSegmentsCopiesRenewalsAndPauses(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		const open, endless, frames = 300, 100, 480
		shortSegments := func(terms *wire.Terms) { terms.Policy.Epoch.Duration = time.Second }
		ring, random := vaulttest.Start(t, 4, shortSegments), rand.New(rand.NewPCG(1, 2))
		l, numbers := ring.Link(ring.Client(), 1), make([]uint64, open)
		var draws []vaulttest.Draw
		var latest uint64
		for frame := range frames {
			var pieces []link.Piece
			for i := range min(open, 10+4*frame) { // The table grows.
				if numbers[i] == 0 {
					latest, _ = l.Ask([]byte("question"))
					numbers[i] = latest
				}
				size, finish := 1+random.IntN(8), wire.Open
				if random.IntN(20) == 0 {
					size = random.IntN(600)
				}
				if i >= endless && random.IntN(20) == 0 {
					finish = wire.Stop
				}
				pieces = append(pieces, l.Piece(numbers[i], strings.Repeat(string('a'+random.Int32N(26)), size), finish))
				if finish != wire.Open {
					numbers[i] = 0
				}
			}
			if err := l.Send(pieces...).Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
			if _, all := l.Cut(); frame%16 == 0 {
				draws = append(draws, all[random.IntN(10)], all[random.IntN(len(all))])
			}
			time.Sleep(20 * time.Millisecond)
			if frame == 100 {
				time.Sleep(2 * time.Second)
			} else if frame == 420 && l.Renew(latest).Wait(t.Context()) != nil {
				t.Fatal("the renewal failed")
			}
		}
		if err := ring.Open(draws...); err != nil {
			t.Error(err)
		}
	})
}

// So many transcripts are hashed in parts, on a quiet gateway and on a busy one.
func TestSegmentsThatBeginWithAThousandTranscriptsOpen(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 4)
		client := ring.Client()
		l, numbers := ring.Link(client, 1), make([]uint64, 1000)
		for i := range numbers {
			numbers[i], _ = l.Ask([]byte("question"))
		}
		var draws []vaulttest.Draw
		for frame := range 6 {
			if frame%2 == 0 {
				time.Sleep(2 * time.Second) // The segment ends.
			}
			if frame == 4 {
				client.CompressFast()
				time.Sleep(time.Second / 2)
			}
			var pieces []link.Piece
			for i, number := range numbers {
				pieces = append(pieces, l.Piece(number, string(rune('a'+(i+frame)%26)), wire.Open))
			}
			if err := l.Send(pieces...).Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
			_, all := l.Cut()
			draws = append(draws, all[0], all[len(all)-1])
		}
		if err := ring.Open(draws...); err != nil {
			t.Error(err)
		}
	})
}
