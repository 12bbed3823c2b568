package engine

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

const (
	oneTool  = `"tools":[{"type":"function","function":{"name":"f","parameters":{"type":"object"}}}],`
	question = `{"role":"user","content":"x"}`
	endToken = `{"role":"assistant","content":"<|im_end|>"}`
)

func withSchema(schema string) string {
	return `{"response_format":{"type":"json_schema","json_schema":{"name":"f","schema":` + schema + `}},"messages":[` + question + `]}`
}

func afterCall(arguments string) string {
	return `{"messages":[` + question + `,{"role":"assistant","content":"","tool_calls":[{"id":"a","type":"function","function":{"name":"f","arguments":"` +
		arguments + `"}}]},{"role":"tool","content":"a","tool_call_id":"a"}]}`
}

// fatalPrompts each end a llama-server.
var fatalPrompts = map[string]string{
	"an end token before a format":  `{"response_format":{"type":"json_object"},"messages":[` + question + `,` + endToken + `]}`,
	"an end token before a call":    `{` + oneTool + `"tool_choice":"required","messages":[` + question + `,` + endToken + `]}`,
	"a circle of references":        withSchema(`{"allOf":[{"$ref":"#/$defs/a"}],"$defs":{"a":{"$ref":"#/$defs/a"}}}`),
	"a circle through allOf":        withSchema(`{"$ref":"#/$defs/a","$defs":{"a":{"properties":{"next":{"allOf":[{"$ref":"#/$defs/a"}]}}}}}`),
	"a circle through an odd index": withSchema(`{"allOf":[{"$ref":"#/allOf/0z"}]}`),
	"a long name":                   withSchema(`{"type":"object","properties":{"` + strings.Repeat("-", 1e5) + strings.Repeat("!", 1e5) + `":{}}}`),
	"deep arguments":                afterCall(strings.Repeat("[", 2e5) + strings.Repeat("]", 2e5)),
}

func TestWhatTheRulesRejectReachesNoServerAndCannotHaveBeenAnswered(t *testing.T) {
	s := scripted(t, Options{}, func(http.ResponseWriter, *http.Request) { t.Error("the server got a request") })
	m, x := declared(LlamaCpp), exchange(true)
	for name, prompt := range fatalPrompts {
		x.Prompt = []byte(prompt)
		if got := serve(t, m, x, nil, s); got.Finish != wire.Rejected || got.Size() > 0 {
			t.Errorf("%s: a gateway ends it as %v, with %q", name, got.Finish, got.Text)
		}
		job := inference.Job{Exchange: *x, Profile: m.Digest(), Finish: wire.Stop, Extents: []link.Extent{{Text: 6}}}
		if _, _, err := job.Run(t.Context(), new(wire.Accord), s.Replayer(m)); !errors.Is(err, inference.ErrImpossible) {
			t.Errorf("%s: the replay of an answer gives %v", name, err)
		}
	}
}

func TestTheRulesLetHarmlessNeighboursPass(t *testing.T) {
	for _, prompt := range []string{
		`{"stop":["a"],"messages":[` + question + `,` + endToken + `]}`,
		`{` + oneTool + `"messages":[` + question + `,` + endToken + `,` + question + `]}`,
		afterCall(`{\"code\":\"` + strings.Repeat("[", 1000) + `\"}`),
		afterCall(`[` + strings.Repeat("[],", 1000) + `0]`),
	} {
		if _, err := guard([]byte(prompt), latestRules); err != nil {
			t.Errorf("%.200s: %v", prompt, err)
		}
	}
}

// unguarded is llama.cpp's dialect without its guard.
const unguarded = "unguarded"

func init() {
	d := *dialects[LlamaCpp]
	d.rules = noRules
	dialects[unguarded] = &d
}

// This shows that each rule is needed, and that the pool would cope without it.
func TestARequestThatEndsALlamaServerEndsOnlyOneAndIsNotTheOperatorsFault(t *testing.T) {
	enginetest.Dir(t)
	t.Setenv("GGML_NO_BACKTRACE", "1")
	servers := []*enginetest.Server{enginetest.Start(t, enginetest.Config{}), enginetest.Start(t, enginetest.Config{})}
	first, second := mustServer(t, servers[0].URL, Options{}), mustServer(t, servers[1].URL, Options{})
	m, x := describe(t, first), exchange(true)
	m.Engine = unguarded
	for name, prompt := range fatalPrompts {
		t.Run(name, func(t *testing.T) {
			x.Prompt = []byte(prompt)
			pool := newPool(t, m, DefaultTimeout, first, second)
			if got := serveOn(t, pool, x, nil); got.Finish.By() != wire.ByInput || pool.InService() != 1 {
				t.Errorf("it ends as %v, with %d servers in service", got.Finish, pool.InService())
			}
		})
		for _, s := range servers {
			s.Restart(enginetest.Config{})
		}
	}
}

// llama-server takes headers of 8 KiB. It answers a longer one at once, and hangs up while the body is still coming.
func TestNoKeyOrPromptIsTheOperatorsFault(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{})
	pool, x := newPool(t, describe(t, s), 0, s), exchange(true)
	x.Prompt = link.UserPrompt(strings.Repeat("a", 8e6))
	for range 10 {
		for _, key := range []string{strings.Repeat("a", 9000), strings.Repeat("é", 8000), "a\x00"} {
			x.Headers[link.Authorization] = "Bearer " + key
			if got := serveOn(t, pool, x, nil); got.Finish.By() != wire.ByInput {
				t.Fatalf("with a key of %d bytes, it ends as %v", len(key), got.Finish)
			}
		}
	}
}
