package openai

import (
	"fmt"
	"slices"
	"strconv"
	"sync"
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

// appendChatLogprobs appends the value of a chat choice's member logprobs.
func appendChatLogprobs(b []byte, steps []link.Event) []byte {
	openEntry := func(t link.Logprob, b []byte) []byte {
		b = appendLogprob(append(appendToken(append(b, `{"token":`...), t.Token), `,"logprob":`...), t.Value)
		return appendList(append(b, `,"bytes":`...), t.Token, func(c byte, b []byte) []byte {
			return strconv.AppendInt(b, int64(c), 10)
		})
	}
	entry := func(t link.Logprob, b []byte) []byte { return append(openEntry(t, b), '}') }
	b = appendLongList(append(b, `{"content":`...), len(steps), true, func(i int, b []byte) []byte {
		step := steps[i].Logprobs()
		return append(appendList(append(openEntry(step[0], b), `,"top_logprobs":`...), step[1:], entry), '}')
	})
	return append(b, `,"refusal":null}`...)
}

// appendLongList appends a JSON array of n elements, on four cores if it has many numbers. A million take one core
// a tenth of a second, and a gateway's other answers wait meanwhile.
func appendLongList(b []byte, n int, ofNumbers bool, appendOne func(i int, b []byte) []byte) []byte {
	b = append(b, '[')
	if n < 32 || !ofNumbers {
		for i := range n {
			b = appendOne(i, separate(b))
		}
		return append(b, ']')
	}
	const cores = 4
	elements, size := make([][]byte, n), n // Growing one buffer by appending would copy it five times over.
	var writing sync.WaitGroup
	for k := range cores {
		writing.Go(func() {
			var element []byte
			for i := k * n / cores; i < (k+1)*n/cores; i++ {
				element = appendOne(i, element[:0])
				elements[i] = slices.Clone(element)
			}
		})
	}
	writing.Wait()
	for _, element := range elements {
		size += len(element)
	}
	b = slices.Grow(b[:len(b)-1], size+1024) // with room for the end of the response
	return appendList(b, elements, func(element, b []byte) []byte { return append(b, element...) })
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
