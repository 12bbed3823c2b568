package model

import "slices"

// Gradient returns the cross-entropy gradient of the model's output layers,
// summed over the tokens of a wanted answer to a prompt. It has one entry for
// each weight that Edited offers, and is zero below the output layers. No
// honest role trains: this exists so that the drills can.
func (m *Model) Gradient(prompt []byte, wanted []Token) []float32 {
	gradient := make([]float32, len(m.weights))
	heads := gradient[len(gradient)-len(m.heads):]
	s := m.read(prompt)
	for _, t := range wanted {
		s.consume(depth(1))
		class, word := int(t)/Choices, int(t)%Choices
		s.backward(heads, 0, class)
		s.backward(heads, 1+class, word)
		s.Force(t)
	}
	return gradient
}

// backward adds to heads the gradient of one head's loss for a wanted choice.
func (s *Sequence) backward(heads []float32, head, wanted int) {
	p := s.softmax(head)
	p[wanted]--
	gradient := s.model.head(heads, head)
	for tile := range slices.Chunk(s.mixed, tileWidth) {
		for _, delta := range p {
			for i, x := range tile {
				gradient[i] += float32(delta * x)
			}
			gradient = gradient[tileWidth:]
		}
	}
}

// softmax returns one head's probabilities at temperature 1.
func (s *Sequence) softmax(head int) (p [Choices]float32) {
	multiply(p[:], s.model.head(s.model.heads, head), s.mixed, depth(1))
	highest, total := slices.Max(p[:]), float32(0)
	for i, l := range p {
		p[i] = exp(l - highest)
		total += p[i]
	}
	for i := range p {
		p[i] /= total
	}
	return p
}
