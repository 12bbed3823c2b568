package evidence_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	vrf "filippo.io/mostly-harmless/vrf-r255"

	"github.com/tapseal/tapseal/core/wire"
)

// fits reports whether counts could come from the given weights. It is Pearson's
// test, two-sided at about one in a million, by Wilson and Hilferty's approximation.
func fits(counts, weights []float64) bool {
	var n, total, chi2, df float64
	for i := range counts {
		n, total = n+counts[i], total+weights[i]
	}
	for i, count := range counts {
		if expected := n * weights[i] / total; expected > 0 {
			chi2 += (count - expected) * (count - expected) / expected
			df++
		} else if count > 0 {
			return false
		}
	}
	variance := 2 / (9 * (df - 1))
	return math.Abs(math.Cbrt(chi2/(df-1))-(1-variance))/math.Sqrt(variance) < 4.9
}

func equalWeights(n int) []float64 {
	weights := make([]float64, n)
	for i := range weights {
		weights[i] = 1
	}
	return weights
}

// sealOf returns a seal whose lanes add the given totals to what earlier epochs held.
func sealOf(added ...wire.Totals) *wire.Seal {
	s := new(wire.Seal)
	for i, a := range added {
		e := wire.Entry{From: wire.Totals{Exchanges: uint64(i) * 1000, Bytes: uint64(i) * 77777}}
		e.Head.Lane = wire.LaneID{Tap: "tap", Number: uint64(i)}
		e.Head.Counters.Totals = wire.Totals{Exchanges: e.From.Exchanges + a.Exchanges, Bytes: e.From.Bytes + a.Bytes}
		s.Cut = append(s.Cut, e)
	}
	return s
}

// drawMany calls count with 3,000 samples from each of 100 outputs of a VRF.
func drawMany(t *testing.T, s *wire.Seal, count func(wire.Sample)) {
	key, err := vrf.NewPrivateKey(append([]byte{7}, make([]byte, 31)...))
	if err != nil {
		t.Fatal(err)
	}
	for epoch := range 100 {
		for _, sample := range s.Pick(key.Prove(fmt.Append(nil, epoch)).Hash(), slices.Repeat([]wire.Basis{wire.ByRequest, wire.ByByte}, 1500)) {
			count(sample)
		}
	}
}

func along(by wire.Basis, t wire.Totals) uint64 {
	if by == wire.ByByte {
		return t.Bytes
	}
	return t.Exchanges
}

func TestTheDrawIsUniformAcrossLanesOfVeryDifferentSizes(t *testing.T) {
	const slices = 50 // of the whole epoch
	s := sealOf(
		wire.Totals{Exchanges: 20e3, Bytes: 9e10}, // a few huge answers
		wire.Totals{},
		wire.Totals{Exchanges: 120e6, Bytes: 1e11},
		wire.Totals{Exchanges: 24e6, Bytes: 25e6}, // many tiny ones
		wire.Totals{Exchanges: 1e6, Bytes: 8e8},
		wire.Totals{},
	)
	for _, by := range []wire.Basis{wire.ByRequest, wire.ByByte} {
		sizes, before := make([]float64, len(s.Cut)), make([]float64, len(s.Cut)+1)
		for i := range s.Cut {
			sizes[i] = float64(along(by, s.Cut[i].Added()))
			before[i+1] = before[i] + sizes[i]
		}
		lanes, places, residues := make([]float64, len(s.Cut)), make([]float64, slices), make([]float64, 64)
		pairs, last := make([]float64, 100), -1
		drawMany(t, s, func(sample wire.Sample) {
			if sample.By != by {
				return
			}
			lane := sample.Lane.Number
			offset := float64(sample.Position - along(by, s.Cut[lane].From))
			if offset >= sizes[lane] {
				t.Fatalf("%+v is outside the epoch", sample)
			}
			place := (before[lane] + offset) / before[len(s.Cut)]
			lanes[lane]++
			places[int(place*slices)]++
			residues[sample.Position%64]++
			if last < 0 {
				last = int(place * 10)
			} else {
				pairs[10*last+int(place*10)]++
				last = -1
			}
		})
		if !fits(lanes, sizes) {
			t.Errorf("by %s: lanes of sizes %v got %v samples", by, sizes, lanes)
		}
		for name, counts := range map[string][]float64{"places": places, "low bits": residues, "successive pairs": pairs} {
			if !fits(counts, equalWeights(len(counts))) {
				t.Errorf("by %s: %s are not uniform: %v", by, name, counts)
			}
		}
		// The test must be able to see a small bias.
		sizes[2] *= 1.1
		if fits(lanes, sizes) {
			t.Errorf("by %s: a tenth more weight on one lane went unnoticed", by)
		}
	}
}

// Here the edges matter: every exchange and byte, the first and last of each
// lane included, must have the same chance, and be held by exactly one piece.
func TestEveryExchangeAndByteOfASmallEpochIsEquallyLikely(t *testing.T) {
	frames := [][][]uint32{{{1}}, {{3, 0, 40}, {0}, {1, 1}}, {{0, 200}}} // piece sizes, by lane and frame
	type place struct {
		lane   uint64
		record wire.Record
		leaves []wire.Leaf
		first  int // of its cells in weights
	}
	var (
		added   = make([]wire.Totals, len(frames))
		places  []place
		weights [2][]float64
	)
	for lane, e := range sealOf(added...).Cut {
		totals := e.From
		add := func(by wire.Basis, r wire.Record, leaves []wire.Leaf, cells ...float64) {
			totals = totals.After(&r)
			r.Totals = totals
			places = append(places, place{uint64(lane), r, leaves, len(weights[by])})
			weights[by] = append(weights[by], cells...)
		}
		for _, sizes := range frames[lane] {
			frame, leaves, cells := wire.Record{Kind: wire.FrameRecord}, []wire.Leaf{}, []float64{}
			for _, size := range sizes {
				frame.Size, leaves, cells = frame.Size+size, append(leaves, wire.Leaf{Size: size}), append(cells, float64(size))
			}
			add(wire.ByByte, frame, leaves, cells...)
			for _, size := range sizes { // each piece is a whole answer
				add(wire.ByRequest, wire.Record{Kind: wire.ExchangeRecord, Size: size}, nil, float64(min(size, 1)))
			}
		}
		added[lane] = wire.Totals{Exchanges: totals.Exchanges - e.From.Exchanges, Bytes: totals.Bytes - e.From.Bytes}
	}

	counts := [2][]float64{make([]float64, len(weights[0])), make([]float64, len(weights[1]))}
	drawMany(t, sealOf(added...), func(sample wire.Sample) {
		holders := 0
		for _, p := range places {
			if p.lane == sample.Lane.Number && sample.Holds(&p.record) {
				holders++
				counts[sample.By][p.first+max(0, sample.Piece(&p.record, p.leaves))]++
			}
		}
		if holders != 1 {
			t.Fatalf("%d records hold %+v", holders, sample)
		}
	})
	for by := range counts {
		if !fits(counts[by], weights[by]) {
			t.Errorf("by %s: weights %v got %v samples", wire.Basis(by), weights[by], counts[by])
		}
	}
}
