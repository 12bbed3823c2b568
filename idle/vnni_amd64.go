//go:build !purego

package idle

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// This file computes the products with the instruction VPDPBUSD of AVX-512 VNNI. In each of a vector's 16 lanes, that
// multiplies four unsigned bytes by four signed ones, and adds the products to an int32, with no rounding or saturation.
//
// Here a lane is a row of the activations. So the weights are read where the cipher left them, a row's sum stays in its
// lane, and a step writes the next activations in the order in which it reads them. Activations are the unsigned operand,
// and are stored with 128 added. Each entry of the product starts from minus what that adds to it.

// Fast reports whether this processor has AVX-512 VNNI, with which [CPU] comes close to its peak.
func Fast() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512VNNI }

// A tile is the part of a product that is held in registers.
const (
	tileRows    = 32
	tileColumns = 8
)

// cached is how many bytes of activations are multiplied by all the weights before the next are read. It is a quarter of
// a core's second-level cache.
const cached = 256 << 10

// A group has four adjacent activations of each of a tile's rows, the first in the lowest byte. It is two vectors.
type group [tileRows]uint32

// add128 turns four int8 values into unsigned bytes, by exclusive or.
const add128 = 0x80808080

func fastest() kernel {
	if Fast() {
		return vnni
	}
	return portable
}

// vnni is a [kernel]. It rounds the rows up to whole tiles, so it is fastest if they are a multiple of tileRows.
func vnni(weights, activations []byte, width int) func() []uint32 {
	rows, groups := len(activations)/width, width/4
	bands := (rows + tileRows - 1) / tileRows // a band is a tile's rows, over the whole width
	current, next := make([]group, bands*groups), make([]group, bands*groups)
	for row := range rows {
		for g := range groups {
			current[row/tileRows*groups+g][row%tileRows] = binary.LittleEndian.Uint32(activations[row*width+4*g:]) ^ add128
		}
	}
	start := make([]int32, width)
	for column := range start {
		start[column] = -sumTimes128(&weights[column*width], width)
	}

	sums, together := make([]uint32, bands*tileRows), max(1, cached/(tileRows*width))
	return func() []uint32 {
		clear(sums)
		for first := 0; first < bands; first += together {
			for column := 0; column < width; column += tileColumns {
				for band := first; band < min(first+together, bands); band++ {
					tile(&current[band*groups], &weights[column*width], width, &start[column], &next[band*groups+column/4], &sums[band*tileRows])
				}
			}
		}
		current, next = next, current
		return sums[:rows]
	}
}

// multiplyAtPeak keeps the core's multipliers busy for about a millisecond. It needs [Fast].
func multiplyAtPeak() (multiplyAdds int64) {
	const rounds = 200_000
	spin(rounds)
	return rounds * tileRows * tileColumns * 4
}

// floatMultipliers returns the like of multiplyAtPeak for floating-point formats.
func floatMultipliers() map[string]func() int64 {
	const rounds = 200_000
	all := map[string]func() int64{}
	if cpu.X86.HasAVX512F {
		all["fp32"] = func() int64 { spinFP32(rounds); return rounds * tileRows * tileColumns }
	}
	if cpu.X86.HasAVX512BF16 {
		all["bf16"] = func() int64 { spinBF16(rounds); return rounds * tileRows * tileColumns * 2 }
	}
	return all
}

// tile computes one tile of a step. It reads width/4 groups of activations, tileColumns rows of weights, and as many
// starting values. It writes two groups to next, and adds to tileRows sums.
//
//go:noescape
func tile(activations *group, weights *byte, width int, start *int32, next *group, sums *uint32)

// sumTimes128 returns 128 times the sum of a row of weights.
//
//go:noescape
func sumTimes128(weights *byte, width int) int32

// spin does the multiplications of so many rounds of tile's loop, and nothing else.
func spin(rounds int)

// spinFP32 and spinBF16 run as many instructions as spin, on floating-point numbers.
func spinFP32(rounds int)
func spinBF16(rounds int)
