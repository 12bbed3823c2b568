package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

func longStrings(n int, bound string) string {
	return withSchema(`{"prefixItems":[` + strings.Repeat(`{"type":"string",`+bound+`},`, n) + `{}]}`)
}

// A cheat has answered requests that every llama-server refuses.
func TestNoSizeOfGrammarSavesAFalseAnswer(t *testing.T) {
	t.Parallel()
	s, x := startLlama(t, enginetest.Config{}), exchange(true)
	m := describe(t, s)
	for _, n := range []int{4, 5, 40, 1000} {
		x.Prompt = []byte(longStrings(n, `"minLength":3000`))
		if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
			t.Errorf("with %d strings, a replay gives %v", n, err)
		}
	}
	x.Prompt = []byte(longStrings(1000, `"maxLength":100`))
	if got := serve(t, m, x, nil, s).Finish; !got.Complete() {
		t.Errorf("a sound schema with many bounds ends as %v", got)
	}
}

func TestAReplayEngineThatIsShortOfMemoryForAGrammarConvictsNobody(t *testing.T) {
	s, x := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"pattern"`)) {
			respond(400, `{"error":{"message":"`+unparsedGrammar+`"}}`)(w, r)
		} else {
			answering(w, r)
		}
	}), exchange(true)
	x.Prompt = []byte(longStrings(30, `"pattern":"^a{1999}$"`))
	if err := replayError(t, s, declared(LlamaCpp), x); err == nil || errors.Is(err, inference.ErrImpossible) {
		t.Errorf("got %v", err)
	}
}

// No chat that a profile tries takes this branch.
func TestAChatWhoseLineIsDroppedIsRefusedAndCannotHaveBeenAnswered(t *testing.T) {
	t.Parallel()
	s := startLlama(t, withTemplate(t, `{%- if "secret" in messages[0].content %}{%- set messages = messages[:1] %}{%- endif %}`))
	m, x := describe(t, s), exchange(true)
	if err := s.DeclareWork(t.Context(), m, 1000, 0); err != nil || m.Check() != nil {
		t.Fatal(err, m.Check())
	}
	if got := serve(t, m, x, nil, s).Finish; !got.Complete() {
		t.Errorf("a usual chat ends as %v", got)
	}
	x.Prompt = []byte(`{"messages":[{"role":"system","content":"secret"},` + question + `]}`)
	if got := serve(t, m, x, nil, s).Finish; got != wire.Rejected {
		t.Errorf("a gateway ends it as %v", got)
	}
	if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
		t.Errorf("a replay gives %v", err)
	}
}

func TestTextThatAStreamHeldBackIsAskedForAgain(t *testing.T) {
	held := hello + event("", 2) + event("", 3) + event("", 4) + ending("stop", 4)
	for name, c := range map[string]struct{ engine, stream, want string }{
		"a botched call":     {VLLM, held, "Hello<tool_call>{"},
		"only the end token": {VLLM, hello + event("", 2) + ending("stop", 2), "Hello"},
		"an earlier profile": {secondVLLM, held, "Hello"},
	} {
		s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"stream":true`)) {
				io.WriteString(w, c.stream)
			} else {
				io.WriteString(w, `{"choices":[{"message":{"content":"Hello<tool_call>{"}}]}`)
			}
		})
		for _, x := range []*link.Exchange{exchange(false), exchange(true)} {
			x.Prompt = []byte(`{` + oneTool + probeChat)
			served, replayed := serve(t, declared(c.engine), x, nil, s), replay(t, s, declared(c.engine), x)
			if string(served.Text) != c.want || string(replayed.Text) != c.want || served.Finish != wire.Stop {
				t.Errorf("%s: served %q and replayed %q, want %q", name, served.Text, replayed.Text, c.want)
			}
		}
	}
}

func TestAStopStringThatEndsACallIsNoted(t *testing.T) {
	end := strings.Replace(ending("tool_calls", 1), `"delta":{},`, `"delta":{},"stop_reason":"Oslo",`, 1)
	s, x := scripted(t, Options{}, respond(200, call(0, "f", `{"city":"`)+end)), exchange(false)
	x.Prompt = (&link.Task{MaxTokens: 16, NotesStop: true}).Prompt([]byte(`{"stop":["Oslo"],` + probeChat))
	for engine, want := range map[string]bool{VLLM: true, secondVLLM: false} {
		if got := serve(t, declared(engine), x, nil, s); bytes.Contains(got.Text, link.AppendNote(nil, link.StopNote(0))) != want {
			t.Errorf("%s gives %q", engine, got.Text)
		}
	}
}

func TestACountOnVLLMHasTheVariablesThatItsChatWould(t *testing.T) {
	d, x := *dialects[VLLM], exchange(false)
	d.path, x.Prompt = d.countPath, []byte(`{"reasoning_effort":"none",`+probeChat)
	if body, _ := d.request(x, "m", 1, 1); !bytes.Contains(body, []byte(`"enable_thinking":false,"reasoning_effort":"none"}`)) {
		t.Errorf("it is sent %s", body)
	}
}

func TestAnAnswerThatBreaksItsSchemaDoesNotPassAsComplete(t *testing.T) {
	strict := func(schema string) string { return withSchema(schema + `,"strict":true`) }
	tool := func(members string) string {
		return `{"tools":[{"function":{"name":"f","parameters":{"maximum":1}` + members + `}}],` + probeChat
	}
	say := func(text, reason string) string {
		return event(fmt.Sprintf(`"content":%q`, text), 1) + ending(reason, 1)
	}
	endless := `{"$ref":"#/$defs/0","$defs":{`
	for i := range 60 {
		endless += fmt.Sprintf(`"%d":{"not":{"$ref":"#/$defs/%d"},"if":{"$ref":"#/$defs/%[2]d"},"then":{}},`, i, i+1)
	}
	for _, c := range []struct {
		prompt, stream string
		complete       bool
	}{
		{strict(`{"pattern":"^\\d{3}$"}`), say(`"123"`, "stop"), true},
		{strict(`{"pattern":"^\\d{3}$"}`), say(`"abc"`, "stop"), false},
		{strict(`{"pattern":"^\\d{3}$"}`), say(`"1`, "length"), true},
		{strict(`{"pattern":"^\\u00e9$"}`), say(`"é"`, "stop"), true},
		{strict(`{"pattern":"^(?!a)"}`), say(`"a"`, "stop"), false},
		{withSchema(`{"pattern":"^(?!a)"}`), say(`"b"`, "stop"), true},
		{withSchema(`{"type":"number","minimum":5000}`), say(`3`, "stop"), false},
		{strict(`{"multipleOf":0.1}`), say(`0.3`, "stop"), true},
		{strict(`{"$ref":"#/$defs/a","$defs":{"a":{"multipleOf":977}}}`), say(`3`, "stop"), false},
		{strict(`{"$schema":"http://json-schema.org/draft-07/schema#","uniqueItems":true}`), say(`[1,1]`, "stop"), false},
		{strict(endless + `"60":{}}}`), say(`3`, "stop"), true},
		{tool(`,"strict":true`), call(0, "f", "2") + ending("tool_calls", 1), false},
		{tool(`,"strict":true`), call(0, "f", "1") + ending("tool_calls", 1), true},
		{tool(""), call(0, "f", "2") + ending("tool_calls", 1), true},
	} {
		s := scripted(t, Options{}, respond(200, c.stream))
		for _, x := range []*link.Exchange{exchange(false), exchange(true)} {
			x.Prompt = []byte(c.prompt)
			if got := serve(t, declared(secondLlamaCpp), x, nil, s).Finish; got.Complete() != c.complete || !c.complete && got.By() != wire.ByInput {
				t.Errorf("%.200s with %s ends as %v", c.prompt, c.stream, got)
			}
		}
	}
}

func TestARecursiveUnionPassesIfItsAlternativesPartBeforeTheyRecurse(t *testing.T) {
	object := func(properties string, required ...string) string {
		return `{"type":"object","properties":{` + properties + `},"required":["` + strings.Join(required, `","`) + `"]}`
	}
	const a, b, of, id = `"op":{"const":"a"}`, `"op":{"enum":["b"]}`, `"of":{"$ref":"#"}`, `"id":{"type":"string"}`
	for alternatives, passes := range map[[2]string]bool{
		{object(a+","+of, "op", "of"), object(b+","+of, "of", "op")}:                           true,
		{object(id+","+a+","+of, "id", "op", "of"), object(id+","+b+","+of, "id", "op", "of")}: true,
		{object(of, "of"), object(id+","+of, "id")}:                                            true,
		{object(a+","+of, "op", "of"), object(a+","+of+","+id, "op", "of")}:                    false,
		{object(of+","+a, "op", "of"), object(of+","+b, "op", "of")}:                           false,
		{object(a+","+of, "of"), object(b+","+of, "of")}:                                       false,
		{object(a+","+of, "op", "of"), object(`"op":{"type":"string"},`+of, "op", "of")}:       false,
	} {
		schema := `{"anyOf":[` + strings.Join(alternatives[:], ",") + `]}`
		if _, err := guard([]byte(withSchema(schema)), latestRules); (err == nil) != passes {
			t.Errorf("%s: got %v", schema, err)
		}
	}
}

func TestAnOversizedSchemaIsRefusedBeforeItIsDecoded(t *testing.T) {
	prompt := []byte(withSchema(`{"enum":[` + strings.Repeat(`{"":{"":{"":0}}},`, 400_000) + `0]}`))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := guard(prompt, latestRules)
	runtime.ReadMemStats(&after)
	if used := int(after.TotalAlloc - before.TotalAlloc); err != errLargeSchema || used > 10*len(prompt) {
		t.Errorf("got %v, after allocating %d times its size", err, used/len(prompt))
	}
}

func TestLlamaCppServesChatsThatEndWithTheAssistant(t *testing.T) {
	t.Parallel()
	s, x := startLlama(t, enginetest.Config{}), exchange(false)
	m := describe(t, s)
	messages := `"messages":[` + question + `,{"role":"assistant","content":"` + strings.Repeat("A river is long. ", 30) + `It is"}]}`
	x.Prompt, x.MaxTokens = []byte("{"+messages), 1
	if got := serve(t, m, x, nil, s); got.Finish != wire.Length || len(got.Text) == 0 || len(got.Text) > 20 {
		t.Errorf("one more token gives %q, and %v", got.Text, got.Finish)
	}
	x.Prompt = (&link.Task{Kind: link.Count}).Prompt([]byte("{" + oneTool + messages))
	if got := serve(t, m, x, nil, s); got.Usage.Prompt == 0 {
		t.Errorf("a count ends as %v", got.Finish)
	}
}

func TestATemplateThatWantsShortIDsTakesBackThoseOfATap(t *testing.T) {
	t.Parallel()
	template := enginetest.Dir(t) + "/llama.cpp/models/templates/mistralai-Mistral-Nemo-Instruct-2407.jinja"
	s, x := startLlama(t, enginetest.Config{Template: template}), exchange(true)
	m := describe(t, s)
	x.Prompt, x.MaxTokens = []byte(strings.ReplaceAll(resultPrompt, "call_5", `toolu_\"5`)), 2
	if got := serve(t, m, x, nil, s).Finish; !got.Complete() || !slices.Contains(m.Accepts, wire.ShortCallIDs) || m.Check() != nil {
		t.Errorf("the second turn ends as %v, under %s: %v", got, m.Accepts, m.Check())
	}
}

func TestAResponseFormatDoesNotSwitchARequiredToolOff(t *testing.T) {
	t.Parallel()
	s, x := startLlama(t, enginetest.Config{}), exchange(false)
	m := describe(t, s)
	x.MaxTokens, x.Temperature = 60, 0
	for _, members := range []string{
		`"tool_choice":"auto","response_format":{"type":"json_object"},`,
		`"tool_choice":"required","response_format":{"type":"json_object"},`,
		`"tool_choice":"required","response_format":{"type":"json_schema","json_schema":{"name":"a","schema":{"type":"object"}}},`,
	} {
		x.Prompt = []byte(strings.Replace(featurePrompts[wire.Tools], `"messages"`, members+`"messages"`, 1))
		x.Prompt = bytes.Replace(x.Prompt, []byte(`"parameters"`), []byte(`"description":"Get the weather in a city.","parameters"`), 1)
		if content, calls := readText(serve(t, m, x, nil, s).Text); len(calls) == 0 {
			t.Errorf("with %s there is no call, but %q", members, content)
		}
	}
}

func TestReasoningIsCountedThoughTheEngineDoesNot(t *testing.T) {
	s := scripted(t, Options{}, respond(200, strings.Repeat(event(`"reasoning_content":"Hm"`, 1), 2)+hello+ending("stop", 3)))
	for engine, want := range map[string]uint32{LlamaCpp: 2, secondLlamaCpp: 0} {
		if got := serve(t, declared(engine), exchange(false), nil, s).Usage.Reasoning; got != want {
			t.Errorf("%s counts %d, want %d", engine, got, want)
		}
	}
}

func TestARejectionOfTheSecondAskingSavesNoFalseAnswer(t *testing.T) {
	s, x := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"stream":true`)) {
			io.WriteString(w, hello+ending("length", 4))
		} else {
			respond(400, `{"error":{"message":"Unknown words"}}`)(w, r)
		}
	}), exchange(true)
	x.Prompt = []byte(`{` + oneTool + probeChat)
	served, replayed := serve(t, declared(VLLM), x, nil, s), replay(t, s, declared(VLLM), x)
	if served.Finish.Complete() || string(served.Text) != "Hello" || string(replayed.Text) != "Hello" {
		t.Errorf("served %+v and replayed %+v", served, replayed)
	}
}
