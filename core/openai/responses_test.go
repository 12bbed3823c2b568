package openai

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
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
	{input(`{"role":"assistant","content":"hm"},` + reference("rs_memo.msg_0.aG0")), saying(`{"role":"assistant","content":"hm"}`)},
}

func reference(id string) string { return `{"type":"item_reference","id":"` + id + `"}` }

func TestAResponsesRequestBecomesItsChatCompletion(t *testing.T) {
	for _, pair := range translations {
		got, _, err := ParseRequest([]byte(pair[0]), MaxTokens)
		want, _, chatErr := ParseRequest([]byte(pair[1]), MaxTokens)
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
	{asking(`"tools":[{"name":"f"}]`), "missing_required_parameter", "tools[0].type", ""},
	{asking(`"tool_choice":{"type":"function","name":"Secret"}`), "invalid_value", "tool_choice", ""},
	{asking(`"text":{"format":{"type":"Secret"}}`), "invalid_value", "text.format.type", ""},
	{asking(`"text":{"format":{"type":"text","schema":{}}}`), "unknown_parameter", "text.format.schema", ""},
	{asking(`"text":{"format":{"type":"json_schema","name":"n"}}`), "missing_required_parameter", "text.format.schema", ""},
	{asking(`"top_k":40`), "unsupported_parameter", "top_k", "is not supported. Use temperature"},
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
		_, err := parseRequest(responses{}, []byte(c.body), MaxTokens)
		e := clientError(err)
		if e.Status != 400 || e.Code != c.code || e.Param != c.param || !strings.Contains(e.Message, c.says) || bytes.Contains(e.appendJSON(nil), []byte("Secret")) {
			t.Errorf("%s: got %+v, want %s for %q, with %q", c.body, *e, c.code, c.param, c.says)
		}
	}
}

// Escaped, these memos are over four times the size of the body. They must be refused before they are built.
func TestMemosCannotInflateARequest(t *testing.T) {
	memo := reference("msg_0") + "," + reference("rs_memo.msg_0."+strings.Repeat("A", MaxBody/8))
	_, err := parseRequest(responses{}, []byte(input(memo+strings.Repeat(","+memo, 6))), MaxTokens)
	if err != errPromptSize {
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
		q, err := parseRequest(responses{}, body, MaxTokens)
		if !bytes.Equal(body, original) {
			t.Fatal("the body was changed")
		}
		if err != nil {
			if e := clientError(err); e.Status != 400 || !json.Valid(e.appendJSON(nil)) {
				t.Fatalf("the error is %+v", e)
			}
			return
		}
		if !json.Valid(body) || dialectOf(body) != (responses{}) {
			t.Fatal("a client would not read the request as the tap did")
		}
		clear(body) // the request must not share its memory
		again, err := parseRequest(chat{}, fmt.Appendf(nil, `{"model":"nano",%s`, q.Prompt[1:]), MaxTokens)
		if err != nil || !bytes.Equal(again.Prompt, q.Prompt) {
			t.Fatalf("%s is not canonical: %v", q.Prompt, err)
		}
	})
}

var (
	callIDs        = regexp.MustCompile(`call_[0-9a-f]{24,28}`)
	finalEventData = regexp.MustCompile(`\ndata: (.*)\n\n$`)
)

// FuzzOutputSentBackIsTheSameTurn holds that an answer gives the same next prompt, whether it is sent back as
// a chat message, as output items, or as references to those items and their memos.
func FuzzOutputSentBackIsTheSameTurn(f *testing.F) {
	for _, script := range scripts {
		f.Add(script)
	}
	f.Fuzz(func(t *testing.T, script string) {
		pieces := append(scripted(script), link.Piece{Finish: wire.Stop})
		var whole link.Piece
		for i := range pieces {
			whole.Extend(&pieces[i])
		}
		whole.Text = link.Collate(whole.Text)
		var completion struct {
			Choices []struct{ Message json.RawMessage }
		}
		json.Unmarshal(respond(chat{}, false, whole), &completion)
		prompt := func(body string) string {
			q, _, err := ParseRequest([]byte(callIDs.ReplaceAllString(body, "call")), MaxTokens)
			if err != nil {
				t.Fatalf("%s: %v", body, err)
			}
			return string(q.Prompt)
		}
		want := prompt(saying(string(completion.Choices[0].Message)))

		for _, d := range []responses{{}, {sendsReferences: true}} {
			var final struct {
				Response struct{ Output []json.RawMessage }
			}
			json.Unmarshal(finalEventData.FindSubmatch(respond(d, true, pieces...))[1], &final)
			var items []string
			for _, raw := range final.Response.Output {
				var it struct{ ID, Type string }
				json.Unmarshal(raw, &it)
				if d.sendsReferences && it.Type != "function_call" {
					raw = []byte(reference(it.ID))
				}
				items = append(items, string(raw))
			}
			if got := prompt(input(strings.Join(items, ","))); got != want {
				t.Fatalf("%+v: the prompt is %s, not %s", d, got, want)
			}
		}
	})
}

// outline returns a stream's event types and receipts. It checks the events' names and numbers on the way.
func outline(t *testing.T, body []byte) string {
	var steps []string
	var next int
	for block := range strings.SplitSeq(strings.TrimSuffix(string(body), "\n\n"), "\n\n") {
		if receipt, ok := strings.CutPrefix(block, ReceiptComment); ok {
			steps = append(steps, receipt)
			continue
		}
		name, data, _ := strings.Cut(block, "\ndata: ")
		var event struct {
			Type     string
			Sequence int `json:"sequence_number"`
		}
		err := json.Unmarshal([]byte(data), &event)
		if err != nil || name != "event: "+event.Type || event.Sequence != next {
			t.Fatalf("event %d is %s: %v", next, block, err)
		}
		steps, next = append(steps, strings.TrimPrefix(event.Type, "response.")), next+1
	}
	return strings.Join(steps, " ")
}

func TestAResponsesStreamHasItsEventsAndReceiptsInOrder(t *testing.T) {
	const (
		reasoning = "created in_progress output_item.added reasoning_summary_part.added reasoning_summary_text.delta "
		rest      = "reasoning_summary_text.done reasoning_summary_part.done output_item.done " +
			"output_item.added content_part.added output_text.delta output_text.done content_part.done output_item.done " +
			"output_item.added function_call_arguments.delta "
		closed = "function_call_arguments.done output_item.done "
	)
	for _, c := range []struct {
		everyRelease bool
		finish       wire.FinishReason
		want         string
	}{
		{false, wire.Stop, reasoning + rest + closed + "R2 completed"},
		{true, wire.Length, reasoning + "R1 " + rest + closed + "R2 incomplete"},
		{false, wire.Aborted, reasoning + rest + "R2 error"},
	} {
		call := newCall(responses{}, true)
		call.EveryRelease = c.everyRelease
		call.Release(&link.Piece{Text: []byte("\xf9hm")}, []byte("R1"))
		call.Release(&link.Piece{Text: []byte("\xf8so\xfaf\xfb{}"), Finish: c.finish}, []byte("R2"))
		body := call.take(nil).body
		if got := outline(t, body); got != c.want {
			t.Errorf("got  %s\nwant %s", got, c.want)
		}

		// A client may keep the stream whole, or only as far as a receipt.
		for receipt, text := range map[string]string{"R1": "\xf9hm", "R2": "\xf9hm\xf8so\xfaf\xfb{}"} {
			before, _, found := bytes.Cut(body, []byte(ReceiptComment+receipt))
			a, err := ReadAnswer(before)
			if found && (err != nil || string(a.Text) != text || a.Done || a.Finish != wire.Open && a.Finish != c.finish) {
				t.Errorf("up to %s, the stream reads as %+v, %v", receipt, a, err)
			}
		}
		a, err := ReadAnswer(body)
		if err != nil || a.Receipt != "R2" || a.Done != c.finish.Complete() || a.Done != (a.ErrorCode == "") {
			t.Errorf("the stream reads as %+v, %v", a, err)
		}
	}
}

// Each text comes several times. If any byte of any copy is changed, the response must not read as the same
// answer. Only the members that the tap fills in by itself are free, and only where they come just once.
func TestNoByteOfAResponseCanChangeUnseen(t *testing.T) {
	piece := link.Piece{Text: []byte("\xf9hm\xf8so\xfaf\xfb{}"), Finish: wire.Length, Usage: wire.Usage{Prompt: 1, Completion: 5, Reasoning: 2}}
	free := regexp.MustCompile(`"created_at":\d+`)
	for _, stream := range []bool{false, true} {
		body := respond(responses{sendsReferences: true}, stream, piece)
		for i := range body {
			changed := bytes.Clone(body)
			changed[i] ^= 1
			a, err := responses{}.readAnswer(changed)
			same := err == nil && bytes.Equal(a.Text, piece.Text) && a.Finish == piece.Finish && a.Usage == piece.Usage && a.checkModel("nano") == nil
			for _, span := range free.FindAllIndex(body, -1) {
				same = same && (stream || i < span[0] || i >= span[1])
			}
			if same {
				t.Errorf("a change at the end of %s went unseen", body[max(i-40, 0):i+1])
			}
		}
	}
}

func TestTheEndOfLongReasoningDoesNotMakeAClientSlow(t *testing.T) {
	call := newCall(responses{}, true)
	call.Release(&link.Piece{Text: []byte("\xf9" + strings.Repeat("hm", maxUnread/4))}, nil)
	call.take(nil)
	call.Release(&link.Piece{Text: []byte("\xf8so")}, nil)
	call.Release(&link.Piece{Finish: wire.Stop}, nil) // before the connection has had its turn
	if call.slow {
		t.Error("the stream was aborted")
	}
}
