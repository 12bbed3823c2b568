package model

import "math"

// This file has what only experiments/surprisal needs. No program of the project calls it, so the linker leaves it out of all.

// Surprisal returns how many bits of surprise the last token of s had, which is −log₂ of the chance that it was chosen.
// The request must have no top_p and no penalties.
func Surprisal(s *Sequence) (bits float64) {
	if s.inverseTemperature == 0 {
		return 0
	}
	class, word := int(s.last)/Choices, int(s.last)%Choices
	for _, step := range [][2]int{{0, class}, {1 + class, word}} {
		p, total := softmax(s, step[0]), 0.0
		for _, other := range p {
			total += math.Pow(float64(other/p[step[1]]), float64(s.inverseTemperature))
		}
		bits += math.Log2(total)
	}
	return bits
}
