package openai

import (
	"bytes"
	"fmt"
	"iter"
	"strconv"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// A reader parses one JSON document in a single pass. Its decoder rejects duplicate names, invalid UTF-8
// and lone surrogates, because those let two parsers read one document differently.
//
// The reader keeps its first error, after which every method does nothing. Callers can therefore read
// without checking each step, and get the error from close.
type reader struct {
	decoder jsontext.Decoder
	input   bytes.Buffer // the document, which the decoder reads without copying
	field   []byte       // the last name that was read, for error messages
	text    []byte       // the text of the chat message that is being read
	err     *Error
}

var readers = sync.Pool{New: func() any { return new(reader) }}

func newReader(document []byte) *reader {
	r := readers.Get().(*reader)
	r.input, r.field, r.err = *bytes.NewBuffer(document), r.field[:0], nil
	r.decoder.Reset(&r.input)
	return r
}

// close checks that nothing follows the document, returns r to the pool, and returns r's error.
func (r *reader) close() error {
	if r.err == nil && len(bytes.Trim(r.decoder.UnreadBuffer(), " \t\r\n")) > 0 {
		r.malformed()
	}
	err := r.err
	r.input = bytes.Buffer{}
	r.decoder.Reset(&r.input)
	if cap(r.field)+cap(r.text) <= 1<<20 {
		readers.Put(r)
	}
	if err == nil {
		return nil
	}
	return err
}

// malformed records a syntax error. It leaves out the decoder's own message, which quotes the input.
func (r *reader) malformed() {
	if r.err == nil {
		r.err = &Error{Status: 400, Code: "invalid_json", Message: fmt.Sprintf(
			"The body is not strict JSON (one value, valid UTF-8, no duplicate keys) after byte %d.", r.decoder.InputOffset())}
	}
}

// reject records an error about the last field that was read. The message names the field only if the name
// is short and looks like an identifier, so that an error can never echo a user's text.
func (r *reader) reject(code, complaint string) {
	if r.err != nil {
		return
	}
	r.err = &Error{Status: 400, Code: code, Message: "A value " + complaint + "."}
	isIdentifier := len(r.field) > 0 && len(bytes.Trim(r.field, "abcdefghijklmnopqrstuvwxyz_")) == 0
	if isIdentifier && len(r.field) <= 32 {
		r.err.Param = string(r.field)
		r.err.Message = "The field " + r.err.Param + " " + complaint + "."
	}
}

func (r *reader) invalid(complaint string) { r.reject("invalid_value", complaint) }

func (r *reader) unsupported() {
	r.reject("unsupported_parameter", "is unknown, or would change the answer in a way that is not supported")
}

// require records that a required field is missing, unless present is true.
func (r *reader) require(present bool, field string) {
	if !present && r.err == nil {
		r.field = append(r.field[:0], field...)
		r.reject("missing_required_parameter", "is required, and may not be empty")
	}
}

// peek returns the kind of the next token, or 0 after an error.
func (r *reader) peek() jsontext.Kind {
	if r.err != nil {
		return 0
	}
	kind := r.decoder.PeekKind()
	if kind == 0 {
		r.malformed()
	}
	return kind
}

// value reads a value of any kind. The result is valid only until the next read.
func (r *reader) value() jsontext.Value {
	if r.err != nil {
		return nil
	}
	v, err := r.decoder.ReadValue()
	if err != nil {
		r.malformed()
	}
	return v
}

// take consumes the next token if it is of the given kind.
func (r *reader) take(kind jsontext.Kind) bool {
	if r.peek() != kind {
		return false
	}
	if _, err := r.decoder.ReadToken(); err != nil {
		r.malformed()
	}
	return r.err == nil
}

// members yields the names in an object, and skips any whose value is null. The loop's body must read the
// value. The yielded name shares the reader's buffer, so reading a nested object overwrites it.
func (r *reader) members() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !r.take('{') {
			r.invalid("must be an object")
		}
		for !r.take('}') && r.err == nil {
			r.field = r.unquote(r.field[:0], r.value())
			if !r.take('n') && (r.err != nil || !yield(r.field)) {
				return
			}
		}
	}
}

// elements yields the indexes of an array. The loop's body must read each element.
func (r *reader) elements() iter.Seq[int] {
	return func(yield func(int) bool) {
		if !r.take('[') {
			r.invalid("must be an array")
		}
		for i := 0; !r.take(']') && r.err == nil && yield(i); i++ {
		}
	}
}

// unquote appends the text of the JSON string v to dst.
func (r *reader) unquote(dst []byte, v jsontext.Value) []byte {
	if v.Kind() != '"' {
		r.invalid("must be a string")
	}
	if r.err != nil {
		return dst
	}
	// The decoder has already validated the string. So copy the text in runs, and decode only the three
	// commonest escapes here. At any other escape, start again with the library's slower function.
	start := len(dst)
	for rest := v[1 : len(v)-1]; ; {
		i := bytes.IndexByte(rest, '\\')
		if i < 0 {
			return append(dst, rest...)
		}
		switch c := rest[i+1]; c {
		case '"', '\\':
			dst = append(append(dst, rest[:i]...), c)
		case 'n':
			dst = append(append(dst, rest[:i]...), '\n')
		default:
			dst, _ = jsontext.AppendUnquote(dst[:start], v)
			return dst
		}
		rest = rest[i+2:]
	}
}

// appendText reads a string, and appends its text to dst.
func (r *reader) appendText(dst []byte) []byte { return r.unquote(dst, r.value()) }

// shortString reads a string that is expected to be short. It does not limit the length.
func (r *reader) shortString() string { return string(r.appendText(make([]byte, 0, 32))) }

func (r *reader) bool() bool {
	kind := r.value().Kind()
	if kind != 't' && kind != 'f' {
		r.invalid("must be true or false")
	}
	return kind == 't'
}

func (r *reader) int(least, most int64) int64 {
	n, err := strconv.ParseInt(string(r.value()), 10, 64)
	if err != nil || n < least || n > most {
		r.invalid(fmt.Sprintf("must be an integer from %d to %d", least, most))
	}
	return n
}

func (r *reader) float(least, most float64) float64 {
	f, err := strconv.ParseFloat(string(r.value()), 64)
	if err != nil || f < least || f > most {
		r.invalid(fmt.Sprintf("must be a number from %g to %g", least, most))
	}
	return f
}
