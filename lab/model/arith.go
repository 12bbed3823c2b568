package model

import "math"

// This file has the model's arithmetic, which must give the same bits on every processor.
//
// For that reason, every product in this package is wrapped in float32(...). The conversion forbids the
// compiler to fuse the multiplication with the addition that follows, which it would do on arm64 and
// under GOAMD64=v3 but not under v1.

// tileWidth is how many columns of a matrix one tile holds.
const tileWidth = 16

// A depthClass says how sums are rounded. It is the only way in which the size of a batch affects an answer.
type depthClass uint8

const depthClasses = 3

// classOf returns the depth class of a batch of the given size.
func classOf(batch int) depthClass {
	switch {
	case batch <= 1:
		return 0
	case batch <= 8:
		return 1
	default:
		return 2
	}
}

// depth returns how many products are summed in float32 before the partial sum is rounded to bfloat16: 4, 8
// or 16. This imitates a GPU library, which splits a sum into more parts for a small batch, in order to keep
// its cores busy.
func (c depthClass) depth() int { return 4 << c }

// multiply adds the product of the matrix w and the vector x to out, rounding after every depth products.
// The matrix is stored by tiles: the first tileWidth columns of every row, then the next tileWidth, and
// so on.
//
// The race detector would make this function fifty times slower. It is safe to exclude, because it
// reads only immutable weights and writes only one sequence's own state.
//
//go:norace
func multiply(out, w, x []float32, depth int) {
	for ; len(x) >= tileWidth; x = x[tileWidth:] {
		v := (*[tileWidth]float32)(x)
		for row := range out {
			r := (*[tileWidth]float32)(w)
			w = w[tileWidth:]
			a := float32(r[0]*v[0]) + float32(r[1]*v[1]) + float32(r[2]*v[2]) + float32(r[3]*v[3])
			b := float32(r[4]*v[4]) + float32(r[5]*v[5]) + float32(r[6]*v[6]) + float32(r[7]*v[7])
			c := float32(r[8]*v[8]) + float32(r[9]*v[9]) + float32(r[10]*v[10]) + float32(r[11]*v[11])
			d := float32(r[12]*v[12]) + float32(r[13]*v[13]) + float32(r[14]*v[14]) + float32(r[15]*v[15])
			switch depth {
			case 4:
				out[row] += bfloat16(a) + bfloat16(b) + bfloat16(c) + bfloat16(d)
			case 8:
				out[row] += bfloat16(a+b) + bfloat16(c+d)
			default:
				out[row] += bfloat16(a + b + c + d)
			}
		}
	}
}

// bfloat16 rounds x to 8 significant bits, ties away from zero.
func bfloat16(x float32) float32 {
	return math.Float32frombits((math.Float32bits(x) + 0x8000) &^ 0xffff)
}

// softsign squashes x into (-1, 1).
func softsign(x float32) float32 {
	return x / (1 + math.Float32frombits(math.Float32bits(x)&^(1<<31)))
}

// exp returns e**x for x ≤ 0, to within 0.02%. The model cannot use math.Exp, whose last bits depend on
// whether the processor has fused multiply-add.
func exp(x float32) float32 {
	if x < -60 {
		return 0
	}
	y := float32(x*math.Log2E) + 127
	n := int32(y)
	f := y - float32(n)
	p := 1 + float32(f*(0.695502+float32(f*(0.226270+float32(f*0.078024)))))
	return float32(p * math.Float32frombits(uint32(n)<<23))
}
