package openai

import (
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAToolMayBeOfferedButARequestThatDependsOnItIsRefused(t *testing.T) {
	const (
		search, f = `{"type":"web_search"}`, `{"type":"function","name":"f"}`
		grammar   = `{"type":"custom","name":"g","format":{"type":"grammar","syntax":"regex","definition":"x+"}}`
		anthropic = `{"type":"web_search_20250305","name":"web_search","max_uses":8}`
		own       = `{"name":"f","input_schema":{}}`
	)
	for _, c := range []struct {
		d           Dialect
		body, param string // of the refusal, if any
	}{
		{Responses{}, asking(`"tools":[` + search + `]`), "tools[0]"},
		{Responses{}, asking(`"tools":[{"type":"image_generation"}],"tool_choice":"required"`), "tools[0]"},
		{Responses{}, asking(`"tools":[` + f + "," + search + `],"tool_choice":{"type":"web_search"}`), "tool_choice.type"},
		{Responses{}, asking(`"tools":[` + grammar + `]`), "tools"},
		{Responses{}, asking(`"tools":[` + f + "," + grammar + `],"tool_choice":{"type":"custom","name":"g"}`), "tools"},
		{Messages{}, with(`"tools":[` + anthropic + `],"tool_choice":{"type":"auto"}`), "tools[0]"}, // as Claude Code searches
		{Messages{}, with(`"tools":[` + own + "," + anthropic + `],"tool_choice":{"type":"tool","name":"web_search"}`), "tools[1]"},

		{Responses{}, asking(`"tools":[` + f + "," + search + `]`), "tools[1]"},
		{Responses{}, asking(`"tools":[{"type":"tool_search"},` + f + `,{"type":"image_generation"}],"client_metadata":{"a":"x-codex-"}`), "tools[2]"},
		{Messages{}, with(`"tools":[` + own + "," + anthropic + `]`), "tools[1]"},
		{ResponsesFor("codex_exec/0.183.0"), asking(`"tools":[` + search + `]`), "tools[0]"},

		{ResponsesFor("codex_exec/0.183.0"), asking(`"tools":[` + f + "," + grammar + "," + search + `],"tool_choice":"auto"`), ""},
		{Responses{}, asking(`"tools":[` + f + "," + search + `],"client_metadata":{"x-codex-window-id":"1"}`), ""}, // Codex, behind a proxy
		{Responses{}, asking(`"tools":[` + f + `,{"type":"tool_search"}]`), ""},
		{Responses{}, asking(`"tools":[` + search + `],"tool_choice":"none"`), ""},
		{Responses{}, asking(`"tools":[{"type":"custom","name":"g","format":{"type":"text"}}]`), ""},
		{Messages{}, with(`"tools":[` + own + "," + anthropic + `],"tool_choice":{"type":"tool","name":"f"}`), ""},
	} {
		_, err := Parse(c.d, []byte(c.body), MaxTokens)
		if (err == nil) != (c.param == "") || err != nil && (refusal(err).Param != c.param || refusal(err).Code != "unsupported_value") {
			t.Errorf("%s: got %#v", c.body, err)
		}
	}
}

func TestAPrefillIsRefusedUnlessTheEngineContinuesIt(t *testing.T) {
	prefill := saying(userItem + `,{"role":"assistant","content":"{"}`)
	for _, c := range []struct {
		d            Dialect
		body, engine string
		refused      bool
	}{
		{Messages{}, prefill, "vllm/3", true},
		{Messages{}, prefill, "sglang/3", true},
		{Messages{}, prefill, "llama.cpp/2", true},
		{Messages{}, prefill, "llama.cpp/3", false},
		{Messages{OnlyCounts: true}, prefill, "vllm/3", false},
		{Chat{}, prefill, "vllm/3", false},
		{Messages{}, saying(userItem + `,{"role":"assistant","content":""}`), "vllm/3", false},
		{Messages{}, saying(`{"role":"assistant","content":"a"},` + userItem), "vllm/3", false},
	} {
		q, err := Parse(c.d, []byte(c.body), MaxTokens)
		if err != nil {
			t.Fatal(err)
		}
		m := &wire.Model{Profile: wire.Profile{Engine: c.engine, Context: 99, Accepts: wire.TaskFeatures}}
		if e := q.CheckFeatures(m); (e != nil) != c.refused {
			t.Errorf("%T on %s: %s gets %v", c.d, c.engine, c.body, e)
		}
	}
}

func TestAClientsSearchGivesTheModelTheToolsThatItFinds(t *testing.T) {
	const (
		offered = `"tools":[{"type":"function","name":"f"},{"type":"tool_search","execution":"client","description":"d","parameters":{"a":1}}]`
		call    = `{"type":"tool_search_call","call_id":"c","execution":"client","status":"completed","arguments":{"query":"g"}}`
		output  = `{"type":"tool_search_output","call_id":"c","execution":"client","tools":[` +
			`{"type":"namespace","name":"n","tools":[{"type":"function","name":"g","defer_loading":true}]},{"type":"function","name":"f"}]}`
		asChat = `{"role":"assistant","tool_calls":[{"id":"c","function":{"name":"tool_search","arguments":"{\"query\":\"g\"}"}}]},` +
			`{"role":"tool","tool_call_id":"c","content":"You can now call the tool n__g.\nYou can now call the tool f."}`
	)
	body := `{"model":"nano","stream":true,"input":[` + strings.Join([]string{userItem, call, output, call, output}, ",") + `],` + offered + `}`
	wantSame(t, Responses{}, body, `{"model":"nano","stream":true,"messages":[`+userItem+","+asChat+","+asChat+`],"tools":[`+
		`{"function":{"name":"f"}},{"function":{"name":"tool_search","description":"d","parameters":{"a":1}}},{"function":{"name":"n__g"}}]}`)

	q, err := Parse(Responses{}, []byte(body), MaxTokens)
	if err != nil {
		t.Fatal(err)
	}
	e := Responses{}.NewEncoder(q, wire.Salt{})
	stream := e.Part(nil, link.Piece{Text: []byte("\xfatool_search\xfb{\"query\"")})
	if more := e.Part(nil, link.Piece{Text: []byte(`:"h"}`)}); len(more) == 0 {
		t.Error("a piece has no event")
	}
	stream = e.Part(stream, link.Piece{Text: []byte("\xfan__g\xfb{}"), Finish: wire.Stop})
	for _, want := range []string{`"type":"tool_search_call","status":"completed"`, `"execution":"client","arguments":{"query":"h"}}`, `"namespace":"n","name":"g"`} {
		if !strings.Contains(string(stream), want) {
			t.Errorf("the stream lacks %s:\n%s", want, stream)
		}
	}

	wantSame(t, Messages{}, saying(`{"role":"user","content":[{"type":"tool_result","tool_use_id":"c","content":[{"type":"tool_reference","tool_name":"f"}]}]}`),
		saying(`{"role":"tool","tool_call_id":"c","content":"You can now call the tool f."}`))
}

func TestAThreadIsRefusedWithTheCodeFromWhichAnthropicsLibrariesRecover(t *testing.T) {
	_, err := Parse(Messages{}, []byte(with(`"thread":{"type":"create"}`)), MaxTokens)
	if err == nil || !strings.Contains(string(refusal(err).AppendForMessages(nil)), `"details":{"error_code":"thread_unsupported_request"}`) {
		t.Errorf("got %#v", err)
	}
}

func TestWhatCodexSendsItsOwnProviderIsDropped(t *testing.T) {
	wantSame(t, Responses{}, input(`{"role":"user","content":"hi","internal_chat_message_metadata_passthrough":{"turn_id":"1"}}`), saying(userItem))
	wantSame(t, Responses{}, asking(`"stream_options":{"reasoning_summary_delivery":"sequential_cutoff"}`), saying(userItem))
}
