// Package link defines what crosses the link between a tap and a gateway, and how it is hashed.
//
// Requests go down the link and frames of pieces come up. A [Transcript] turns them into the
// digests that a tap commits, and an [Opening] shows a checker what was behind one. Everything
// here can hold plaintext, so replicas and the office never import this package.
package link

import (
	"encoding/binary"
	"math"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
)

// A Speaker is the role of a message in a chat.
type Speaker uint8

const (
	System Speaker = iota
	Developer
	User
	Assistant
)

// A Request is the canonical form of a chat completion request.
// The tap makes it; the gateway and the replayers see nothing else.
type Request struct {
	Model       string
	MaxTokens   uint32
	Temperature float32
	Seed        *uint64 // the client's, if it gave one
	IgnoreEOS   bool
	Stream      bool
	Prompt      []byte // the messages, each as AppendMessage writes it
}

// AppendMessage appends one message to a prompt: the speaker, a four-byte length and the text.
func AppendMessage(prompt []byte, speaker Speaker, text []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(prompt, byte(speaker)), uint32(len(text))), text...)
}

// PromptTokens is the prompt's length as usage reports it: a token for every four bytes.
func (r *Request) PromptTokens() int { return (len(r.Prompt) + 3) / 4 }

// settings codes everything but the prompt.
func (r *Request) settings(c *canon.Coder) {
	c.Name(&r.Model)
	c.U32(&r.MaxTokens)
	bits := math.Float32bits(r.Temperature)
	c.U32(&bits)
	if c.Reading() {
		r.Temperature = math.Float32frombits(bits)
		c.Require(0 <= r.Temperature && r.Temperature <= 2, "temperature out of range")
	}
	canon.Optional(c, &r.Seed, func(seed *uint64, c *canon.Coder) { c.U64(seed) })
	c.Bool(&r.IgnoreEOS)
	c.Bool(&r.Stream)
}

// An Exchange is a request that a tap has admitted.
type Exchange struct {
	Number   uint64     // in the tap's lane; on one connection, numbers only rise
	TextSalt audit.Salt // the client learns this from its receipt
	MetaSalt audit.Salt // the client never does
	Request

	// Authorization is the client's header, for the operator.
	// It is not part of Code, so it is never hashed, retained or revealed.
	Authorization string
}

// Code describes the exchange's canonical encoding.
func (x *Exchange) Code(c *canon.Coder) {
	c.U64(&x.Number)
	c.Fixed(x.TextSalt[:])
	c.Fixed(x.MetaSalt[:])
	x.settings(c)
	c.Bytes(&x.Prompt)
}

// SamplingSeed is the client's seed, or else one from the tap. The operator never chooses it.
func (x *Exchange) SamplingSeed() uint64 {
	if x.Seed != nil {
		return *x.Seed
	}
	return binary.BigEndian.Uint64(x.TextSalt[:])
}

// A ConnID names one connection from a tap to a gateway, for ever.
type ConnID struct {
	Lane audit.LaneID
	Conn uint32
}

// Code describes the id's encoding.
func (id *ConnID) Code(c *canon.Coder) {
	c.Name(&id.Lane.Tap)
	c.U64(&id.Lane.Number)
	c.U32(&id.Conn)
}

// RequestBatch are what a tap sends down a connection, after its ConnID.
type RequestBatch struct {
	Start  []*Exchange
	Cancel []uint64 // exchanges whose clients no longer want an answer
	Closed []ClosedConn
}

// ClosedConn says that another connection of the lane is over. Its own gateway may be dead,
// and only the tap can say that nothing more of it will be committed.
type ClosedConn struct {
	Conn  uint32
	Limit uint64 // above the number of every exchange that it had
}

// Code describes the orders' encoding.
func (o *RequestBatch) Code(c *canon.Coder) {
	canon.List(c, &o.Start, func(x **Exchange, c *canon.Coder) {
		if c.Reading() {
			*x = new(Exchange)
		}
		(*x).Code(c)
		authorization := []byte((*x).Authorization)
		c.Bytes(&authorization)
		if c.Reading() {
			(*x).Authorization = string(authorization)
		}
	})
	canon.List(c, &o.Cancel, func(number *uint64, c *canon.Coder) { c.U64(number) })
	canon.List(c, &o.Closed, func(e *ClosedConn, c *canon.Coder) {
		c.U32(&e.Conn)
		c.U64(&e.Limit)
	})
}
