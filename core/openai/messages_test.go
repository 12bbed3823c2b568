package openai

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/lineartest"
)

func blocks(role, content string) string {
	return `{"content":[` + content + `],"role":"` + role + `"}`
}

const (
	imageBlock  = `{"type":"image","source":{"data":"AA==","media_type":"image/png","type":"base64"}}`
	imagePart   = `{"type":"image_url","image_url":` + pixel + `}`
	useBlock    = `{"type":"tool_use","id":"c","name":"f","input":{ "z":1.0, "a":"\""},"caller":{"type":"direct"}}`
	resultBlock = `{"type":"tool_result","tool_use_id":"c","content":"1"}`
)

// messagesTranslations pairs requests of the Messages API with the chat completions that mean the same.
var messagesTranslations = [][2]string{
	{with(`"max_tokens":9,"top_k":3,"stop_sequences":["a"]`), with(`"max_tokens":9,"top_k":3,"stop":"a"`)},
	{with(`"system":"Be brief."`), saying(`{"role":"system","content":"Be brief."},` + userItem)},
	{
		with(`"system":[{"type":"text","text":"x-anthropic-billing-header: cch=1;"},{"type":"text","text":"a"},` +
			`{"type":"text","text":"b","cache_control":{"type":"ephemeral"}}],"metadata":{"a":"u"},` +
			`"context_management":{"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]}`),
		saying(`{"role":"system","content":"a\nb"},` + userItem),
	},
	{with(`"thinking":{"type":"enabled","budget_tokens":1024}`), with(`"reasoning_effort":"low"`)},
	{
		with(`"output_config":{"effort":"max","format":{"type":"json_schema","schema":{}}},"thinking":{"type":"adaptive"}`),
		with(`"reasoning_effort":"xhigh",` +
			`"response_format":{"type":"json_schema","json_schema":{"name":"output","schema":{},"strict":true}}`),
	},
	{
		with(`"tools":[{"name":"f","input_schema":{"a":1}},{"type":"tool_search_tool_regex_20251119","name":"s"}],` +
			`"tool_choice":{"type":"any","disable_parallel_tool_use":true}`),
		with(`"tools":[` + tool(`,"parameters":{"a":1}`) + `],"tool_choice":"required","parallel_tool_calls":false`),
	},
	{
		with(`"tools":[{"type":"custom","name":"f","input_schema":{}}],"tool_choice":{"type":"tool","name":"f"}`),
		with(`"tools":[` + tool(`,"parameters":{}`) + `],"tool_choice":` + tool("")),
	},
	{
		saying(blocks("assistant", `{"type":"thinking","thinking":"hm","signature":"x"},`+
			`{"type":"redacted_thinking","data":"x"},{"type":"text","text":"a","citations":null},`+useBlock) + "," +
			blocks("user", resultBlock+`,{"type":"tool_result","tool_use_id":"d","content":"no","is_error":true},`+
				`{"type":"tool_result","tool_use_id":"e","content":[`+imageBlock+`]},`+imageBlock)),
		saying(`{"role":"assistant","content":"a","reasoning_content":"hm",` +
			`"tool_calls":[{"id":"c","function":{"name":"f","arguments":"{\"z\":1.0,\"a\":\"\\\"\"}"}}]},` +
			`{"role":"tool","tool_call_id":"c","content":"1"},{"role":"tool","tool_call_id":"d","content":"Error:\nno"},` +
			`{"role":"tool","tool_call_id":"e","content":[` + imagePart + `]},` + blocks("user", imagePart)),
	},
	{saying(blocks("user", resultBlock)), saying(`{"role":"tool","tool_call_id":"c","content":"1"}`)},
}

func TestAMessagesRequestBecomesItsChatCompletion(t *testing.T) {
	for _, pair := range messagesTranslations {
		wantSame(t, Messages{}, pair[0], pair[1])
	}
}

var messagesRefusals = []struct{ body, param, says string }{
	{saying(``), "messages", "required"},
	{with(`"stop":["Secret"]`), "stop", "Use stop_sequences"},
	{with(`"sytem":"Secret"`), "sytem", "Did you mean system?"},
	{with(`"n":2`), "n", ""},
	{with(`"logprobs":true`), "logprobs", ""},
	{with(`"system":[` + imageBlock + `]`), "system[0].type", "text"},
	{with(`"tools":[{"type":"bash_20250124","name":"Secret"}]`), "tools[0].type", "no hosted tools"},
	{with(`"tools":[{"name":"Secret"}]`), "tools[0].input_schema", "required"},
	{with(`"tool_choice":{"type":"tool"}`), "tool_choice.name", "required"},
	{with(`"tool_choice":{"type":"any"}`), "tool_choice", "does not define"},
	{saying(`{"role":"tool","content":"Secret"}`), "messages[0].role", ""},
	{saying(blocks("user", useBlock)), "messages[0].content", "role assistant"},
	{saying(blocks("assistant", resultBlock)), "messages[0].content", "role user"},
	{saying(blocks("user", `{"type":"document"}`)), "messages[0].content[0].type", "no files"},
	{saying(blocks("user", `{"type":"text"}`)), "messages[0].content[0].text", "required"},
	{
		saying(blocks("user", `{"type":"tool_result","content":[`+resultBlock+`]}`)),
		"messages[0].content[0].content[0].type", "text, image",
	},
	{
		saying(blocks("user", `{"type":"image","source":{"type":"url","url":"Secret"}}`)),
		"messages[0].content[0].source.type", "fetches nothing",
	},
	{
		saying(blocks("user", strings.Replace(imageBlock, "AA==", "A,Secret", 1))),
		"messages[0].content[0].source.data", "base64",
	},
}

func TestARefusedMessagesRequestIsToldWhatToDo(t *testing.T) {
	for _, c := range messagesRefusals {
		_, err := Parse(Messages{}, []byte(c.body), MaxTokens)
		e := refusal(err)
		named := e.Status == 400 && e.Param == c.param && strings.Contains(e.Message, c.says)
		if !named || bytes.Contains(e.AppendForMessages(nil), []byte("Secret")) {
			t.Errorf("%s: got %+v, want the field %q, with %q", c.body, *e, c.param, c.says)
		}
	}
}

// FuzzMessagesRequest holds that this dialect can make no prompt that a chat completion could not.
func FuzzMessagesRequest(f *testing.F) {
	for _, pair := range messagesTranslations {
		f.Add([]byte(pair[0]))
	}
	for _, c := range messagesRefusals {
		f.Add([]byte(c.body))
	}
	f.Fuzz(func(t *testing.T, original []byte) {
		body := bytes.Clone(original)
		q, err := Parse(Messages{}, body, MaxTokens)
		if !bytes.Equal(body, original) {
			t.Fatal("the body was changed")
		} else if err != nil {
			if e := refusal(err); e.Status != 400 || !json.Valid(e.AppendForMessages(nil)) {
				t.Fatalf("the error is %+v", e)
			}
			return
		}
		clear(body) // the request must not share its memory
		again, err := Parse(Chat{}, fmt.Appendf(nil, `{"model":"nano",%s`, q.Prompt[1:]), MaxTokens)
		if err != nil || !bytes.Equal(again.Prompt, q.Prompt) || !json.Valid(original) {
			t.Fatalf("%s is not canonical: %v", q.Prompt, err)
		}
	})
}

var messagesExamples = [][]byte{
	[]byte(`{"messages":[{"role":"user","content":"a"}],"system":[{"text":"","type":"text"}],"model":"m"}`),
	[]byte(`{"messages":[{"content":[{"thinking":"a","type":"thinking"}],"role":"assistant"}]}`),
	[]byte(`{"messages":[{"content":[{"id":"a","name":"f","input":{"a":["\n"]},"type":"tool_use"}]}]}`),
	[]byte(`{"messages":[{"content":[{"tool_use_id":"a","content":[{"text":"","type":"text"}],"type":"tool_result"}]}]}`),
	[]byte(`{"messages":[{"content":[` + imageBlock + `]}]}`),
	[]byte(`{"tools":[{"name":"f","input_schema":{"a":[1]}},{"a":[1],"type":"web_search"}]}`),
}

func TestAMessagesRequestCostsAFixedTimeForEachByte(t *testing.T) {
	for _, example := range messagesExamples {
		lineartest.Check(t, example, parserOf(Messages{}))
	}
}

func FuzzTimeOfAMessagesRequest(f *testing.F) {
	lineartest.Fuzz(f, parserOf(Messages{}), messagesExamples...)
}

func TestAMessagesStreamHasItsEventsInOrder(t *testing.T) {
	e := Messages{}.NewEncoder(&Request{}, wire.Salt{})
	b := e.Part(nil, link.Piece{Text: []byte("\xf9h"), Usage: wire.Usage{Prompt: 7, Completion: 1}})
	b = e.Part(e.Part(b, link.Piece{}), link.Piece{Text: []byte("m\xf8so\xfaf\xfb{")})
	last := link.Piece{Text: []byte("}\xfag\xfb"), Finish: wire.Stop, Usage: wire.Usage{Prompt: 7, Completion: 5}}
	var steps []string
	for block := range strings.SplitSeq(strings.TrimSpace(string(e.Done(e.Part(b, last)))), "\n\n") {
		name, data, _ := strings.Cut(block, "\ndata: ")
		event := decode(t, []byte(data))
		if name != fmt.Sprint("event: ", event["type"]) {
			t.Fatal(block)
		}
		delete(event, "type")
		steps = append(steps, name[strings.LastIndexAny(name, " _")+1:]+strings.ReplaceAll(fmt.Sprint(event), "map", ""))
	}
	id := IDOf(wire.Salt{})
	got := strings.ReplaceAll(strings.Join(steps, "\n"), string(id[:]), "ID")
	usage := func(output int) string {
		return fmt.Sprintf(`usage:[cache_creation:<nil> cache_creation_input_tokens:0 cache_read_input_tokens:0 inference_geo:<nil> `+
			`input_tokens:7 output_tokens:%d output_tokens_details:[thinking_tokens:0] server_tool_use:<nil> service_tier:standard]`, output)
	}
	want := `start[message:[container:<nil> content:[] id:msg_ID model: role:assistant stop_details:<nil> stop_reason:<nil> ` +
		`stop_sequence:<nil> type:message ` + usage(0) + `]]
start[content_block:[signature:none thinking: type:thinking] index:0]
delta[delta:[thinking:h type:thinking_delta] index:0]
ping[]
delta[delta:[thinking:m type:thinking_delta] index:0]
delta[delta:[signature:none type:signature_delta] index:0]
stop[index:0]
start[content_block:[citations:[] text: type:text] index:1]
delta[delta:[text:so type:text_delta] index:1]
stop[index:1]
start[content_block:[caller:[type:direct] id:toolu_ID0003 input:[] name:f type:tool_use] index:2]
delta[delta:[partial_json: type:input_json_delta] index:2]
delta[delta:[partial_json:{ type:input_json_delta] index:2]
delta[delta:[partial_json:} type:input_json_delta] index:2]
stop[index:2]
start[content_block:[caller:[type:direct] id:toolu_ID0004 input:[] name:g type:tool_use] index:3]
delta[delta:[partial_json: type:input_json_delta] index:3]
stop[index:3]
delta[delta:[container:<nil> stop_details:<nil> stop_reason:tool_use stop_sequence:<nil>] ` + usage(5) + `]
stop[]`
	if got != want {
		t.Errorf("got\n%s", got)
	}
}

// FuzzAMessageCanBeSentBack holds that whatever a model says is JSON that the next request may have as a turn.
func FuzzAMessageCanBeSentBack(f *testing.F) {
	for _, arguments := range []string{``, "{\"a\"\n: 1}", `{"a":`, `[1]`, `{},"b":{}`, `{"a":1,"a":2}`, nested(99)} {
		f.Add("hm", "\"so\"\n", arguments)
	}
	f.Fuzz(func(t *testing.T, reasoning, content, arguments string) {
		var (
			events link.Encoder
			text   []byte
			err    error
		)
		for i, said := range []string{content, reasoning, "f", arguments} {
			if text, err = events.Append(text, link.Event{Kind: link.Kind(i), Text: []byte(said)}); err != nil {
				return
			}
		}
		body := Messages{}.NewEncoder(&Request{}, wire.Salt{}).Whole(nil, link.Piece{Text: link.Collate(text)})
		var whole struct{ Content json.RawMessage }
		if err := json.Unmarshal(body, &whole); err != nil || slices.Contains(body, '\n') {
			t.Fatalf("%s: %v", body, err)
		}
		q, err := Parse(Messages{}, []byte(saying(`{"role":"assistant","content":`+string(whole.Content)+`}`)), MaxTokens)
		if err != nil {
			t.Fatalf("%s: %v", body, err)
		}
		turn := decode(t, q.Prompt)["messages"].([]any)[0].(object)
		thought, _ := turn["reasoning_content"].(string)
		input := decode(t, []byte(turn["tool_calls"].([]any)[0].(object)["function"].(object)["arguments"].(string)))
		kept := arguments == "" || input["INVALID_JSON"] == arguments ||
			fmt.Sprint(input) == fmt.Sprint(decode(t, []byte(arguments)))
		if turn["content"] != content || thought != reasoning || !kept {
			t.Fatalf("%s comes back as %s", body, q.Prompt)
		}
	})
}

func TestCountingTokensAsksForNoAnswer(t *testing.T) {
	d := DialectAt("/v1/messages/count_tokens", "")
	q, err := Parse(d, []byte(with(`"stream":true,"max_tokens":99`)), MaxTokens)
	if err != nil || q.CheckFeatures(&wire.Model{Profile: wire.Profile{Accepts: wire.TaskFeatures}}) != nil {
		t.Fatal("it was refused", err)
	}
	body := d.NewEncoder(q, wire.Salt{}).Whole(nil, link.Piece{Finish: wire.Stop, Usage: wire.Usage{Prompt: 12}})
	want := (&link.Task{Kind: link.Count}).Prompt(link.UserPrompt("hi"))
	if q.Stream || !bytes.Equal(q.Prompt, want) || string(body) != `{"input_tokens":12}` {
		t.Errorf("%s gets %s", q.Prompt, body)
	}
}
