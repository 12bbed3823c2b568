package verify

import (
	"cmp"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// ResponsesPath is where a client sends a request of the Responses API.
const ResponsesPath = "/v1/responses"

const memoPrefix = "rs_memo."

// asChat translates a request of the Responses API into a chat completion request.
func asChat(q *value) string {
	var members, tools []string
	for _, same := range strings.Fields("model temperature top_p frequency_penalty presence_penalty top_k min_p repetition_penalty chat_template_kwargs seed ignore_eos stream parallel_tool_calls") {
		members = append(members, same, q.get(same).String())
	}
	for _, tool := range q.get("tools").list() {
		tools = append(tools, nest(tool, "function"))
	}
	return object(append(members, "max_tokens", q.get("max_output_tokens").String(), "reasoning_effort", q.get("reasoning").get("effort").String(),
		"tools", array(tools), "tool_choice", nest(q.get("tool_choice"), "function"),
		"response_format", nest(q.get("text").get("format"), "json_schema"), "messages", array(chatMessages(q)))...)
}

// nest writes an object with its members inside one of the given name, and its type outside. It leaves other values as they are.
func nest(v *value, name string) string {
	if v == nil || v.isString() {
		return v.String()
	}
	return object("type", v.get("type").String(), name, v.String())
}

// A turn is the message that neighbouring items of the assistant are joined into.
type turn struct {
	content, reasoning string
	calls              []string
	last               string // the type of its last item, or "" if it has none
}

func chatMessages(q *value) (messages []string) {
	var t turn
	endTurn := func() {
		if t.last != "" {
			messages = append(messages, object("role", `"assistant"`, "content", quote(t.content), "reasoning_content", quote(t.reasoning), "tool_calls", array(t.calls)))
		}
		t = turn{}
	}
	add := func(role, content, callID string) {
		endTurn()
		messages = append(messages, object("role", quote(role), "content", content, "tool_call_id", callID))
	}
	if q.text("instructions") != "" {
		add("system", q.get("instructions").String(), "")
	}
	if q.get("input").isString() {
		add("user", q.get("input").String(), "")
	}
	items := q.get("input").list()
	for i, item := range items {
		switch kind, text := assistantText(items[i:]); {
		case kind == "message":
			if t.last == kind {
				endTurn()
			}
			t.content, t.last = t.content+text, kind
		case kind == "reasoning" && text != "":
			t.reasoning, t.last = t.reasoning+text, kind
		case item.text("type") == "function_call":
			t.calls, t.last = append(t.calls, object("id", item.get("call_id").String(), "function", item.String())), "function_call"
		case item.text("type") == "function_call_output":
			add("tool", chatContent(item.get("output")), item.get("call_id").String())
		case item.get("role") != nil:
			add(item.text("role"), chatContent(item.get("content")), "")
		}
	}
	endTurn()
	return messages
}

// assistantText returns the type and the text of the first item, if that stands for an assistant's message or for reasoning.
func assistantText(items []*value) (kind, text string) {
	join := func(parts *value) string {
		var texts []string
		for _, p := range parts.list() {
			texts = append(texts, p.text("text"))
		}
		return as[string](parts) + strings.Join(texts, "\n")
	}
	switch item := items[0]; {
	case item.text("role") == "assistant":
		return "message", join(item.get("content"))
	case item.text("type") == "reasoning" && len(item.get("content").list()) > 0:
		return "reasoning", join(item.get("content"))
	case item.text("type") == "reasoning":
		return "reasoning", join(item.get("summary"))
	case item.text("type") == "item_reference" && len(items) > 1:
		encoded, ok := strings.CutPrefix(items[1].text("id"), memoPrefix+item.text("id")+".")
		if text, err := base64.RawURLEncoding.DecodeString(encoded); ok && err == nil {
			return map[bool]string{true: "reasoning", false: "message"}[strings.HasPrefix(item.text("id"), "rs_")], string(text)
		}
	}
	return "", ""
}

func chatContent(c *value) string {
	var parts []string
	for _, p := range c.list() {
		if p.text("type") == "input_image" {
			parts = append(parts, object("image_url", object("url", p.get("image_url").String(), "detail", p.get("detail").String())))
		} else {
			parts = append(parts, object("text", quote(p.text("text"))))
		}
	}
	return cmp.Or(array(parts), c.String())
}

// responses takes a response of the Responses API, or the data of one event of a streamed one.
func (r *Response) responses(v *value) error {
	if v.get("type") == nil {
		r.Text = outputText(v)
		return r.showEnd(v)
	}
	if count(v.get("sequence_number")) != r.events {
		return errors.New("an event is out of sequence")
	}
	r.events++
	switch item := v.get("item"); strings.TrimPrefix(v.text("type"), "response.") {
	case "created":
		return r.showID(v.get("response"), "resp_", "created_at")
	case "output_text.delta":
		r.Content(v.text("delta"))
	case "reasoning_summary_text.delta":
		r.Reasoning(v.text("delta"))
	case "function_call_arguments.delta":
		r.Arguments(v.text("delta"))
	case "output_item.added":
		if item.text("type") == "function_call" {
			r.Call(item.text("name"))
		}
	case "completed", "incomplete":
		if !slices.Equal(outputText(v.get("response")).Bytes, r.Bytes) {
			return errors.New("the final response is not what the deltas add up to")
		}
		r.Done = true
		return r.showEnd(v.get("response"))
	}
	return nil
}

// outputText returns the text of a response's items.
func outputText(response *value) (t Text) {
	for _, item := range response.get("output").list() {
		for _, part := range item.get("summary").list() {
			t.Reasoning(part.text("text"))
		}
		for _, part := range item.get("content").list() {
			t.Content(part.text("text"))
		}
		if item.text("type") == "function_call" {
			t.Call(item.text("name"))
			t.Arguments(item.text("arguments"))
		}
	}
	return t
}

func (r *Response) showEnd(response *value) error {
	r.finish = map[string]uint8{"completed": Stop, "incomplete": Length}[response.text("status")]
	if r.finish == 0 || (r.finish == Length) != (response.get("incomplete_details").text("reason") == "max_output_tokens") {
		return fmt.Errorf("a response ends with the status %q, or the wrong details", response.text("status"))
	}
	return errors.Join(r.showID(response, "resp_", "created_at"), r.showUsage(response.get("usage"), "input_tokens", "output_tokens"),
		only(response, "id", "object", "created_at", "status", "incomplete_details", "model", "store", "text", "output", "usage",
			"temperature", "top_p", "max_output_tokens", "parallel_tool_calls", "tool_choice", "metadata",
			"instructions", "tools", "background", "truncation", "top_logprobs", "service_tier", "frequency_penalty", "presence_penalty",
			"reasoning", "safety_identifier", "prompt_cache_key"))
}
