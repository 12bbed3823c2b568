package engine

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

func TestTheNonceLeadsThePromptOnlyIfTheAnswerEarns(t *testing.T) {
	const (
		user   = `{"role":"user","content":"hi"}]}`
		tools  = `{"tools":[{"parameters":{"messages":[{"role":"system","content":"x"}]}}],`
		system = `"messages":[{"role":"system","content":"Request ab00000000000000`
	)
	earning := &wire.Profile{TokenWork: 1}
	for prompt, want := range map[string]string{
		`{"messages":[` + user: `{` + system + `"},` + user,
		`{"messages":[{"role":"system","content":"Be brief."},` + user: `{` + system + `\nBe brief."},` + user,
		tools + `"messages":[` + user:                                  tools + system + `"},` + user,
	} {
		x := exchange(true)
		x.Prompt, x.TextSalt[8] = []byte(prompt), 0xab
		got, err := withNonce(x, earning)
		if err != nil || string(got.Prompt) != want || string(x.Prompt) != prompt {
			t.Errorf("%s became %s, %v", prompt, got.Prompt, err)
		}
		undeclared, _ := withNonce(x, new(wire.Profile))
		x.Seed = new(uint64(1))
		seeded, _ := withNonce(x, earning)
		if undeclared != x || seeded != x {
			t.Error("a request that earns nothing was changed")
		}
	}
}

// The model is certain of its answer, whatever the nonce. If the metadata were the same too, an operator could commit it
// from a cache, and earn for the whole prompt.
func TestACertainAnswerThatEarnsStillDependsOnTheNonce(t *testing.T) {
	server := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		likeliest := `{"logprob":0}`
		if bytes.Contains(body, []byte(`"top_logprobs":2`)) {
			likeliest += fmt.Sprintf(`,{"logprob":-25.%d}`, bytes.Count(body, []byte("Request 01")))
		}
		fmt.Fprintf(w, `data: {"choices":[{"delta":{"content":"a"},"logprobs":{"content":[{"token":"a","logprob":0,"top_logprobs":[%s]}]}}]}`, likeliest)
		io.WriteString(w, "\n\n"+strings.Replace(ending("stop", 1), `"delta":{},`, `"delta":{},"stop_reason":null,`, 1))
	})
	m, x := declared(VLLM), exchange(true)
	m.TokenWork = 1
	for _, x.Prompt = range [][]byte{x.Prompt, (&link.Task{MaxTokens: 16, NotesStop: true}).Prompt(x.Prompt)} {
		x.TextSalt[8] = 0
		cached := serve(t, m, x, nil, server)
		x.TextSalt[8] = 1
		fresh := serve(t, m, x, nil, server)
		if fresh.Finish != wire.Stop || bytes.Equal(cached.Metadata, fresh.Metadata) {
			t.Errorf("an answer from a cache would match %+v", fresh)
		}
	}
}

func FuzzNonce(f *testing.F) {
	f.Add(link.UserPrompt("a"))
	f.Add([]byte(`{"messages":[{"role":"system","content":[{"type":"text","text":"a"}]}]}`))
	f.Fuzz(func(t *testing.T, prompt []byte) {
		x := exchange(true)
		x.Prompt = prompt
		got, err := withNonce(x, &wire.Profile{TokenWork: 1})
		if err == nil && json.Valid(prompt) && (!json.Valid(got.Prompt) || !bytes.Contains(got.Prompt, []byte("Request 0000"))) {
			t.Errorf("%s became %s", prompt, got.Prompt)
		}
		got, err = withNonce(x, lateProfile)
		if err == nil && json.Valid(prompt) && (!json.Valid(got.Prompt) || len(got.Prompt) <= len(prompt)) {
			t.Errorf("%s became %s", prompt, got.Prompt)
		}
	})
}

func TestTheNonceEntersARealEnginesArithmetic(t *testing.T) {
	s := startLlama(t, enginetest.Config{})
	m := describe(t, s)
	err := s.DeclareWork(t.Context(), m, 1000, 1000)
	if err != nil || m.Check() != nil || inference.CheckKnownAnswers(t.Context(), s.Replayer(m), m) != nil {
		t.Fatal("the profile with its work is not usable: ", err)
	}
	// The two salts have the same sampling seed. With one token asked for, the states can differ only through the nonce.
	x := exchange(true)
	x.MaxTokens = 1
	stopping := (&link.Task{MaxTokens: 1, NotesStop: true}).Prompt([]byte(`{"stop":["~"],` + string(x.Prompt[1:])))
	for _, x.Prompt = range [][]byte{x.Prompt, stopping} {
		first := replay(t, s, m, x)
		x.TextSalt[8]++
		if bytes.Equal(first.Metadata, replay(t, s, m, x).Metadata) {
			t.Errorf("the nonce did not change the engine's state for %s", x.Prompt)
		}
	}
	m.TokenWork = 0
	if inference.CheckKnownAnswers(t.Context(), s.Replayer(m), m) == nil {
		t.Error("a replayer that leaves the nonce out gives the known answers")
	}
}

var lateProfile = &wire.Profile{TokenWork: 1, Accepts: []wire.Feature{wire.LateNonce}}

func TestALateNonceEndsTheLastInputAndChangesNothingBeforeIt(t *testing.T) {
	const line = `\n<!--bbaaaaaaaa-->`
	lines := strings.NewReplacer("@", line, "&", `,{"type":"text","text":"`+line+`"}`, "^", `Request 000000000000001b\n`)
	for _, messages := range []string{
		`{"role":"user","content":"a"},{"role":"assistant","content":"b"},{"role":"user","name":"content","content":"@"}`,
		`{"role":"user","content":"a"},{"role":"tool","tool_call_id":"1","content":"{\"role\":\"user\"}\\@"}`,
		`{"role":"user","content":"a@"},{"role":"system","content":"b"},{"role":"assistant","content":"It is"}`,
		`{"role":"user","content":[{"type":"image_url","image_url":{"url":"data:"}}&]}`,
		`{"role":"system","content":"^a"}`,
	} {
		marked := `{"tools":[{"parameters":{"role":"user","content":"x"}}],"messages":[` + messages + `]}`
		x := exchange(true)
		x.Prompt, x.TextSalt[15] = []byte(strings.NewReplacer("@", "", "&", "", "^", "").Replace(marked)), 27
		if got, err := withNonce(x, lateProfile); err != nil || string(got.Prompt) != lines.Replace(marked) {
			t.Errorf("%s became %s, %v", marked, got.Prompt, err)
		}
		greedy, seeded := *x, *x
		greedy.Temperature, seeded.Seed = 0, new(uint64(1))
		for _, x := range []*link.Exchange{&greedy, &seeded} {
			if got, _ := withNonce(x, lateProfile); got != x {
				t.Error("a repeatable request was changed")
			}
		}
	}
}

// An operator could send itself chats that take such a branch, and answer them from a cache.
func TestATemplateThatDropsTheNonceEarnsNothing(t *testing.T) {
	for dropped, want := range map[string]string{
		`{"role":"tool".*`:                      "ends in a tool's result",
		`{"role":"tool"[^}]*"content":\[.*`:     "ends in a tool's result in parts",
		`{"role":"tool"[^}]*},{"role":"tool".*`: "ends in two tools' results",
		`"tools":.*`:                            "and offers a tool",
	} {
		server := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			answerFrom(w, regexp.MustCompile(dropped).ReplaceAll(body, nil))
		})
		m := declared(VLLM)
		if err := server.DeclareWork(t.Context(), m, 1000, 0); err == nil || !strings.HasSuffix(err.Error(), want) {
			t.Errorf("without %s: got %v", dropped, err)
		}
	}
}

// answerFrom gives an answer whose state depends on all that the model has read.
func answerFrom(w http.ResponseWriter, read []byte) {
	fmt.Fprintf(w, `data: {"choices":[{"delta":{"content":"a"},"logprobs":{"content":[{"logprob":-0.%d}]}}]}`,
		crc32.ChecksumIEEE(read))
	io.WriteString(w, "\n\n"+ending("stop", 1))
}

// Every agent's call would be refused once compute was accounted for.
func TestATemplateThatParsesAToolsResultGetsNoLateNonce(t *testing.T) {
	server := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`}\n<!--`)) {
			respond(400, `{"error":{"message":"Extra data"}}`)(w, r)
		} else {
			answerFrom(w, body)
		}
	})
	err := server.DeclareWork(t.Context(), declared(VLLM), 1000, 0)
	if err == nil || !strings.Contains(err.Error(), "--prompt-work") {
		t.Errorf("got %v", err)
	}
}

func TestACachedPromptHasNoPriceByDefaultAndCannotEarnWithOne(t *testing.T) {
	server := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		answerFrom(w, body)
	})
	m := declared(VLLM)
	m.MetadataPerToken = 1
	if err := server.DeclareWork(t.Context(), m, 1000, 0); err != nil || m.PromptWork != 0 {
		t.Fatalf("prompt_work is %d: %v", m.PromptWork, err)
	}
	m.PromptWork = 1000
	usage := wire.Usage{Prompt: 90, Completion: 4}
	if got := (wire.Compute{Rate: 1e9}).ServedCredit(&m.Profile, usage, wire.MaxMetadata(4, 1)); got != 4 {
		t.Errorf("four generated tokens earn as %d", got)
	}
}

// The cheat asks for the likeliest tokens, so that the sampling seed changes nothing, and commits an earlier answer.
func TestALateNonceSpoilsARealEnginesEarlierAnswer(t *testing.T) {
	s := startLlama(t, enginetest.Config{})
	m := describe(t, s)
	if err := cmp.Or(s.DeclareWork(t.Context(), m, 1000, 0), m.Check()); err != nil {
		t.Fatal(err)
	}
	x, seen := exchange(true), map[string]bool{}
	x.MaxTokens, x.TopP = 4, 0
	for nonce := range byte(20) {
		x.TextSalt[15] = nonce
		seen[string(replay(t, s, m, x).Metadata)] = true
	}
	if len(seen) != 20 {
		t.Errorf("20 nonces gave %d states", len(seen))
	}
	m.Accepts = slices.DeleteFunc(m.Accepts, func(f wire.Feature) bool { return f == wire.LateNonce })
	if inference.CheckKnownAnswers(t.Context(), s.Replayer(m), m) == nil {
		t.Error("a replayer that puts the nonce first gives the known answers")
	}
}
