package openai

import (
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/link"
)

// logprobsIn returns the note of each token that a piece's text reports.
func logprobsIn(text []byte) (steps []link.Event) {
	for event := range (&link.Decoder{WithNotes: true}).Events(text) {
		if event.Kind == link.Logprobs {
			steps = append(steps, event)
		}
	}
	return steps
}

// Prepare encodes the log-probabilities in a piece of an unstreamed chat ahead of the last. A million take a tenth of a
// second, and a gateway's other answers would wait meanwhile.
func (e *ChatEncoder) Prepare(text []byte) {
	for _, step := range logprobsIn(text) {
		e.prepared = append(e.prepared, appendStep(step, make([]byte, 0, 4*len(step.Text))))
	}
}

// appendLogprobs appends the value of a chat choice's member logprobs.
func (e *ChatEncoder) appendLogprobs(b []byte, steps []link.Event) []byte {
	b = appendList(append(b, `{"content":`...), steps, func(step link.Event, b []byte) []byte {
		if len(e.prepared) == 0 {
			return appendStep(step, b)
		}
		b, e.prepared = append(b, e.prepared[0]...), e.prepared[1:]
		return b
	})
	return append(b, `,"refusal":null}`...)
}

func appendStep(note link.Event, b []byte) []byte {
	openEntry := func(t link.Logprob, b []byte) []byte {
		b = appendLogprob(append(appendToken(append(b, `{"token":`...), t.Token), `,"logprob":`...), t.Value)
		return appendList(append(b, `,"bytes":`...), t.Token, func(c byte, b []byte) []byte {
			return strconv.AppendInt(b, int64(c), 10)
		})
	}
	step, entry := note.Logprobs(), func(t link.Logprob, b []byte) []byte { return append(openEntry(t, b), '}') }
	return append(appendList(append(openEntry(step[0], b), `,"top_logprobs":`...), step[1:], entry), '}')
}

// appendToken appends a token as a JSON string. One that is not UTF-8 is spelt as OpenAI spells it.
func appendToken(b, token []byte) []byte {
	if utf8.Valid(token) {
		return AppendString(b, token)
	}
	b = append(b, `"bytes:`...)
	for _, c := range token {
		b = fmt.Appendf(b, `\\x%02x`, c)
	}
	return append(b, '"')
}

func appendLogprob(b []byte, value float32) []byte {
	if value == link.NoLogprob {
		return append(b, "null"...)
	}
	return appendFloat(value, b)
}

// appendFloat appends the fewest digits from which a client gets the same float32.
func appendFloat(f float32, b []byte) []byte { return strconv.AppendFloat(b, float64(f), 'g', -1, 32) }
