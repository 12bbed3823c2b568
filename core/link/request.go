// Package link defines the messages between a tap and a gateway, and how they are hashed and later
// revealed.
//
// A tap is the sealed box on one of the operator's network links, and a gateway is the operator's node
// that runs the model. An exchange, which is one request with its answer, goes through these steps:
//
//  1. The tap sends the [Exchange] to a gateway in a [RequestBatch] (request.go).
//  2. The gateway runs it on an [inference.Engine], and sends the output back in frames. Each [Frame] has one
//     [Piece] of every answer that has grown (frame.go). An answer's text is a series of typed
//     events (output.go).
//  3. The tap feeds the request and the pieces to a [Transcript], and has the replicas store the
//     transcript's digest (transcript.go).
//  4. If the inspectors draw the exchange as a sample, the operator shows the checkers what was behind
//     the digest, in an [Opening] (opening.go). All the openings of one exchange in an epoch are sent
//     together, as a [JointOpening] (joint.go). A tap checks that, takes out the answer's text, and encrypts the rest.
//  5. Each checker has an [inference.Replayer] compute the answer again, and compares the hashes.
//
// Idle work crosses the link in the same way, as an exchange that the tap itself begins (seed.go).
//
// To audit another kind of inference server, implement [inference.Engine] and [inference.Replayer] for it.
//
// Each type's Code method describes its canonical encoding, and serves for both encoding and decoding.
//
// Everything here can hold users' text, so the replicas and the office never import this package.
package link

import (
	"bytes"
	"math"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// A Request is the canonical form of a request, with every default filled in. The tap translates each
// dialect of the API into it. Neither the gateway nor the replayers ever see the client's own JSON.
type Request struct {
	Model     string
	MaxTokens uint32

	Temperature       float32 // from 0 to 2
	TopP              float32 // from 0 to 1; 1 keeps every token
	FrequencyPenalty  float32 // from -2 to 2
	PresencePenalty   float32 // from -2 to 2
	TopK              uint32  // 0 keeps every token
	MinP              float32 // from 0 to 1
	RepetitionPenalty float32 // up to 10; 0 for none, which clients write as 1
	Seed              *uint64 // nil unless the client gave a seed

	IgnoreEOS bool // generate up to MaxTokens even if the model ends its answer
	Stream    bool

	// Prompt is the rest of the request, as a JSON object without white space. Its members are those of a
	// chat completion request, in this order:
	//
	//	chat_template_kwargs, tools, tool_choice, parallel_tool_calls, response_format, stop, reasoning_effort, messages
	//
	// Only messages is always there. Inside a tool's parameters or a JSON schema, the members keep the
	// client's order, because an engine's chat template copies that into what the model reads.
	// A [Task] may come before them all. docs/spec/formats.md has the exact form.
	Prompt []byte

	Cache CacheHints // not committed; only a [RequestBatch] carries it
}

// UserPrompt returns the prompt that has one message from the user, and nothing else. It replaces whatever
// is not UTF-8 in the text.
func UserPrompt(text string) []byte {
	prompt, _ := jsontext.AppendQuote([]byte(`{"messages":[{"role":"user","content":`), text)
	return append(prompt, "}]}"...)
}

// PlainPrompt reports whether a prompt has only messages, and so no tools, response format or stop strings.
func PlainPrompt(prompt []byte) bool { return bytes.HasPrefix(prompt, []byte(`{"messages":`)) }

// codeSettings encodes or decodes every field but the prompt.
func (r *Request) codeSettings(c *canon.Coder) {
	c.Name(&r.Model)
	c.U32(&r.MaxTokens)
	codeFloat(c, &r.Temperature, 0, 2)
	codeFloat(c, &r.TopP, 0, 1)
	codeFloat(c, &r.FrequencyPenalty, -2, 2)
	codeFloat(c, &r.PresencePenalty, -2, 2)
	c.U32(&r.TopK)
	codeFloat(c, &r.MinP, 0, 1)
	codeFloat(c, &r.RepetitionPenalty, 0, 10)
	canon.Optional(c, &r.Seed, func(seed *uint64, c *canon.Coder) { c.U64(seed) })
	c.Bool(&r.IgnoreEOS)
	c.Bool(&r.Stream)
}

// codeFloat encodes or decodes the bits of a number, which must be in the given range.
func codeFloat(c *canon.Coder, f *float32, low, high float32) {
	bits := math.Float32bits(*f)
	c.U32(&bits)
	if c.Reading() {
		*f = math.Float32frombits(bits)
		c.Require(low <= *f && *f <= high, "a sampling parameter is out of range")
	}
}

// A Date is a day in UTC, counted from 1 January 1970.
type Date uint32

const secondsPerDay = 24 * 60 * 60

// DateOf returns the day of t.
func DateOf(t time.Time) Date { return Date(max(t.Unix(), 0) / secondsPerDay) }

// Time returns the midnight at which the day begins.
func (d Date) Time() time.Time { return time.Unix(int64(d)*secondsPerDay, 0).UTC() }

// An Exchange is a request that a tap has admitted, with the number and the random salts that the tap
// gave it. The salts go into the exchange's hashes, so that a hash cannot confirm a guess of the text.
type Exchange struct {
	Number   uint64    // unique in the tap's lane, and increasing on each connection
	TextSalt wire.Salt // for both hashes; the client learns it from its receipt
	MetaSalt wire.Salt // for the hash of the metadata; the client never learns it
	// Date is the day on which the tap admitted the request. Some chat templates tell the model today's date,
	// and an engine must give them this one, or its answer could not be replayed tomorrow.
	Date Date
	// Legacy marks an exchange that a release of data format 5 or earlier committed. It is hashed, opened and replayed as
	// that release did, since checkers may have voted on it already. No tap makes one.
	Legacy bool
	Request

	// Profile is the digest of the profile that must answer. The tap chooses it, since only the tap knows on which side of an
	// amendment it admitted the request. [Exchange.Code] leaves it out, because the answer's first piece repeats it.
	Profile wire.Hash
	// OtherProfiles may answer in its place, if the model has several. A gateway that chooses one puts it in Profile.
	OtherProfiles []wire.Hash

	// [Exchange.Code] leaves the headers out, so they are never hashed, stored in the vaults or shown to the checkers.
	Headers Headers
	// Admitted says that the operator has taken those credentials already, and that this only resumes its answer.
	Admitted bool
	// Accepted, if a gateway sets it, is for an engine to call when it takes them.
	Accepted func()
	// Retrace is the metadata of that answer so far, if it has [wire.Profile.SteeringBits], which must be repeated.
	Retrace []byte

	// Hashed, if it is set, is the tap's result of [NewTranscript]. It spares a gateway hashing a large prompt again.
	// Only a [Slice] carries it.
	Hashed *Transcript
}

// Code describes the exchange's canonical encoding.
func (x *Exchange) Code(c *canon.Coder) {
	x.CodeHead(c)
	c.Bytes(&x.Prompt)
}

// CodeHead describes the part of that before the prompt.
func (x *Exchange) CodeHead(c *canon.Coder) {
	c.U64(&x.Number)
	c.Fixed(x.TextSalt[:])
	c.Fixed(x.MetaSalt[:])
	const notLegacy = 1 << 31
	date := uint32(x.Date)
	if !x.Legacy {
		date |= notLegacy
	}
	c.U32(&date)
	if c.Reading() {
		x.Date, x.Legacy = Date(date&^notLegacy), date&notLegacy == 0
	}
	x.codeSettings(c)
}

// Nonce returns a random value from the tap, which an engine must work into all the arithmetic that earns credit, if
// its profile has a [wire.Profile.TokenWork]. None of that can then come from a cache.
//
// ok is false if the client gave a seed or a temperature of 0. Such a client expects the same answer each time, so no nonce
// may change it, and it earns nothing. Nor does a [Task]: a raw prompt has no place for a nonce, and several choices
// can be one answer repeated. The exception is a chat that only wants a [StopNote].
func (x *Exchange) Nonce() (nonce wire.Salt, ok bool) {
	if x.Seed != nil || x.Temperature < MinTemperature || HasTask(x.Prompt) && !onlyNotesStop(x.Prompt) {
		return nonce, false
	}
	return x.TextSalt, true
}

// MinTemperature is the temperature below which a request is taken to ask for the likeliest tokens.
const MinTemperature = 1e-4

// A ConnID names one connection from a tap to a gateway. It is never reused.
type ConnID struct {
	Lane wire.LaneID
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
	Padded []uint64     // with a renewal: answers that have ended, but that it must cover too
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

// Code describes the batch's encoding. Unlike [Exchange.Code], it includes each exchange's profile and headers.
func (o *RequestBatch) Code(c *canon.Coder) {
	canon.List(c, &o.Start, func(x **Exchange, c *canon.Coder) {
		if c.Reading() {
			*x = new(Exchange)
		}
		(*x).Code(c)
		c.Fixed((*x).Profile[:])
		canon.ListUpTo(c, wire.MaxProfiles-1, &(*x).OtherProfiles, (*wire.Hash).Code)
		(*x).Headers.Code(c)
		(*x).Cache.Code(c)
		c.Bool(&(*x).Admitted)
		if (*x).Admitted {
			c.Bytes(&(*x).Retrace)
		}
	})
	canon.List(c, &o.Cancel, func(number *uint64, c *canon.Coder) { c.U64(number) })
	canon.List(c, &o.Padded, func(number *uint64, c *canon.Coder) { c.U64(number) })
	canon.List(c, &o.Closed, func(e *ClosedConn, c *canon.Coder) {
		c.U32(&e.Conn)
		c.U64(&e.Limit)
	})
}
