package tap

import (
	"math/bits"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file counts a stream's tokens so far, so that a client that hangs up can be billed. The prompt's count is the
// operator's word. The answer's follows from its metadata, which has a fixed size for each token.
//
// Under a release schedule, what a client sees must not depend on how far ahead the operator is. So the answer's count
// is then what the schedule's pace makes of its bytes, and the prompt's is rounded down, and priced.

const (
	promptDigits = 3  // binary digits that the rounded count keeps
	promptBits   = 7  // enough to choose among all such counts
	tickBits     = 24 // and among the ticks at which a later input's count can come

	cachedBlock    = 16      // tokens; a finer count would let a client guess another's prompt token by token
	uncachedDigits = 4       // binary digits that the count of the other blocks keeps
	cachedBits     = 8       // enough to choose among all such counts
	cachedFrom     = 1 << 10 // under a schedule, a prompt of no more bytes has no cached tokens, and costs no bits
)

// counts is an exchange's state for this file. It is owned by session.encode.
type counts struct {
	model          *wire.Profile
	prompt, pieces uint32
	stated         uint32  // how often the prompt's count has risen, which it may once for each input
	ended          uint32  // choices
	paced          float64 // their tokens, under a schedule
	text, metadata int     // bytes encoded; text is only of the open choice, and without notes
}

// withCounts returns the next piece to encode, with the counts so far unless it has the final ones.
func (x *exchange) withCounts(p link.Piece) *link.Piece {
	if p.Finish.Complete() {
		return &p
	}
	n := &x.counts
	inputs := max(x.call.Shape.Inputs, 1)
	prompt := uint32(min(uint64(p.PromptTokens), uint64(n.model.Context)*uint64(inputs)))
	if prompt > n.prompt && n.stated < inputs {
		n.prompt, n.stated = prompt, n.stated+1
	}
	n.metadata += len(p.Metadata)
	p.Usage = wire.Usage{Prompt: n.prompt, Completion: n.pieces + 1} // each piece has at least one token
	n.pieces += uint32(min(len(p.Text), 1))
	if t := x.session.ticker; t != nil {
		dropped := max(0, bits.Len32(n.prompt)-promptDigits)
		p.Usage.Prompt = n.prompt >> dropped << dropped
		p.Usage.Completion = n.atPace(p.Text, x.call.Shape, t.Schedule)
	} else if each := int(n.model.MetadataPerToken); each > 0 {
		p.Usage.Completion = uint32(n.metadata / each)
	}
	p.Usage.Completion = min(p.Usage.Completion, x.call.Request.MaxTokens)
	return &p
}

// atPace takes a stream's next text, and returns the tokens that the schedule's pace makes of all that was generated.
func (n *counts) atPace(text []byte, shape openai.Shape, s wire.Schedule) uint32 {
	var tokens float64
	for choice := range (link.Piece{Text: text}).Choices() {
		n.text += len(choice.Text)
		for event := range (&link.Decoder{WithNotes: true}).Events(choice.Text) {
			if event.Kind.IsNote() {
				n.text -= event.NoteSize()
			}
		}
		generated := n.text
		if input := int(n.ended) * len(shape.Echoes) / int(max(shape.Choices, 1)); input < len(shape.Echoes) {
			generated -= int(shape.Echoes[input])
		}
		tokens = float64(max(generated, 0)) / float64(s.Bytes) * s.Tick.Seconds() * float64(s.Pace)
		if shape.MaxTokens > 0 || shape.OnlyNumbers {
			tokens = min(tokens, float64(shape.MaxTokens))
		}
		if choice.Finish != wire.Open {
			n.ended, n.paced, n.text = n.ended+1, n.paced+tokens, 0
		}
	}
	return uint32(n.paced + tokens)
}

// freeBits returns what the operator can signal under a schedule by an answer's counts, and by its choice of profile.
func (x *exchange) freeBits() uint64 {
	n := uint64(bits.Len(uint(max(len(x.profiles), 1) - 1)))
	if x.call.WantsCounts {
		n += promptBits + uint64(max(x.call.Shape.Inputs, 1)-1)*(promptBits+tickBits)
	}
	if x.input > cachedFrom {
		n += cachedBits
	}
	return n
}

// shownCached returns the count of cached tokens that the client sees. It is the operator's word, so it is rounded down.
// What is rounded is the rest of the prompt, which is small in an agent's call, and is most of its price.
func (x *exchange) shownCached(p *link.Piece) uint32 {
	if p.Cached == 0 || x.isSeed() || x.session.ticker != nil && x.input <= cachedFrom {
		return 0
	}
	blocks := p.Usage.Prompt / cachedBlock
	rest := blocks - min(blocks, p.Cached/cachedBlock)
	step := uint32(1) << max(0, bits.Len32(rest)-uncachedDigits)
	return (blocks - min(blocks, (rest+step-1)/step*step)) * cachedBlock
}
