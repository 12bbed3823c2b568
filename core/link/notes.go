package link

import (
	"encoding/base64"
	"encoding/binary"
	"math"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
)

// This file defines notes, which are the events that hold something other than the model's words. Only the answer to
// a [Task] has any. A note is its marker, its text and a newline, and is never divided between pieces. What follows
// it is still of the kind that came before it, except that each choice starts in content.
//
// Numbers are committed as the bytes of a float32, so a replay compares every bit. Those bytes are written in base64,
// so that none can be taken for a marker.

const noteEnd = '\n'

// MaxLikeliest is the highest [Task.Logprobs].
const MaxLikeliest = 20

// IsNote reports whether events of the kind are notes.
func (k Kind) IsNote() bool { return k >= Floats }

// AppendNote appends a note that is known to be valid. [Encoder.Append] checks it first, which takes far longer.
func AppendNote(text []byte, note Event) []byte {
	return append(append(append(text, note.Kind.Marker()), note.Text...), noteEnd)
}

// NoteSize returns how many bytes of an answer's text a note takes.
func (e Event) NoteSize() int { return len(e.Text) + 2 }

// FloatsNote returns the note that holds a vector. Its text is as in OpenAI's API, and so little-endian.
func FloatsNote(vector []float32) Event {
	data, _ := binary.Append(nil, binary.LittleEndian, vector) // cannot fail for this type
	return Event{Floats, base64.StdEncoding.AppendEncode(nil, data)}
}

// Floats reverses [FloatsNote]. It returns nil if the note is malformed, or has a number that JSON cannot hold.
func (e Event) Floats() []float32 {
	data := e.data()
	if len(data)%4 != 0 {
		return nil
	}
	vector := make([]float32, len(data)/4)
	for i := range vector {
		vector[i] = math.Float32frombits(binary.LittleEndian.Uint32(data[4*i:]))
		if !(math.Abs(float64(vector[i])) <= math.MaxFloat32) {
			return nil
		}
	}
	return vector
}

// StopNote returns the note that says which of the prompt's stop strings has ended an answer.
func StopNote(index int) Event { return FloatsNote([]float32{float32(index)}) }

// A Logprob is a token, with the logarithm of the probability that the model gave it.
type Logprob struct {
	Token []byte // may be part of a character
	Value float32
}

// NoLogprob is the value for the first token of an echoed input, which the model does not predict.
const NoLogprob = 1

type logprobs []Logprob

func (l *logprobs) code(c *canon.Coder) {
	canon.ListUpTo(c, 1+MaxLikeliest, (*[]Logprob)(l), func(p *Logprob, c *canon.Coder) {
		c.Bytes(&p.Token)
		codeFloat(c, &p.Value, -math.MaxFloat32, NoLogprob)
	})
}

// LogprobsNote returns the note that goes before a token's text. It has that token, and then the likeliest in order.
func LogprobsNote(tokens []Logprob) Event {
	return Event{Logprobs, base64.StdEncoding.AppendEncode(nil, canon.Encode((*logprobs)(&tokens).code))}
}

// Logprobs reverses [LogprobsNote]. It returns nil if the note is malformed.
func (e Event) Logprobs() []Logprob {
	tokens := make(logprobs, 0, min(1+MaxLikeliest, len(e.Text)/10)) // Each takes over ten bytes.
	if canon.Decode(e.data(), tokens.code) != nil {
		return nil
	}
	return tokens
}

// EndNote returns the note that ends a complete choice. The last choice has none, since it ends as the answer does.
func EndNote(finish wire.FinishReason) Event { return Event{ChoiceEnd, []byte{byte(finish)}} }

var strictBase64 = base64.StdEncoding.Strict()

// data returns the bytes that a note's text encodes, or nil unless the text is their one encoding.
func (e Event) data() []byte {
	data, err := strictBase64.AppendDecode(nil, e.Text)
	if err != nil || strictBase64.EncodedLen(len(data)) != len(e.Text) { // the decoder skips line breaks
		return nil
	}
	return data
}

func (e Event) isValidNote() bool {
	switch e.Kind {
	case Floats:
		return len(e.Floats()) > 0
	case Logprobs:
		return len(e.Logprobs()) > 0
	}
	return e.Kind == ChoiceEnd && len(e.Text) == 1 && wire.FinishReason(e.Text[0]).Complete()
}
