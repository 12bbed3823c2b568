package openaiclient

import (
	"bytes"
	"math"
	"regexp"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

// This file reads what [openai.ChatEncoder] writes, for a client.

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

// runningCounts matches the end of a chunk that has the token counts so far.
var runningCounts = regexp.MustCompile(
	`\}\],"usage":\{"prompt_tokens":\d{1,10},"completion_tokens":\d{1,10},"total_tokens":\d{1,10}\}\}$`)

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
func isLiteral(text []byte) bool { return openai.UnescapedPrefix(text) == len(text) }

// readChatObject reads a completion, or one chunk of a stream, or an error.
func (a *Answer) readChatObject(data []byte, stream bool) error {
	object := "chat.completion"
	if stream {
		object = "chat.completion.chunk"
	}
	r, typed := openai.NewReader(data), false
	for name := range r.Members() {
		switch string(name) {
		case "id":
			r.Text()
		case "model":
			model := r.Unescape(r.Text())
			if a.model == "" {
				a.model = string(model)
			}
			expect(r, len(model) > 0 && string(model) == a.model)
		case "created":
			r.Int(0, math.MaxInt64)
		case "object":
			typed = string(r.Text()) == object
		case "choices":
			for i := range r.Elements() {
				expect(r, i == 0 && a.Finish == wire.Open)
				a.readChoice(r, stream)
			}
		case "usage":
			expect(r, !a.HasUsage)
			a.Usage, a.Cached = readChatUsage(r)
			a.HasUsage = true
		case "error":
			a.ErrorCode, typed = readErrorCode(r), true
		default:
			expect(r, false)
		}
	}
	if r.Close() != nil || !typed || a.HasUsage && a.Finish == wire.Open {
		return errNotAnswer
	}
	return nil
}

func (a *Answer) readChoice(r *openai.Reader, stream bool) {
	var finish openai.Quoted
	for name := range r.Members() {
		switch string(name) {
		case "delta", "message":
			expect(r, stream == (string(name) == "delta"))
			a.readDelta(r, stream)
		case "finish_reason":
			finish = r.Text()
		case "index":
			r.Int(0, 0)
		default:
			expect(r, false)
		}
	}
	if finish != nil {
		a.Finish = wire.Stop
		if string(finish) == "length" {
			a.Finish = wire.Length
		}
		expect(r, string(finish) == openai.ChatFinish(a.Finish, a.calls))
	}
}

// readDelta reads a delta or a whole message. The order of its members means nothing, so its events are added
// in the order of a collated answer.
func (a *Answer) readDelta(r *openai.Reader, stream bool) {
	var reasoning, content openai.Quoted
	var calls []callDelta
	for name := range r.Members() {
		switch string(name) {
		case "role":
			r.OneOf("assistant")
		case "reasoning_content":
			reasoning = r.Text()
		case "content":
			content = r.Text()
		case "tool_calls":
			for range r.Elements() {
				calls = append(calls, readCallDelta(r))
			}
		default:
			expect(r, false)
		}
	}
	expect(r, a.add(link.Reasoning, r.Unescape(reasoning)))
	expect(r, a.add(link.Content, r.Unescape(content)))
	for _, c := range calls {
		if c.name != nil {
			expect(r, a.add(link.ToolCall, r.Unescape(c.name)))
		}
		// A client would put arguments with any other index into another call than the receipt has them in.
		expect(r, stream && c.index >= 0 && c.index == a.calls-1 || !stream && c.name != nil)
		expect(r, a.add(link.Arguments, r.Unescape(c.arguments)))
	}
}

// A callDelta is a tool call, or in a stream some part of one.
type callDelta struct {
	index           int           // -1 if it has none
	name, arguments openai.Quoted // name is set only where a call begins
}

func readCallDelta(r *openai.Reader) callDelta {
	c := callDelta{index: -1}
	for name := range r.Members() {
		switch string(name) {
		case "index":
			c.index = int(r.Int(0, link.MaxRuns))
		case "id":
			r.Text()
		case "type":
			r.OneOf("function")
		case "function":
			for name := range r.Members() {
				switch string(name) {
				case "name":
					c.name = r.Text()
				case "arguments":
					c.arguments = r.Text()
				default:
					expect(r, false)
				}
			}
		default:
			expect(r, false)
		}
	}
	return c
}

func readChatUsage(r *openai.Reader) (u wire.Usage, cached uint32) {
	var total int64
	for name := range r.Members() {
		switch string(name) {
		case "prompt_tokens":
			u.Prompt = uint32(r.Int(0, math.MaxUint32))
		case "completion_tokens":
			u.Completion = uint32(r.Int(0, math.MaxUint32))
		case "total_tokens":
			total = r.Int(0, math.MaxInt64)
		case "prompt_tokens_details":
			for name := range r.Members() {
				expect(r, string(name) == "cached_tokens")
				cached = uint32(r.Int(1, int64(u.Prompt)))
			}
		case "completion_tokens_details":
			for name := range r.Members() {
				expect(r, string(name) == "reasoning_tokens")
				u.Reasoning = uint32(r.Int(0, math.MaxUint32))
			}
		default:
			expect(r, false)
		}
	}
	expect(r, total == int64(u.Prompt)+int64(u.Completion))
	return u, cached
}

// readErrorCode reads the object that [openai.Error.AppendJSON] writes under "error", and returns its code.
func readErrorCode(r *openai.Reader) (code string) {
	for name := range r.Members() {
		switch string(name) {
		case "code":
			code = r.ShortString()
		case "message", "type", "param":
			r.Text()
		default:
			expect(r, false)
		}
	}
	expect(r, code != "")
	return code
}
