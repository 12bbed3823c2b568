package openai

import (
	"bytes"
	"errors"
	"math"
	"unicode/utf8"
)

var errForm = errors.New("the response is not a chat completion")

// An Answer is what a client can read from the body of a response.
type Answer struct {
	Text      []byte
	Finish    string // "stop" or "length"; empty until the last chunk
	Tokens    int    // as the server counted them; 0 if it did not say
	Receipt   string // from a stream's latest comment
	Done      bool   // the body ended as it should
	ErrorCode string // the code of the error event that ended a stream

	// Nearly every chunk of a stream differs from the one before only in its text. Once one has
	// been read in full, the rest are known by what surrounds theirs, which is far cheaper.
	opening []byte // of the last chunk, up to its text, if it was such a one
}

// How a chunk that only adds text goes on from its choices, before and after that text.
const (
	beforeText = `"choices":[{"index":0,"delta":{"content":"`
	afterText  = `"},"finish_reason":null}]}`
)

// Reset readies a for another response, and keeps its memory.
func (a *Answer) Reset() { *a = Answer{Text: a.Text[:0], opening: a.opening[:0]} }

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
		return errForm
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
		return errForm
	case string(data) != "[DONE]":
		return a.readChunk(data)
	case a.Finish == "":
		return errForm
	}
	a.Done = true
	return nil
}

func (a *Answer) readChunk(data []byte) error {
	rest, usual := bytes.CutSuffix(data, []byte(afterText))
	if text, like := bytes.CutPrefix(rest, a.opening); usual && like && len(a.opening) > 0 && a.Finish == "" && isLiteral(text) {
		a.Text = append(a.Text, text...)
		return nil
	}
	a.opening = a.opening[:0]
	if err := a.readObject(data, "chat.completion.chunk", "delta"); err != nil {
		return err
	}
	if i := bytes.LastIndex(rest, []byte(beforeText)); usual && i > 0 && rest[i-1] == ',' && isLiteral(rest[i+len(beforeText):]) {
		a.opening = append(a.opening, rest[:i+len(beforeText)]...)
	}
	return nil
}

// isLiteral reports whether text, between quotes, is a JSON string that stands for itself.
func isLiteral(text []byte) bool { return plainPrefix(text) == len(text) && utf8.Valid(text) }

// readObject reads an error, or an object of the given type whose text is under the given name.
func (a *Answer) readObject(data []byte, object, holder string) error {
	r, typed := newReader(data), false
	for name := range r.members() {
		switch string(name) {
		case "object":
			typed = r.word() == object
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
					a.ErrorCode = r.word()
				} else {
					r.value()
				}
			}
		default:
			r.value()
		}
	}
	if r.close() != nil || !typed {
		return errForm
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
			a.Finish = r.word()
		case "index":
			r.int(0, 0)
		default:
			r.invalid("is unexpected")
		}
	}
}
