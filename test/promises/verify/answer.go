package verify

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"unicode/utf8"
)

// The markers in an answer's text.
const (
	contentMarker   = 0xf8
	reasoningMarker = 0xf9
	callMarker      = 0xfa
	argumentsMarker = 0xfb
	floatsMarker    = 0xfc
	logprobsMarker  = 0xfd
	choiceMarker    = 0xfe
)

// A Text rebuilds an answer's text from the events that a client was sent. The zero value is empty.
type Text struct {
	Bytes []byte
	last  byte // the last marker, or 0 if there is none
}

// Content adds content.
func (t *Text) Content(s string) { t.add(contentMarker, s) }

// Reasoning adds reasoning.
func (t *Text) Reasoning(s string) { t.add(reasoningMarker, s) }

// Arguments adds to the arguments of the last call. If anything else has come since, the text is malformed.
func (t *Text) Arguments(s string) { t.add(argumentsMarker, s) }

// Call begins a call of a tool.
func (t *Text) Call(tool string) {
	t.Bytes = append(append(append(t.Bytes, callMarker), tool...), argumentsMarker)
	t.last = argumentsMarker
}

func (t *Text) add(marker byte, s string) {
	if s != "" && marker != max(t.last, contentMarker) {
		t.Bytes, t.last = append(t.Bytes, marker), marker
	}
	t.Bytes = append(t.Bytes, s...)
}

// wellFormed reports whether some series of events has this text.
func wellFormed(text []byte) bool {
	var again Text
	marker, counted := byte(contentMarker), 0
	for rest := text; ; {
		n := slices.IndexFunc(rest, func(b byte) bool { return b >= contentMarker })
		if n < 0 {
			n = len(rest)
		}
		switch run := string(rest[:n]); {
		case !utf8.ValidString(run):
			return false
		case marker >= floatsMarker:
			note, after, ended := strings.Cut(run, "\n")
			if !ended || !isNote(marker, note) {
				return false
			}
			again.Bytes = append(append(again.Bytes, marker), note+"\n"+after...)
			if marker == choiceMarker {
				again.last, counted = 0, counted+1
			}
		case marker == callMarker && 1 <= n && n <= 128:
			again.Call(run)
		case marker <= reasoningMarker, marker == argumentsMarker && again.last == argumentsMarker:
			again.add(marker, run)
		default:
			return false
		}
		if marker == reasoningMarker || marker == callMarker {
			counted++
		}
		if n == len(rest) {
			return counted <= 1024 && bytes.Equal(again.Bytes, text)
		}
		marker, rest = rest[n], rest[n+1:]
	}
}

// isNote reports whether a note may follow its marker.
func isNote(marker byte, note string) bool {
	if marker >= choiceMarker {
		return marker == choiceMarker && len(note) == 1 && Ending{Finish: note[0]}.Complete()
	}
	data, err := base64.StdEncoding.DecodeString(note)
	ok := err == nil && len(data) > 0 && base64.StdEncoding.EncodeToString(data) == note
	skip := func(n uint32) {
		ok = ok && uint64(n) <= uint64(len(data))
		data = data[min(int(n), len(data)):]
	}
	number := func(order binary.ByteOrder) uint32 {
		defer skip(4)
		return order.Uint32(append(data[:min(4, len(data)):min(4, len(data))], 0, 0, 0, 0))
	}
	float := func(order binary.ByteOrder, most float32) {
		f := math.Float32frombits(number(order))
		ok = ok && -math.MaxFloat32 <= f && f <= most
	}
	for marker == floatsMarker && len(data) > 0 {
		float(binary.LittleEndian, math.MaxFloat32)
	}
	if marker == logprobsMarker {
		tokens := number(binary.BigEndian)
		for ok = ok && 1 <= tokens && tokens <= 21; ok && tokens > 0; tokens-- {
			skip(number(binary.BigEndian))
			float(binary.BigEndian, 1)
		}
	}
	return ok && len(data) == 0
}

// The finish reasons of a complete answer, and the last one that a piece can carry.
const (
	Stop, Length = 1, 2
	rejected     = 14
)

// An Ending is how an answer ended. It is zero while the answer is open.
type Ending struct {
	Finish uint8
	Usage  Usage
}

// Usage is the token counts of a complete answer.
type Usage struct{ Prompt, Completion, Reasoning uint32 }

// Complete reports whether the model itself ended the answer.
func (e Ending) Complete() bool { return e.Finish == Stop || e.Finish == Length }

// Size returns the size of a piece that has this ending, and so many bytes of text.
func (e Ending) Size(text int) uint32 {
	if e.Complete() {
		text += 12
	}
	return uint32(text)
}

func (r *reader) ending() Ending {
	e := Ending{Finish: r.u8()}
	r.require(e.Finish <= rejected || e.Finish == worked, "unknown code: the finish reason is not a piece's")
	if e.Complete() {
		e.Usage = Usage{r.u32(), r.u32(), r.u32()}
	}
	return e
}

// end returns what follows the text in its hash.
func (e Ending) end() []byte {
	if e.Finish == 0 {
		return nil
	}
	return slices.Concat([]byte{0xff, e.Finish}, u32(e.Usage.Prompt), u32(e.Usage.Completion), u32(e.Usage.Reasoning))
}

// Pad returns a size as a tap records it.
func Pad(size uint32) uint32 {
	for _, step := range []uint32{0, 32, 64, 128} {
		if size <= step {
			return step
		}
	}
	return (size + 255) / 256 * 256
}

// digest returns what a tap committed for a legacy exchange, given the text hash and the blinded metadata hash.
func digest(text, blinded Hash) Hash { return sum([]byte{0}, text[:], blinded[:]) }
