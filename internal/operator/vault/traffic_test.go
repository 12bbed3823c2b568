package vault_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

var vocabulary = strings.Fields("quartermaster lighthouse of the and marmalade to a thunderstorm in is wheelbarrow that it was cartographer")

func words(r *rand.Rand, size int) string {
	var b strings.Builder
	for b.Len() < size {
		b.WriteString(vocabulary[r.IntN(len(vocabulary))] + " ")
	}
	return b.String()[:size]
}

func noise(size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(rand.Uint32()), byte(rand.Uint32())}).Read(b)
	return b
}

func confirm(t *testing.T, c *retention.Confirmation) {
	t.Helper()
	if err := c.Wait(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, ring *vaulttest.Ring, draws []vaulttest.Draw) {
	t.Helper()
	if err := ring.Open(draws...); err != nil {
		t.Fatal(err)
	}
}

// chat sends frames of overlapping answers, some cancelled, refused or left open,
// with prompts of up to that size. It returns once they are confirmed.
func chat(t *testing.T, l *vaulttest.Link, seed uint64, frames, prompt int) {
	t.Helper()
	r := rand.New(rand.NewPCG(seed, 0))
	var open []uint64
	var last *retention.Confirmation
	for range frames {
		number, _ := l.Ask([]byte(words(r, r.IntN(prompt))))
		pieces := []link.Piece{l.Piece(number, words(r, 1+r.IntN(40)), wire.Open)}
		if r.IntN(5) == 0 {
			refused, _ := l.Ask([]byte(words(r, 50)))
			pieces = append(pieces, l.Piece(refused, "", wire.Overloaded))
		}
		open = slices.DeleteFunc(open, func(n uint64) bool {
			switch r.IntN(8) {
			case 0:
				pieces = append(pieces, l.Piece(n, "", wire.Cancelled))
			case 1, 2:
				pieces = append(pieces, l.Piece(n, words(r, 1+r.IntN(900)), wire.Stop))
			case 3, 4, 5:
				pieces = append(pieces, l.Piece(n, words(r, 1+r.IntN(40)), wire.Open))
				return false
			default:
				return false
			}
			return true
		})
		open = append(open, number)
		r.Shuffle(len(pieces), func(i, j int) { pieces[i], pieces[j] = pieces[j], pieces[i] })
		last = l.Send(pieces...)
	}
	confirm(t, last)
}

// filler sends that many whole exchanges with prompts that do not compress.
func filler(t *testing.T, l *vaulttest.Link, exchanges int) {
	t.Helper()
	for range exchanges {
		number, _ := l.Ask(noise(50_000))
		confirm(t, l.Send(l.Piece(number, "done", wire.Stop)))
	}
}

// spread sends traffic through one new gateway after another, until every vault has shards.
func spread(t *testing.T, ring *vaulttest.Ring, frames int) (draws []vaulttest.Draw) {
	t.Helper()
	empty := func(i int) bool { return ring.Metric(i, "bytes") == 0 }
	for lane := uint64(1); slices.ContainsFunc(ring.All(), empty); lane++ {
		if lane > 100 {
			t.Fatal("some vault never gets a shard")
		}
		l := ring.Link(ring.Client(), lane)
		large, _ := l.Ask(noise(300_000))
		l.Send(l.Piece(large, "long", wire.Stop))
		chat(t, l, lane, frames, 4000)
		draws, frames = append(draws, l.Draws...), 3
	}
	return draws
}
