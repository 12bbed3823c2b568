package openai

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file writes a response of Anthropic's Messages API. Each run of the answer's events becomes one block.

// A messagesEncoder writes the body of one response. It keeps none of the answer's text.
type messagesEncoder struct {
	Messages
	id       ResponseID
	model    string
	events   link.Decoder
	blocks   int       // how many have begun
	kind     link.Kind // of the last: Content, Reasoning or Arguments
	begun    bool
	hasCalls bool
	stops    [][]byte // the request's stop strings, in JSON
	stop     []byte   // the one that has ended the answer
}

func (d Messages) NewEncoder(q *Request, salt wire.Salt) Encoder {
	e := &messagesEncoder{Messages: d, id: IDOf(salt), model: q.Model, events: link.Decoder{WithNotes: true}}
	for _, stop := range q.prompt.stop {
		e.stops = append(e.stops, stop.append(nil))
	}
	return e
}

// note takes in a [link.StopNote]. Any other note is left for a replay to catch.
func (e *messagesEncoder) note(note link.Event) {
	for i, stop := range e.stops {
		if note.Kind == link.Floats && bytes.Equal(note.Text, link.StopNote(i).Text) {
			e.stop = stop
		}
	}
	e.stops = nil // so that an operator cannot make the tap search again and again
}

// deltas has the start of the delta that adds text to each kind of block.
var deltas = [...]string{
	link.Content:   `,"delta":{"type":"text_delta","text":`,
	link.Reasoning: `,"delta":{"type":"thinking_delta","thinking":`,
	link.Arguments: `,"delta":{"type":"input_json_delta","partial_json":`,
}

// signature is on every block of thinking, since clients send back only those that have one. It proves nothing.
const signature = `"signature":"none"`

func (e *messagesEncoder) Whole(b []byte, p link.Piece) []byte {
	if e.OnlyCounts {
		return fmt.Appendf(b, `{"input_tokens":%d}`, p.Usage.Prompt)
	}
	var runs []link.Event
	for event := range e.events.Events(p.Text) {
		if event.Kind.IsNote() {
			e.note(event)
		} else {
			runs = append(runs, event)
		}
	}
	b = e.appendHead(b)
	for i, run := range runs {
		if run.Kind == link.Arguments {
			continue
		}
		var arguments []byte
		if i+1 < len(runs) && runs[i+1].Kind == link.Arguments {
			arguments = runs[i+1].Text
		}
		b = e.appendBlock(separate(b), run, arguments)
	}
	return append(appendMessagesUsage(e.appendStop(append(b, "],"...), p.Finish), p.Usage, p.Cached), '}')
}

func (e *messagesEncoder) Part(b []byte, p link.Piece) []byte {
	before := len(b)
	if !e.begun {
		b, e.begun = e.appendHead(append(openEvent(b, "message_start"), `,"message":`...)), true
		b = append(b, `],`+noStopDetails+`"stop_reason":null,"stop_sequence":null`...)
		b = append(appendMessagesUsage(b, wire.Usage{Prompt: p.Usage.Prompt}, 0), "}"+endOfEvent...)
	}
	for event := range e.events.Events(p.Text) {
		if event.Kind.IsNote() {
			e.note(event)
			continue
		}
		if e.blocks == 0 || event.Kind != e.kind {
			start := link.Event{Kind: event.Kind}
			if event.Kind == link.ToolCall {
				start, event = event, link.Event{Kind: link.Arguments}
			}
			b = append(blockEvent(e.closeBlock(b), "content_block_start", e.blocks), `,"content_block":`...)
			b, e.kind = append(e.appendBlock(b, start, nil), endOfEvent...), event.Kind
		}
		b = append(blockEvent(b, "content_block_delta", e.blocks-1), deltas[event.Kind]...)
		b = append(AppendString(b, event.Text), "}"+endOfEvent...)
	}
	if p.Finish.Complete() {
		b = e.appendStop(append(openEvent(e.closeBlock(b), "message_delta"), `,"delta":{`...), p.Finish)
		return append(appendMessagesUsage(append(b, '}'), p.Usage, p.Cached), endOfEvent...)
	} else if len(b) == before {
		return append(openEvent(b, "ping"), endOfEvent...)
	}
	return b
}

func (*messagesEncoder) Done(b []byte) []byte {
	return append(openEvent(b, "message_stop"), endOfEvent...)
}

func (*messagesEncoder) Failure(b []byte, e *Error) []byte {
	return append(e.AppendForMessages(append(b, "event: error\ndata: "...)), "\n\n"...)
}

// appendHead appends a message, up to its first block.
func (e *messagesEncoder) appendHead(b []byte) []byte {
	b = append(append(b, `{"id":"msg_`...), e.id[:]...)
	b = AppendString(append(b, `","type":"message","role":"assistant","model":`...), e.model)
	return append(b, `,"content":[`...)
}

// appendBlock appends the next block. arguments are those of a call.
func (e *messagesEncoder) appendBlock(b []byte, run link.Event, arguments []byte) []byte {
	e.blocks++
	switch run.Kind {
	case link.Reasoning:
		return append(AppendString(append(b, `{"type":"thinking",`+signature+`,"thinking":`...), run.Text), '}')
	case link.ToolCall:
		b, e.hasCalls = fmt.Appendf(b, `{"type":"tool_use","id":"toolu_%s%04x","name":`, e.id[:], e.blocks), true
		return append(appendInput(append(AppendString(b, run.Text), `,"caller":{"type":"direct"},"input":`...), arguments), '}')
	}
	return append(AppendString(append(b, `{"type":"text","citations":[],"text":`...), run.Text), '}')
}

// appendInput appends a call's arguments as an object that a request may send back. A model can write anything else,
// or be cut short. That is wrapped in the way that Anthropic advises for such text.
func appendInput(b, arguments []byte) []byte {
	if len(arguments) == 0 {
		return append(b, "{}"...)
	}
	r := NewReader(arguments)
	object := r.schema()
	if r.Close() != nil {
		return append(AppendString(append(b, `{"INVALID_JSON":`...), arguments), '}')
	}
	return append(b, object...)
}

// closeBlock appends the events that end the last block, if there is one.
func (e *messagesEncoder) closeBlock(b []byte) []byte {
	if e.blocks == 0 {
		return b
	} else if e.kind == link.Reasoning {
		b = blockEvent(b, "content_block_delta", e.blocks-1)
		b = append(b, `,"delta":{"type":"signature_delta",`+signature+"}"+endOfEvent...)
	}
	return append(blockEvent(b, "content_block_stop", e.blocks-1), endOfEvent...)
}

// noStopDetails has the members that the API's schema requires beside the reason for stopping. They are for Anthropic's
// own tools and filters.
const noStopDetails = `"container":null,"stop_details":null,`

// appendStop appends the members that say why an answer ended.
func (e *messagesEncoder) appendStop(b []byte, finish wire.FinishReason) []byte {
	b = append(b, noStopDetails...)
	reason := "end_turn"
	if finish == wire.Length {
		reason = "max_tokens"
	} else if e.stop != nil {
		return append(append(b, `"stop_reason":"stop_sequence","stop_sequence":`...), e.stop...)
	} else if e.hasCalls {
		reason = "tool_use"
	}
	return append(AppendString(append(b, `"stop_reason":`...), reason), `,"stop_sequence":null`...)
}

// appendMessagesUsage appends the token counts. In this API, input_tokens leaves out the cached ones.
func appendMessagesUsage(b []byte, u wire.Usage, cached uint32) []byte {
	return fmt.Appendf(b, `,"usage":{"input_tokens":%d,"cache_read_input_tokens":%d,"cache_creation_input_tokens":0,`+
		`"cache_creation":null,"output_tokens":%d,"output_tokens_details":{"thinking_tokens":%d},"server_tool_use":null,`+
		`"service_tier":"standard","inference_geo":null}`, u.Prompt-cached, cached, u.Completion, u.Reasoning)
}

func blockEvent(b []byte, kind string, index int) []byte {
	return strconv.AppendInt(append(openEvent(b, kind), `,"index":`...), int64(index), 10)
}

var messagesErrorTypes = map[int]string{
	401: "authentication_error", 402: "billing_error", 403: "permission_error", 404: "not_found_error",
	408: "timeout_error", 413: "request_too_large", 429: "rate_limit_error", 503: "overloaded_error",
}

// AppendForMessages appends the error as Anthropic's API has it. Its code and param are kept, as extras.
func (e *Error) AppendForMessages(b []byte) []byte {
	kind := cmp.Or(messagesErrorTypes[e.Status], "invalid_request_error")
	return append(e.appendAs(append(b, `{"type":"error",`...), kind), `,"request_id":null}`...)
}
