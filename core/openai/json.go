package openai

import (
	"bytes"
	"fmt"
	"iter"
	"math/big"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/wire"
)

// A Reader parses one JSON document. Its decoder rejects duplicate names, invalid UTF-8 and lone surrogates,
// because those let two parsers read one document differently.
// It keeps its first error for Close, and every method then does nothing, so callers need not check each step.
type Reader struct {
	decoder  jsontext.Decoder
	document []byte
	outline               // of the document; shared with the reader that this one looks ahead for, if any
	own      outline      // memory for reuse
	input    bytes.Buffer // holds the outline from start on, which the decoder then reads without copying
	start    int
	passed   int    // how many of the outline's strings the decoder has passed, as of the last call of offset
	name     []byte // of the last member that was read
	scratch  []byte // for unescape
	err      *Error
	firstUse map[wire.Feature]string // see uses
	changes  changes

	rules wire.FieldRules   // the accord's, for unknown fields
	api   string            // as those name the document's dialect
	ruled map[string]string // the result of rules.For, once it has been needed
}

var readers = sync.Pool{New: func() any { return new(Reader) }}

// NewReader returns a reader, which the caller must close or discard.
func NewReader(document []byte) *Reader {
	r := readers.Get().(*Reader)
	r.own.fill(document)
	r.begin(document, r.own, 0, 0)
	return r
}

func (r *Reader) begin(document []byte, o outline, start, passed int) {
	r.document, r.outline, r.start, r.passed, r.err = document, o, start, passed, nil
	r.input = *bytes.NewBuffer(o.rest[start:])
	r.decoder.Reset(&r.input)
}

// ahead returns a second reader, for the object that comes next. The caller must discard it before it closes r.
func (r *Reader) ahead() *Reader {
	ahead, read := readers.Get().(*Reader), r.start+int(r.decoder.InputOffset())
	r.offset()
	ahead.begin(r.document, r.outline, read+bytes.IndexByte(r.rest[read:], '{'), r.passed)
	return ahead
}

// offset returns how many bytes of the document have been read.
func (r *Reader) offset() int {
	read := r.start + int(r.decoder.InputOffset())
	for r.passed < len(r.strings) && r.strings[r.passed].end <= read {
		r.passed++
	}
	return read + r.omitted()
}

// omitted returns the bytes inside the strings that have been passed.
func (r *Reader) omitted() int {
	if r.passed == 0 {
		return 0
	}
	return r.strings[r.passed-1].endInDocument - r.strings[r.passed-1].end
}

// Close checks that nothing follows the document, discards r, and returns r's error.
func (r *Reader) Close() error {
	defer r.discard()
	if r.err == nil && len(bytes.TrimLeft(r.decoder.UnreadBuffer(), " \t\r\n")) > 0 {
		r.malformed()
	}
	if r.err == nil {
		return nil
	}
	return r.err
}

// discard returns r to the pool. It does not look at the rest of the document, so its cost does not grow with that.
func (r *Reader) discard() {
	r.document, r.outline, r.input, r.name, r.firstUse = nil, outline{}, bytes.Buffer{}, nil, nil
	r.rules, r.api, r.ruled, r.changes = wire.FieldRules{}, "", nil, nil
	clear(r.own.strings)
	r.own.strings = r.own.strings[:0]
	r.decoder.Reset(&r.input)
	if max(cap(r.scratch), cap(r.own.rest), longString*cap(r.own.strings)) <= 1<<20 {
		readers.Put(r)
	}
}

// malformed records a syntax error. It leaves out the decoder's own message, which quotes the input.
func (r *Reader) malformed() {
	if r.err != nil {
		return
	}
	near, _ := r.path()
	if near != "" {
		near = ", in or just after the field " + near
	}
	r.err = &Error{Status: 400, Code: "invalid_json", Message: fmt.Sprintf(
		"The body is not strict JSON (one value, valid UTF-8, no lone surrogates, no duplicate keys) after byte %d%s.",
		r.offset(), near)}
}

// peek returns the kind of the next token, or 0 after an error.
func (r *Reader) peek() jsontext.Kind {
	if r.err != nil {
		return 0
	}
	kind := r.decoder.PeekKind()
	if kind == 0 {
		r.malformed()
	}
	return kind
}

// value reads a value of any kind. The result shares the document's memory.
func (r *Reader) value() jsontext.Value {
	if r.err != nil {
		return nil
	}
	before := r.omitted() // Only this method passes strings.
	v, err := r.decoder.ReadValue()
	if err != nil {
		r.malformed()
		return nil
	}
	end := r.offset()
	return r.document[end-len(v)-(r.omitted()-before) : end : end]
}

// take consumes the next token if it is of the given kind, which must not be that of a string.
func (r *Reader) take(kind jsontext.Kind) bool {
	if r.peek() != kind {
		return false
	}
	if _, err := r.decoder.ReadToken(); err != nil {
		r.malformed()
	}
	return r.err == nil
}

// Members yields the names in an object, and skips any whose value is null. The loop's body must read the
// value, or reject it. The names are in the form of [Quoted].
func (r *Reader) Members() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !r.take('{') {
			r.value()
			r.Invalid("must be an object")
		}
		for !r.take('}') && r.err == nil {
			r.name = r.Text()
			if !r.take('n') && (r.err != nil || !yield(r.name)) {
				return
			}
		}
	}
}

// Elements yields the indexes of an array. The loop's body must read each element.
func (r *Reader) Elements() iter.Seq[int] {
	return func(yield func(int) bool) {
		if !r.take('[') {
			r.value()
			r.Invalid("must be an array")
		}
		for i := 0; !r.take(']') && r.err == nil && yield(i); i++ {
		}
	}
}

// Text reads a string. The result is nil only after an error, and may share the document's memory.
func (r *Reader) Text() Quoted {
	v := r.value()
	if len(v) == 0 || v[0] != '"' {
		r.Invalid("must be a string")
		return nil
	}
	if r.passed > 0 && r.strings[r.passed-1].endInDocument == r.offset() {
		return r.strings[r.passed-1].text
	} else if bytes.IndexByte(v, '\\') < 0 {
		return Quoted(v[1 : len(v)-1])
	}
	text, _ := readString(v[1:], new([]byte))
	return text
}

// boundedText reads a string of at least one byte, and at most the given number.
func (r *Reader) boundedText(most int) Quoted {
	text := r.Text()
	if n := len(r.Unescape(text)); n == 0 || n > most {
		r.Invalid(fmt.Sprintf("must have from 1 to %d bytes", most))
	}
	return text
}

// Unescape returns the characters that text stands for. The result is valid only until r is next used.
func (r *Reader) Unescape(text Quoted) []byte {
	if bytes.IndexByte(text, '\\') < 0 {
		return text
	}
	r.scratch = text.appendUnescaped(r.scratch[:0])
	return r.scratch
}

// ShortString reads a string that is expected to be short. It does not limit the length.
func (r *Reader) ShortString() string { return string(r.Unescape(r.Text())) }

// maxSchemaDepth is how deeply a JSON schema may nest. Engines compile schemas by recursion, so a much deeper
// one could crash them.
const maxSchemaDepth = 64

// schema reads an object of the client's own design, such as a JSON schema. It returns it without white
// space, and with canonical strings. The order of members and the spelling of numbers stay as they are, because
// a chat template copies both into what the model reads.
func (r *Reader) schema() []byte {
	if r.peek() != '{' {
		r.value()
		r.Invalid("must be an object")
	}
	schema, depth := r.appendValue(nil, maxSchemaDepth)
	if depth > maxSchemaDepth {
		r.Invalid(fmt.Sprintf("may nest at most %d objects and arrays. Move the inner parts to $defs", maxSchemaDepth))
	}
	return schema
}

// maxIgnoredDepth is how deeply a value that is dropped may nest.
const maxIgnoredDepth = 256

// ignore reads a value that cannot change the answer.
func (r *Reader) ignore() {
	if kind := r.peek(); kind != '{' && kind != '[' {
		r.value()
	} else if _, depth := r.appendValue(nil, maxIgnoredDepth); depth > maxIgnoredDepth {
		r.Invalid(fmt.Sprintf("may nest at most %d objects and arrays", maxIgnoredDepth))
	}
}

// appendValue reads any value and appends it, as for schema. It returns how deeply the value nests. If that is
// more than room, it has skipped the deepest parts.
func (r *Reader) appendValue(b []byte, room int) (_ []byte, depth int) {
	open, end := r.peek(), jsontext.Kind('}')
	switch {
	case open == '"':
		return r.Text().append(b), 0
	case open != '{' && open != '[':
		return append(b, r.value()...), 0
	case room == 0:
		r.value()
		return b, 1
	case open == '[':
		end = ']'
	}
	r.take(open)
	b = append(b, byte(open))
	for !r.take(end) && r.err == nil {
		b = separate(b)
		if open == '{' {
			b = append(r.Text().append(b), ':')
		}
		var inner int
		b, inner = r.appendValue(b, room-1)
		depth = max(depth, inner)
	}
	return append(b, byte(end)), depth + 1
}

func (r *Reader) bool() bool {
	kind := r.value().Kind()
	if kind != 't' && kind != 'f' {
		r.Invalid("must be true or false")
	}
	return kind == 't'
}

// Int reads an integer in the given range. It may be written with a point or an exponent, as in 40.0.
func (r *Reader) Int(least, most int64) int64 {
	text := r.value()
	n, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil && text.Kind() == '0' {
		n, err = strconv.ParseInt(digitsOf(string(text)), 10, 64)
	}
	if err != nil || n < least || n > most {
		r.Invalid(fmt.Sprintf("must be an integer from %d to %d", least, most))
	}
	return n
}

// digitsOf writes a whole number of JSON in digits alone. It returns "" if the number is not whole, or is far too long.
func digitsOf(number string) string {
	_, exponent, _ := strings.Cut(strings.ToLower(number[:min(len(number), 64)]), "e")
	if len(number) > 64 || len(exponent) > len("+000") {
		return ""
	} else if exact, ok := new(big.Rat).SetString(number); ok && exact.IsInt() {
		return exact.Num().String()
	}
	return ""
}

// float reads a number, and rounds it to 32 bits.
func (r *Reader) float(least, most float64) float32 {
	const longest = 500 // Languages differ in what they make of far longer numbers.
	text := r.value()
	if len(text) > longest {
		r.Invalid(fmt.Sprintf("may have at most %d characters", longest))
	}
	f, err := strconv.ParseFloat(string(text), 64)
	if err != nil || f < least || f > most {
		r.Invalid(fmt.Sprintf("must be a number from %g to %g", least, most))
	}
	if float32(f) == 0 {
		return 0 // and never -0, so that zero has one encoding
	}
	return float32(f)
}
