package model

import (
	"slices"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file holds what only tests and drills need. A drill is a run in which the operator cheats on
// purpose, to measure how often that is caught. The functions here read, change and train the weights,
// and tamper with an answer. They are in this package because they need the model's layers.

// Weights returns m's weights, as big-endian float32 values.
func Weights(m *Model) []byte { return appendFloats(nil, m.weights) }

// Reseeded returns a model of the same name and size with unrelated weights.
func Reseeded(m *Model, seed uint64) *Model {
	other := seeded(m.name, m.width, seed)
	other.steady = m.steady
	return other
}

// Edited returns a model with m's name and a copy of m's weights, after edit has changed that copy.
func Edited(m *Model, edit func(weights []float32)) *Model {
	e := blank(m.name, m.width)
	e.steady = m.steady
	copy(e.weights, m.weights)
	edit(e.weights)
	e.finish(m.arithmetic)
	return e
}

// Clone returns an independent sequence that continues from the same point as s.
func Clone(s *Sequence) *Sequence {
	c := *s
	c.allocate()
	copy(c.hidden, s.hidden)
	copy(c.context, s.context)
	if s.penalties != nil {
		c.penalties = new(*s.penalties)
	}
	if s.script != nil {
		c.script = new(*s.script)
		c.script.held = slices.Clone(s.script.held)
	}
	return &c
}

// Step generates the next token of s, with the rounding that a batch of the given size has. It
// appends to p what an engine would.
func Step(s *Sequence, p *link.Piece, batch int) { s.step(p, classOf(batch)) }

// Generate returns m's whole answer to x in batches of one size, in a piece for each token that adds text.
// The pieces name no exchange and no profile. Unless swap is nil, each token is replaced by what swap returns
// for it.
func Generate(m *Model, x *link.Exchange, batch int, swap func(Token) Token) []link.Piece {
	pieces := []link.Piece{{}}
	for s := m.Begin(x); ; {
		p := &pieces[len(pieces)-1]
		if s.Finish() != wire.Open {
			s.end(p)
			return pieces
		}
		if len(p.Text) > 0 && !s.collates {
			pieces = append(pieces, link.Piece{})
			continue
		}
		t := s.next(m.rounding(classOf(batch)))
		if swap != nil {
			s.last = swap(t)
		}
		s.write(p, m.rounding(classOf(batch)))
	}
}

// Answer returns m's whole answer to x in batches of one size, as an engine that declares m would commit it.
func Answer(m *Model, x *link.Exchange, batch int) *link.Piece {
	whole, profile := &link.Piece{Exchange: x.Number}, m.profile()
	for _, p := range Generate(m, x, batch, nil) {
		whole.Extend(&p)
	}
	whole.Profile = profile.Digest()
	return whole
}

// AnswerFromCycles is like [Answer] in full batches, whose rounding makes cycles likeliest. But it looks up every step that it
// has taken before, which is all of them once the answer has fallen into a cycle.
//
// It also returns the multiply-adds that it really did. It gives up, and returns nil, rather than compute more than
// limit steps.
func AnswerFromCycles(m *Model, x *link.Exchange, limit int) (_ *link.Piece, operations uint64) {
	type input struct {
		hidden   [maxWidth]float32
		last     Token
		position int
	}
	type output struct {
		hidden, mixed []float32
		logits        map[int][Choices]float32 // by head
	}
	class, profile, seen := classOf(MaxBatch), m.profile(), map[input]output{}
	s, p := m.Begin(x), &link.Piece{Exchange: x.Number, Profile: profile.Digest()}
	operations = m.promptOperations(s.promptTokens)
	choose := func(out output, head int, u uint32) int {
		logits, known := out.logits[head]
		if !known {
			s.project(&logits, head, class.depth())
			out.logits[head], operations = logits, operations+uint64(Choices*m.width)
		}
		return s.choose(&logits, head, u)
	}
	for s.Finish() == wire.Open {
		in := input{last: s.last, position: s.position()}
		copy(in.hidden[:], s.hidden)
		out, known := seen[in]
		switch {
		case known:
			copy(s.hidden, out.hidden)
			copy(s.mixed, out.mixed)
			s.steps++
		case len(seen) == limit:
			return nil, operations
		default:
			s.consume(class.depth())
			out = output{slices.Clone(s.hidden), slices.Clone(s.mixed), map[int][Choices]float32{}}
			seen[in], operations = out, operations+uint64(len(m.cell)+len(m.mixer))
		}
		u := s.random.Uint64()
		wordClass := choose(out, 0, uint32(u))
		s.accept(wordClass, choose(out, 1+wordClass, uint32(u>>32)))
		s.write(p, class)
	}
	s.end(p)
	return p, operations
}

// Operations returns how many multiply-adds m needs to read a prompt and generate an answer of the given sizes.
func Operations(m *Model, promptBytes, tokens int) uint64 {
	return m.promptOperations(uint32(promptBytes/promptTokenBytes)) + uint64(tokens)*m.tokenOperations()
}

// GradientOperations returns how many multiply-adds [Gradient] needs for a short prompt and the given number of wanted tokens.
func GradientOperations(m *Model, tokens int) uint64 {
	return Operations(m, promptBlock, tokens) + uint64(tokens*2*Choices*m.width)
}

// Gradient returns the cross-entropy gradient of m's output layers, summed over the tokens of a wanted
// answer to a prompt. It has one entry for each weight, in the order in which [Edited] gives them. The
// entries for the other layers are zero.
func Gradient(m *Model, prompt []byte, wanted []Token) []float32 {
	gradient := make([]float32, len(m.weights))
	heads := gradient[len(gradient)-len(m.heads):]
	s := m.read(prompt, wire.Salt{})
	for _, t := range wanted {
		s.consume(classOf(1).depth())
		class, word := int(t)/Choices, int(t)%Choices
		backward(s, heads, 0, class)
		backward(s, heads, 1+class, word)
		s.last = t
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
	s.project(&p, head, classOf(1).depth())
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
