package openai

import (
	"fmt"
	"strconv"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file writes the response to a chat completion. A stream has one chunk of JSON for each event of the
// answer, because the members of a single chunk have no order, and a client must be able to rebuild the events.
// Checkers hold a response to every byte of this (see package openaiclient), so any change here changes the format.

// A ChatEncoder writes the body of one response.
type ChatEncoder struct {
	Head         []byte // the start of each of the response's JSON objects or server-sent events, up to its choices
	id           ResponseID
	includeUsage bool
	continuous   bool         // every chunk has the counts so far
	begun        bool         // a chunk of the stream has been written
	calls        int          // how many tool calls have been written
	inContent    bool         // the last event of the stream was content
	logprobs     bool         // the client wants them
	choice       int64        // the index of the one that is being written
	earlierCalls int          // how many of the calls were in earlier choices
	steps        []link.Event // for the next chunk
	long         bool         // see IsLong
	inLogprobs   bool         // the response so far ends inside those of a long chat's choice
	sent         uint32       // how many tokens came before those
	events       link.Decoder
	room         [144]byte // holds head, unless the model's name is long
}

func (Chat) NewEncoder(q *Request, salt wire.Salt) Encoder {
	if q.Stream {
		return newChatEncoder(q, salt, "chatcmpl-", "chat.completion.chunk")
	}
	return newChatEncoder(q, salt, "chatcmpl-", "chat.completion")
}

func newChatEncoder(q *Request, salt wire.Salt, idPrefix, object string) *ChatEncoder {
	e := &ChatEncoder{id: IDOf(salt), includeUsage: q.IncludeUsage, continuous: q.ContinuousUsage}
	e.logprobs = q.Task.Logprobs != nil
	b := e.room[:0]
	if q.Stream {
		b = append(b, "data: "...)
	}
	b = append(append(append(b, `{"id":"`...), idPrefix...), e.id[:]...)
	b = append(append(b, `","object":"`...), object...)
	b = strconv.AppendInt(append(b, `","created":`...), createdAt(salt), 10)
	b = AppendString(append(b, `,"model":`...), q.Model)
	e.Head = append(b, `,"choices":[`...)
	return e
}

// ChatFinish returns the API's finish_reason for a complete answer.
func ChatFinish(reason wire.FinishReason, calls int) string {
	switch {
	case reason == wire.Length:
		return "length"
	case calls > 0:
		return "tool_calls"
	}
	return "stop"
}

func (e *ChatEncoder) Whole(b []byte, p link.Piece) []byte {
	e.long = e.IsLong(len(p.Text))
	return appendChatUsage(append(e.appendChoices(b, p), ']'), p.Usage, p.Cached)
}

// appendChoices appends what a piece adds to an unstreamed response.
func (e *ChatEncoder) appendChoices(b []byte, p link.Piece) []byte {
	if !e.inLogprobs {
		b = append(b, e.Head...)
	}
	for choice := range p.Choices() {
		if e.long {
			b = e.appendLongChoice(b, choice)
		} else {
			b = e.appendChoice(separate(b), choice)
		}
	}
	return b
}

func (e *ChatEncoder) endChoice() {
	e.choice, e.earlierCalls, e.begun, e.inContent, e.events = e.choice+1, e.calls, false, false, link.Decoder{}
}

// appendChoice appends one choice of an unstreamed response.
func (e *ChatEncoder) appendChoice(b []byte, p link.Piece) []byte {
	b, calls := e.appendMessage(strconv.AppendInt(append(b, `{"index":`...), e.choice, 10), p)
	b = append(b, `,"logprobs":`...)
	if e.logprobs {
		b = e.appendLogprobs(b, logprobsIn(p.Text))
	} else {
		b = append(b, "null"...)
	}
	return e.closeChoice(b, p.Finish, calls)
}

func (e *ChatEncoder) closeChoice(b []byte, reason wire.FinishReason, calls int) []byte {
	e.endChoice()
	return append(AppendString(append(b, `,"finish_reason":`...), ChatFinish(reason, calls)), '}')
}

// appendMessage appends a choice's member message, and returns how many calls that has.
func (e *ChatEncoder) appendMessage(b []byte, p link.Piece) (_ []byte, callCount int) {
	var reasoning, content []byte
	var calls [][2][]byte // the name and the arguments of each
	for event := range e.events.Events(p.Text) {
		switch event.Kind {
		case link.Reasoning:
			reasoning = event.Text
		case link.Content:
			content = event.Text
		case link.ToolCall:
			calls = append(calls, [2][]byte{event.Text})
		case link.Arguments:
			calls[len(calls)-1][1] = event.Text
		}
	}
	b = append(b, `,"message":{"role":"assistant","content":`...)
	if len(content) == 0 && len(calls) > 0 {
		b = append(b, "null"...)
	} else {
		b = AppendString(b, content)
	}
	if len(reasoning) > 0 {
		b = AppendString(append(b, `,"reasoning_content":`...), reasoning)
	}
	if len(calls) > 0 {
		b = appendList(append(b, `,"tool_calls":`...), calls, func(call [2][]byte, b []byte) []byte {
			return e.appendNewCall(append(b, '{'), call[0], call[1])
		})
	}
	return append(b, `,"refusal":null}`...), len(calls)
}

// appendNewCall appends the last members of a tool call, with the next id, and closes its object.
func (e *ChatEncoder) appendNewCall(b, name, arguments []byte) []byte {
	b = fmt.Appendf(b, `"id":"call_%s%04x"`, e.id[:], e.calls)
	e.calls++
	b = AppendString(append(b, `,"type":"function","function":{"name":`...), name)
	return append(AppendString(append(b, `,"arguments":`...), arguments), "}}"...)
}

const moreToCome = `},"finish_reason":null`

// IsPlain reports whether a stream's next piece is only some more content, as nearly all are. Part then changes nothing in e.
func (e *ChatEncoder) IsPlain(p *link.Piece) bool {
	return e.inContent && !e.continuous && p.Finish == wire.Open && isPlainToken(p.Text)
}

func (e *ChatEncoder) Part(b []byte, p link.Piece) []byte {
	if e.IsPlain(&p) {
		b = append(e.openDelta(b), `"content":"`...)
		return append(append(b, p.Text...), `"`+moreToCome+"}]}\n\n"...)
	}
	for choice := range p.Choices() {
		b = e.appendChunks(b, choice)
	}
	return e.appendLastUsage(b, p)
}

// Opening returns the chunk with no token that must begin a chat's choice with log-probabilities, if that is due.
// OpenAI's library for Python counts those of a choice's first chunk twice.
func Opening(encoder Encoder, prompt uint32) []byte {
	if e, ok := encoder.(*ChatEncoder); ok && e.logprobs && !e.begun {
		return e.closeChunk(append(e.openDelta(nil), moreToCome...), wire.Usage{Prompt: prompt, Completion: e.sent})
	}
	return nil
}

// appendChunks appends the chunks for part of one choice.
func (e *ChatEncoder) appendChunks(b []byte, p link.Piece) []byte {
	if e.logprobs {
		b = append(b, Opening(e, p.Usage.Prompt)...)
		e.steps, e.sent = logprobsIn(p.Text), p.Usage.Completion
	}
	open := false // whether the last event's delta is still open
	for event := range e.events.Events(p.Text) {
		if open {
			b = e.closeChunk(append(b, moreToCome...), p.Usage)
		}
		b = e.appendDelta(separate(e.openDelta(b)), event)
		open, e.inContent = true, event.Kind == link.Content
	}
	// The finish reason may share a chunk with content. But some clients act on a tool call only once they
	// get a chunk without it.
	if open && !e.inContent && p.Finish.Complete() {
		b, open = e.closeChunk(append(b, moreToCome...), p.Usage), false
	}
	if !open {
		b = e.openDelta(b)
	}
	if !p.Finish.Complete() {
		return e.closeChunk(append(b, moreToCome...), p.Usage)
	}
	b = AppendString(append(b, `},"finish_reason":`...), ChatFinish(p.Finish, e.calls-e.earlierCalls))
	e.endChoice()
	return e.closeChunk(b, p.Usage)
}

// appendLastUsage appends the chunk with the final counts, if they have come and the client wants them.
func (e *ChatEncoder) appendLastUsage(b []byte, p link.Piece) []byte {
	if e.includeUsage && p.Finish.Complete() {
		b = append(append(b, e.Head...), ']')
		b = append(appendChatUsage(b, p.Usage, p.Cached), "\n\n"...)
	}
	return b
}

// closeChunk ends a chunk after its finish reason.
func (e *ChatEncoder) closeChunk(b []byte, soFar wire.Usage) []byte {
	if !e.continuous {
		return append(b, "}]}\n\n"...)
	}
	soFar.Reasoning = 0
	return append(appendChatUsage(append(b, "}]"...), soFar, 0), "\n\n"...)
}

// isPlainToken reports whether text is short, and has neither a marker nor anything that JSON escapes.
func isPlainToken(text []byte) bool {
	if len(text) > 16 {
		return false
	}
	for _, c := range text {
		if c < ' ' || c >= utf8.RuneSelf || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

// openDelta begins a chunk, and stops inside its delta.
func (e *ChatEncoder) openDelta(b []byte) []byte {
	b = strconv.AppendInt(append(append(b, e.Head...), `{"index":`...), e.choice, 10)
	if e.steps != nil {
		b, e.steps = e.appendLogprobs(append(b, `,"logprobs":`...), e.steps), nil
	}
	b = append(b, `,"delta":{`...)
	if !e.begun {
		b, e.begun = append(b, `"role":"assistant"`...), true
	}
	return b
}

// appendDelta appends the member of a delta that carries an event.
func (e *ChatEncoder) appendDelta(b []byte, event link.Event) []byte {
	switch event.Kind {
	case link.Content:
		return AppendString(append(b, `"content":`...), event.Text)
	case link.Reasoning:
		return AppendString(append(b, `"reasoning_content":`...), event.Text)
	case link.ToolCall:
		b = strconv.AppendInt(append(b, `"tool_calls":[{"index":`...), int64(e.calls-e.earlierCalls), 10)
		return append(e.appendNewCall(append(b, ','), event.Text, nil), ']')
	}
	b = strconv.AppendInt(append(b, `"tool_calls":[{"index":`...), int64(e.calls-e.earlierCalls-1), 10)
	return append(AppendString(append(b, `,"function":{"arguments":`...), event.Text), "}}]"...)
}

func (*ChatEncoder) Done(b []byte) []byte { return append(b, "data: [DONE]\n\n"...) }

func (*ChatEncoder) Failure(b []byte, e *Error) []byte {
	return append(e.AppendJSON(append(b, "data: "...)), "\n\n"...)
}

// appendChatUsage appends the token counts, and closes the JSON object that a ChatEncoder's head opened.
func appendChatUsage(b []byte, u wire.Usage, cached uint32) []byte {
	b = strconv.AppendInt(append(b, `,"usage":{"prompt_tokens":`...), int64(u.Prompt), 10)
	b = strconv.AppendInt(append(b, `,"completion_tokens":`...), int64(u.Completion), 10)
	b = strconv.AppendInt(append(b, `,"total_tokens":`...), int64(u.Prompt)+int64(u.Completion), 10)
	if cached > 0 {
		b = append(strconv.AppendInt(append(b, `,"prompt_tokens_details":{"cached_tokens":`...), int64(cached), 10), '}')
	}
	if u.Reasoning > 0 {
		b = append(strconv.AppendInt(append(b, `,"completion_tokens_details":{"reasoning_tokens":`...), int64(u.Reasoning), 10), '}')
	}
	return append(b, "}}"...)
}
