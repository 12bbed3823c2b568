package engine

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

// These tests run the adapter against llama-server itself.

func startLlama(t *testing.T, c enginetest.Config) *Server {
	t.Helper()
	return mustServer(t, enginetest.Start(t, c).URL, Options{})
}

func describe(t *testing.T, s *Server) *wire.Model {
	t.Helper()
	m, err := s.Describe(t.Context(), "wordnet")
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func replay(t *testing.T, s *Server, m *wire.Model, x *link.Exchange) *link.Piece {
	t.Helper()
	var whole link.Piece
	_, err := s.Replayer(m).Replay(t.Context(), x, nil, func(p *link.Piece) bool { whole.Extend(p); return true })
	if err != nil {
		t.Fatal(Explain(err))
	}
	return &whole
}

// withTemplate returns the configuration of a server whose chat template begins with the given text.
func withTemplate(t *testing.T, start string) enginetest.Config {
	t.Helper()
	rest, err := os.ReadFile(enginetest.Template(t))
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "chat.jinja")
	if err := os.WriteFile(path, append([]byte(start), rest...), 0o600); err != nil {
		t.Fatal(err)
	}
	return enginetest.Config{Template: path}
}

func TestKnownAnswersTellEnginesApart(t *testing.T) {
	t.Parallel()
	m := describe(t, startLlama(t, enginetest.Config{}))
	if err := m.Check(); err != nil || !slices.Contains(m.Accepts, wire.Tools) || slices.Contains(m.Accepts, wire.Images) {
		t.Errorf("%v; it accepts %v", err, m.Accepts)
	}
	same := enginetest.Config{Slots: 1, Flags: []string{"--ubatch-size", "32", "--temp", "2", "--top-k", "1", "--mirostat", "2", "--dynatemp-range", "1", "--logit-bias", "300+9", "--reverse-prompt", "e"}}
	if err := inference.CheckKnownAnswers(t.Context(), startLlama(t, same).Replayer(m), m); err != nil {
		t.Errorf("with other slots and other default samplers: %v", err)
	}
	for what, c := range map[string]enginetest.Config{
		"a quantised model": {Weights: enginetest.Quantised(t)},
		"flipped low bits":  {Weights: enginetest.Nudged(t)},
		"flash attention":   {Flags: []string{"--flash-attn", "on"}},
		"a quantised cache": {Flags: []string{"--cache-type-k", "q8_0"}},
		"a longer context":  {Context: 2 * enginetest.Context},
		"another template":  withTemplate(t, "Hello."),
	} {
		t.Run(what, func(t *testing.T) {
			if err := inference.CheckKnownAnswers(t.Context(), startLlama(t, c).Replayer(m), m); !errors.Is(err, inference.ErrWrongAnswer) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// A template that reads the date must give the same bits as one that has the committed date written into it.
func TestTemplatesReadTheCommittedDate(t *testing.T) {
	t.Parallel()
	reads := startLlama(t, withTemplate(t, `{%- if not date_string is defined %}{%- set date_string = strftime_now("%d %b %Y") %}{%- endif %}`+
		`{{- date_string + "/" + datetime + "/" + current_date }}`))
	written := startLlama(t, withTemplate(t, `{{- "04 Feb 1970/Feb 04 1970/1970-02-04" }}`))
	m, x := describe(t, reads), exchange(true)
	m.Template, m.Build, x.Date = wire.Hash{}, "", 34 // so that both servers may replay it
	want := replay(t, written, m, x)
	if got := replay(t, reads, m, x); !bytes.Equal(got.Metadata, want.Metadata) {
		t.Errorf("the template did not get the exchange's date: %q, want %q", got.Text, want.Text)
	}
	x.Date++
	if got := replay(t, reads, m, x); bytes.Equal(got.Metadata, want.Metadata) {
		t.Error("the date makes no difference")
	}
}

func TestATemplateThatReadsTheClockGetsNoProfile(t *testing.T) {
	t.Parallel()
	_, err := startLlama(t, withTemplate(t, `{{- strftime_now("%Y-%m-%d") }}`)).Describe(t.Context(), "wordnet")
	if err == nil || !strings.Contains(err.Error(), "strftime_now") {
		t.Errorf("got %v", err)
	}
}

func TestAToolChoiceThatNamesAToolGetsThatTool(t *testing.T) {
	t.Parallel()
	s, x := startLlama(t, enginetest.Config{}), exchange(false)
	tool := func(name, argument string) string {
		return `{"type":"function","function":{"name":"` + name + `","parameters":{"type":"object","properties":{"` + argument + `":{"type":"string"}},"required":["` + argument + `"]}}}`
	}
	x.MaxTokens, x.Temperature = 60, 0
	x.Prompt = []byte(`{"tools":[` + tool("get_weather", "city") + `,` + tool("look_up", "word") + `],"tool_choice":{"type":"function","function":{"name":"look_up"}},` +
		`"messages":[{"role":"user","content":"What is the weather in Oslo?"}]}`)
	if got := replay(t, s, describe(t, s), x); !bytes.Contains(got.Text, []byte("\xfalook_up\xfb{\"word\"")) {
		t.Errorf("got %q", got.Text)
	}
}

func TestAskingForAnyJSONObjectGetsOne(t *testing.T) {
	t.Parallel()
	s, x := startLlama(t, enginetest.Config{}), exchange(false)
	x.Temperature = 0
	x.Prompt = []byte(`{"response_format":{"type":"json_object"},"messages":[{"role":"user","content":"Tell me about river."}]}`)
	if got := replay(t, s, describe(t, s), x); !bytes.HasPrefix(got.Text, []byte("{")) {
		t.Errorf("got %q", got.Text)
	}
}

// A server whose slots share one cache fails every running request when that is full. Known answers are too short to fill it.
func TestAReplayThatOthersCrowdOutAccusesNobody(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{Flags: []string{"--kv-unified", "--ctx-size", fmt.Sprint(enginetest.Context)}})
	m := describe(t, s)
	var replays sync.WaitGroup
	var crowdedOut atomic.Bool
	for i := range 4 {
		replays.Go(func() {
			x := exchange(true)
			x.MaxTokens, x.IgnoreEOS, x.Prompt = enginetest.Context/2, true, link.UserPrompt(fmt.Sprint(i))
			_, err := s.Replayer(m).Replay(t.Context(), x, nil, func(*link.Piece) bool { return true })
			if errors.Is(err, inference.ErrImpossible) {
				t.Error(Explain(err))
			}
			crowdedOut.CompareAndSwap(false, err != nil)
		})
	}
	replays.Wait()
	if !crowdedOut.Load() {
		t.Error("the cache was never full")
	}
}

func TestWhatTheEngineRejectsForItsInputCannotHaveBeenAnswered(t *testing.T) {
	t.Parallel()
	s, x := startLlama(t, enginetest.Config{}), exchange(true)
	raising := startLlama(t, withTemplate(t, `{%- if messages[0].content == "x" %}{{- raise_exception("No.") }}{%- endif %}`))
	for prompt, s := range map[string]*Server{
		withSchema(`{"type":"river"}`):                                      s,
		withSchema(`{"$ref":"#/nowhere"}`):                                  s,
		withSchema(`{"type":"string","pattern":"^(a$"}`):                    s,
		withSchema(`{"type":"string","pattern":"^a{5000}$"}`):               s,
		withSchema(`{"type":"string","pattern":7}`):                         s,
		afterCall(`not JSON`):                                               s,
		`{"messages":[` + question + `,` + endToken + `,` + endToken + `]}`: s,
		string(link.UserPrompt(strings.Repeat("river ", 5000))):             s,
		`{"messages":[` + question + `]}`:                                   raising,
	} {
		x.Prompt = []byte(prompt)
		m := declared(LlamaCpp)
		if prompt == afterCall(`not JSON`) { // Later dialects mend that.
			m.Engine = thirdLlamaCpp
		}
		m.Context = enginetest.Context
		if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
			t.Errorf("%.200s gives %v", prompt, Explain(err))
		}
	}
}

// The earlier dialect leaves stop strings to the server, which is right unless the answer ends while it is holding text back.
func TestStopStringsEndAnAnswerWhereTheyOccurAndLoseNothingOtherwise(t *testing.T) {
	t.Parallel()
	s := startLlama(t, enginetest.Config{})
	m := describe(t, s)
	earlier := *m
	earlier.Engine = firstLlamaCpp
	ask := func(m *wire.Model, tokens uint32, stream bool, stop string) *link.Piece {
		x := exchange(stream)
		x.MaxTokens, x.Temperature = tokens, 0
		if stop != "" {
			x.Prompt = fmt.Appendf(nil, `{"stop":["###",%q],%s`, stop, x.Prompt[1:])
		}
		return replay(t, s, m, x)
	}
	for tokens := uint32(2); tokens < 10; tokens++ {
		stream := tokens%2 == 0
		whole := ask(m, tokens, stream, "")
		text := string(whole.Text)
		if got := ask(m, tokens, stream, text[len(text)-2:]+"#"); string(got.Text) != text || got.Finish != whole.Finish || got.Usage != whole.Usage {
			t.Errorf("with a stop string that never occurs, got %q and %v, want %q", got.Text, got.Finish, text)
		}
		stop := text[(len(text)-1)/2 : len(text)-1]
		got, want := ask(m, 16, stream, stop), ask(&earlier, 16, stream, stop)
		if !bytes.Equal(got.Text, want.Text) || got.Finish != wire.Stop || got.Usage != want.Usage {
			t.Errorf("with the stop string %q, got %q, %v and %+v, want %q and %+v", stop, got.Text, got.Finish, got.Usage, want.Text, want.Usage)
		}
	}
}

func TestAStopStringInTheContinuedMessageEndsNothing(t *testing.T) {
	t.Parallel()
	s, x := startLlama(t, enginetest.Config{}), exchange(true)
	m := describe(t, s)
	earlier := *m
	earlier.Engine, x.Temperature = firstLlamaCpp, 0
	for _, stop := range []string{`\n`, " ", "a", "."} {
		x.Prompt = []byte(`{"stop":["` + stop + `"],"messages":[` + question + `,{"role":"assistant","content":"Answer.\nA lake is"}]}`)
		for engine, unsaid := range map[string]string{secondLlamaCpp: "", LlamaCpp: "Answer.\nA lake is"} {
			m.Engine = engine
			if got, want := replay(t, s, m, x), replay(t, s, &earlier, x); unsaid+string(got.Text) != string(want.Text) || got.Usage != want.Usage {
				t.Errorf("with %q, %s gives %q, and the server alone gives %q", stop, engine, got.Text, want.Text)
			}
		}
	}
}
