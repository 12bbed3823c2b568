package openai

import (
	"reflect"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// wantSame demands that a request means the same as a chat completion.
func wantSame(t *testing.T, d Dialect, body, chat string) {
	t.Helper()
	got, err := Parse(d, []byte(body), MaxTokens)
	want, chatErr := Parse(Chat{}, []byte(chat), MaxTokens)
	if err != nil || chatErr != nil {
		t.Errorf("%s: %v, and as a chat %v", body, err, chatErr)
	} else if !reflect.DeepEqual(got.Request, want.Request) {
		t.Errorf("%s\nbecomes %s,\nnot     %s, or its settings differ", body, got.Prompt, want.Prompt)
	}
}

func TestHintsThatChangeNoAnswerAreDropped(t *testing.T) {
	const all = `"client_metadata":{"turn":"1"},"prompt_cache_options":{"ttl":"30m"},"priority":0,"verbosity":"low",` +
		`"cache_control":{"type":"ephemeral"},"prediction":{"type":"content","content":"a"}`
	const mark = `"prompt_cache_breakpoint":{"mode":"explicit"}`
	plain := saying(userItem)
	wantSame(t, Chat{}, with(all), plain)
	wantSame(t, Chat{}, saying(`{"role":"user","content":[{"type":"text","text":"hi",`+mark+`}]}`), plain)
	wantSame(t, Responses{}, asking(all), plain)
	wantSame(t, Responses{}, input(`{"role":"user","content":[{"type":"input_text","text":"hi",`+mark+`}]}`), plain)
	wantSame(t, Responses{}, asking(`"text":{"verbosity":"low"},"reasoning":{"context":"auto"},`+
		`"include":["web_search_call.action.sources"]`), plain)
	looking := func(detail string) string { return image(`data:image/png;base64,AA==","detail":"` + detail) }
	wantSame(t, Chat{}, looking("original"), looking("high"))
}

func TestEverySpellingOfReasoningBecomesAnEffort(t *testing.T) {
	for members, effort := range map[string]string{
		`"reasoning_effort":"max"`:                                 "xhigh",
		`"reasoning":{"effort":"low","exclude":false}`:             "low",
		`"reasoning":{"enabled":true}`:                             "medium",
		`"reasoning":{"enabled":false,"max_tokens":2000}`:          "none",
		`"reasoning":{"max_tokens":2000}`:                          "low",
		`"thinking":{"type":"enabled","budget_tokens":31999}`:      "high",
		`"thinking":{"type":"disabled"},"reasoning_effort":"high"`: "none",
		`"reasoning_effort":"high","thinking":{"type":"enabled"}`:  "high",
		`"enable_thinking":false`:                                  "none",
	} {
		wantSame(t, Chat{}, with(members), with(`"reasoning_effort":"`+effort+`"`))
	}
}

func TestWhatAModelLacksIsNamedAsTheClientWroteIt(t *testing.T) {
	for _, c := range []struct {
		d           Dialect
		body, param string
	}{
		{Chat{}, image("data:image/png;base64,AA=="), "messages[0].content[0].image_url.url"},
		{Chat{}, saying(userItem + `,{"role":"tool","content":"","tool_call_id":"c"}`), "messages[1].tool_call_id"},
		{Chat{}, with(`"thinking":{"type":"enabled"}`), "thinking.type"},
		{Chat{}, with(`"reasoning_effort":"low"`), "reasoning_effort"},
		{Chat{}, with(`"stop":["a"]`), "stop"},
		{Chat{}, with(`"response_format":{"type":"json_object"}`), "response_format"},
		{Responses{}, asking(`"reasoning":{"effort":"low"}`), "reasoning.effort"},
		{Responses{}, asking(`"text":{"format":{"type":"json_object"}}`), "text"},
	} {
		q, err := Parse(c.d, []byte(c.body), MaxTokens)
		if err != nil {
			t.Fatal(err)
		}
		if e := q.CheckFeatures(new(wire.Model)); e == nil || e.Param != c.param || !strings.Contains(e.Message, c.param) {
			t.Errorf("%s: got %#v, want the field %s", c.body, e, c.param)
		}
	}
}

func TestACallComesBackUnderTheNameAndInTheFormThatTheClientGaveItsTool(t *testing.T) {
	q, err := Parse(Responses{}, []byte(asking(`"stream":true,"tools":[{"type":"custom","name":"patch"},`+
		`{"type":"namespace","name":"n","tools":[{"type":"function","name":"f"}]}]`)), MaxTokens)
	if err != nil {
		t.Fatal(err)
	}
	text := "\xfan__f\xfb{}\xfan__g\xfb{}\xfapatch\xfb" + `{"input":"a\nb"}` + "\xfapatch\xfb{cut"
	body := Responses{}.NewEncoder(q, wire.Salt{}).Part(nil, link.Piece{Text: []byte(text), Finish: wire.Length})
	for _, want := range []string{
		`"namespace":"n","name":"f","arguments":"{}"}`, `0001","name":"n__g"`,
		`"name":"patch","input":"a\nb"}`, `"delta":"a\nb"`, `"name":"patch","input":"{cut"}`,
		"event: response.custom_tool_call_input.done", `"type":"custom_tool_call"`,
	} {
		if !strings.Contains(string(body), want) {
			t.Errorf("the stream lacks %s:\n%s", want, body)
		}
	}
}

func TestAFinishedResponseRepeatsTheSettingsThatTheModelGot(t *testing.T) {
	body := []byte(asking(`"instructions":"Be brief.","metadata": {"a":"\u00e9"},"temperature":0.7,"tool_choice":"required",` +
		`"client_metadata":{"x-codex-window-id":"1"},"max_output_tokens":999,"tools":[{"type":"web_search"},{"type":"function","name":"f","parameters":{}}]`))
	q, err := Parse(Responses{}, body, 100)
	if err != nil {
		t.Fatal(err)
	}
	e := Responses{}.NewEncoder(q, wire.Salt{})
	clear(body)
	got := decode(t, e.Whole(nil, link.Piece{Finish: wire.Stop}))
	for name, want := range decode(t, []byte(`{"instructions":"Be brief.","metadata":{"a":"é"},"temperature":0.7,"top_p":1,`+
		`"tool_choice":"required","parallel_tool_calls":true,"max_output_tokens":100,`+
		`"tools":[{"type":"function","name":"f","description":"","parameters":{},"strict":false}]}`)) {
		if !reflect.DeepEqual(got[name], want) {
			t.Errorf("%s is %v, not %v", name, got[name], want)
		}
	}
}

func TestCacheKeysAndSaltsReachTheLinkInEveryDialect(t *testing.T) {
	const members = `"prompt_cache_key":"a","cache_salt":"b"`
	for d, body := range map[Dialect]string{Chat{}: with(members), Messages{}: with(members), Responses{}: asking(members)} {
		q, err := Parse(d, []byte(body), MaxTokens)
		if err != nil || len(q.Cache.Key) == 0 || len(q.Cache.Salt) == 0 {
			t.Errorf("%T: got %+v, %v", d, q, err)
		}
	}
}

func TestToolChoiceTakesTheNameThatAFunctionHasInItsNamespace(t *testing.T) {
	const f, g, h = `{"type":"function","name":"f"}`, `{"type":"function","name":"g"}`, `{"type":"function","name":"h"}`
	const tools = `"tools":[{"type":"namespace","name":"n","tools":[` + f + "," + g + "," + h + `]},` +
		`{"type":"namespace","name":"m","tools":[` + h + `]},` + g + `]`
	for name, want := range map[string]string{"f": "n__f", "g": "g", "m__h": "m__h", "h": "", "i": ""} {
		body := asking(`"tool_choice":{"type":"function","name":"` + name + `"},` + tools)
		q, err := Parse(Responses{}, []byte(body), MaxTokens)
		if (err != nil) != (want == "") || err == nil && string(q.prompt.forcedTool) != want {
			t.Errorf("%s does not choose %q: %v", name, want, err)
		}
	}
}
