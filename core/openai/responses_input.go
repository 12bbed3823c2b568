package openai

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file turns the input of a Responses request into the messages of a prompt.
//
// An answer's reasoning, its content and each of its calls are separate items in this API, but one message in
// a prompt. So neighbouring items of the assistant are joined. The exception is a message straight after
// another, which stays a turn of its own, as it would in a chat completion.

// A conversation adds input items to a prompt.
type conversation struct {
	prompt     *promptBuilder
	turn       message // the assistant's items since anyone else's; its role is empty if there are none
	endsInText bool    // the turn's last item was a message
	referenced Quoted  // the id in the previous item, if that was a reference that still needs its memo
	memoBytes  int     // how much the memos so far have added to the prompt
	unasked    int     // how many results so far have had no call
}

func (q *Request) readInput(r *Reader) {
	p := &q.prompt
	if r.peek() != '[' {
		p.add(&message{role: "user", text: r.Text()})
		return
	}
	c := conversation{prompt: p}
	for range r.Elements() {
		kind := r.objectType("message", "A link has no hosted tools, and stores nothing",
			"message", "reasoning", "function_call", "function_call_output", "custom_tool_call",
			"custom_tool_call_output", "tool_search_call", "tool_search_output", "item_reference", "compaction", "compaction_trigger")
		if kind == "item_reference" {
			c.readReference(r)
			continue
		}
		c.requireMemo(r)
		switch kind {
		case "message":
			c.add(readMessageItem(r))
		case "reasoning":
			c.add(readReasoningItem(r))
		case "function_call", "custom_tool_call":
			c.add(readCallItem(r))
		case "function_call_output", "custom_tool_call_output":
			c.readResult(r)
		case "tool_search_call":
			c.add(readSearchCall(r))
		case "tool_search_output":
			c.add(q.readSearchOutput(r))
		case "compaction", "compaction_trigger":
			c.add(q.readCompaction(r, kind == "compaction_trigger"))
		}
	}
	c.requireMemo(r)
	c.endTurn()
}

// add adds one item, in the form of a message. An assistant's has only one of text, reasoning and calls.
func (c *conversation) add(item message) {
	if item.role != "assistant" {
		c.endTurn()
		c.prompt.add(&item)
		return
	}
	isText := item.text != nil
	if !isText && len(item.reasoning) == 0 && item.calls == nil {
		return // reasoning without any text, which is how OpenAI's own models show theirs
	}
	if isText && c.endsInText {
		c.endTurn()
	}
	t := &c.turn
	t.role, c.endsInText = "assistant", isText
	t.text, t.reasoning, t.calls = append(t.text, item.text...), append(t.reasoning, item.reasoning...), append(t.calls, item.calls...)
}

func (c *conversation) endTurn() {
	if c.turn.role != "" {
		c.prompt.add(&c.turn)
	}
	c.turn, c.endsInText = message{}, false
}

// itemFields describes an item with the given members. The ignored ones come back with an earlier response's
// items, or are added to those by client libraries.
func itemFields(known ...string) *fields {
	return &fields{known: known, ignored: []string{
		"type", "id", "status", "phase", "parsed_arguments", "caller", "internal_chat_message_metadata_passthrough",
	}}
}

var (
	messageItemFields   = itemFields("role", "content")
	reasoningItemFields = itemFields("summary", "content", "encrypted_content")
	callItemFields      = itemFields("call_id", "name", "namespace", "arguments", "input")
	resultItemFields    = itemFields("call_id", "output")
	referenceFields     = itemFields()

	inputPartFields = fields{
		known:   []string{"text", "image_url", "detail"},
		ignored: []string{"type", "annotations", "logprobs", "parsed"},
		limits:  map[string]limit{"file_id": {"", "A link stores no files. Send the image itself in image_url"}},
	}
)

func readMessageItem(r *Reader) (m message) {
	for name := range r.Members() {
		switch string(name) {
		case "role":
			m.role = r.OneOf("system", "developer", "user", "assistant")
		case "content":
			m.parts = readContent(r)
		default:
			r.other(messageItemFields)
		}
	}
	r.require(m.role != "", "role")
	r.require(m.parts != nil, "content")
	r.forbid(m.hasImage() && m.role != "user", "content", "may have images only with the role user")
	if m.role == "assistant" {
		m.text, m.parts = joinParts(m.parts), nil
	}
	return m
}

func readReasoningItem(r *Reader) message {
	var summary, content []part
	for name := range r.Members() {
		switch string(name) {
		case "summary":
			summary = readParts(r, "summary_text")
		case "content":
			content = readParts(r, "reasoning_text")
		case "encrypted_content":
			if len(r.Text()) > 0 {
				r.unsupportedValue("is from another server, and cannot be read here. Leave it out")
			}
		default:
			r.other(reasoningItemFields)
		}
	}
	if len(content) == 0 {
		content = summary
	}
	return message{role: "assistant", reasoning: joinParts(content)}
}

func readCallItem(r *Reader) message {
	var c toolCall
	var namespace Quoted
	for name := range r.Members() {
		switch string(name) {
		case "call_id":
			c.id = r.callID()
		case "name":
			c.name = r.toolName()
		case "arguments":
			c.arguments = r.Text()
		case "namespace":
			namespace = r.Text()
		case "input":
			c.arguments = customArguments(r.Text())
		default:
			r.other(callItemFields)
		}
	}
	r.require(len(c.id) > 0, "call_id")
	r.require(c.name != nil, "name")
	c.name = r.qualified(namespace, c.name)
	return message{role: "assistant", calls: []toolCall{c}}
}

// readResult adds a tool's result. One that answers no call, as Codex sends for a goal, must name its tool. It gets a
// call of its own, since chat templates take a result only after one.
func (c *conversation) readResult(r *Reader) {
	var tool, namespace Quoted
	m := message{role: "tool"}
	for name := range r.Members() {
		switch string(name) {
		case "call_id":
			m.callID = r.callID()
		case "output":
			m.parts = readContent(r)
		case "name":
			tool = r.Text()
		case "namespace":
			namespace = r.Text()
		default:
			r.other(resultItemFields)
		}
	}
	if m.callID == nil && len(tool) > 0 && len(tool) <= link.MaxToolName {
		r.uses(wire.Tools)
		c.unasked++
		m.callID = fmt.Appendf(nil, "unasked_%d", c.unasked)
		c.add(message{role: "assistant", calls: []toolCall{{m.callID, r.qualified(namespace, tool), Quoted("{}")}}})
	}
	r.require(len(m.callID) > 0, "call_id")
	r.require(m.parts != nil, "output")
	c.add(m)
}

// readContent reads a string, or an array of texts and images. The result is never nil.
func readContent(r *Reader) []part {
	if r.peek() != '[' {
		return []part{{text: r.Text()}}
	}
	return readParts(r, "input_text", "output_text", "input_image")
}

// readParts reads an array of parts, which must have the given types. The result is never nil.
func readParts(r *Reader, types ...string) []part {
	parts := []part{}
	for range r.Elements() {
		isImage := r.objectType("", noFiles, types...) == "input_image"
		var p part
		for name := range r.Members() {
			switch string(name) {
			case "text":
				p.text = r.Text()
			case "image_url":
				p.image = r.imageURL()
			case "detail":
				p.detail = r.detail()
			default:
				r.other(&inputPartFields)
			}
		}
		r.require(p.text != nil || isImage, "text")
		r.require(p.image != nil || !isImage, "image_url")
		r.forbid(p.text != nil && p.image != nil, "image_url", "needs a part of its own, without text")
		parts = append(parts, p)
	}
	return parts
}

// joinParts returns the parts' texts as one, which is never nil.
func joinParts(parts []part) Quoted {
	joined := appendJoined(nil, parts)
	return joined[1 : len(joined)-1]
}

// A memo lets a client refer to an earlier item by its id, although a link stores nothing.
//
// Unless told otherwise, the Vercel AI SDK sends back only the ids of an answer's messages and reasoning. A
// message's own id cannot hold its text, because a stream gives the id first. So for that library each such item
// is followed by a memo: an empty reasoning item whose id is memoPrefix, the other item's id, a dot, and that
// item's text in base64. The library sends back both ids, and with them the text. journal/responses.md has more.
const MemoPrefix = "rs_memo."

var memoEncoding = base64.RawURLEncoding.Strict()

// readReference reads an item_reference, which is either to an item or to that item's memo.
func (c *conversation) readReference(r *Reader) {
	var id Quoted
	for name := range r.Members() {
		if string(name) == "id" {
			id = r.Text()
		} else {
			r.other(referenceFields)
		}
	}
	r.require(len(id) > 0, "id")
	memo, isMemo := bytes.CutPrefix(id, []byte(MemoPrefix))
	if !isMemo {
		c.requireMemo(r)
		c.referenced = id
		return
	}
	item, encoded, _ := bytes.Cut(memo, []byte("."))
	if c.referenced == nil || !slices.Equal(c.referenced, item) {
		c.requireMemo(r)
		return // the client has sent the memo's item in full, or has dropped it
	}
	decoded, err := memoEncoding.AppendDecode(nil, encoded)
	r.forbid(err != nil || !utf8.Valid(decoded), "id", "has been changed since a link wrote it")
	c.memoBytes += escapedSize(decoded) // up to six times the memo's own, so it is checked before any is copied
	if c.memoBytes > MaxBody {
		r.err = cmp.Or(r.err, ErrPromptSize)
		return
	}
	text := appendEscaped([]byte{}, decoded)
	if bytes.HasPrefix(item, []byte("rs_")) {
		c.add(message{role: "assistant", reasoning: text})
	} else {
		c.add(message{role: "assistant", text: text})
	}
	c.referenced = nil
}

// requireMemo rejects the request if the previous item was a reference, since what follows is not its memo.
func (c *conversation) requireMemo(r *Reader) {
	if c.referenced != nil {
		r.err = cmp.Or(r.err, errReference)
	}
}

var errReference = &Error{Status: 400, Code: "unsupported_value", Param: "input", Message: "The field input has an item_reference, " +
	"but a link stores no items. Send the item itself. The Vercel AI SDK does so with providerOptions: {openai: {store: false}}."}
