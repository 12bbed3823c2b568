package openai

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file writes a response of the Responses API. Each run of the answer's events becomes one output item:
// a message, some reasoning, or a function call. docs/spec/formats.md lists every byte, and package openaiclient
// holds a response to that, so any change here changes the format.

// A ResponseHeader is all that a response says apart from the answer. None of it comes from the operator.
type ResponseHeader struct {
	Id        string // hex digits, from which the ids of the response and of its items are made
	CreatedAt int64
	Model     string
	Settings  Settings
	Aliases   map[string]Alias // by the name that the model calls
	Memos     bool             // see memoPrefix
	Compacts  bool             // see responses_compaction.go
}

// A ResponsesEncoder writes the body of one response.
//
// The last events of a stream repeat the whole answer. So unlike a chat stream, this one keeps its text in
// memory until it ends, as the tap does for any unstreamed answer.
type ResponsesEncoder struct {
	ResponseHeader
	Stream   bool
	Kept     int // about how many bytes items and settings hold
	events   link.Decoder
	sequence int         // the number of the next server-sent event
	items    []item      // the output so far
	open     bool        // the last item may still grow
	address  []byte      // the members by which an event names the last item and its part
	last     *link.Piece // how the answer ended, once it is complete
}

// itemSize is about how many bytes an item takes, without its name and text.
const itemSize = 160

// An item is one element of a response's output.
type item struct {
	kind   link.Kind // Content, Reasoning or Arguments
	id     string
	status string
	Alias  // of the function that is called
	text   []byte

	isMemo, isCompaction bool
}

// ItemKinds has what differs between the kinds of item.
var ItemKinds = map[link.Kind]struct {
	idPrefix  string
	TextEvent string // the type of the events that carry the text, before ".delta" or ".done"
	textField string // the member that holds the whole text in the second of those
	extra     string // further members of both
	partEvent string // the type of the events about the item's one part, before ".added" or ".done"
	partIndex string // the member by which events name that part
}{
	link.Content:   {"msg", "response.output_text", "text", `,"logprobs":[]`, "response.content_part", `,"content_index":0`},
	link.Reasoning: {"rs", "response.reasoning_summary_text", "text", "", "response.reasoning_summary_part", `,"summary_index":0`},
	link.Arguments: {"fc", "response.function_call_arguments", "arguments", "", "", ""},
}

func (d Responses) NewEncoder(q *Request, salt wire.Salt) Encoder {
	id := IDOf(salt)
	h := ResponseHeader{
		Id: string(id[:]), CreatedAt: createdAt(salt), Model: q.Model,
		Settings: settingsOf(q), Aliases: q.aliases, Memos: d.SendsReferences && !q.noStore, Compacts: q.compacts,
	}
	return &ResponsesEncoder{ResponseHeader: h, Stream: q.Stream, Kept: len(h.Settings.Small) + len(h.Settings.Bulky)}
}

func (e *ResponsesEncoder) Whole(b []byte, p link.Piece) []byte {
	e.Part(nil, p) // gathers the items, and writes no events
	return e.appendResponse(b)
}

func (e *ResponsesEncoder) Part(b []byte, p link.Piece) []byte {
	if e.sequence == 0 {
		b = e.responseEvent(b, "response.created")
		b = e.responseEvent(b, "response.in_progress")
	}
	for event := range e.events.Events(p.Text) {
		switch {
		case event.Kind == link.ToolCall:
			b = e.openItem(e.closeItem(b, "completed"), link.Arguments, string(event.Text))
			continue
		case !e.open || e.current().kind != event.Kind:
			b = e.openItem(e.closeItem(b, "completed"), event.Kind, "")
		}
		e.current().text = append(e.current().text, event.Text...)
		e.Kept += len(event.Text)
		if e.current().Search { // It has no deltas. OpenAI's libraries pass over this event, though its schema lacks it.
			b = e.event(b, "keepalive", func(b []byte) []byte { return b })
			continue
		}
		if e.current().Custom { // Its input is known only at its end, but each piece needs an event.
			event.Text = nil
		}
		b = e.textEvent(b, ".delta", "delta", event.Text)
	}
	if !p.Finish.Complete() {
		return b
	}
	// An agent's loop goes on until it gets a message, so an answer that says nothing gets an empty one.
	if p.Finish == wire.Stop && !slices.ContainsFunc(e.items, func(it item) bool { return it.kind != link.Reasoning }) {
		b = e.openItem(e.closeItem(b, "completed"), link.Content, "")
	}
	e.last = &link.Piece{Finish: p.Finish, Usage: p.Usage, Cached: p.Cached}
	b = e.closeItem(b, e.status())
	if e.Compacts && p.Finish == wire.Stop {
		return e.appendCompaction(b)
	}
	return b
}

func (e *ResponsesEncoder) Done(b []byte) []byte { return e.responseEvent(b, "response."+e.status()) }

// Failure writes the error twice: in the event's own members, as the API's reference has it, and in an object
// named error, which is what OpenAI's libraries look for. Its sequence number is above any other.
func (*ResponsesEncoder) Failure(b []byte, err *Error) []byte {
	e := ResponsesEncoder{Stream: true, sequence: 1<<31 - 1}
	return e.event(b, "error", func(b []byte) []byte {
		b = AppendString(append(b, `,"code":`...), err.Code)
		b = AppendString(append(b, `,"message":`...), err.Message)
		object := err.AppendJSON(nil)
		return append(append(b, `,"param":null,`...), object[1:len(object)-1]...)
	})
}

func (e *ResponsesEncoder) current() *item { return &e.items[len(e.items)-1] }

func (e *ResponsesEncoder) status() string {
	switch {
	case e.last == nil:
		return "in_progress"
	case e.last.Finish == wire.Length:
		return "incomplete"
	}
	return "completed"
}

// openItem begins an item.
func (e *ResponsesEncoder) openItem(b []byte, kind link.Kind, name string) []byte {
	id := fmt.Sprintf("%s_%s%04x", ItemKinds[kind].idPrefix, e.Id, len(e.items))
	e.address = fmt.Appendf(nil, `,"item_id":"%s","output_index":%d%s`, id, len(e.items), ItemKinds[kind].partIndex)
	called := cmp.Or(e.Aliases[name], Alias{Name: name})
	e.items, e.open = append(e.items, item{kind: kind, id: id, status: "in_progress", Alias: called}), true
	e.Kept += itemSize + len(name)
	return e.partEvent(e.itemEvent(b, ".added"), ".added")
}

// closeItem ends the open item, if there is one, and adds its memo if that is wanted.
func (e *ResponsesEncoder) closeItem(b []byte, status string) []byte {
	if !e.open {
		return b
	}
	it := e.current()
	it.status, e.open = status, false
	if it.Custom {
		it.text = customInput(it.text)
		b = e.textEvent(b, ".delta", "delta", it.text)
	}
	if !it.Search { // which has no such event
		b = e.textEvent(b, ".done", ItemKinds[it.kind].textField, it.text)
	}
	b = e.itemEvent(e.partEvent(b, ".done"), ".done")
	if e.Memos && it.kind != link.Arguments {
		id := MemoPrefix + it.id + "." + memoEncoding.EncodeToString(it.text)
		e.items = append(e.items, item{kind: link.Reasoning, id: id, status: "completed", isMemo: true})
		e.Kept += itemSize + len(id)
		b = e.itemEvent(e.itemEvent(b, ".added"), ".done")
	}
	return b
}

// event appends a server-sent event, unless the response is not streamed. members appends the members that
// follow the type and the sequence number, with a comma before each.
func (e *ResponsesEncoder) event(b []byte, kind string, members func([]byte) []byte) []byte {
	if !e.Stream {
		return b
	}
	b = strconv.AppendInt(append(openEvent(b, kind), `,"sequence_number":`...), int64(e.sequence), 10)
	e.sequence++
	return append(members(b), endOfEvent...)
}

func (e *ResponsesEncoder) responseEvent(b []byte, kind string) []byte {
	return e.event(b, kind, func(b []byte) []byte { return e.appendResponse(append(b, `,"response":`...)) })
}

func (e *ResponsesEncoder) itemEvent(b []byte, stage string) []byte {
	return e.event(b, "response.output_item"+stage, func(b []byte) []byte {
		return e.current().append(fmt.Appendf(b, `,"output_index":%d,"item":`, len(e.items)-1))
	})
}

func (e *ResponsesEncoder) partEvent(b []byte, stage string) []byte {
	it := e.current()
	if it.kind == link.Arguments { // a call has no parts
		return b
	}
	return e.event(b, ItemKinds[it.kind].partEvent+stage, func(b []byte) []byte {
		return it.appendPart(append(append(b, e.address...), `,"part":`...))
	})
}

func (e *ResponsesEncoder) textEvent(b []byte, stage, field string, text []byte) []byte {
	it := e.current()
	kind := ItemKinds[it.kind]
	if it.Custom {
		kind.TextEvent, field = "response.custom_tool_call_input", strings.Replace(field, "arguments", "input", 1)
	}
	return e.event(b, kind.TextEvent+stage, func(b []byte) []byte {
		b = append(b, e.address...)
		if it.kind == link.Arguments && stage == ".done" {
			b = AppendString(append(b, `,"name":`...), it.Name)
		}
		b = append(AppendString(append(b, ','), field), ':')
		return append(AppendString(b, text), kind.extra...)
	})
}

// appendResponse appends the response object. It has no time of completion, which would follow from neither the request nor
// the answer.
func (e *ResponsesEncoder) appendResponse(b []byte) []byte {
	details := "null"
	if e.status() == "incomplete" {
		details = `{"reason":"max_output_tokens"}`
	}
	b = fmt.Appendf(b, `{"id":"resp_%s","object":"response","created_at":%d,"completed_at":null,"status":"%s","error":null,`+
		`"incomplete_details":%s,"model":`, e.Id, e.CreatedAt, e.status(), details)
	b = append(AppendString(b, e.Model), e.Settings.Small...)
	b = appendList(append(b, `,"output":`...), e.items, item.append)
	if e.last == nil {
		return append(b, noBulk+`,"usage":null}`...)
	}
	u := e.last.Usage
	b = append(b, e.Settings.Bulky...)
	return fmt.Appendf(b, `,"usage":{"input_tokens":%d,"input_tokens_details":{"cached_tokens":%d,`+
		`"cache_write_tokens":0},"output_tokens":%d,"output_tokens_details":{"reasoning_tokens":%d},"total_tokens":%d}}`,
		u.Prompt, e.last.Cached, u.Completion, u.Reasoning, uint64(u.Prompt)+uint64(u.Completion))
}

func (it item) append(b []byte) []byte {
	b = AppendString(append(b, `{"id":`...), it.id)
	if it.isCompaction {
		return append(AppendString(append(b, `,"type":"compaction","encrypted_content":`...), it.text), '}')
	}
	switch it.kind {
	case link.Arguments:
		kind, field := "function_call", `,"arguments":`
		if it.Custom {
			kind, field = "custom_tool_call", `,"input":`
		} else if it.Search {
			kind = "tool_search_call"
		}
		b = fmt.Appendf(b, `,"type":"%s","status":"%s","call_id":"call%s",`, kind, it.status, it.id[len("fc"):])
		if it.Search {
			return append(appendInput(append(b, `"execution":"client","arguments":`...), it.text), '}')
		}
		if it.Namespace != "" {
			b = append(AppendString(append(b, `"namespace":`...), it.Namespace), ',')
		}
		b = append(AppendString(append(b, `"name":`...), it.Name), field...)
		return append(AppendString(b, it.text), '}')
	case link.Content:
		b = fmt.Appendf(b, `,"type":"message","status":"%s","role":"assistant","content":[`, it.status)
	case link.Reasoning:
		b = fmt.Appendf(b, `,"type":"reasoning","status":"%s","summary":[`, it.status)
	}
	if it.status != "in_progress" && !it.isMemo {
		b = it.appendPart(b)
	}
	return append(b, "]}"...)
}

// appendPart appends the one part of a message or of some reasoning. Reasoning is called a summary, although it
// is whole, because that is the only kind that the Vercel AI SDK and LangChain read.
func (it item) appendPart(b []byte) []byte {
	if it.kind == link.Reasoning {
		return append(AppendString(append(b, `{"type":"summary_text","text":`...), it.text), '}')
	}
	return append(AppendString(append(b, `{"type":"output_text","text":`...), it.text), `,"annotations":[],"logprobs":[]}`...)
}
