package vault_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/vaulttest"
)

// One ring holds a million exchanges and another ten million. They are small, so
// that all fit in 3 GB; the count is what an index would feel.
func TestRevealCostAndMemoryDoNotFollowTheEpoch(t *testing.T) {
	longtest.Only(t)
	const samples, perFrame = 3000, 200
	r := rand.New(rand.NewPCG(1, 2))
	fill := func(exchanges int) (ring *vaulttest.Ring, drawn []vaulttest.Draw, heap float64) {
		before := liveHeap()
		ring = vaulttest.Start(t, 9)
		l := ring.Link(ring.Client(), 1)
		var last *retention.Confirmation
		for frame, frames := 0, exchanges/perFrame; frame < frames; frame++ {
			pieces := make([]link.Piece, perFrame)
			for i := range pieces {
				number, _ := l.Ask([]byte(words(r, 100)))
				pieces[i] = l.Piece(number, words(r, 20), wire.Stop)
			}
			last = l.Send(pieces...)
			if frame%16 == 0 {
				confirm(t, last)
			}
			if _, draws := l.Cut(); len(drawn) < (frame+1)*samples/frames {
				drawn = append(drawn, draws[r.IntN(len(draws))])
			}
		}
		confirm(t, last)
		l.Close()
		ring.AwaitRepair(ring.All()...)
		r.Shuffle(len(drawn), func(i, j int) { drawn[i], drawn[j] = drawn[j], drawn[i] })
		mustOpen(t, ring, drawn)
		return ring, drawn, liveHeap() - before
	}
	small, fromSmall, smallHeap := fill(1_000_000)
	large, fromLarge, largeHeap := fill(10_000_000)
	t.Logf("on disk %d and %d MB; in memory, nine vaults and a gateway, %.0f and %.0f MB", small.Bytes()>>20, large.Bytes()>>20, smallHeap, largeHeap)
	if largeHeap > 2*smallHeap {
		t.Error("memory follows the epoch")
	}

	timed := func(ring *vaulttest.Ring, drawn []vaulttest.Draw) time.Duration {
		start := time.Now()
		mustOpen(t, ring, drawn)
		return time.Since(start)
	}
	var inSmall, inLarge time.Duration
	for i := 0; i < samples; i += 100 { // in turns, so that a busy machine slows both alike
		inSmall += timed(small, fromSmall[i:i+100])
		inLarge += timed(large, fromLarge[i:i+100])
	}
	t.Logf("%d openings take %v from one million exchanges, and %v from ten million", samples, inSmall, inLarge)
	if inLarge > inSmall*3/2 {
		t.Error("the cost of a reveal follows the epoch")
	}
}

func liveHeap() (megabytes float64) {
	runtime.GC()
	runtime.GC() // the second empties the pools
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc) / (1 << 20)
}
