package link

import (
	"encoding/binary"
	"errors"
	"time"
	"unicode/utf8"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// An Engine runs models for a gateway. The small CPU model that stands in for a real one is an Engine,
// and an adapter to a GPU server would be another.
type Engine interface {
	// Start begins an exchange and returns without blocking.
	//
	// The engine calls emit with each piece of the answer. It makes one call at a time, from any
	// goroutine, and perhaps before Start returns. The last piece has a finish reason, even if the
	// exchange was cancelled or refused. emit must not block, and must not keep the piece or its
	// slices.
	//
	// cancel asks the engine to end the exchange early. It must not block or call emit itself. It may
	// be called twice, or after the exchange has ended.
	Start(x *Exchange, emit func(*Piece)) (cancel func())
}

// Steps is the metadata that a checker needs about each token, to replay an answer. The size of the
// batch in which a token was computed changes the model's rounding, so a replay must use the same size.
//
// There is one step of three bytes for each token: two for the batch size, and one for the token's
// length in bytes. Neither is ever 0.
type Steps []byte

// StepSize is the length of one step.
const StepSize = 3

// Append adds a step.
func (s Steps) Append(batch, length int) Steps {
	return append(s, byte(batch>>8), byte(batch), byte(length))
}

// Len returns the number of tokens.
func (s Steps) Len() int { return len(s) / StepSize }

// At returns the batch size and length in bytes of token i.
func (s Steps) At(i int) (batch, length int) {
	return int(binary.BigEndian.Uint16(s[i*StepSize:])), int(s[i*StepSize+2])
}

// A Piece is a run of whole tokens from one exchange's answer, with the metadata that a replay needs.
type Piece struct {
	Exchange uint64     // the exchange's number
	Model    audit.Hash // the weights' digest, on the first piece only; zero on a refusal
	Text     []byte
	Steps    Steps
	Finish   audit.FinishReason // Open on all but the last piece
	State    audit.Hash         // a hash of the model's final state, on the last piece only; zero on a refusal
}

// PieceOverhead is the most that a piece's encoding takes beyond its text and steps.
const PieceOverhead = 82

// Code describes the piece's encoding on the link.
func (p *Piece) Code(c *canon.Coder) {
	c.U64(&p.Exchange)
	first := p.Model != audit.Hash{}
	c.Bool(&first)
	if first {
		c.Fixed(p.Model[:])
		c.Require(p.Model != audit.Hash{}, "empty model digest")
	}
	c.Bytes(&p.Text)
	c.Bytes((*[]byte)(&p.Steps))
	canon.Enum(c, &p.Finish, audit.Unavailable)
	if p.Finish != audit.Open {
		c.Fixed(p.State[:])
	}
}

// Extend appends a copy of the exchange's next piece to p.
func (p *Piece) Extend(next *Piece) {
	if next.Model != (audit.Hash{}) {
		p.Model = next.Model
	}
	p.Text, p.Steps = append(p.Text, next.Text...), append(p.Steps, next.Steps...)
	p.Finish, p.State = next.Finish, next.State
}

// Check returns an error if the piece is malformed. It does not compare the piece with the rest of its
// exchange.
func (p *Piece) Check() error {
	if len(p.Steps)%StepSize != 0 {
		return errors.New("a piece has part of a step")
	}
	total := 0
	for i := range p.Steps.Len() {
		batch, length := p.Steps.At(i)
		if batch == 0 || length == 0 {
			return errors.New("a piece has an empty batch or token")
		}
		total += length
	}
	switch {
	case total != len(p.Text):
		return errors.New("a piece's tokens do not add up to its text")
	case total == 0 && p.Finish == audit.Open:
		return errors.New("a piece has neither text nor a finish reason")
	case total > 0 && p.Finish.Refusal():
		return errors.New("a refusal has text")
	case !utf8.Valid(p.Text):
		return errors.New("a piece's text is not UTF-8")
	}
	return nil
}

// HeartbeatInterval is how often an idle gateway sends an empty message, so that a tap can tell it from
// one that has hung.
const HeartbeatInterval = 50 * time.Millisecond

// A Frame is one message from a gateway to a tap. It holds the output that the connection's exchanges
// have produced since the last frame: at least one piece, and at most one for each exchange.
type Frame struct {
	Number uint64 // frames are numbered consecutively from 1 on each connection
	Pieces []Piece
}

// Code describes the frame's encoding on the link.
func (f *Frame) Code(c *canon.Coder) {
	c.U64(&f.Number)
	canon.ListUpTo(c, audit.MaxPieces, &f.Pieces, (*Piece).Code)
	c.Require(len(f.Pieces) > 0, "a frame has no pieces")
}
