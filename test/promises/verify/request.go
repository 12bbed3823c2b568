package verify

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
)

// ChatPath is where a client sends a chat completion request.
const ChatPath = "/v1/chat/completions"

// Request returns the canonical form of a request that a tap accepted at the given path.
func (a *Accord) Request(path string, body []byte) ([]byte, error) {
	q, err := parseJSON(body)
	if err == nil && path == ResponsesPath {
		q, err = parseJSON([]byte(asChat(q)))
	} else if err == nil && (path == MessagesPath || path == CountPath) {
		q, err = parseJSON([]byte(messagesAsChat(q)))
	}
	if err != nil {
		return nil, err
	}
	integer := func(name string) int64 {
		n, _ := as[json.Number](q.get(name)).Int64()
		return n
	}
	number := func(name string, otherwise json.Number) []byte {
		x, _ := cmp.Or(as[json.Number](q.get(name)), otherwise).Float64()
		if float32(x) == 0 {
			return u32(0) // and not −0
		}
		return f32(x)
	}
	most := int64(a.at(0).maxTokens) // The stand-ins' context is larger than any policy's limit.
	asked := min(cmp.Or(integer("max_tokens"), integer("max_completion_tokens"), most), most)
	each, maxTokens := a.tokenLimits(path, q, asked)
	seed, bit := []byte{0}, map[bool]byte{true: 1}
	if q.get("seed") != nil {
		seed = append([]byte{1}, u64(uint64(integer("seed")))...)
	}
	repetition := number("repetition_penalty", "1")
	if slices.Equal(repetition, f32(1)) {
		repetition = u32(0)
	}
	return slices.Concat(name(q.text("model")), u32(uint32(maxTokens)),
		number("temperature", "1"), number("top_p", "1"), number("frequency_penalty", "0"), number("presence_penalty", "0"),
		u32(uint32(max(integer("top_k"), 0))), number("min_p", "0"), repetition,
		seed, []byte{bit[as[bool](q.get("ignore_eos"))], bit[as[bool](q.get("stream"))]},
		sized([]byte(taskPrompt(path, q, each)))), nil
}

func prompt(q *value) string {
	var tools, stop, messages []string
	var choice, parallel string
	for _, tool := range q.get("tools").list() {
		tools = append(tools, function(definition(tool.get("function"), "parameters", `{"type":"object","properties":{}}`)))
	}
	if tools != nil {
		choice, parallel = cmp.Or(q.get("tool_choice").String(), `"auto"`), cmp.Or(q.get("parallel_tool_calls").String(), "true")
		if named := q.get("tool_choice").get("function"); named != nil {
			choice = function(object("name", quote(named.text("name"))))
		}
	}
	if q.get("stop").isString() {
		stop = append(stop, q.get("stop").String())
	}
	for _, s := range q.get("stop").list() {
		stop = append(stop, s.String())
	}
	for _, m := range q.get("messages").list() {
		messages = append(messages, message(m))
	}
	kwargs := q.get("chat_template_kwargs").String()
	if kwargs == "{}" {
		kwargs = ""
	}
	return object("chat_template_kwargs", kwargs, "tools", array(tools), "tool_choice", choice, "parallel_tool_calls", parallel,
		"response_format", format(q.get("response_format")), "stop", array(stop), "reasoning_effort", q.get("reasoning_effort").String(), "messages", array(messages))
}

func function(f string) string { return object("type", `"function"`, "function", f) }

// definition writes a function or a JSON schema, which differ in what their schema is called.
func definition(d *value, schema, otherwise string) string {
	strict := map[bool]string{true: "true"}[as[bool](d.get("strict"))]
	return object("name", quote(d.text("name")), "description", quote(d.text("description")), schema, cmp.Or(d.get(schema).String(), otherwise), "strict", strict)
}

func format(f *value) string {
	switch f.text("type") {
	case "json_object":
		return `{"type":"json_object"}`
	case "json_schema":
		return object("type", `"json_schema"`, "json_schema", definition(f.get("json_schema"), "schema", ""))
	}
	return ""
}

func message(m *value) string {
	var calls []string
	for _, c := range m.get("tool_calls").list() {
		f := c.get("function")
		calls = append(calls, object("id", quote(c.text("id")), "type", `"function"`,
			"function", object("name", quote(f.text("name")), "arguments", quote(f.text("arguments")))))
	}
	return object("role", quote(m.text("role")), "content", content(m.get("content")), "name", unlessEmpty(m.text("name")),
		"reasoning_content", unlessEmpty(cmp.Or(m.text("reasoning_content"), m.text("reasoning"))),
		"tool_calls", array(calls), "tool_call_id", unlessEmpty(m.text("tool_call_id")))
}

func content(c *value) string {
	var texts, parts []string
	for _, p := range c.list() {
		image := p.get("image_url")
		if image == nil {
			texts, parts = append(texts, p.text("text")), append(parts, object("type", `"text"`, "text", quote(p.text("text"))))
			continue
		}
		url, detail := cmp.Or(as[string](image), image.text("url")), cmp.Or(image.text("detail"), "auto")
		parts = append(parts, object("type", `"image_url"`, "image_url", object("url", quote(url), "detail", quote(detail))))
	}
	if len(parts) > len(texts) {
		return array(parts)
	}
	return quote(as[string](c) + strings.Join(texts, "\n"))
}
