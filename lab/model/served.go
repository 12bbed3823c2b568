package model

import (
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file has what a server needs in order to give a sequence's tokens as an outside engine does: see package modelserver.

// Next appends the next token's text to p, and returns that token. Its arithmetic is that of a full batch, so the answer is
// batch-invariant. p's Usage has the counts so far.
//
// It also returns a figure to report as the token's log-probability. That is a hash of every logit so far, in the usual range
// of such figures: it shows other arithmetic just as well, and costs nothing more.
func (s *Sequence) Next(p *link.Piece) (t Token, logprob float32) {
	s.step(p, classOf(MaxBatch))
	if p.Finish == wire.Open {
		p.Usage = wire.Usage{Prompt: s.promptTokens, Completion: s.steps}
	}
	return s.last, -float32(s.logits>>40) / (1 << 22)
}
