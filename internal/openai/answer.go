package openai

import (
	"bytes"
	"errors"
	"math"
	"unicode/utf8"
)

// This file is the client's side of the API: it reads the responses that response.go writes. Clients need
// the exact text of an answer to check its receipt.

var errNotCompletion = errors.New("the response is not a chat completion")

// An Answer is what a client can read from the body of a response.
type Answer struct {
	Text      []byte
	Finish    string // "stop" or "length"; empty until the last chunk
	Tokens    int    // the server's count of the answer's tokens, or 0 if it gave none
	Receipt   string // the latest receipt in a stream's comment lines; an unstreamed answer's is in a header
	Done      bool   // the body reached its proper end
	ErrorCode string // the code of the error event that ended a stream

	// Nearly every chunk of a stream differs from the previous one only in its text. chunkPrefix holds the
	// bytes before the text in the last chunk that was fully parsed, if that chunk only added text. A later
	// chunk with the same prefix and suffix can be read without parsing its JSON, which is far cheaper.
	chunkPrefix []byte
}

// A chunk that only adds text ends with beforeText, the text, and afterText.
const (
	beforeText = `"choices":[{"index":0,"delta":{"content":"`
	afterText  = `"},"finish_reason":null}]}`
)

// Reset empties the Answer for another response, and keeps its buffers.
func (a *Answer) Reset() { *a = Answer{Text: a.Text[:0], chunkPrefix: a.chunkPrefix[:0]} }

// ReadAnswer reads the body of a response: a completion, or as much of a stream as was received.
func ReadAnswer(body []byte) (*Answer, error) {
	a := new(Answer)
	if bytes.HasPrefix(bytes.TrimSpace(body), []byte("{")) {
		return a, a.ReadCompletion(body)
	}
	for line := range bytes.Lines(body) {
		if err := a.ReadLine(line); err != nil {
			return nil, err
		}
	}
	return a, nil
}

// ReadCompletion reads the body of an unstreamed response.
func (a *Answer) ReadCompletion(body []byte) error {
	if err := a.readObject(body, "chat.completion", "message"); err != nil || a.Finish == "" {
		return errNotCompletion
	}
	a.Done = true
	return nil
}

// ReadLine reads the next line of a stream.
func (a *Answer) ReadLine(line []byte) error {
	line = bytes.TrimRight(line, "\r\n")
	if receipt, ok := bytes.CutPrefix(line, []byte(receiptComment)); ok && !a.Done {
		a.Receipt = string(receipt)
	}
	if len(line) == 0 || line[0] == ':' {
		return nil
	}
	data, ok := bytes.CutPrefix(line, []byte("data: "))
	switch {
	case !ok || a.Done || a.ErrorCode != "":
		return errNotCompletion
	case string(data) != "[DONE]":
		return a.readChunk(data)
	case a.Finish == "":
		return errNotCompletion
	}
	a.Done = true
	return nil
}

// readChunk reads the JSON of one event in a stream.
func (a *Answer) readChunk(data []byte) error {
	rest, usualSuffix := bytes.CutSuffix(data, []byte(afterText))
	text, samePrefix := bytes.CutPrefix(rest, a.chunkPrefix)
	likeLastChunk := usualSuffix && samePrefix && len(a.chunkPrefix) > 0
	if likeLastChunk && a.Finish == "" && isLiteral(text) {
		a.Text = append(a.Text, text...)
		return nil
	}
	a.chunkPrefix = a.chunkPrefix[:0]
	if err := a.readObject(data, "chat.completion.chunk", "delta"); err != nil {
		return err
	}
	// The comma shows that beforeText begins a member of the object, and does not start inside a name.
	i := bytes.LastIndex(rest, []byte(beforeText))
	onlyAddsText := usualSuffix && i > 0 && rest[i-1] == ',' && isLiteral(rest[i+len(beforeText):])
	if onlyAddsText {
		a.chunkPrefix = append(a.chunkPrefix, rest[:i+len(beforeText)]...)
	}
	return nil
}

// isLiteral reports whether text can stand between quotes in JSON with no escapes.
func isLiteral(text []byte) bool { return unescapedPrefix(text) == len(text) && utf8.Valid(text) }

// readObject reads one JSON object: either an error, or an object whose "object" field equals the argument
// of that name. holder names the field of a choice that holds the text: "message" in a completion, and
// "delta" in a chunk.
func (a *Answer) readObject(data []byte, object, holder string) error {
	r, typed := newReader(data), false
	for name := range r.members() {
		switch string(name) {
		case "object":
			typed = r.shortString() == object
		case "choices":
			for i := range r.elements() {
				if i > 0 || a.Finish != "" {
					r.invalid("is one too many")
				}
				a.readChoice(r, holder)
			}
		case "usage":
			for name := range r.members() {
				if string(name) == "completion_tokens" {
					a.Tokens = int(r.int(0, math.MaxInt32))
				} else {
					r.value()
				}
			}
		case "error":
			a.ErrorCode, typed = "error", true
			for name := range r.members() {
				if string(name) == "code" {
					a.ErrorCode = r.shortString()
				} else {
					r.value()
				}
			}
		default:
			r.value()
		}
	}
	if r.close() != nil || !typed {
		return errNotCompletion
	}
	return nil
}

func (a *Answer) readChoice(r *reader, holder string) {
	for name := range r.members() {
		switch string(name) {
		case holder:
			for name := range r.members() {
				switch string(name) {
				case "content":
					a.Text = r.appendText(a.Text)
				case "role":
					r.value()
				default: // such as a tool call, which no receipt would cover
					r.invalid("is unexpected")
				}
			}
		case "finish_reason":
			a.Finish = r.shortString()
		case "index":
			r.int(0, 0)
		default:
			r.invalid("is unexpected")
		}
	}
}
