// Package openaiclient reads chat completions and Responses as strictly as a tap writes them. Tests and the load
// generator use it. Checking a receipt needs none of this: see package receipt/bodies.
package openaiclient

import (
	"bytes"
	"errors"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

var errNotAnswer = errors.New("the response is not an answer as a tap writes it")

// An Answer is all that a response shows of what the operator sent. The rest of a response, such as its ids,
// comes from the tap. Reading fails at any field that no tap writes.
type Answer struct {
	Text      []byte            // events, as a [link.Encoder] writes them; for an answer with only content, just that
	Finish    wire.FinishReason // Stop or Length; Open until the response has shown one of those
	Usage     wire.Usage
	Cached    uint32 // see [link.Piece.Cached]
	HasUsage  bool   // the response has shown Usage, which a stream need not
	ErrorCode string // the code of the error event that ended a stream
	Receipt   string // the latest receipt in a stream's comment lines; an unstreamed answer's is in a header
	Done      bool   // the body reached its proper end

	model  string // the name that the response gives, or "" if it has given none
	events link.Encoder
	calls  int // how many tool calls Text has

	// Only for the Responses API.
	Header  openai.ResponseHeader
	failure *openai.Error // what ended the stream, if it was an error

	// Nearly every chunk of a chat stream differs from the previous one only in its content. chunkPrefix holds
	// the bytes before the content in the last chunk that was fully parsed, if that chunk only added content. A
	// later chunk with the same prefix and suffix can be read without parsing its JSON, which is far cheaper.
	chunkPrefix []byte
}

// Reset empties the Answer for another response, and keeps its buffers.
func (a *Answer) Reset() {
	*a = Answer{Text: a.Text[:0], chunkPrefix: a.chunkPrefix[:0]}
}

// ReadAnswer reads the body of a response in either dialect: a whole one, or a stream up to the end of any release.
func ReadAnswer(body []byte) (*Answer, error) {
	for bytes.HasPrefix(body, []byte(openai.KeepAlive)) {
		body = body[len(openai.KeepAlive):]
	}
	if bytes.HasPrefix(body, []byte("event: ")) || bytes.HasPrefix(body, []byte(`{"id":"resp_`)) {
		return readResponses(body)
	}
	return readChat(body)
}

// ReadAnswerIn is [ReadAnswer] for a known dialect.
func ReadAnswerIn(d openai.Dialect, body []byte) (*Answer, error) {
	if _, ok := d.(openai.Responses); ok {
		return readResponses(body)
	}
	return readChat(body)
}

func readChat(body []byte) (*Answer, error) {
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

// ReadLine reads the next line of a streamed chat completion.
func (a *Answer) ReadLine(line []byte) error {
	line = bytes.TrimRight(line, "\r\n")
	if bytes.IndexByte(line, '\r') >= 0 { // a browser would end the line there, and read the rest as another
		return errNotAnswer
	}
	if receipt, ok := bytes.CutPrefix(line, []byte(openai.ReceiptComment)); ok && !a.Done {
		a.Receipt = string(receipt)
	}
	if len(line) == 0 || line[0] == ':' {
		return nil
	}
	data, ok := bytes.CutPrefix(line, []byte("data: "))
	if !ok || a.Done || a.ErrorCode != "" {
		return errNotAnswer
	}
	if bytes.HasSuffix(data, []byte("}}")) { // as few chunks do
		data = runningCounts.ReplaceAllLiteral(data, []byte("}]}"))
	}
	return a.readChunk(data)
}

// add appends an event to the answer's text, and reports whether an answer can have that event there.
func (a *Answer) add(kind link.Kind, text []byte) bool {
	var err error
	a.Text, err = a.events.Append(a.Text, link.Event{Kind: kind, Text: text})
	if kind == link.ToolCall {
		a.calls++
	}
	return err == nil
}

// expect rejects a response, unless ok is true. Nobody sees the message.
func expect(r *openai.Reader, ok bool) {
	if !ok {
		r.Invalid("is unexpected")
	}
}
