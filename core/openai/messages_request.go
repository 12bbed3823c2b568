package openai

import (
	"bytes"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// This file reads a request of Anthropic's Messages API.

var messagesFields = fields{
	known: []string{
		"model", "messages", "system", "max_tokens", "temperature", "top_p", "top_k", "seed", "stream", "stop_sequences",
		"tools", "tool_choice", "thinking", "output_config",
	},
	ignored: hints,
	limits: map[string]limit{
		"context_management": {
			`{"edits":[{"keep":"all","type":"clear_thinking_20251015"}]}`, "Shorten the messages yourself",
		},
		"container":     {"", noHostedTools},
		"mcp_servers":   {`[]`, noHostedTools},
		"output_format": {"", "Use output_config.format"},
		"stop":          {"", "Use stop_sequences"},
	},
}

func (d Messages) readRequest(r *Reader, q *Request) {
	p := &q.prompt
	p.leavesOutPDFs = d.ClaudeCode
	system := message{role: "system"}
	for name := range r.Members() {
		switch string(name) {
		case "messages":
			for range r.Elements() {
				q.continues = readTurn(r, p) && !d.OnlyCounts
			}
		case "system":
			readBlocks(r, &system, nil, "text")
		case "max_tokens":
			q.MaxTokens = r.tokenLimit()
		case "stop_sequences":
			p.stop = r.stops()
			q.Task.NotesStop = len(p.stop) > 0
		case "tools":
			for range r.Elements() {
				if kind := r.typeAhead("custom"); !q.dropOffered(r, kind) {
					r.checkType(kind, noHostedTools, "custom")
					p.addTool(r, readDefinition(r, "input_schema", functionFields))
				}
			}
		case "tool_choice":
			readMessagesToolChoice(r, p)
		case "metadata":
			var metadata struct {
				User jsontext.Value `json:"user_id"`
			}
			json.Unmarshal(r.value(), &metadata) // Anything else names no user.
			q.addUser(metadata.User)
		case "thread": // It must never be dropped, since a later request would have only the new messages.
			r.value()
			r.refuseField("is not supported. "+NoState+". Send the whole conversation, without it", "thread_unsupported_request")
		case "output_config":
			readOutputConfig(r, p)
		default:
			q.readSetting(r, name, &messagesFields)
		}
	}
	r.require(p.hasMessages(), "messages")
	// Claude Code begins with a block that is meant for Anthropic's meter, and not for the model. It differs in each
	// request, so it would also defeat any prefix cache.
	system.parts = slices.DeleteFunc(system.parts, func(p part) bool {
		return len(p.text) == 0 || bytes.HasPrefix(p.text, []byte("x-anthropic-billing-header:")) &&
			!bytes.Contains(p.text, []byte(`\n`))
	})
	if len(system.parts) > 0 {
		p.addFirst(&system)
	}
	q.ContinuousUsage = true // a stream's first event has the prompt's count
	if d.OnlyCounts {
		q.Task.Kind, q.Stream = link.Count, false
	}
}

// readTurn adds a message. The results of tools in it become messages of their own, which come first.
// It reports whether the message is an assistant's text, which this API continues if it is the last.
func readTurn(r *Reader, p *promptBuilder) (continued bool) {
	var m message
	hasContent, before := false, len(p.messages)
	for name := range r.Members() {
		switch string(name) {
		case "role":
			m.role = r.OneOf("user", "assistant", "system")
		case "content":
			readBlocks(r, &m, p, "text", "image", "tool_use", "tool_result", "thinking", "redacted_thinking")
			hasContent = true
		default:
			r.other(&turnFields)
		}
	}
	hasResults, assistants := len(p.messages) > before, len(m.calls)+len(m.reasoning) > 0
	r.require(m.role != "", "role")
	r.require(hasContent, "content")
	r.forbid(assistants && m.role != "assistant", "content", "needs the role assistant for tool_use or thinking")
	r.forbid((hasResults || m.hasImage()) && m.role != "user", "content", "needs the role user for tool_result or image")
	if len(m.parts) > 0 || !hasResults {
		p.add(&m)
	}
	return m.role == "assistant" && slices.ContainsFunc(m.parts, func(p part) bool { return len(p.text) > 0 })
}

var (
	turnFields = fields{known: []string{"role", "content"}}
	// The ignored ones come back with an earlier answer's blocks, or are added to those by client libraries.
	blockFields = fields{ignored: []string{"type", "citations", "signature", "caller", "parsed_output", "index"}}
)

// readBlocks reads a string, or an array of blocks with the given types, into m. It adds any tool's result to p.
func readBlocks(r *Reader, m *message, p *promptBuilder, types ...string) {
	if r.peek() != '[' {
		m.parts = append(m.parts, part{text: r.Text()})
		return
	}
	for range r.Elements() {
		switch r.objectType("", noFiles, types...) {
		case "text":
			m.parts = append(m.parts, part{text: readBlock(r, "text", r.Text)})
		case "image":
			m.parts = append(m.parts, part{image: readBlock(r, "source", r.imageSource)})
		case "document":
			r.ignore()
			r.changes.add("replaced=document")
			m.parts = append(m.parts, part{text: Quoted(documentLeftOut)})
		case "thinking":
			m.reasoning = append(m.reasoning, readBlock(r, "thinking", r.Text)...)
		case "redacted_thinking": // only Anthropic's own models can read it
			r.ignore()
		case "tool_reference": // from a search that the client ran. The model has every tool anyway.
			m.parts = append(m.parts, availableTool(readBlock(r, "tool_name", r.toolName)))
		case "tool_use":
			m.calls = append(m.calls, readToolUse(r))
		case "tool_result":
			result := readToolResult(r, p.leavesOutPDFs)
			p.add(&result)
		}
	}
}

// readBlock reads a block of which only one member matters.
func readBlock(r *Reader, member string, read func() Quoted) (value Quoted) {
	for name := range r.Members() {
		if string(name) == member {
			value = read()
		} else {
			r.other(&blockFields)
		}
	}
	r.require(value != nil, member)
	return value
}

// imageSource reads the source of an image, and returns it as a data URL.
func (r *Reader) imageSource() Quoted {
	var mediaType, data Quoted
	r.objectType("", noFetching, "base64")
	for name := range r.Members() {
		switch string(name) {
		case "media_type":
			mediaType = Quoted(r.OneOf("image/png", "image/jpeg", "image/gif", "image/webp"))
		case "data":
			data = r.Text()
		default:
			r.other(&onlyType)
		}
	}
	r.require(len(mediaType) > 0, "media_type")
	r.forbid(!isBase64(data), "data", "must be the image's bytes in base64, on one line")
	r.uses(wire.Images)
	return slices.Concat(Quoted("data:"), mediaType, Quoted(";base64,"), data)
}

func readToolUse(r *Reader) (c toolCall) {
	for name := range r.Members() {
		switch string(name) {
		case "id":
			c.id = r.callID()
		case "name":
			c.name = r.toolName()
		case "input":
			c.arguments = appendEscaped(nil, r.schema())
		default:
			r.other(&blockFields)
		}
	}
	r.require(len(c.id) > 0, "id")
	r.require(c.name != nil, "name")
	r.require(c.arguments != nil, "input")
	return c
}

func readToolResult(r *Reader, leavesOutPDFs bool) message {
	m, types := message{role: "tool"}, []string{"text", "image", "tool_reference", "document"}
	if !leavesOutPDFs {
		types = types[:3]
	}
	for name := range r.Members() {
		switch string(name) {
		case "tool_use_id":
			m.callID = r.callID()
		case "content":
			readBlocks(r, &m, nil, types...)
		case "is_error": // which a prompt can say only in words
			if r.bool() {
				m.parts = slices.Insert(m.parts, 0, part{text: Quoted("Error:")})
			}
		default:
			r.other(&blockFields)
		}
	}
	r.require(len(m.callID) > 0, "tool_use_id")
	return m
}

func readMessagesToolChoice(r *Reader, p *promptBuilder) {
	for name := range r.Members() {
		switch string(name) {
		case "type":
			p.toolChoice = r.OneOf("auto", "none", "any", "tool")
		case "name":
			p.forcedTool = r.toolName()
		case "disable_parallel_tool_use":
			p.serialCalls = r.bool()
		default:
			r.unknown("type", "name", "disable_parallel_tool_use")
		}
	}
	r.require(p.toolChoice != "", "type")
	r.require(p.toolChoice != "tool" || p.forcedTool != nil, "name")
	r.forbid(p.toolChoice != "tool" && p.forcedTool != nil, "name", "needs the type tool")
	if p.toolChoice == "any" {
		p.toolChoice = "required"
	}
}

func readOutputConfig(r *Reader, p *promptBuilder) {
	for name := range r.Members() {
		switch string(name) {
		case "effort":
			p.effort = r.effort()
		case "format":
			r.uses(wire.ResponseFormat)
			r.objectType("", "", "json_schema")
			schema := readBlock(r, "schema", func() Quoted { return r.schema() })
			p.jsonSchema = &definition{name: Quoted("output"), schema: schema, strict: true}
		default:
			r.unknown("effort", "format")
		}
	}
}
