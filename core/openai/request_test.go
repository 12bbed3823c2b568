package openai

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// with returns a good request with further members.
func with(members string) string {
	return `{"model":"nano","messages":[{"role":"user","content":"hi"}],` + members + `}`
}

func saying(message string) string { return `{"model":"nano","messages":[` + message + `]}` }

// tool returns a tool whose function has the name f, and further members.
func tool(members string) string { return `{"type":"function","function":{"name":"f"` + members + `}}` }

func image(url string) string {
	return saying(`{"role":"user","content":[{"type":"image_url","image_url":{"url":"` + url + `"}}]}`)
}

// nested returns a schema with the given depth.
func nested(depth int) string {
	return strings.Repeat(`{"a":`, depth) + "1" + strings.Repeat("}", depth)
}

const hi = `"messages":[{"role":"user","content":"hi"}]}`

var accepted = []string{
	with(`"n":1,"top_p":1.0,"presence_penalty":0,"frequency_penalty":-0.0,"logprobs":false,"stop":[],"logit_bias":{ }`),
	with(`"metadata":{"a":["b"]},"store":true,"response_format":{ "type": "text" }`),
	with(`"temperature":null,"stop":null,"anything":null,"max_tokens":null`),
	with(`"max_tokens":1048576,"max_completion_tokens":2000000,"temperature":1e0,"stream":false`),
	with(`"tools":[],"tool_choice":"none","parallel_tool_calls":false,"presence_penalty":-1e-60`),
	with(`"top_k":-1,"min_p":0,"repetition_penalty":1.00000001,"chat_template_kwargs":{ },"min_tokens":0,"skip_special_tokens":true`),
	saying(`{"content":[{"text":"\u0068i","type":"text"}],"r\u006fle":"user","name":"","tool_calls":[],"refusal":null}`) + "\r\n",
}

func TestEquivalentRequestsHaveOneForm(t *testing.T) {
	want := link.Request{Model: "nano", MaxTokens: MaxTokens, Temperature: 1, TopP: 1, Prompt: link.UserPrompt("hi")}
	for _, body := range accepted {
		got, _, err := parseAny([]byte(body), MaxTokens)
		if err != nil || !reflect.DeepEqual(got, want) || math.Float32bits(got.FrequencyPenalty)|math.Float32bits(got.PresencePenalty) != 0 {
			t.Errorf("%s: got %+v, %v", body, got, err)
		}
	}
}

func TestEverySettingReachesTheRequest(t *testing.T) {
	got, usage, err := parseAny([]byte(`{"model":"org\/small","temperature":-0,"seed":-2,"stream":true,"ignore_eos":true,"top_p":0.5,
		"frequency_penalty":-2,"presence_penalty":0.25,"top_k":40,"min_p":0.5,"repetition_penalty":1.5,"stream_options":{"include_usage":true},"max_completion_tokens":7,`+hi), MaxTokens)
	want := link.Request{
		Model: "org/small", MaxTokens: 7, TopP: 0.5, FrequencyPenalty: -2, PresencePenalty: 0.25, TopK: 40, MinP: 0.5, RepetitionPenalty: 1.5,
		Seed: new(uint64(math.MaxUint64 - 1)), Stream: true, IgnoreEOS: true, Prompt: link.UserPrompt("hi"),
	}
	if err != nil || !usage || !reflect.DeepEqual(got, want) || math.Signbit(float64(got.Temperature)) {
		t.Errorf("got %+v, %v, %v", got, usage, err)
	}
}

var prompts = []struct{ name, body, want string }{
	{"strings", saying(`{"role":"developer","content":"\ud83d\ude00\u000A\u0009\/\u001F\u007f\u2028\u0022\\u"}`),
		`{"messages":[{"role":"developer","content":"😀\n\t/\u001f` + "\x7f\u2028" + `\"\\u"}]}`},
	{"parts and names", saying(`{"name":"Ann","content":[{"type":"text","text":"a"},{"type":"text","text":"é"}],"role":"user"},{"role":"system","content":[]}`),
		`{"messages":[{"role":"user","content":"a\né","name":"Ann"},{"role":"system","content":""}]}`},
	{"images", saying(`{"role":"user","content":[{"image_url":{"detail":"low","url":"data:image\/png;base64,AA=="},"type":"image_url"},
		{"type":"text","text":"?"},{"type":"image_url","image_url":"data:image/gif;base64,R0l+"}]}`),
		`{"messages":[{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:image/png;base64,AA==","detail":"low"}},` +
			`{"type":"text","text":"?"},{"type":"image_url","image_url":{"url":"data:image/gif;base64,R0l+","detail":"auto"}}]}]}`},
	{"a tool's defaults", with(`"tools":[{"function":{"name":"f","strict":false}}]`),
		`{"tools":[` + tool(`,"description":"","parameters":{"type":"object","properties":{}}`) + `],"tool_choice":"auto","parallel_tool_calls":true,` + hi},
	{"everything, in reverse", with(`"reasoning_effort":"low","stop":"\u000a","response_format":{"type":"json_object"},"parallel_tool_calls":false,
		"tool_choice":{"function":{"name":"\u0066"},"type":"function"},
		"tools":[{"function":{"strict":true,"parameters":{ "z":[ 1.0, -0, 1E3, null, {}, [] ], "2":"\u007b", "\u0031":true },"description":"d","name":"f"},"type":"function"}]`),
		`{"tools":[` + tool(`,"description":"d","parameters":{"z":[1.0,-0,1E3,null,{},[]],"2":"{","1":true},"strict":true`) +
			`],"tool_choice":{"type":"function","function":{"name":"f"}},"parallel_tool_calls":false,` +
			`"response_format":{"type":"json_object"},"stop":["\n"],"reasoning_effort":"low",` + hi},
	{"a schema", with(`"stop":["a","b"],"response_format":{"json_schema":{"schema":` + nested(maxSchemaDepth) + `,"name":"n"},"type":"json_schema"}`),
		`{"response_format":{"type":"json_schema","json_schema":{"name":"n","description":"","schema":` + nested(maxSchemaDepth) + `}},"stop":["a","b"],` + hi},
	{"an answer that a library sends back", saying(`{"tool_calls":[{"index":0,"function":{"arguments":"{ \"a\"","parsed_arguments":{},"name":"f"},"id":"c"}],
		"role":"assistant","content":null,"refusal":null,"parsed":{"a":1},"annotations":[],"audio":null,"function_call":null,"reasoning":"hm"},
		{"tool_call_id":"c","name":"f","role":"tool","content":[{"type":"text","text":"1","annotations":[]}]},
		{"role":"assistant","reasoning_content":"a","reasoning":"b"}`),
		`{"messages":[{"role":"assistant","content":"","reasoning_content":"hm","tool_calls":[{"id":"c","type":"function","function":{"name":"f","arguments":"{ \"a\""}}]},` +
			`{"role":"tool","content":"1","name":"f","tool_call_id":"c"},{"role":"assistant","content":"","reasoning_content":"a"}]}`},
}

func TestThePromptIsAsSpecified(t *testing.T) {
	for _, c := range prompts {
		if got, _, err := parseAny([]byte(c.body), MaxTokens); err != nil || string(got.Prompt) != c.want {
			t.Errorf("%s: %v\n got %s\nwant %s", c.name, err, got.Prompt, c.want)
		}
	}
}

var rejected = []struct{ body, code, param, says string }{
	{``, "invalid_json", "", ""},
	{`{"model":"nano",`, "invalid_json", "", ""},
	{`["Secret"]`, "invalid_value", "", "The request must be an object."},
	{with(`"n":1`) + `{}`, "invalid_json", "", ""},
	{with(`"model":"small"`), "invalid_json", "", ""},
	{with(`"m\u006fdel":null`), "invalid_json", "", ""},
	{with(`"metadata":{"Secret":1,"Secret":2}`), "invalid_json", "", ""},
	{with(`"tools":[` + tool(`,"parameters":{"Secret":1,"Secret":2}`) + `]`), "invalid_json", "", ""},
	{with(`"metadata":` + strings.Repeat("[", 20000) + strings.Repeat("]", 20000)), "invalid_json", "", ""},
	{saying(`{"role":"user","content":"Secret` + "\xff" + `"}`), "invalid_json", "", ""},
	{saying(`{"role":"user","content":"Secret\ud800"}`), "invalid_json", "", "the field messages[0].content"},

	// Typos.
	{with(`"Model":"small"`), "unknown_parameter", "", "Did you mean model?"},
	{with(`"maxTokens":1`), "unknown_parameter", "", "Did you mean max_tokens?"},
	{with(`"temprature":1`), "unknown_parameter", "temprature", "The field temprature is unknown. Did you mean temperature?"},
	{with(`"sede":1`), "unknown_parameter", "sede", "Did you mean seed?"},
	{with(`"a Secret sentence":1`), "unknown_parameter", "", "A field is unknown. Remove it."},
	{with(`"mirostat":1`), "unknown_parameter", "mirostat", "Remove it."},
	{with(`"tools":[` + tool(`,"paramters":{}`) + `]`), "unknown_parameter", "tools[0].function.paramters", "Did you mean parameters?"},
	{saying(`{"role":"user","content":"hi","Secret":1}`), "unknown_parameter", "messages[0]", "A field of messages[0] is unknown."},
	{saying(`{"role":"user","content":[{"type":"txet"}]}`), "invalid_value", "messages[0].content[0].type", "Did you mean text?"},
	{saying(`{"role":"asistant"}`), "invalid_value", "messages[0].role", "Did you mean assistant?"},

	// Limits.
	{with(`"repeat_penalty":2`), "unsupported_parameter", "repeat_penalty", "except with the value 1. Use repetition_penalty."},
	{with(`"stop_token_ids":[4]`), "unsupported_parameter", "stop_token_ids", "is not supported, except with the value []. Use stop"},
	{with(`"top_k":-2`), "invalid_value", "top_k", ""},
	{with(`"repetition_penalty":0`), "invalid_value", "repetition_penalty", "from 0.1 to 10"},
	{with(`"chat_template_kwargs":true`), "invalid_value", "chat_template_kwargs", "must be an object"},
	{with(`"functions":[{"name":"Secret"}]`), "unsupported_parameter", "functions", "Use tools."},
	{with(`"tools":[{"type":"web_search"}]`), "unsupported_value", "tools[0].type", "must be function"},
	{saying(`{"role":"user","content":[{"type":"input_audio"}]}`), "unsupported_value", "messages[0].content[0].type", "no files or audio"},
	{saying(`{"role":"user","content":[{"file":{},"type":"file"}]}`), "unsupported_value", "messages[0].content[0].type", "no files or audio"},
	{with(`"max_output_tokens":5`), "unsupported_parameter", "max_output_tokens", "Use max_tokens."},
	{with(`"input":"Secret"`), "unsupported_parameter", "input", "/v1/responses"},
	{with(`"tools":[` + tool("") + strings.Repeat(","+tool(""), maxTools) + `]`), "invalid_value", "tools[1024]", "1024 tools"},
	{image("https://example.com/Secret.png"), "unsupported_value", "messages[0].content[0].image_url.url", "data:image/png;base64"},
	{image("file:///Secret?data:image/png;base64,AA=="), "unsupported_value", "messages[0].content[0].image_url.url", ""},
	{image("data:image/svg+xml;base64,AA=="), "unsupported_value", "messages[0].content[0].image_url.url", ""},
	{image("data:image/png;base64,AA,http://Secret"), "unsupported_value", "messages[0].content[0].image_url.url", ""},
	{image("data:image/png;base64,"), "unsupported_value", "messages[0].content[0].image_url.url", ""},
	{with(`"tools":[` + tool(`,"parameters":`+nested(maxSchemaDepth+1)) + `]`), "invalid_value", "tools[0].function.parameters", "at most 64"},
	{with(`"tools":[{"function":{"name":"` + strings.Repeat("n", link.MaxToolName+1) + `"}}]`), "invalid_value", "tools[0].function.name", "128 bytes"},
	{with(`"stop":["a"` + strings.Repeat(`,"a"`, maxStops) + `]`), "invalid_value", "stop[16]", "16 stop strings"},
	{with(`"stop":""`), "invalid_value", "stop", ""},

	// Mistakes.
	{with(`"max_tokens":0`), "invalid_value", "max_tokens", ""},
	{with(`"max_tokens":9223372036854775808`), "invalid_value", "max_tokens", ""},
	{with(`"max_tokens":1.5`), "invalid_value", "max_tokens", ""},
	{with(`"max_tokens":"5"`), "invalid_value", "max_tokens", ""},
	{with(`"max_tokens":5,"max_completion_tokens":6`), "invalid_value", "max_completion_tokens", ""},
	{with(`"temperature":2.01`), "invalid_value", "temperature", ""},
	{with(`"temperature":1e999`), "invalid_value", "temperature", ""},
	{with(`"top_p":1.1`), "invalid_value", "top_p", ""},
	{with(`"presence_penalty":-2.5`), "invalid_value", "presence_penalty", ""},
	{with(`"seed":9223372036854775808`), "invalid_value", "seed", ""},
	{with(`"stream":"true"`), "invalid_value", "stream", ""},
	{with(`"reasoning_effort":"Secret"`), "invalid_value", "reasoning_effort", ""},
	{with(`"tool_choice":"required"`), "invalid_value", "tool_choice", ""},
	{with(`"tools":[` + tool("") + `],"tool_choice":{"function":{"name":"Secret"}}`), "invalid_value", "tool_choice", ""},
	{with(`"tools":[` + tool(`,"parameters":"Secret"`) + `]`), "invalid_value", "tools[0].function.parameters", "must be an object"},
	{with(`"tools":[{"type":"function"}]`), "missing_required_parameter", "tools[0].function", ""},
	{with(`"response_format":{"type":"json_schema"}`), "missing_required_parameter", "response_format.json_schema", ""},
	{with(`"response_format":{"type":"json_schema","json_schema":{"name":"n"}}`), "missing_required_parameter", "response_format.json_schema.schema", ""},
	{with(`"response_format":{"type":"text","json_schema":{"name":"n","schema":{}}}`), "invalid_value", "response_format.json_schema", ""},
	{saying(`{"role":"Secret","content":"hi"}`), "invalid_value", "messages[0].role", ""},
	{saying(`{"role":"user","content":7}`), "invalid_value", "messages[0].content", ""},
	{saying(`{"role":"user","content":[{"type":"image_url"}]}`), "missing_required_parameter", "messages[0].content[0].image_url", ""},
	{saying(`{"role":"user","content":"hi"},"Secret"`), "invalid_value", "messages[1]", ""},
	{saying(`{"role":"user"}`), "missing_required_parameter", "messages[0].content", ""},
	{saying(`{"role":"tool","content":"hi"}`), "missing_required_parameter", "messages[0].tool_call_id", ""},
	{saying(`{"role":"user","content":"hi","tool_call_id":"c"}`), "invalid_value", "messages[0].tool_call_id", ""},
	{saying(`{"role":"user","content":"hi","reasoning_content":"hm"}`), "invalid_value", "messages[0].reasoning_content", ""},
	{saying(`{"role":"user","content":"hi","tool_calls":[{"id":"c","function":{"name":"f"}}]}`), "invalid_value", "messages[0].tool_calls", ""},
	{saying(`{"role":"assistant","tool_calls":[{"function":{"name":"f"}}]}`), "missing_required_parameter", "messages[0].tool_calls[0].id", ""},
	{strings.Replace(image("data:image/png;base64,AA=="), "user", "system", 1), "invalid_value", "messages[0].content", ""},
	{saying(`{"content":"hi"}`), "missing_required_parameter", "messages[0].role", ""},
	{saying(``), "missing_required_parameter", "messages", ""},
	{`{` + hi, "missing_required_parameter", "model", ""},
}

func TestBadRequestsAreNamedButNotQuoted(t *testing.T) {
	for _, c := range rejected {
		_, _, err := parseAny([]byte(c.body), MaxTokens)
		e := refusal(err)
		if e.Status != 400 || e.Code != c.code || e.Param != c.param || !strings.Contains(e.Message, c.says) || bytes.Contains(e.AppendJSON(nil), []byte("Secret")) {
			t.Errorf("%.150s: got %+v, want %s for %q, with %q", c.body, *e, c.code, c.param, c.says)
		}
	}
}

func TestAModelIsAskedOnlyForWhatItsProfileAccepts(t *testing.T) {
	for body, needs := range map[string]wire.Feature{
		accepted[0]:                        "",
		accepted[4]:                        "",
		with(`"tools":[` + tool("") + `]`): wire.Tools,
		saying(`{"role":"tool","content":"","tool_call_id":"c"}`):                               wire.Tools,
		saying(`{"role":"assistant","tool_calls":[{"id":"c","function":{"name":"f"}}]}`):        wire.Tools,
		with(`"response_format":{"type":"json_object"}`):                                        wire.ResponseFormat,
		with(`"response_format":{"type":"json_schema","json_schema":{"name":"n","schema":{}}}`): wire.ResponseFormat,
		image("data:image/png;base64,AA=="):                                                     wire.Images,
		with(`"reasoning_effort":"none"`):                                                       wire.ReasoningEffort,
		with(`"stop":"a"`):                                                                      wire.StopStrings,
		with(`"top_p":0.9`):                                                                     wire.TopP,
		with(`"frequency_penalty":1`):                                                           wire.Penalties,
		with(`"presence_penalty":1`):                                                            wire.Penalties,
		with(`"ignore_eos":true`):                                                               wire.IgnoreEOS,
		with(`"top_k":1`):                                                                       wire.TopK,
		with(`"min_p":0.1`):                                                                     wire.MinP,
		with(`"repetition_penalty":1.1`):                                                        wire.RepetitionPenalty,
		with(`"chat_template_kwargs":{"enable_thinking":false}`):                                wire.EnableThinking,
		with(`"chat_template_kwargs":{"enable_thinking":null}`):                                 wire.EnableThinking,
	} {
		q, err := Parse(Chat{}, []byte(body), MaxTokens)
		if err != nil {
			t.Fatal(err)
		}
		for _, lacks := range wire.Features {
			others := slices.DeleteFunc(slices.Clone(wire.Features), func(f wire.Feature) bool { return f == lacks })
			if e := q.CheckFeatures(&wire.Model{Profile: wire.Profile{Accepts: others}}); (e != nil) != (lacks == needs) {
				t.Errorf("%s, for a model without %s: %v", body, lacks, e)
			}
		}
	}
}

func TestTopPIsRefusedWhereAnHonestAnswerMightNotReplay(t *testing.T) {
	for _, c := range []struct {
		engine, build, fields string
		refused               bool
	}{
		{"vllm/3", "0.33.0", `"top_p":0.9`, true},
		{"vllm", "0.33.0", `"top_p":0.9,"top_k":50000`, true},
		{"vllm/2", "0.36.0", `"top_p":0.9,"top_k":40`, true},
		{"vllm/3", "0.33.0", `"top_p":0.9,"top_k":40`, false},
		{"vllm/3", "0.33.0", `"top_p":0.9,"temperature":0`, false},
		{"vllm/3", "0.33.0", `"top_p":1`, false},
		{"vllm/3", "0.32.0+cpu", `"top_p":0.9`, false},
		{"vllm/4", "0.33.0", `"top_p":0.9`, false},
	} {
		q, err := Parse(Chat{}, []byte(with(c.fields)), MaxTokens)
		if err != nil {
			t.Fatal(err)
		}
		e := q.CheckFeatures(&wire.Model{Profile: wire.Profile{Engine: c.engine, Build: c.build, Accepts: wire.Features}})
		if (e != nil) != c.refused || e != nil && e.Param != "top_p" {
			t.Errorf("%+v: %v", c, e)
		}
	}
}

func TestAChatTemplateGetsOnlyTheVariablesThatTheProfileNames(t *testing.T) {
	m := &wire.Model{Profile: wire.Profile{Accepts: []wire.Feature{wire.EnableThinking, wire.TemplateKwarg + "budget"}}}
	for kwargs, allowed := range map[string]bool{
		`{"budget":512,"enable_thinking":true}`: true,
		`{"enable_thinking":true,"secret":1}`:   false,
		`{"":1}`:                                false,
	} {
		q, err := Parse(Chat{}, []byte(with(`"chat_template_kwargs":`+kwargs)), MaxTokens)
		if err != nil {
			t.Fatal(err)
		}
		if e := q.CheckFeatures(m); (e == nil) != allowed || e != nil && strings.Contains(e.Message, "secret") {
			t.Errorf("%s: %v", kwargs, e)
		}
	}
}

// FuzzParseRequest holds that whatever is accepted reads the same to another parser, and that a canonical
// prompt is its own canonical form.
func FuzzParseRequest(f *testing.F) {
	for _, body := range accepted {
		f.Add([]byte(body))
	}
	for _, c := range prompts {
		f.Add([]byte(c.body))
	}
	for _, c := range rejected {
		f.Add([]byte(c.body[:min(len(c.body), 200)]))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		if DialectOf(body) != (Chat{}) {
			return // FuzzResponsesRequest has those
		}
		original := bytes.Clone(body)
		got, _, err := parseAny(body, MaxTokens)
		if !bytes.Equal(body, original) {
			t.Fatal("the body was changed")
		}
		if err != nil {
			if e := refusal(err); e.Status != 400 || !json.Valid(e.AppendJSON(nil)) {
				t.Fatalf("the error is %+v", e)
			}
			return
		}
		clear(body) // the request must not share its memory
		twin := decode(t, original)
		if twin["reasoning"] != nil || twin["thinking"] != nil || twin["enable_thinking"] != nil {
			twin["reasoning_effort"] = decode(t, got.Prompt)["reasoning_effort"] // agents_test.go checks these
		}
		if want := naivePrompt(twin); !reflect.DeepEqual(decode(t, got.Prompt), want) {
			t.Fatalf("the prompt is %s, want %v", got.Prompt, want)
		}
		if got.Model != twin["model"] || got.Stream != (twin["stream"] == true) ||
			got.MaxTokens < 1 || got.MaxTokens > MaxTokens || !(got.Temperature >= 0 && got.Temperature <= 2) {
			t.Fatalf("read as %+v", got)
		}
		again, _, err := parseAny(fmt.Appendf(nil, `{"model":"nano",%s`, got.Prompt[1:]), MaxTokens)
		if err != nil || !bytes.Equal(again.Prompt, got.Prompt) {
			t.Fatalf("%s becomes %s, %v", got.Prompt, again.Prompt, err)
		}
	})
}

type object = map[string]any

func decode(t *testing.T, text []byte) (o object) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if decoder.Decode(&o) != nil || !json.Valid(text) || !utf8.Valid(text) {
		t.Fatalf("this is not JSON: %q", text)
	}
	return o
}

// naivePrompt applies the rules of docs/spec/formats.md to a request that a tap accepts. It knows nothing of order.
func naivePrompt(q object) object {
	or := func(v, otherwise any) any {
		if v == nil || v == "" {
			return otherwise
		}
		return v
	}
	each := func(list any, convert func(object) object) (all []any) {
		for _, element := range or(list, []any{}).([]any) {
			all = append(all, convert(element.(object)))
		}
		return all
	}
	optional := func(o object, name string, v any) {
		if list, isList := v.([]any); v != nil && v != "" && v != false && (!isList || len(list) > 0) {
			o[name] = v
		}
	}
	define := func(d object, schema string) object {
		o := object{"name": d["name"], "description": or(d["description"], ""), schema: or(d[schema], object{"type": "object", "properties": object{}})}
		optional(o, "strict", d["strict"])
		return o
	}
	content := func(v any) any {
		if _, isList := v.([]any); !isList {
			return or(v, "")
		}
		var texts []string
		parts := each(v, func(p object) object {
			if p["type"] == "text" {
				texts = append(texts, p["text"].(string))
				return object{"type": "text", "text": p["text"]}
			}
			image, ok := p["image_url"].(object)
			if !ok {
				image = object{"url": p["image_url"]}
			}
			if image["detail"] == "original" {
				image["detail"] = "high"
			}
			return object{"type": "image_url", "image_url": object{"url": image["url"], "detail": or(image["detail"], "auto")}}
		})
		if len(texts) == len(parts) {
			return strings.Join(texts, "\n")
		}
		return parts
	}

	p := object{"messages": each(q["messages"], func(m object) object {
		o := object{"role": m["role"], "content": content(m["content"])}
		optional(o, "name", m["name"])
		optional(o, "reasoning_content", or(m["reasoning_content"], m["reasoning"]))
		optional(o, "tool_call_id", m["tool_call_id"])
		optional(o, "tool_calls", each(m["tool_calls"], func(c object) object {
			f := c["function"].(object)
			return object{"id": c["id"], "type": "function", "function": object{"name": f["name"], "arguments": or(f["arguments"], "")}}
		}))
		return o
	})}
	optional(p, "tools", each(q["tools"], func(t object) object {
		return object{"type": "function", "function": define(t["function"].(object), "parameters")}
	}))
	if p["tools"] != nil {
		p["tool_choice"], p["parallel_tool_calls"] = or(q["tool_choice"], "auto"), or(q["parallel_tool_calls"], true)
		if forced, ok := q["tool_choice"].(object); ok {
			p["tool_choice"] = object{"type": "function", "function": object{"name": forced["function"].(object)["name"]}}
		}
	}
	switch format, _ := q["response_format"].(object); format["type"] {
	case "json_object":
		p["response_format"] = object{"type": "json_object"}
	case "json_schema":
		p["response_format"] = object{"type": "json_schema", "json_schema": define(format["json_schema"].(object), "schema")}
	}
	optional(p, "stop", q["stop"])
	if one, ok := q["stop"].(string); ok {
		p["stop"] = []any{one}
	}
	optional(p, "reasoning_effort", q["reasoning_effort"])
	if q["reasoning_effort"] == "max" {
		p["reasoning_effort"] = "xhigh"
	}
	return p
}

// FuzzAppendString holds that this package writes each string as package link's library does, and reads it back.
func FuzzAppendString(f *testing.F) {
	f.Add("plain text, longer than a word")
	f.Add("é \"quoted\"\n\\ \x00\x1f\x7f\b\f\r\t\u2028 😀 and then some more")
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) {
			return
		}
		written := AppendString(nil, text)
		inside := Quoted(written[1 : len(written)-1])
		if !bytes.HasSuffix(link.UserPrompt(text), append(written, "}]}"...)) || string(inside.appendUnescaped(nil)) != text {
			t.Fatalf("written as %s", written)
		}
	})
}

func BenchmarkParseRequest(b *testing.B) {
	body := []byte(saying(`{"role":"user","content":"` + strings.Repeat(strings.Repeat("some words, ", 25)+`\n`, 15) + `"}`))
	b.SetBytes(int64(len(body)))
	b.ReportAllocs()
	for b.Loop() {
		if _, _, err := parseAny(body, MaxTokens); err != nil {
			b.Fatal(err)
		}
	}
}

// parseAny parses a body in either dialect.
func parseAny(body []byte, policyTokens int) (_ link.Request, includeUsage bool, _ error) {
	q, err := Parse(DialectOf(body), body, policyTokens)
	if err != nil {
		return link.Request{}, false, err
	}
	return q.Request, q.IncludeUsage, nil
}

// refusal returns the error that a client is shown for err.
func refusal(err error) *Error {
	e, _ := errors.AsType[*Error](err)
	return cmp.Or(e, ErrUnavailable)
}

func TestARequestThatOnlyEarlierTapsTookIsRefused(t *testing.T) {
	for _, body := range []string{
		`{"model":"nano","input":"Hi","metadata":` + strings.Repeat("[", 300) + strings.Repeat("]", 300) + `}`,
		`{"model":"nano","input":[{"type":"item_reference","id":"msg_1"},{"type":"item_reference","id":"rs_memo.rs_2.YQ"},{"type":"item_reference","id":"rs_memo.msg_1.YQ"}]}`,
	} {
		if _, err := Parse(Responses{}, []byte(body), 100); refusal(err).Status != 400 {
			t.Errorf("%.80s is not refused: %v", body, err)
		}
	}
}
