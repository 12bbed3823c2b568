package openai

import (
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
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

// longChat is the bytes of output beyond which an unstreamed chat has each choice's log-probabilities before its message, as
// a gateway sends them. Its response can then be written and hashed a piece at a time. A million take a tenth of a second, for
// which the gateway's other answers would wait.
const longChat = 128 << 10

// IsLong reports whether an unstreamed chat is that long, with so many more bytes than [ChatEncoder.Ahead] has had.
func (e *ChatEncoder) IsLong(more int) bool { return e.logprobs && (e.long || more > longChat) }

// Ahead appends a long chat's response as far as a piece that is not its last. b must hold all of the response so far.
func (e *ChatEncoder) Ahead(b []byte, p link.Piece) []byte {
	e.long = true
	return e.appendChoices(b, p)
}

// appendLongChoice appends the next part of a long chat's choice. Only its last part has anything but log-probabilities.
func (e *ChatEncoder) appendLongChoice(b []byte, p link.Piece) []byte {
	if !e.inLogprobs {
		b = append(strconv.AppendInt(append(separate(b), `{"index":`...), e.choice, 10), `,"logprobs":{"content":[`...)
	}
	for _, step := range logprobsIn(p.Text) {
		b = appendStep(step, separate(b))
	}
	e.inLogprobs = p.Finish == wire.Open
	if e.inLogprobs {
		return b
	}
	b, calls := e.appendMessage(append(b, `],"refusal":null}`...), p)
	return e.closeChoice(b, p.Finish, calls)
}

// appendLogprobs appends the value of a chat choice's member logprobs.
func (e *ChatEncoder) appendLogprobs(b []byte, steps []link.Event) []byte {
	return append(appendList(append(b, `{"content":`...), steps, appendStep), `,"refusal":null}`...)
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
