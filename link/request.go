// Package link defines the messages between a tap and a gateway, and how they are hashed and later
// revealed.
//
// A tap is the sealed box on one of the operator's network links, and a gateway is the operator's node
// that runs the model. An exchange, which is one request with its answer, goes through these steps:
//
//  1. The tap sends the [Exchange] to a gateway in a [RequestBatch] (request.go).
//  2. The gateway runs it on an [Engine], and sends the output back in frames. Each [Frame] has one
//     [Piece] of every answer that has grown (frame.go).
//  3. The tap feeds the request and the pieces to a [Transcript], and has the replicas store the
//     transcript's digest (transcript.go).
//  4. If the inspectors draw the exchange as a sample, the operator shows the checkers what was behind
//     the digest, in an [Opening] (opening.go). All the openings of one exchange in an epoch are sent
//     together, as an encrypted [JointOpening] (joint.go).
//
// Each type's Code method describes its canonical encoding, and serves for both encoding and decoding.
//
// Everything here can hold users' text, so the replicas and the office never import this package.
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

// A Request is the canonical form of a chat completion request. The tap builds it from the client's
// JSON, which neither the gateway nor the replayers ever see.
type Request struct {
	Model       string
	MaxTokens   uint32
	Temperature float32
	Seed        *uint64 // nil unless the client gave a seed
	IgnoreEOS   bool    // generate up to MaxTokens even if the model ends its answer
	Stream      bool
	Prompt      []byte // the messages, each as AppendMessage writes it
}

// AppendMessage appends one message to a prompt: the speaker, a four-byte length and the text.
func AppendMessage(prompt []byte, speaker Speaker, text []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(prompt, byte(speaker)), uint32(len(text))), text...)
}

// PromptTokens returns the prompt's length as an answer's "usage" field reports it: one token for every
// four bytes.
func (r *Request) PromptTokens() int { return (len(r.Prompt) + 3) / 4 }

// codeSettings encodes or decodes every field but the prompt.
func (r *Request) codeSettings(c *canon.Coder) {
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

// An Exchange is a request that a tap has admitted, with the number and the random salts that the tap
// gave it. The salts go into the exchange's hashes, so that a hash cannot confirm a guess of the text.
type Exchange struct {
	Number   uint64     // unique in the tap's lane, and increasing on each connection
	TextSalt audit.Salt // for the hash of the text; the client learns it from its receipt
	MetaSalt audit.Salt // for the hash of the metadata; the client never learns it
	Request

	// Authorization is the client's HTTP header of that name, which the operator needs. [Exchange.Code]
	// leaves it out, so it is never hashed, stored in the vaults or shown to the checkers.
	Authorization string
}

// Code describes the exchange's canonical encoding.
func (x *Exchange) Code(c *canon.Coder) {
	c.U64(&x.Number)
	c.Fixed(x.TextSalt[:])
	c.Fixed(x.MetaSalt[:])
	x.codeSettings(c)
	c.Bytes(&x.Prompt)
}

// SamplingSeed returns the seed with which the model picks the answer's tokens: the client's if it gave
// one, and otherwise one derived from the tap's random salt. The operator can therefore never choose it.
func (x *Exchange) SamplingSeed() uint64 {
	if x.Seed != nil {
		return *x.Seed
	}
	return binary.BigEndian.Uint64(x.TextSalt[:])
}

// A ConnID names one connection from a tap to a gateway. It is never reused.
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

// A RequestBatch is one message from a tap to a gateway. A connection carries its [ConnID] first, and
// then any number of batches.
type RequestBatch struct {
	Start  []*Exchange  // new exchanges
	Cancel []uint64     // the numbers of the exchanges that the gateway should stop
	Closed []ClosedConn // other connections of the lane that have closed
}

// A ClosedConn tells a gateway that another connection of the same tap and lane has closed. The gateway
// passes this on to the vaults, which need it before they can delete that connection's last data.
//
// The news has to come from the tap. The closed connection's own gateway may be dead, and in any case
// only the tap knows that nothing more from the connection will be committed.
type ClosedConn struct {
	Conn  uint32
	Limit uint64 // every exchange of the connection has a lower number
}

// Code describes the batch's encoding. Unlike [Exchange.Code], it includes each Authorization header.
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
