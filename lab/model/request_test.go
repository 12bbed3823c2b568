package model

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

// asking returns the n-th of a series of requests whose prompts begin with the given members, each of which
// ends in a comma.
func asking(members string, n int) *link.Exchange {
	x := exchange("nano", n, 4000)
	x.IgnoreEOS, x.Prompt = false, append([]byte("{"+members), x.Prompt[1:]...)
	return x
}

func format(schema string) string {
	return `"response_format":{"type":"json_schema","json_schema":{"name":"s","schema":` + schema + `}},`
}

func function(name, schema string) string {
	return `{"type":"function","function":{"name":"` + name + `","parameters":` + schema + `}}`
}

// said returns the text of each kind in nano's answer to x.
func said(x *link.Exchange) (map[link.Kind]string, *link.Piece) {
	p, text := Answer(Named("nano"), x, 1), map[link.Kind]string{}
	for event := range new(link.Decoder).Events(p.Text) {
		text[event.Kind] += string(event.Text)
	}
	return text, p
}

// schemas are of the kinds that client libraries generate.
var schemas = []string{
	`{}`,
	`{"type":"object","properties":{"city":{"type":"string"},"unit":{"enum":["°C","°F",null,3]}},"required":["unit","city"],"additionalProperties":false}`,
	`{"type":"object","required":["a\"\n😀","b"],"additionalProperties":{"type":"boolean"}}`,
	`{"type":"object","properties":{"never":false,"any":true,"c":{"const":{"x":[1,"é"]}},"n":{"type":["null","integer"]}},"required":["c","n"]}`,
	`{"type":"array","minItems":3,"maxItems":3,"items":{"type":"string","minLength":25,"maxLength":26}}`,
	`{"type":"array","prefixItems":[{"type":"string","maxLength":0},{"type":"string","maxLength":1},{"type":"null"}],"minItems":3,"items":false}`,
	`{"type":"array","maxItems":0}`,
	`{"type":"array","minItems":5,"items":{"anyOf":[{"type":"integer","exclusiveMinimum":-3,"exclusiveMaximum":0},{"type":"number","exclusiveMinimum":0,"exclusiveMaximum":1},
		{"type":"integer","minimum":1990,"multipleOf":7},{"type":"number","maximum":-1e9},{"type":"integer","minimum":-9007199254740991,"maximum":9007199254740991}]}}`,
	`{"type":"array","minItems":4,"items":{"anyOf":[{"type":"string","format":"date-time"},{"type":"string","format":"email"},{"type":"string","format":"uuid"},{"type":"string","format":"uri"}]}}`,
	`{"$ref":"#/$defs/a~1tree","$defs":{"a/tree":{"type":"object","required":["left","right"],"properties":{"left":{"anyOf":[{"$ref":"#/$defs/a~1tree"},{"type":"null"}]},"right":{"type":"array","items":{"$ref":"#"}}}}}}`,
	`{"allOf":[{"$ref":"#/definitions/a"},{"$ref":"#/definitions/b"}],"definitions":{"a":{"required":["a"],"properties":{"a":{"type":"integer"}}},"b":{"required":["b"],"properties":{"b":{"type":"boolean"}}}}}`,
	`{"type":"object","required":["id"],"properties":{"id":{"type":"integer"}},"oneOf":[{"required":["k"],"properties":{"k":{"const":1}}},{"required":["k"],"properties":{"k":{"const":2}}}]}`,
}

// wantValid checks a value against a schema with an independent validator.
func wantValid(t *testing.T, schema, value string) {
	t.Helper()
	parse := func(text string) any {
		v, err := jsonschema.UnmarshalJSON(strings.NewReader(text))
		if err != nil {
			t.Fatalf("%q: %v", text, err)
		}
		return v
	}
	c := jsonschema.NewCompiler()
	c.AssertFormat()
	err := c.AddResource("schema.json", parse(schema))
	if err == nil {
		err = c.MustCompile("schema.json").Validate(parse(value))
	}
	if err != nil {
		t.Fatalf("%s for %s: %v", value, schema, err)
	}
}

func TestJSONAndArgumentsSatisfyTheirSchema(t *testing.T) {
	for _, schema := range schemas {
		for n := range 10 {
			text, p := said(asking(format(schema), n))
			wantValid(t, schema, text[link.Content])
			call, q := said(asking(`"tools":[`+function("f", schema)+`],`, n))
			wantValid(t, schema, call[link.Arguments])
			if p.Finish != wire.Stop || q.Finish != wire.Stop || call[link.ToolCall] != "f" || len(call) > 2 {
				t.Fatalf("for %s, got %+v and %+v", schema, p, q)
			}
		}
	}
	text, _ := said(asking(`"response_format":{"type":"json_object"},`, 0))
	wantValid(t, `{"type":"object","minProperties":1}`, text[link.Content])
}

func TestJSONIsFilledByTheModelsTokens(t *testing.T) {
	x := asking(format(schemas[1]), 0)
	forced := func(token Token) (text string) {
		for _, p := range Generate(Named("nano"), x, 1, func(Token) Token { return token }) {
			text += string(p.Text)
		}
		return text
	}
	if a, b := forced(3), forced(4); a != `{"unit":3,"city":"the the the"}` || b != `{"unit":"°C","city":"this this this"}` {
		t.Errorf("got %s and %s", a, b)
	}
}

func TestToolChoice(t *testing.T) {
	const result = `,{"role":"tool","tool_call_id":"1","content":"sunny"}]}`
	for _, c := range []struct {
		choice      string
		afterResult bool
		want        string // the tools that are called in 20 answers; text is ""
	}{
		{``, false, "map[a:true b:true]"},
		{`"tool_choice":"auto",`, true, "map[:true]"},
		{`"tool_choice":"none",`, false, "map[:true]"},
		{`"tool_choice":"required",`, true, "map[a:true b:true]"},
		{`"tool_choice":{"type":"function","function":{"name":"b"}},`, true, "map[b:true]"},
	} {
		called := map[string]bool{}
		for n := range 20 {
			x := asking(`"tools":[`+function("a", `{}`)+`,{"type":"function","function":{"name":"b"}}],`+c.choice, n)
			if c.afterResult {
				x.Prompt = append(bytes.TrimSuffix(x.Prompt, []byte("]}")), result...)
			}
			text, _ := said(x)
			called[text[link.ToolCall]] = true
			if (text[link.Content] == "") != (text[link.Arguments] == "{}") {
				t.Errorf("%+v: got %v", c, text)
			}
		}
		if fmt.Sprint(called) != c.want {
			t.Errorf("%+v: called %v", c, called)
		}
	}
}

func TestMoreEffortMeansMoreReasoningBeforeTheAnswer(t *testing.T) {
	less := -1
	for _, effort := range []string{"none", "minimal", "low", "medium", "high", "xhigh"} {
		text, p := said(asking(`"reasoning_effort":"`+effort+`",`, 0))
		reasoning := len(text[link.Reasoning])
		if reasoning <= less || text[link.Content] == "" || (reasoning > 0) != (p.Usage.Reasoning > 0) || !bytes.Equal(p.Text, link.Collate(p.Text)) {
			t.Errorf("%s: got %+v", effort, p)
		}
		less = reasoning
	}
}

func TestAStopStringCutsTheAnswerAndChangesNothingBeforeIt(t *testing.T) {
	for n := range 100 {
		text, _ := said(asking("", n))
		whole := text[link.Content]
		stop := whole[len(whole)/2:][:1+n%12] // it may span tokens, and begin or end inside one
		want, _, _ := strings.Cut(whole, stop)
		text, p := said(asking(fmt.Sprintf(`"stop":[%q,%q],`, whole[:9]+"!", stop), n))
		if text[link.Content] != want || p.Finish != wire.Stop {
			t.Fatalf("stopping %q at %q gave %q", whole, stop, text[link.Content])
		}
		// The answer's end is the start of this one, so it is held back, and must be shown after all.
		text, _ = said(asking(fmt.Sprintf(`"stop":[%q],`, whole[len(whole)-9:]+"!"), n))
		if text[link.Content] != whole {
			t.Fatalf("a stop string that never came turned %q into %q", whole, text[link.Content])
		}
	}
}

func TestTheAnswerDependsOnEverySetting(t *testing.T) {
	replacing := func(old, new string) func(*link.Exchange) {
		return func(x *link.Exchange) { x.Prompt = bytes.Replace(x.Prompt, []byte(old), []byte(new), 1) }
	}
	want := Answer(Named("nano"), exchange("nano", 0, 100), 1).Text
	for name, change := range map[string]func(*link.Exchange){
		"top_p":              func(x *link.Exchange) { x.TopP = 0.95 },
		"frequency_penalty":  func(x *link.Exchange) { x.FrequencyPenalty = 0.2 },
		"presence_penalty":   func(x *link.Exchange) { x.PresencePenalty = -0.2 },
		"top_k":              func(x *link.Exchange) { x.TopK = 4 },
		"min_p":              func(x *link.Exchange) { x.MinP = 0.2 },
		"repetition_penalty": func(x *link.Exchange) { x.RepetitionPenalty = 1.3 },
		"enable_thinking":    replacing(`{`, `{"chat_template_kwargs":{"enable_thinking":false},`),
		"a name":             replacing(`"content"`, `"name":"ann","content"`),
		"an image":           replacing(`"question 0"`, `[{"type":"image_url","image_url":{"url":"data:image/png;base64,AA=="}}]`),
		"an unused tool":     replacing(`{`, `{"tools":[`+function("f", `{}`)+`],"tool_choice":"none",`),
	} {
		x := exchange("nano", 0, 100)
		change(x)
		if bytes.Equal(Answer(Named("nano"), x, 1).Text, want) {
			t.Errorf("%s changes nothing", name)
		}
	}
}

func TestTheNarrowestCutoffsAreGreedyAndPenaltiesReduceRepeats(t *testing.T) {
	greedy := exchange("nano", 0, 200)
	greedy.Temperature = 0
	for _, c := range []cutoff{{topP: 0}, {topP: 1, topK: 1}, {topP: 1, minP: 1}} {
		narrow := exchange("nano", 0, 200)
		narrow.TopP, narrow.TopK, narrow.MinP = c.topP, c.topK, c.minP
		if !bytes.Equal(Answer(Named("nano"), narrow, 1).Text[:40], Answer(Named("nano"), greedy, 1).Text[:40]) {
			t.Errorf("%+v kept more than the likeliest token", c)
		}
	}
	distinct := func(frequency, presence float32) int {
		x, used := exchange("nano", 0, 200), map[Token]bool{}
		x.FrequencyPenalty, x.PresencePenalty = frequency, presence
		Generate(Named("nano"), x, 1, func(t Token) Token { used[t] = true; return t })
		return len(used)
	}
	if usual := distinct(0, 0); distinct(2, 0) <= usual || distinct(0, 2) <= usual || distinct(-2, 0) >= usual || distinct(0, -2) >= usual {
		t.Error("a penalty has the wrong effect")
	}
}

// hostile returns prompts' members that the stand-in must reject, after a bounded amount of work.
func hostile() map[string]string {
	doubling := `{"$ref":"#/$defs/0","$defs":{"25":{"type":"null"}`
	for i := range 25 {
		doubling += fmt.Sprintf(`,"%d":{"required":["a","b"],"properties":{"a":{"$ref":"#/$defs/%d"},"b":{"$ref":"#/$defs/%[2]d"}}}`, i, i+1)
	}
	return map[string]string{
		"an endless schema":     format(`{"required":["a"],"properties":{"a":{"$ref":"#"}}}`),
		"a branching loop":      format(`{"anyOf":[` + strings.Repeat(`{"$ref":"#"},`, 5000) + `false]}`),
		"a doubling schema":     format(doubling + `}}`),
		"a deep schema":         format(strings.Repeat(`{"minItems":1,"items":`, 4000) + `{}` + strings.Repeat(`}`, 4000)),
		"a huge array":          format(`{"type":"array","minItems":1e300}`),
		"a huge schema":         format(`{"enum":[` + strings.Repeat(`{},`, 1<<20) + `{}]}`),
		"a repeated constant":   format(`{"minItems":99999,"items":{"const":"` + strings.Repeat("x", 200_000) + `"}}`),
		"no such number":        format(`{"type":"integer","minimum":0.2,"maximum":0.8}`),
		"a remote reference":    format(`{"$ref":"https://example.com/schema.json"}`),
		"a long stop string":    `"stop":["` + strings.Repeat("x", maxStopLength+1) + `"],`,
		"too many stop strings": `"stop":[` + strings.Repeat(`"x",`, maxStops) + `"x"],`,
	}
}

func TestWhatCannotBeAnsweredIsRejectedWithoutOutput(t *testing.T) {
	e := newEngine(t, Options{Workers: 1})
	for name, members := range hostile() {
		c := start(t, e, asking(members, 0))
		<-c.done
		if c.whole.Finish != wire.Rejected || c.whole.Size() > 0 {
			t.Errorf("%s: got %.100q, ending in %s", name, c.whole.Text, c.whole.Finish)
		}
	}
}

func TestASchemaIsNeverReadByAWorker(t *testing.T) {
	e := newEngine(t, Options{Workers: 1})
	e.readers <- struct{}{} // as if a schema were taking for ever
	waiting := start(t, e, asking(format(`{}`), 0))
	start(t, e, exchange("nano", 1, 100)).wantReplay(t, wire.Length)
	select {
	case <-waiting.first:
		t.Error("the worker read it")
	default:
	}
	<-e.readers
	waiting.wantReplay(t, wire.Stop)
}

func TestTheContextBoundsThePromptAndTheAnswer(t *testing.T) {
	e, x := newEngine(t, Options{Workers: 1}), exchange("nano", 0, 10)
	x.Prompt = link.UserPrompt(strings.Repeat("x", 4*(contextTokens-3)-len(link.UserPrompt(""))))
	c := start(t, e, x)
	c.wantReplay(t, wire.Length)
	if c.whole.Usage != (wire.Usage{Prompt: contextTokens - 3, Completion: 3}) {
		t.Errorf("near the end of the context, got %+v", c.whole.Usage)
	}
	x = exchange("nano", 1, 10)
	x.Prompt = make([]byte, 4*contextTokens)
	if c := start(t, e, x); c.whole.Finish != wire.ContextTooLong {
		t.Errorf("a prompt that fills the context got %s", c.whole.Finish)
	}
}

func BenchmarkHostileRequest(b *testing.B) {
	for name, members := range hostile() {
		b.Run(name, func(b *testing.B) {
			x := asking(members, 0)
			b.ReportAllocs()
			for b.Loop() {
				Named("nano").Begin(x)
			}
		})
	}
}
