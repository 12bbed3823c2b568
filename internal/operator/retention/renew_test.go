package retention_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/shard"
	"github.com/tapseal/tapseal/test/support/sim"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// Exchanges begin, go on and end at random, and last long enough to have copies. After each renewal, the vaults prune all that it allows.
func TestWhatIsRenewedNeedsNothingOlder(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 1)
		random, l := rand.New(rand.NewPCG(1, 2)), ring.Link(ring.Client(), 1)
		noise := func(size int) []byte {
			b := make([]byte, size)
			rand.NewChaCha8([32]byte{byte(random.Int()), byte(random.Int())}).Read(b)
			return b
		}
		var open []uint64
		var written int64
		for round := range 6 {
			for frame := range 12 {
				if round%2 == 0 { // In the other rounds, every frame has only renewed exchanges.
					number, _ := l.Ask(noise([]int{0, 20, 50_000, 100_000}[random.IntN(4)]))
					open = append(open, number)
				}
				var pieces []link.Piece
				var left []uint64
				for _, number := range open {
					switch n := random.IntN(40); {
					case n == 0:
						pieces = append(pieces, l.Piece(number, "", wire.Cancelled))
					case n == 1:
						pieces = append(pieces, l.Piece(number, "end", wire.Stop))
					case n < 30 && number%5 > 0: // The others are not streamed.
						pieces = append(pieces, l.Piece(number, fmt.Sprint(round, frame), wire.Open))
						fallthrough
					default:
						left = append(left, number)
					}
				}
				open = left
				if len(pieces) > 0 {
					if err := l.Send(pieces...).Wait(t.Context()); err != nil {
						t.Fatal(err)
					}
				}
				time.Sleep(time.Duration(random.IntN(3)) * time.Second) // Most frames begin a segment.
			}
			entry, draws := l.Cut()
			if err := ring.Open(draws...); err != nil {
				t.Fatalf("round %d: %v", round, err)
			}
			latest, _ := l.Ask(nil)
			renewed := l.Renew(latest)
			for ; renewed == nil; renewed = l.Renew(latest) {
				time.Sleep(time.Second)
			}
			if err := renewed.Wait(t.Context()); err != nil {
				t.Fatal(err)
			}
			entry.Head.Counters.Oldest, written = latest, ring.Bytes()
			time.Sleep(2 * time.Second) // for the end marks
			ring.Stop(0)                // so that the next frames are in a file of their own
			ring.Restart(0)
			ring.Settled(entry)
			time.Sleep(3 * time.Second)
			if round > 0 && ring.Bytes() >= written {
				t.Errorf("round %d: nothing was pruned", round)
			}
		}
	})
}

// Otherwise a few long answers with the largest prompts could have the vaults write them again and again.
func TestRenewalsAddLittleToWhatIsWritten(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 1)
		l := ring.Link(ring.Client(), 1)
		l.Ask(make([]byte, 8<<20))
		renewals := 0
		for range 20 {
			latest, _ := l.Ask(nil)
			if renewed := cmp.Or(l.Renew(latest), l.Renew(latest)); renewed != nil { // It may take two steps.
				renewals++
				renewed.Wait(t.Context())
			}
			time.Sleep(time.Second)
		}
		if renewals == 0 || renewals > 6 {
			t.Errorf("it was renewed %d times in 20 s", renewals)
		}
	})
}

// A prompt in slices can arrive after later requests, and after the renewal that was meant to cover it.
func TestARequestThatComesAfterItsRenewalIsKeptAsIfRenewed(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 1)
		l := ring.Link(ring.Client(), 1)
		late := l.Number(make([]byte, 100_000))
		refused, _ := l.Ask(nil)
		l.Send(l.Piece(refused, "", wire.Cancelled))
		below := l.Number(nil).Number + 1
		err := cmp.Or(l.Renew(below).Wait(t.Context()), l.Request(late).Wait(t.Context()))
		entry, _ := l.Cut()
		entry.Head.Counters.Oldest = below
		time.Sleep(2 * time.Second) // for the end marks
		ring.Stop(0)
		ring.Restart(0)
		ring.Settled(entry)
		time.Sleep(3 * time.Second)
		err = cmp.Or(err, l.Send(l.Piece(late.Number, "end", wire.Stop)).Wait(t.Context()))
		_, draws := l.Cut()
		if err := cmp.Or(err, ring.Open(draws...)); err != nil || len(draws) == 0 {
			t.Fatalf("%d samples: %v", len(draws), err)
		}
	})
}

// A busy link renews some exchanges four times a second. Each new segment would save every open exchange's transcript,
// and bring its next block of copy nearer.
func TestRenewalsDoNotEndTheSegmentOfFrames(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 1)
		l, numbers := ring.Link(ring.Client(), 1), make([]uint64, 8)
		for i := range numbers {
			numbers[i], _ = l.Ask([]byte("go on"))
		}
		for _, below := range numbers {
			renewed := l.Renew(below)
			var pieces []link.Piece
			for _, number := range numbers {
				pieces = append(pieces, l.Piece(number, fmt.Sprint("word ", below), wire.Open))
			}
			if err := cmp.Or(renewed.Wait(t.Context()), l.Send(pieces...).Wait(t.Context())); err != nil {
				t.Fatal(err)
			}
		}
		if err := ring.Open(l.Draws...); err != nil {
			t.Fatal(err)
		}
		for _, d := range l.Draws {
			if n := ring.Cost(d).Segments[shard.Frames]; n != 1 {
				t.Fatalf("an opening reads %d segments of frames", n)
			}
		}
	})
}

// Until it ends, the link's vaults can prune nobody's text.
func TestARenewalEndsSoonHoweverLargeItsExchanges(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		ring := vaulttest.Start(t, 1, func(terms *wire.Terms) { terms.Policy.Epoch.Duration = time.Minute })
		l := ring.Link(ring.Client(), 1)
		for range 7 {
			l.Ask(make([]byte, 8<<20))
			time.Sleep(time.Second)
		}
		latest, _ := l.Ask(nil)
		began := time.Now()
		for l.Renew(latest) == nil {
			time.Sleep(time.Second / 4)
		}
		if took := time.Since(began); took > 35*time.Second {
			t.Errorf("it took %v", took)
		}
	})
}
