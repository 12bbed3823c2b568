package openai

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func asking(members string) string { return `{"model":"nano","input":"hi",` + members + `}` }
func input(items string) string    { return `{"model":"nano","input":[` + items + `]}` }

const (
	userItem = `{"role":"user","content":"hi"}`
	pixel    = `"data:image/png;base64,AA=="`
)

// translations pairs requests of the Responses API with the chat completions that mean the same.
var translations = [][2]string{
	{`{"model":"nano","input":"hi"}`, saying(userItem)},
	{asking(`"instructions":"Be brief."`), saying(`{"role":"system","content":"Be brief."},` + userItem)},
	{
		asking(`"max_output_tokens":9,"temperature":0.5,"top_p":0.9,"seed":-1,"stream":true,"ignore_eos":true,"presence_penalty":1,"frequency_penalty":-1`),
		with(`"max_tokens":9,"temperature":0.5,"top_p":0.9,"seed":-1,"stream":true,"ignore_eos":true,"presence_penalty":1,"frequency_penalty":-1`),
	},
	{
		asking(`"store":true,"include":["reasoning.encrypted_content"],"metadata":{"a":"b"},"previous_response_id":null,"background":false,` +
			`"truncation":"disabled","tools":[],"instructions":"","text":{"format":{"type":"text"},"verbosity":"medium"},"reasoning":{"summary":"auto"}`),
		saying(userItem),
	},
	{asking(`"reasoning":{"effort":"low"},"text":{"format":{"type":"json_object"}}`), with(`"reasoning_effort":"low","response_format":{"type":"json_object"}`)},
	{
		asking(`"text":{"format":{"name":"n","schema":{"z":1.0, "a":{"type":"x"}},"strict":true,"type":"json_schema"}}`),
		with(`"response_format":{"type":"json_schema","json_schema":{"name":"n","schema":{"z":1.0,"a":{"type":"x"}},"strict":true}}`),
	},
	{
		asking(`"tools":[ {"parameters":{"type":"object"},"name":"f","description":"d","type":"function"}],` +
			`"tool_choice": {"type":"function","name":"f"},"parallel_tool_calls":false`),
		with(`"tools":[{"type":"function","function":{"name":"f","description":"d","parameters":{"type":"object"}}}],` +
			`"tool_choice":{"type":"function","function":{"name":"f"}},"parallel_tool_calls":false`),
	},
	{
		input(`{"type":"message","role":"user","content":[{"type":"input_text","text":"a"},{"type":"input_image","image_url":` + pixel + `,"detail":"low"}]}`),
		saying(`{"role":"user","content":[{"type":"text","text":"a"},{"type":"image_url","image_url":{"url":` + pixel + `,"detail":"low"}}]}`),
	},
	{ // an answer's items become one message, in whatever order they came
		input(`{"type":"reasoning","id":"rs_1","summary":[{"type":"summary_text","text":"hm"}]},` +
			`{"type":"message","id":"msg_1","status":"completed","role":"assistant","content":[{"type":"output_text","text":"a","annotations":[]}]},` +
			`{"type":"function_call","call_id":"c","name":"f","arguments":"{}"},{"role":"assistant","content":"b"},` +
			`{"type":"reasoning","summary":[{"type":"summary_text","text":"short"}],"content":[{"type":"reasoning_text","text":", long"}]},` +
			`{"type":"function_call","call_id":"d","name":"g","arguments":""},{"type":"function_call_output","call_id":"c","output":"1"},` +
			`{"type":"function_call_output","call_id":"d","output":[{"type":"input_text","text":"2"},{"type":"input_text","text":"3"}]}`),
		saying(`{"role":"assistant","content":"ab","reasoning_content":"hm, long","tool_calls":[{"id":"c","function":{"name":"f","arguments":"{}"}},` +
			`{"id":"d","function":{"name":"g"}}]},{"role":"tool","tool_call_id":"c","content":"1"},{"role":"tool","tool_call_id":"d","content":"2\n3"}`),
	},
	{
		input(`{"role":"assistant","content":""},{"role":"assistant","content":"b"},` + userItem + `,{"type":"reasoning","summary":[]},` + userItem),
		saying(`{"role":"assistant","content":""},{"role":"assistant","content":"b"},` + userItem + "," + userItem),
	},
	{ // a memo counts only straight after a reference to its item
		input(reference("rs_0") + "," + reference("rs_memo.rs_0.aG0") + "," + reference("msg_2") + "," + reference("rs_memo.msg_2.Isq-") + "," + userItem),
		saying(`{"role":"assistant","reasoning_content":"hm","content":"\"ʾ"},` + userItem),
	},
	{
		asking(`"client_metadata":{"x-codex-window-id":"1"},"tools":[{"type":"web_search"},{"tools":[{"type":"function","name":"f","description":"b"},` +
			`{"type":"function","name":"g","defer_loading":true}],"type":"namespace","name":"n","description":"a"},` +
			`{"type":"custom","name":"h","format":{"type":"grammar","syntax":"regex","definition":"x+"}}]`),
		with(`"tools":[{"function":{"name":"n__f","description":"a\n\nb"}},{"function":{"name":"n__g"}},{"function":` +
			`{"name":"h","description":"\n\nThe input must follow this grammar:\nx+","parameters":` + customSchema + `}}]`),
	},
	{
		input(`{"type":"custom_tool_call","call_id":"c","namespace":"n","name":"f","input":"\"\n"},` +
			`{"type":"custom_tool_call_output","call_id":"c","name":"f","output":"1"}`),
		saying(`{"role":"assistant","tool_calls":[{"id":"c","function":{"name":"n__f",` +
			`"arguments":"{\"input\":\"\\\"\\n\"}"}}]},{"role":"tool","tool_call_id":"c","content":"1"}`),
	},
	{input(`{"role":"assistant","content":"hm"},` + reference("rs_memo.msg_0.aG0")), saying(`{"role":"assistant","content":"hm"}`)},
}

func reference(id string) string { return `{"type":"item_reference","id":"` + id + `"}` }

func TestAResponsesRequestBecomesItsChatCompletion(t *testing.T) {
	for _, pair := range translations {
		got, _, err := parseAny([]byte(pair[0]), MaxTokens)
		want, _, chatErr := parseAny([]byte(pair[1]), MaxTokens)
		if err != nil || chatErr != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s\nbecomes %s (%v),\nnot %s (%v), or its settings differ", pair[0], got.Prompt, err, want.Prompt, chatErr)
		}
	}
}

var refusals = []struct{ body, code, param, says string }{
	{asking(`"previous_response_id":"Secret"`), "unsupported_parameter", "previous_response_id", "whole conversation"},
	{asking(`"previous_respones_id":"Secret"`), "unknown_parameter", "previous_respones_id", "Did you mean previous_response_id?"},
	{asking(`"conversation":{"id":"Secret"}`), "unsupported_parameter", "conversation", "stores nothing"},
	{asking(`"background":true`), "unsupported_parameter", "background", "use stream"},
	{asking(`"truncation":"auto"`), "unsupported_parameter", "truncation", ""},
	{asking(`"max_tokens":5`), "unsupported_parameter", "max_tokens", "Use max_output_tokens"},
	{asking(`"instruction":"Secret"`), "unknown_parameter", "instruction", "Did you mean instructions?"},
	{asking(`"include":["message.output_text.logprobs"]`), "unsupported_value", "include[0]", ""},
	{asking(`"max_output_tokens":0`), "invalid_value", "max_output_tokens", ""},
	{asking(`"reasoning":{"effort":"hihg"}`), "invalid_value", "reasoning.effort", "Did you mean high?"},
	{asking(`"tools":[{"vector_store_ids":["Secret"],"type":"file_search"}]`), "unsupported_value", "tools[0].type", "no hosted tools"},
	{asking(`"tools":[{"type":"fucntion","name":"f"}]`), "invalid_value", "tools[0].type", "Did you mean function?"},
	{asking(`"tools":[{"type":"function","function":{"name":"f"}}]`), "unsupported_parameter", "tools[0].function", "beside its type"},
	{
		asking(`"tools":[{"type":"function","name":"n__f"},{"type":"namespace","name":"n","tools":[` +
			`{"type":"function","name":"f"}]}]`), "invalid_value", "tools", "Rename one",
	},
	{asking(`"tool_choice":{"type":"web_search"}`), "unsupported_value", "tool_choice.type", ""},
	{asking(`"tools":[{"name":"f"}]`), "missing_required_parameter", "tools[0].type", ""},
	{asking(`"tool_choice":{"type":"function","name":"Secret"}`), "invalid_value", "tool_choice", ""},
	{asking(`"text":{"format":{"type":"Secret"}}`), "invalid_value", "text.format.type", ""},
	{asking(`"text":{"format":{"type":"text","schema":{}}}`), "unknown_parameter", "text.format.schema", ""},
	{asking(`"text":{"format":{"type":"json_schema","name":"n"}}`), "missing_required_parameter", "text.format.schema", ""},
	{asking(`"repeat_penalty":2`), "unsupported_parameter", "repeat_penalty", "Use repetition_penalty"},
	{asking(`"n":2`), "unsupported_parameter", "n", "one request for each answer"},
	{asking(`"tools":[{"type":"function","name":"f"}` + strings.Repeat(`,{"type":"function","name":"f"}`, maxTools) + `]`), "invalid_value", "tools[1024]", "1024 tools"},
	{`{"model":"nano","messages":[]}`, "unsupported_parameter", "messages", "Use input"},
	{input(``), "missing_required_parameter", "input", ""},
	{input(userItem + `,"Secret"`), "invalid_value", "input[1]", "must be an object"},
	{input(userItem + `,{"action":{},"type":"web_search_call"}`), "unsupported_value", "input[1].type", "no hosted tools"},
	{input(`{"role":"tool","content":"Secret"}`), "invalid_value", "input[0].role", ""},
	{input(`{"role":"user"}`), "missing_required_parameter", "input[0].content", ""},
	{input(`{"role":"user","content":"hi","arguments":"Secret"}`), "unknown_parameter", "input[0].arguments", ""},
	{input(`{"role":"user","content":[{"type":"input_file","file_data":"Secret"}]}`), "unsupported_value", "input[0].content[0].type", "no files"},
	{input(`{"role":"user","content":[{"type":"input_image","file_id":"Secret"}]}`), "unsupported_parameter", "input[0].content[0].file_id", ""},
	{input(`{"role":"user","content":[{"type":"input_image","image_url":"https://Secret"}]}`), "unsupported_value", "input[0].content[0].image_url", ""},
	{input(`{"role":"user","content":[{"type":"input_text","image_url":` + pixel + `}]}`), "missing_required_parameter", "input[0].content[0].text", ""},
	{input(`{"role":"assistant","content":[{"type":"input_image","image_url":` + pixel + `}]}`), "invalid_value", "input[0].content", ""},
	{input(`{"type":"reasoning","summary":[],"encrypted_content":"Secret"}`), "unsupported_value", "input[0].encrypted_content", ""},
	{input(`{"type":"function_call","name":"f"}`), "missing_required_parameter", "input[0].call_id", ""},
	{input(`{"type":"function_call_output","call_id":"c"}`), "missing_required_parameter", "input[0].output", ""},
	{input(userItem + "," + reference("Secret")), "unsupported_value", "input", "store: false"},
	{input(reference("msg_0") + "," + userItem + "," + reference("rs_memo.msg_0.aG0")), "unsupported_value", "input", "store: false"},
	{input(reference("msg_0") + "," + reference("rs_memo.msg_2.aG0")), "unsupported_value", "input", "store: false"},
	{input(reference("msg_0") + "," + reference("rs_memo.msg_0._w")), "invalid_value", "input[1].id", ""},
}

func TestARefusedResponsesRequestIsToldWhatToDo(t *testing.T) {
	for _, c := range refusals {
		_, err := Parse(Responses{}, []byte(c.body), MaxTokens)
		e := refusal(err)
		if e.Status != 400 || e.Code != c.code || e.Param != c.param || !strings.Contains(e.Message, c.says) || bytes.Contains(e.AppendJSON(nil), []byte("Secret")) {
			t.Errorf("%s: got %+v, want %s for %q, with %q", c.body, *e, c.code, c.param, c.says)
		}
	}
}

func TestAResultThatAnswersNoCallGetsOne(t *testing.T) {
	const result = `{"type":"function_call_output","name":"goal","namespace":"agent","output":"x"}`
	pair := func(id string) string {
		return `{"role":"assistant","tool_calls":[{"id":"` + id + `","type":"function","function":{"name":"agent__goal","arguments":"{}"}}]},` +
			`{"role":"tool","tool_call_id":"` + id + `","content":"x"}`
	}
	wantSame(t, Responses{}, input(result+","+result), saying(pair("unasked_1")+","+pair("unasked_2")))
	_, err := Parse(Responses{}, []byte(input(`{"type":"function_call_output","output":"x"}`)), MaxTokens)
	if e, ok := err.(*Error); !ok || e.Param != "input[0].call_id" {
		t.Errorf("with no name either: %v", err)
	}
}

// Escaped, these memos are over four times the size of the body. They must be refused before they are built.
func TestMemosCannotInflateARequest(t *testing.T) {
	memo := reference("msg_0") + "," + reference("rs_memo.msg_0."+strings.Repeat("A", MaxBody/8))
	_, err := Parse(Responses{}, []byte(input(memo+strings.Repeat(","+memo, 6))), MaxTokens)
	if err != ErrPromptSize {
		t.Errorf("got %v", err)
	}
}

// FuzzResponsesRequest holds that this dialect can make no prompt that a chat completion could not.
func FuzzResponsesRequest(f *testing.F) {
	for _, pair := range translations {
		f.Add([]byte(pair[0]))
	}
	for _, c := range refusals {
		f.Add([]byte(c.body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		original := bytes.Clone(body)
		q, err := Parse(Responses{}, body, MaxTokens)
		if !bytes.Equal(body, original) {
			t.Fatal("the body was changed")
		}
		if err != nil {
			if e := refusal(err); e.Status != 400 || !json.Valid(e.AppendJSON(nil)) {
				t.Fatalf("the error is %+v", e)
			}
			return
		}
		if !json.Valid(body) || DialectOf(body) != (Responses{}) {
			t.Fatal("a client would not read the request as the tap did")
		}
		clear(body) // the request must not share its memory
		again, err := Parse(Chat{}, fmt.Appendf(nil, `{"model":"nano",%s`, q.Prompt[1:]), MaxTokens)
		if err != nil || !bytes.Equal(again.Prompt, q.Prompt) {
			t.Fatalf("%s is not canonical: %v", q.Prompt, err)
		}
	})
}
