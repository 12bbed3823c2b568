package openai

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/tapseal/tapseal/audit"
)

// This file encodes the JSON bodies of responses. A streamed answer is a series of server-sent events, with
// one chunk of JSON for each release, that is, each time the backend hands text to [Call.Release].

// A receipt is the tap's signed proof that the text so far was recorded. An unstreamed answer carries its
// receipt in a header. A stream carries receipts in comment lines, which ordinary clients of server-sent
// events ignore.
const (
	// ReceiptHeader holds the receipt of an unstreamed answer.
	ReceiptHeader = "Tapseal-Receipt"
	// ReceiptsHeader, set to EveryRelease in a request, asks for a receipt
	// after each release of a stream, not only the last.
	ReceiptsHeader = "Tapseal-Receipts"
	EveryRelease   = "every-release"

	receiptComment = ": tapseal-receipt "
	doneEvent      = "data: [DONE]\n\n"
)

// An encoder writes the body of one response.
type encoder struct {
	head         []byte // the start of each of the response's JSON objects, up to its choices
	includeUsage bool
	begun        bool // a chunk of the stream has been encoded
	counts       audit.Usage
}

func newEncoder(model string, stream, includeUsage bool) encoder {
	var id [12]byte
	binary.LittleEndian.PutUint64(id[:], rand.Uint64())
	binary.LittleEndian.PutUint32(id[8:], rand.Uint32())
	b := append(make([]byte, 0, 128), `{"id":"chatcmpl-`...)
	b = append(hex.AppendEncode(b, id[:]), `","object":"chat.completion`...)
	if stream {
		b = append(b, ".chunk"...)
	}
	b = strconv.AppendInt(append(b, `","created":`...), time.Now().Unix(), 10)
	b = AppendString(append(b, `,"model":`...), model)
	return encoder{head: append(b, `,"choices":[`...), includeUsage: includeUsage}
}

// completion appends a whole unstreamed answer.
func (e *encoder) completion(b, text []byte, finish string) []byte {
	b = append(append(b, e.head...), `{"index":0,"message":{"role":"assistant","content":`...)
	b = append(AppendString(b, text), `,"refusal":null},"logprobs":null,"finish_reason":`...)
	return e.usage(append(AppendString(b, finish), "}]"...))
}

// chunk appends the server-sent event for one release. If finish is not empty, this is the last chunk, and
// an event with the token counts follows it if the client asked for one.
func (e *encoder) chunk(b, text []byte, finish string) []byte {
	b = append(append(append(b, "data: "...), e.head...), `{"index":0,"delta":{`...)
	if !e.begun {
		b, e.begun = append(b, `"role":"assistant",`...), true
	}
	b = append(AppendString(append(b, `"content":`...), text), `},"finish_reason":`...)
	if finish == "" {
		return append(b, "null}]}\n\n"...)
	}
	b = append(AppendString(b, finish), "}]}\n\n"...)
	if e.includeUsage {
		b = append(append(append(b, "data: "...), e.head...), ']')
		b = append(e.usage(b), "\n\n"...)
	}
	return b
}

// usage appends the token counts, and closes the JSON object that head opened.
func (e *encoder) usage(b []byte) []byte {
	b = strconv.AppendInt(append(b, `,"usage":{"prompt_tokens":`...), int64(e.counts.Prompt), 10)
	b = strconv.AppendInt(append(b, `,"completion_tokens":`...), int64(e.counts.Completion), 10)
	b = strconv.AppendInt(append(b, `,"total_tokens":`...), int64(e.counts.Prompt)+int64(e.counts.Completion), 10)
	return append(b, "}}"...)
}

func appendReceipt(b, receipt []byte) []byte {
	if len(receipt) == 0 {
		return b
	}
	return append(append(append(b, receiptComment...), receipt...), "\n\n"...)
}

func appendModels(b []byte, models []*audit.Model) []byte {
	b = append(b, `{"object":"list","data":[`...)
	for i, m := range models {
		if i > 0 {
			b = append(b, ',')
		}
		b = appendModel(b, m.Name)
	}
	return append(b, "]}"...)
}

func appendModel(b []byte, name string) []byte {
	return append(AppendString(append(b, `{"id":`...), name), `,"object":"model","created":0,"owned_by":"operator"}`...)
}

// AppendString appends text, which must be valid UTF-8, as a JSON string.
func AppendString[Text string | []byte](b []byte, text Text) []byte {
	b = append(b, '"')
	for {
		n := unescapedPrefix(text)
		b = append(b, text[:n]...)
		if n == len(text) {
			return append(b, '"')
		}
		switch c := text[n]; c {
		case '"', '\\':
			b = append(b, '\\', c)
		case '\n':
			b = append(b, `\n`...)
		default:
			b = hex.AppendEncode(append(b, `\u00`...), []byte{c})
		}
		text = text[n+1:]
	}
}

// unescapedPrefix returns the number of bytes before the first one that JSON must escape. It tests eight
// bytes at a time.
func unescapedPrefix[Text string | []byte](text Text) (n int) {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	for ; len(text)-n >= 8; n += 8 {
		t := text[n : n+8]
		w := uint64(t[0]) | uint64(t[1])<<8 | uint64(t[2])<<16 | uint64(t[3])<<24 |
			uint64(t[4])<<32 | uint64(t[5])<<40 | uint64(t[6])<<48 | uint64(t[7])<<56
		// w holds eight bytes, and the three subtractions test them all at once. A byte's high bit ends up
		// set if the byte is below ' ', or equals '"' or '\\'. A borrow can also mark a later byte, but only
		// after a true match, and &^w leaves out bytes that are not ASCII.
		if ((w-ones*' ')|((w^ones*'"')-ones)|((w^ones*'\\')-ones))&^w&highs != 0 {
			break
		}
	}
	for n < len(text) && text[n] >= ' ' && text[n] != '"' && text[n] != '\\' {
		n++
	}
	return n
}
