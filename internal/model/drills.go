package model

import "slices"

// This file holds what only tests and drills need. A drill is a run in which the operator cheats on
// purpose, to measure how often that is caught. The functions here read, change and train the weights,
// and tamper with an answer. They are in this package because they need the model's layers.
//
// Everything here must be a function and not a method. The linker leaves unused functions out of
// tapseald, but it keeps unused exported methods, since the command-line parser and the console's
// templates look methods up by name. A test in test/privacy checks the binaries.

// Weights returns m's weights, as big-endian float32 values.
func Weights(m *Model) []byte { return appendFloats(nil, m.weights) }

// Reseeded returns a model of the same name and size with unrelated weights.
func Reseeded(m *Model, seed uint64) *Model { return seeded(m.name, m.width, seed) }

// Edited returns a model with m's name and a copy of m's weights, after edit has changed that copy.
func Edited(m *Model, edit func(weights []float32)) *Model {
	e := blank(m.name, m.width)
	copy(e.weights, m.weights)
	edit(e.weights)
	e.digest = e.hash()
	return e
}

// Clone returns an independent sequence that continues from the same point as s.
func Clone(s *Sequence) *Sequence {
	c := *s
	c.allocate()
	copy(c.hidden, s.hidden)
	copy(c.context, s.context)
	return &c
}

// Force makes s continue as if its last call to Next had returned t.
func Force(s *Sequence, t Token) { s.last = t }

// Gradient returns the cross-entropy gradient of m's output layers, summed over the tokens of a wanted
// answer to a prompt. It has one entry for each weight, in the order in which [Edited] gives them. The
// entries for the other layers are zero.
func Gradient(m *Model, prompt []byte, wanted []Token) []float32 {
	gradient := make([]float32, len(m.weights))
	heads := gradient[len(gradient)-len(m.heads):]
	s := m.read(prompt)
	for _, t := range wanted {
		s.consume(depth(1))
		class, word := int(t)/Choices, int(t)%Choices
		backward(s, heads, 0, class)
		backward(s, heads, 1+class, word)
		Force(s, t)
	}
	return gradient
}

// backward computes the gradient of one output layer's loss for a wanted choice, and adds it to heads,
// which is laid out like the model's output layers.
func backward(s *Sequence, heads []float32, head, wanted int) {
	p := softmax(s, head)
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
func softmax(s *Sequence, head int) (p [Choices]float32) {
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
