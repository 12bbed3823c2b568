package verify

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Where a client sends the requests of Anthropic's API.
const (
	MessagesPath = "/v1/messages"
	CountPath    = "/v1/messages/count_tokens"
)

// messagesAsChat translates a request of the Messages API into a chat. It knows no images or formats.
func messagesAsChat(q *value) string {
	var members, tools, messages []string
	for _, same := range strings.Fields("model max_tokens temperature top_p top_k seed ignore_eos stream") {
		members = append(members, same, q.get(same).String())
	}
	for _, t := range q.get("tools").list() {
		tools = append(tools, function(object("name", t.get("name").String(),
			"description", t.get("description").String(), "parameters", t.get("input_schema").String())))
	}
	choice := map[string]string{
		"any": `"required"`, "none": `"none"`, "tool": function(object("name", q.get("tool_choice").get("name").String())),
	}[q.get("tool_choice").text("type")]
	effort := ""
	switch budget := count(q.get("thinking").get("budget_tokens")); {
	case budget >= 16_384:
		effort = "high"
	case budget >= 4096:
		effort = "medium"
	case budget > 0:
		effort = "low"
	}
	if q.get("system") != nil {
		messages = append(messages, object("role", `"system"`, "content", q.get("system").String()))
	}
	for _, m := range q.get("messages").list() {
		messages = append(messages, turnAsChat(m)...)
	}
	return object(append(members, "tools", array(tools), "tool_choice", choice, "reasoning_effort", unlessEmpty(effort),
		"stop", q.get("stop_sequences").String(), "messages", array(messages))...)
}

// turnAsChat returns a message for each of a turn's results of tools, and then one for the rest.
func turnAsChat(m *value) (messages []string) {
	var parts, calls []string
	thinking := ""
	for _, b := range m.get("content").list() {
		switch b.text("type") {
		case "text":
			parts = append(parts, b.String())
		case "thinking":
			thinking += b.text("thinking")
		case "tool_use":
			called := object("name", b.get("name").String(), "arguments", quote(b.get("input").String()))
			calls = append(calls, object("id", b.get("id").String(), "function", called))
		case "tool_result":
			messages = append(messages,
				object("role", `"tool"`, "content", b.get("content").String(), "tool_call_id", b.get("tool_use_id").String()))
		}
	}
	if len(messages) > 0 && len(messages) == len(m.get("content").list()) {
		return messages
	}
	return append(messages, object("role", m.get("role").String(),
		"content", cmp.Or(array(parts), quote(m.text("content"))),
		"reasoning_content", quote(thinking), "tool_calls", array(calls)))
}

// messages takes a response of the Messages API, or the data of one event of a streamed one.
func (r *Response) messages(v *value) error {
	switch delta := v.get("delta"); v.text("type") {
	case "message":
		r.noteStop(v) // Collated, a note comes first.
		for _, b := range v.get("content").list() {
			r.block(b)
			r.Arguments(r.argumentsOf(b))
		}
		return errors.Join(r.showID(v, "msg_", ""), r.messageEnd(v, v.get("usage")),
			only(v, "id", "type", "role", "model", "content", "stop_reason", "stop_sequence", "usage"))
	case "message_start":
		return r.showID(v.get("message"), "msg_", "")
	case "content_block_start":
		r.block(v.get("content_block"))
	case "content_block_delta":
		r.block(delta)
		r.Arguments(delta.text("partial_json"))
	case "content_block_stop":
	case "ping": // for a piece that has no text
		return only(v, "type")
	case "message_delta":
		r.noteStop(delta)
		return r.messageEnd(delta, v.get("usage"))
	case "message_stop":
		r.Done = true
	default:
		return fmt.Errorf("the event %q is not a tap's", v.text("type"))
	}
	return nil
}

// argumentsOf returns the arguments of a whole block. Its input is an empty object both if the model wrote that, and if
// it wrote nothing. Only the latter can be, if the tool's schema requires a member.
func (r *Response) argumentsOf(b *value) string {
	requires := func(tool *value) bool {
		return tool.text("name") == b.text("name") && len(tool.get("input_schema").get("required").list()) > 0
	}
	input := b.get("input")
	if input.String() == "{}" && slices.ContainsFunc(r.asked.get("tools").list(), requires) {
		return ""
	}
	return cmp.Or(input.text("INVALID_JSON"), input.String())
}

func (r *Response) block(b *value) {
	r.Reasoning(b.text("thinking"))
	r.Content(b.text("text"))
	if b.text("type") == "tool_use" {
		r.Call(b.text("name"))
		r.calls++
	}
}

func (r *Response) messageEnd(end, usage *value) error {
	r.usage = &Usage{count(usage.get("input_tokens")), count(usage.get("output_tokens")),
		count(usage.get("output_tokens_details").get("thinking_tokens"))}
	asChat := map[string]string{
		"end_turn": "stop", "stop_sequence": "stop", "tool_use": "tool_calls", "max_tokens": "length",
	}
	return r.chatFinish(cmp.Or(asChat[end.text("stop_reason")], "unknown"))
}

// noteStop adds the index of any stop sequence that ended the answer.
func (r *Response) noteStop(end *value) {
	ended := func(s *value) bool { return as[string](s) == end.text("stop_sequence") }
	if i := slices.IndexFunc(r.asked.get("stop_sequences").list(), ended); i >= 0 {
		r.floats(&value{token: json.Number(fmt.Sprint(i))})
	}
}
