package idle

// portable is the [kernel] for any processor, and the twin that the others are tested against.
func portable(weights, activations []byte, width int) func() []uint32 {
	sums, next := make([]uint32, len(activations)/width), make([]byte, width)
	return func() []uint32 {
		for i := range sums {
			row := activations[i*width:][:width]
			sums[i] = multiplyRow(next, row, weights)
			copy(row, next)
		}
		return sums
	}
}

// multiplyRow computes one row of a product. It writes the row's next activations to next, and returns the sum of its
// mixed entries. It takes four entries at a time, so that each activation is loaded a quarter as often.
//
// The race detector would make this function fifty times slower. It touches only one unit's own memory.
//
//go:norace
func multiplyRow(next, row, weights []byte) (sum uint32) {
	n := len(row)
	for j := 0; j < n; j += 4 {
		w0, w1, w2, w3 := weights[j*n:][:n], weights[(j+1)*n:][:n], weights[(j+2)*n:][:n], weights[(j+3)*n:][:n]
		var a, b, c, d int32
		for k, activation := range row {
			x := int32(int8(activation))
			a += x * int32(int8(w0[k]))
			b += x * int32(int8(w1[k]))
			c += x * int32(int8(w2[k]))
			d += x * int32(int8(w3[k]))
		}
		for i, entry := range [4]int32{a, b, c, d} {
			mixed := mix(uint32(entry))
			next[j+i], sum = byte(mixed>>24), sum+mixed
		}
	}
	return sum
}

// mix is a permutation of 32-bit words in which every bit of the result depends on every bit of h.
func mix(h uint32) uint32 {
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return h ^ h>>16
}
