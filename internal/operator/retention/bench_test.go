package retention

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// BenchmarkPacedFrames retains frames that have a token of each of 1,250 answers, of 3,750 that are open. Links take
// turns, since a real one finds nothing in the processor's caches either.
func BenchmarkPacedFrames(b *testing.B) {
	const links, open, turns, tokens = 16, 3750, 3, 200
	c := &Client{ctx: b.Context(), self: nodetest.New(b, nil).Self("gateway-0")}
	valve, random := NewValve(c), rand.New(rand.NewPCG(1, 2))
	text := make([]byte, 1<<9)
	for i := range text {
		text[i] = 'a' + byte(random.IntN(16))
	}
	some := func(size int) []byte { return text[random.IntN(len(text)-size):][:size] }
	type answer struct{ number, left uint64 }
	var writers [links]*Writer
	answers, last := new([links][open]answer), [links]uint64{}
	for i := range writers {
		writers[i] = valve.Client.Writer(link.ConnID{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Conn: uint32(i + 1)})
		defer writers[i].Close()
	}
	var f link.Frame
	retain := func(n int) time.Duration {
		l := n % links
		f = link.Frame{Number: uint64(n/links + 1), Pieces: f.Pieces[:0]}
		for i := int(f.Number) % turns; i < open; i += turns {
			a := &answers[l][i]
			if a.left == 0 {
				last[l]++
				*a = answer{last[l], 1 + random.Uint64N(2*tokens)}
				writers[l].Request(&link.Exchange{Number: a.number, Request: link.Request{Prompt: some(100)}})
			}
			p := link.Piece{Exchange: a.number, Text: some(2 + random.IntN(6)), Metadata: some(1)}
			a.left--
			if a.left == 0 {
				p.Finish = wire.Stop
			}
			f.Pieces = append(f.Pieces, p)
		}
		began := time.Now()
		writers[l].Frame(&f)
		took := time.Since(began)
		for _, block := range valve.Take() {
			block.Resolve(nil)
		}
		return took
	}
	n := 0
	for ; n < links*turns*tokens; n++ {
		retain(n)
	}
	var took []time.Duration
	for ; b.Loop(); n++ {
		took = append(took, retain(n))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(took[len(took)*997/1000].Microseconds()), "p99.7-µs")
}
