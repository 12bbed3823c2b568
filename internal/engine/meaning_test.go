package engine

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

// These tests are of requests that an engine would answer with another meaning, or refuse, if it got them as they are.

// underTemplate returns the configuration of a server with one of llama.cpp's own chat templates.
func underTemplate(t *testing.T, name string, flags ...string) enginetest.Config {
	return enginetest.Config{Template: filepath.Join(enginetest.Dir(t), "llama.cpp/models/templates", name+".jinja"), Flags: flags}
}

// greedy returns an exchange for the likeliest answer to a prompt.
func greedy(prompt string) *link.Exchange {
	x := exchange(true)
	x.Prompt, x.Temperature, x.MaxTokens = []byte(prompt), 0, 60
	return x
}

func TestNoFlagDecidesWhetherTheModelReadsEarlierReasoning(t *testing.T) {
	t.Parallel()
	const template = "GLM-4.7-Flash"
	checkers := startLlama(t, underTemplate(t, template))
	m, x := describe(t, checkers), greedy(strings.Replace(reasonedPrompt, "pond", "pool", 1))
	served := serve(t, m, x, nil, startLlama(t, underTemplate(t, template, "--no-reasoning-preserve")))
	if !served.Finish.Complete() {
		t.Errorf("it ends as %v", served.Finish)
	}
	wantReplays(t, checkers, m, x, served)

	// No request can pin a variable whose name only the template knows.
	own := withTemplate(t, "{% if shows is defined %}{% for m in messages %}{{ m.reasoning_content }}{% endfor %}{% endif %}")
	m = describe(t, startLlama(t, own))
	own.Flags = []string{"--chat-template-kwargs", `{"shows":true}`}
	wantRefused(t, startLlama(t, own), m, "differs")
}

func TestAServerWhoseWeightsDifferOnlyWhereNoKnownAnswerLooksIsNotUsed(t *testing.T) {
	t.Parallel()
	m := describe(t, startLlama(t, enginetest.Config{}))
	weights, err := os.ReadFile(enginetest.Weights())
	if err != nil {
		t.Fatal(err)
	}
	// Nothing looks at the lowest bit of the last 32-bit weight, once the product has been rounded.
	weights[len(weights)-4] ^= 1
	path := filepath.Join(t.TempDir(), "other.gguf")
	if err := os.WriteFile(path, weights, 0o600); err != nil {
		t.Fatal(err)
	}
	wantRefused(t, startLlama(t, enginetest.Config{Weights: path}), m, "checksum")

	earlier := m.Profile
	earlier.Engine, earlier.Build = thirdLlamaCpp, checksumInBuild.ReplaceAllString(m.Build, "")
	if earlier.Build == m.Build || confusable(&earlier, &m.Profile) {
		t.Errorf("the same server cannot be declared again as %q", m.Build)
	}
}

func TestAnEffortSwitchesThinkingOnWhateverTheServersDefault(t *testing.T) {
	t.Parallel()
	s := startLlama(t, underTemplate(t, "Qwen3.5-4B", "--reasoning", "off"))
	m := describe(t, s)
	for effort, want := range map[string]bool{"high": true, "none": false} {
		served := serve(t, m, greedy(`{"reasoning_effort":"`+effort+`",`+probeChat), nil, s)
		thinks := false
		for event := range new(link.Decoder).Events(served.Text) {
			thinks = thinks || event.Kind == link.Reasoning
		}
		if thinks != want {
			t.Errorf("with the effort %s, got %q", effort, served.Text)
		}
	}
}

func TestAProfileAcceptsToolsOnlyIfTheModelReadsThem(t *testing.T) {
	t.Parallel()
	if m := describe(t, startLlama(t, underTemplate(t, "google-gemma-2-2b-it"))); slices.Contains(m.Accepts, wire.Tools) {
		t.Errorf("it accepts %v", m.Accepts)
	}
}

func TestAnAnswerWithoutTheCallThatWasDemandedIsNotComplete(t *testing.T) {
	s := scripted(t, Options{}, answering)
	for choice, want := range map[string]wire.FinishReason{
		`"auto"`: wire.Stop, `"required"`: wire.Rejected, `{"type":"function","function":{"name":"f"}}`: wire.Rejected,
	} {
		x := greedy(`{` + oneTool + `"tool_choice":` + choice + "," + probeChat)
		if got := serve(t, declared(fourthVLLM), x, nil, s).Finish; got != want {
			t.Errorf("with the choice %s, got %v", choice, got)
		}
	}
}

func TestToolsBesideASchemaAreCalledAndOtherAnswersFitIt(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{})
	m := describe(t, s)
	tools, _, _ := strings.Cut(featurePrompts[wire.Tools], `"messages"`)
	const format = `"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":` +
		`{"type":"object","properties":{"word":{"enum":["hill"]}},"required":["word"],"additionalProperties":false}}},`
	for question, calls := range map[string]int{"What is the weather in Oslo?": 1, "Tell me about river.": 0} {
		x := greedy(tools + format + string(link.UserPrompt(question)[1:]))
		served := serve(t, m, x, nil, s)
		if _, made := readText(served.Text); served.Finish != wire.Stop || len(made) != calls || !Fits(x.Prompt, served.Text) {
			t.Errorf("got %q and %v", served.Text, served.Finish)
		}
		wantReplays(t, s, m, x, served)
	}
}

func TestMessagesThatTheEngineWouldRefuseOrGarbleAreAnsweredAsMeant(t *testing.T) {
	t.Parallel()
	s := startLlama(t, underTemplate(t, "Qwen3.5-4B"))
	m := describe(t, s)
	pool := newPool(t, m, 0, s)
	for sent, meant := range map[string]string{
		strings.Replace(plainPrompts[0], "}]}", `},{"role":"assistant","content":""}]}`, 1):                          plainPrompts[0],
		strings.Replace(plainPrompts[0], "}]}", "}"+strings.Repeat(`,{"role":"assistant","content":""}`, 2)+"]}", 1): plainPrompts[0],
		afterCall(`{\"city\":\"Os`): afterCall(`{\"INVALID_JSON\":\"{\\\"city\\\":\\\"Os\"}`),
		lateSystemPrompt:            strings.NewReplacer(lateSystem, "", "brief.", `brief.\n\nThe date has changed.`).Replace(lateSystemPrompt),
	} {
		got, want := serveOn(t, pool, greedy(sent), nil), serveOn(t, pool, greedy(meant), nil)
		if !got.Finish.Complete() || !bytes.Equal(got.Metadata, want.Metadata) {
			t.Errorf("%s gives %q and %v, want %q", sent, got.Text, got.Finish, want.Text)
		}
	}

	// A template that takes a late system message gets it where it stands, which keeps the cache.
	x := greedy(lateSystemPrompt)
	if mended(x, &describe(t, startLlama(t, enginetest.Config{})).Profile) != x {
		t.Error("a message was moved for no reason")
	}
}

// Like vLLM, the server reads reasoning_content in a chat, and in a count only what is called reasoning.
func TestACountOnVLLMHasEarlierReasoningOrIsNotOffered(t *testing.T) {
	size := func(r *http.Request, member string) int {
		body, _ := io.ReadAll(r.Body)
		return 5 + bytes.Count(body, []byte(`"`+member+`":"`))
	}
	s := inProcess(t, map[string]http.HandlerFunc{
		"/v1/models": reporting,
		"/tokenize":  func(w http.ResponseWriter, r *http.Request) { fmt.Fprintf(w, `{"count":%d}`, size(r, "reasoning")) },
		chatPath: func(w http.ResponseWriter, r *http.Request) {
			io.WriteString(w, hello+strings.Replace(ending("stop", 1), ":5,", fmt.Sprint(":", size(r, "reasoning_content"), ","), 1))
		},
	})
	for engine, want := range map[string]error{VLLM: nil, fourthVLLM: errMiscounts} {
		if err := s.checkCounts(t.Context(), declared(engine)); err != want {
			t.Errorf("%s: got %v", engine, err)
		}
	}
}

func TestAPromptIsScoredHoweverLongItsEventIs(t *testing.T) {
	const promptTokens = 40
	likeliest := fmt.Sprintf(`{"%s":-1}`, strings.Repeat("a", 2*maxMessage/promptTokens))
	list := func(item string) string { return "[" + strings.Repeat(item+",", promptTokens) + item + "]" }
	s := inProcess(t, map[string]http.HandlerFunc{"/v1/models": reporting, completionsPath: respond(200,
		`data: {"choices":[{"text":"ab","logprobs":{"tokens":`+list(`"a"`)+`,"token_logprobs":`+list("-1")+`,"top_logprobs":`+list(likeliest)+"}}]}\n\n"+ending("length", 1))})
	x := exchange(false)
	x.Prompt, x.MaxTokens = []byte(`{"task":{"kind":"complete","max_tokens":1,"logprobs":0,"echo":true},"inputs":["a"]}`), taskRoom
	if got := serve(t, declared(VLLM), x, nil, s).Finish; got != wire.Length {
		t.Errorf("got %v", got)
	}
}

// Like TestWhatADialectSendsAndRejectsNeverChanges, for what the latest dialects have added.
func TestWhatADialectMendsNeverChanges(t *testing.T) {
	want := map[string]string{
		thirdLlamaCpp: "450b73480ec27c1c", fourthVLLM: "8dbbf446e53e41a3", fourthSGLang: "a398f308b881d7d7",
		LlamaCpp: "654eafbd6d9eefab", VLLM: "f1a8e25f4880d772", SGLang: "488716768171a020",
	}
	for name := range want {
		sent := sha256.New()
		for _, prompt := range []string{
			lateSystemPrompt, strings.ReplaceAll(lateSystemPrompt, `"system"`, `"developer"`), reasonedPrompt, featurePrompts[wire.ReasoningEffort],
			afterCall(""), afterCall(`{\"a\":\"\\`), afterCall("[1]"), afterCall(" {}"), `{` + oneTool + withSchema(`{"type":"object"}`)[1:],
			`{"messages":[` + question + `,{"role":"assistant","content":""}]}`,
		} {
			for _, path := range []string{"", dialects[name].countPath} {
				d := *dialects[name]
				d.path = path
				body, err := (&target{Server: new(Server), model: declared(name), modelID: "m"}).prepare(t.Context(), &d, greedy(prompt), 1, 16)
				if err == nil && !json.Valid(body) {
					t.Errorf("%s sends %s", name, body)
				}
				fmt.Fprintln(sent, string(body), err != nil)
			}
		}
		if got := fmt.Sprintf("%.8x", sent.Sum(nil)); got != want[name] {
			t.Errorf("%s has the hash %s, want %s", name, got, want[name])
		}
	}
}

func TestUnderAnEarlierProfileNoFlagConvicts(t *testing.T) {
	t.Parallel()
	const template = "GLM-4.7-Flash"
	m, x := declared(thirdLlamaCpp), greedy(reasonedPrompt)
	m.Context = enginetest.Context
	served := serve(t, m, x, nil, startLlama(t, underTemplate(t, template, "--no-reasoning-preserve")))
	var broken error
	if !bytes.HasPrefix(replay(t, startLlama(t, underTemplate(t, template)), m, x).Metadata, served.Metadata) {
		broken = errors.New("an honest answer would be a mismatch")
	}
	knownbug.Shows(t, broken, "mismatch")
}
