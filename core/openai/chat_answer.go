package openai

import (
	"bytes"
	"math"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file reads what chat_response.go writes, for a client.

// A chunk that only adds content ends with beforeText, the content, and afterText.
const (
	beforeText = `"choices":[{"index":0,"delta":{"content":"`
	afterText  = `"},"finish_reason":null}]}`
)

// ReadCompletion reads the body of an unstreamed chat completion.
func (a *Answer) ReadCompletion(body []byte) error {
	if err := a.readChatObject(body, false); err != nil || a.Finish == wire.Open {
		return errNotAnswer
	}
	a.Done = true
	return nil
}

// isAsTapWrites encodes the answer again, with the text in the same chunks, and compares the bytes. A stream may stop early.
func (d chat) isAsTapWrites(body []byte, a *Answer, q *request, r *wire.Receipt) bool {
	e := d.newEncoder(q, r.Salt)
	if !q.Stream {
		return a.Finish.Complete() && bytes.Equal(body, e.whole(nil, link.Piece{Text: a.Text, Finish: a.Finish, Usage: a.Usage}))
	}
	var (
		own      []byte
		again    Answer
		cutShort = !r.Finish.Complete() // under a release schedule, a stream that the tap cut has a last receipt with no ending
	)
	for line := range bytes.Lines(body) {
		before := again
		if again.ReadLine(line) != nil {
			return false
		}
		text := again.Text[len(before.Text):]
		switch {
		case len(again.receipts) > len(before.receipts):
			own = appendReceipt(own, []byte(again.Receipt))
		case again.Done && !before.Done:
			own = e.done(own)
		case again.ErrorCode != before.ErrorCode && streamError(again.ErrorCode) != nil:
			own = e.failure(own, streamError(again.ErrorCode))
		case len(text) > 0 || again.Finish != before.Finish:
			own = e.part(own, link.Piece{Text: text, Finish: again.Finish, Usage: r.Usage})
		case cutShort && len(again.Text) == len(a.Text) && bytes.HasPrefix(line, []byte("data: ")):
			own, cutShort = e.part(own, link.Piece{Finish: wire.Aborted}), false // the one chunk that may be empty; see Call.Release
		}
	}
	return len(body) > 0 && bytes.HasPrefix(own, body)
}

// readChunk reads the data of a stream's next server-sent event.
func (a *Answer) readChunk(data []byte) error {
	if string(data) == "[DONE]" && a.Finish != wire.Open {
		a.Done = true
		return nil
	}
	rest, usualSuffix := bytes.CutSuffix(data, []byte(afterText))
	text, samePrefix := bytes.CutPrefix(rest, a.chunkPrefix)
	likeLastChunk := usualSuffix && samePrefix && len(a.chunkPrefix) > 0
	if likeLastChunk && isLiteral(text) {
		if !a.add(link.Content, text) {
			return errNotAnswer
		}
		return nil
	}
	a.chunkPrefix = a.chunkPrefix[:0]
	if err := a.readChatObject(data, true); err != nil {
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

// isLiteral reports whether text has nothing that JSON would escape.
func isLiteral(text []byte) bool { return unescapedPrefix(text) == len(text) }

// readChatObject reads a completion, or one chunk of a stream, or an error.
func (a *Answer) readChatObject(data []byte, stream bool) error {
	object := "chat.completion"
	if stream {
		object = "chat.completion.chunk"
	}
	r, typed := newReader(data), false
	for name := range r.members() {
		switch string(name) {
		case "id":
			r.text()
		case "model":
			model := r.unescape(r.text())
			if a.model == "" {
				a.model = string(model)
			}
			r.expect(len(model) > 0 && string(model) == a.model)
		case "created":
			r.int(0, math.MaxInt64)
		case "object":
			typed = string(r.text()) == object
		case "choices":
			for i := range r.elements() {
				r.expect(i == 0 && a.Finish == wire.Open)
				a.readChoice(r, stream)
			}
		case "usage":
			r.expect(!a.HasUsage)
			a.Usage, a.HasUsage = readChatUsage(r), true
		case "error":
			a.ErrorCode, typed = readErrorCode(r), true
		default:
			r.expect(false)
		}
	}
	if r.close() != nil || !typed || a.HasUsage && a.Finish == wire.Open {
		return errNotAnswer
	}
	return nil
}

func (a *Answer) readChoice(r *reader, stream bool) {
	var finish quoted
	for name := range r.members() {
		switch string(name) {
		case "delta", "message":
			r.expect(stream == (string(name) == "delta"))
			a.readDelta(r, stream)
		case "finish_reason":
			finish = r.text()
		case "index":
			r.int(0, 0)
		default:
			r.expect(false)
		}
	}
	if finish != nil {
		a.Finish = wire.Stop
		if string(finish) == "length" {
			a.Finish = wire.Length
		}
		r.expect(string(finish) == chatFinish(a.Finish, a.calls))
	}
}

// readDelta reads a delta or a whole message. The order of its members means nothing, so its events are added
// in the order of a collated answer.
func (a *Answer) readDelta(r *reader, stream bool) {
	var reasoning, content quoted
	var calls []callDelta
	for name := range r.members() {
		switch string(name) {
		case "role":
			r.oneOf("assistant")
		case "reasoning_content":
			reasoning = r.text()
		case "content":
			content = r.text()
		case "tool_calls":
			for range r.elements() {
				calls = append(calls, readCallDelta(r))
			}
		default:
			r.expect(false)
		}
	}
	r.expect(a.add(link.Reasoning, r.unescape(reasoning)))
	r.expect(a.add(link.Content, r.unescape(content)))
	for _, c := range calls {
		if c.name != nil {
			r.expect(a.add(link.ToolCall, r.unescape(c.name)))
		}
		// A client would put arguments with any other index into another call than the receipt has them in.
		r.expect(stream && c.index >= 0 && c.index == a.calls-1 || !stream && c.name != nil)
		r.expect(a.add(link.Arguments, r.unescape(c.arguments)))
	}
}

// A callDelta is a tool call, or in a stream some part of one.
type callDelta struct {
	index           int    // -1 if it has none
	name, arguments quoted // name is set only where a call begins
}

func readCallDelta(r *reader) callDelta {
	c := callDelta{index: -1}
	for name := range r.members() {
		switch string(name) {
		case "index":
			c.index = int(r.int(0, link.MaxRuns))
		case "id":
			r.text()
		case "type":
			r.oneOf("function")
		case "function":
			for name := range r.members() {
				switch string(name) {
				case "name":
					c.name = r.text()
				case "arguments":
					c.arguments = r.text()
				default:
					r.expect(false)
				}
			}
		default:
			r.expect(false)
		}
	}
	return c
}

func readChatUsage(r *reader) (u wire.Usage) {
	var total int64
	for name := range r.members() {
		switch string(name) {
		case "prompt_tokens":
			u.Prompt = uint32(r.int(0, math.MaxUint32))
		case "completion_tokens":
			u.Completion = uint32(r.int(0, math.MaxUint32))
		case "total_tokens":
			total = r.int(0, math.MaxInt64)
		case "completion_tokens_details":
			for name := range r.members() {
				r.expect(string(name) == "reasoning_tokens")
				u.Reasoning = uint32(r.int(0, math.MaxUint32))
			}
		default:
			r.expect(false)
		}
	}
	r.expect(total == int64(u.Prompt)+int64(u.Completion))
	return u
}

// readErrorCode reads the object that [Error.appendJSON] writes under "error", and returns its code.
func readErrorCode(r *reader) (code string) {
	for name := range r.members() {
		switch string(name) {
		case "code":
			code = r.shortString()
		case "message", "type", "param":
			r.text()
		default:
			r.expect(false)
		}
	}
	r.expect(code != "")
	return code
}
