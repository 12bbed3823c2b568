package lineartest

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// A pump is one way to make an input grow. Each of its insertions is made the same number of times.
type pump []insertion

// An insertion is text that can go into an input any number of times.
type insertion struct {
	at   int
	text string
	// If there is a tail, each copy is the text, a serial number and the tail. No two copies are then the same.
	tail string
}

func (in insertion) String() string {
	if in.tail != "" {
		return fmt.Sprintf("%q at byte %d", in.text+"<number>"+in.tail, in.at)
	}
	return fmt.Sprintf("%q at byte %d", in.text, in.at)
}

// firstSerial has as many digits as any serial number.
const firstSerial = 1_000_000

func (in insertion) size() int {
	if in.tail != "" {
		return len(in.text) + len(strconv.Itoa(firstSerial)) + len(in.tail)
	}
	return len(in.text)
}

func repeat(input []byte, start, end int) insertion {
	return insertion{at: start, text: string(input[start:end])}
}

// pumped returns the example with about size bytes added, which the pumps share equally.
func pumped(example []byte, size int, pumps ...pump) []byte {
	type counted struct {
		insertion
		copies int
	}
	var all []counted
	for _, p := range pumps {
		each := 0
		for _, in := range p {
			each += in.size()
		}
		for _, in := range p {
			all = append(all, counted{in, size / len(pumps) / each})
		}
	}
	slices.SortStableFunc(all, func(a, b counted) int { return cmp.Compare(a.at, b.at) })
	result, copied, serial := make([]byte, 0, len(example)+size), 0, int64(firstSerial)
	for _, in := range all {
		result, copied = append(result, example[copied:in.at]...), in.at
		if in.tail == "" {
			result = append(result, bytes.Repeat([]byte(in.text), in.copies)...)
			continue
		}
		for range in.copies {
			result = append(strconv.AppendInt(append(result, in.text...), serial, 10), in.tail...)
			serial++
		}
	}
	return append(result, example[copied:]...)
}

// pumpsOf returns the ways in which an input can grow and keep its syntax. It takes the input for JSON if it can, and otherwise
// for lines of text.
func pumpsOf(input []byte) []pump {
	pumps := []pump{{{at: 0, text: " "}}, {{at: len(input), text: " "}}}
	if jsontext.Value(input).IsValid() {
		w := walker{input: input, decoder: jsontext.NewDecoder(bytes.NewReader(input))}
		w.value()
		return append(append(pumps, w.spaces), w.pumps...)
	}
	start := 0
	for line := range bytes.Lines(input) {
		end := start + len(line)
		pumps = append(pumps, pump{repeat(input, start, end)}, pump{{at: start, text: "a", tail: string(line)}})
		if content := bytes.TrimRight(line, "\r\n"); len(content) > 0 {
			pumps = append(pumps, pump{repeat(input, start+len(content)-1, start+len(content))})
		}
		start = end
	}
	return pumps
}

// A walker collects the pumps of a valid JSON document.
type walker struct {
	input   []byte
	decoder *jsontext.Decoder
	pumps   []pump
	spaces  pump // white space before every token
}

func (w *walker) add(p ...insertion) { w.pumps = append(w.pumps, p) }

// token reads a token, and returns where it is.
func (w *walker) token() (start, end int) {
	start = len(w.input) - len(bytes.TrimLeft(w.input[w.decoder.InputOffset():], " \t\r\n,:"))
	_, _ = w.decoder.ReadToken() // cannot fail in a valid document
	w.spaces = append(w.spaces, insertion{at: start, text: " "})
	return start, int(w.decoder.InputOffset())
}

// value reads a value, and returns where it is.
func (w *walker) value() (start, end int) {
	kind := w.decoder.PeekKind()
	start, end = w.token()
	switch kind {
	case '"':
		w.add(insertion{at: end - 1, text: cmp.Or(string(w.input[start+1:end-1]), "a")})
	case '0':
		w.add(repeat(w.input, end-1, end))
	case '[':
		for w.decoder.PeekKind() != ']' {
			w.element()
		}
		_, end = w.token()
	case '{':
		for w.decoder.PeekKind() != '}' {
			w.member()
		}
		_, end = w.token()
	}
	return start, end
}

// element reads an element of an array. The array can have more of the same, or more that differ in their last string.
func (w *walker) element() {
	start, end := w.value()
	text := string(w.input[start:end])
	w.add(insertion{at: start, text: text + ","})
	if quote := bytes.LastIndexByte(w.input[start:end], '"'); quote >= 0 {
		w.add(insertion{at: start, text: text[:quote], tail: text[quote:] + ","})
	}
}

// member reads a member of an object. The object can have more of the same under other names. A value that is an object can
// also be nested deeper, and have a longer name.
func (w *walker) member() {
	name, nameEnd := w.token()
	start, end := w.value()
	w.add(insertion{at: name, text: string(w.input[name : nameEnd-1]), tail: string(w.input[nameEnd-1:end]) + ","})
	if w.input[start] == '{' {
		w.add(insertion{at: start, text: "{" + string(w.input[name:start])}, insertion{at: end, text: "}"})
		w.add(insertion{at: nameEnd - 1, text: "a"})
	}
}
