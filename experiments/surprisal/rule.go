package main

import (
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/lab/model"
)

// This file is the rule that lost. The engine is left as it is, and only its sampling depends on the tap's salt. A cache
// can then hold the likely beginnings of an answer, so a token earns only once the tokens before it have been surprising
// enough. A tap cannot know that, so the engine claims a number of tokens, and the replay checks the claim.

// A step is one generated token.
type step struct {
	text string
	bits float64 // its surprisal
}

// generate answers x on an engine that takes no nonce.
func generate(m *model.Model, x link.Exchange) (steps []step) {
	x.Seed = new(inference.SamplingSeed(&x)) // the stand-in leaves the nonce out if the request has a seed
	for s := m.Begin(&x); s.Finish() == wire.Open; {
		var p link.Piece
		model.Step(s, &p, 1)
		steps = append(steps, step{string(p.Text), model.Surprisal(s)})
	}
	return steps
}

// A threshold is how many bits of surprisal must come before a token for it to earn.
type threshold float64

// unpaid returns how many of an answer's first tokens earn nothing.
func (t threshold) unpaid(steps []step) int {
	bits := 0.0
	for i, s := range steps {
		if bits >= float64(t) {
			return i
		}
		bits += s.bits
	}
	return len(steps)
}

// claim returns how many tokens an honest engine claims for its answer to x.
func (t threshold) claim(x link.Exchange, steps []step) int {
	if x.Seed != nil {
		return 0 // the client chose the seed, so nothing was a surprise to it
	}
	return len(steps) - t.unpaid(steps)
}

// verify is the checker's part. It reports whether the answer is the model's, and the claim no more than it earns.
func (t threshold) verify(m *model.Model, x link.Exchange, answer []step, claimed int) bool {
	replayed := generate(m, x)
	return sharedPrefix(answer, replayed) == len(replayed) && len(answer) == len(replayed) && claimed <= t.claim(x, replayed)
}

// sharedPrefix returns how many tokens two answers have in common at their start.
func sharedPrefix(a, b []step) (n int) {
	for n < min(len(a), len(b)) && a[n].text == b[n].text {
		n++
	}
	return n
}
