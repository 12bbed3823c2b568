package engine

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/checkout"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// These tests run the plugin's side of the shared connection, in a real vLLM.

// mixedExchanges returns some of every kind, streamed and not, with and without a seed.
func mixedExchanges(m *wire.Model) (all []*link.Exchange) {
	const chat = `"messages":[{"role":"user","content":"What is an end?"}]}`
	for _, prompt := range []string{
		plainPrompts[0], plainPrompts[1], continuedPrompt, featurePrompts[wire.Tools], featurePrompts[wire.ResponseFormat],
		`{"tool_choice":"required",` + featurePrompts[wire.Tools][1:],
		`{"parallel_tool_calls":false,` + featurePrompts[wire.Tools][1:],
		`{"stop":["e ","of"],` + chat,
		`{"task":{"max_tokens":40,"notes_stop":true},"stop":["e ","of"],` + chat,
		`{"task":{"n":3,"max_tokens":12},` + chat,
		`{"task":{"max_tokens":40,"room":20},` + chat,
		`{"task":{"max_tokens":4,"logprobs":2},` + chat,
		`{"task":{"max_tokens":40,"regex":"[é語😀\"\\\\\\n]{12}"},` + chat,
		`{"task":{"kind":"complete","max_tokens":8},"inputs":["A hill is"]}`,
		`{"task":{"kind":"count"},` + chat,
		`{"task":{"kind":"embed"},"inputs":["A hill is"]}`,
		`{"response_format":{"type":"json_schema","json_schema":{"name":"a","schema":{"$ref":"#"}}},` + chat,
		string(link.UserPrompt(strings.Repeat("too long ", 4000))),
	} {
		for i := range 4 {
			x := exchange(i%2 == 0 && !strings.Contains(prompt, `"kind":"count"`) && !link.Embeds([]byte(prompt)))
			x.Model, x.MaxTokens, x.Prompt, x.Temperature, x.Admitted = m.Name, 100, []byte(prompt), 1, true
			x.TextSalt[0] = byte(len(all))
			if i < 2 {
				x.Seed = new(uint64(len(all)))
			}
			all = append(all, x)
		}
	}
	return all
}

// answersOf runs the exchanges at once, and calls each for every piece.
func answersOf(pool *Pool, all []*link.Exchange, each func()) []link.Piece {
	answers := make([]link.Piece, len(all))
	var running sync.WaitGroup
	for i, x := range all {
		running.Add(1)
		pool.Start(x, func(p *link.Piece) {
			each()
			answers[i].Extend(p)
			if p.Finish != wire.Open {
				answers[i].Cached = 0
				running.Done()
			}
		})
	}
	running.Wait()
	return answers
}

// awaitShared returns the connection that a pool's next exchanges will take.
func awaitShared(t *testing.T, pool *Pool) (c *sharedConn) {
	t.Helper()
	nodetest.Eventually(t, "a connection is shared", func() bool {
		if sharing := pool.list()[0].sharing.Load(); sharing != nil {
			c = sharing.conn()
		}
		return c != nil
	})
	return c
}

func TestVLLMGivesTheSameEvidenceOnASharedConnectionEvenIfThatBreaks(t *testing.T) {
	longtest.Only(t)
	for name, config := range map[string]enginetest.Config{
		"content":        {Slots: 64},
		"reasoning":      {Slots: 64, Flags: []string{"--reasoning-parser", "qwen3"}},
		"newest release": {Slots: 1, Portable: true},
	} {
		t.Run(name, func(t *testing.T) {
			if config.Portable {
				installNewestVLLM(t)
			}
			config.VLLM, config.Flags = true, append(config.Flags, "--api-key", "key")
			server := enginetest.Start(t, config)
			s, m := mustServer(t, server.URL, Options{Key: "key", Timeout: 10 * time.Minute}), declared(VLLM)
			m.Name, m.Context, m.TokenWork = "wordnet", enginetest.Context, 1000
			if err := s.addKnownAnswer(t.Context(), m, wire.KnownAnswer{Prompt: plainPrompts[0]}); err != nil {
				t.Fatal(Explain(err))
			}
			pool, all := newPool(t, m, 0, s), mixedExchanges(m)
			if config.Portable { // An interpreter gives it 15 tokens a second.
				all = slices.DeleteFunc(all, func(x *link.Exchange) bool { return x.TextSalt[0]%4 != 2 })
			}
			c := awaitShared(t, pool)
			sharing := pool.list()[0].sharing.Swap(nil)
			want := answersOf(pool, all, func() {})
			pool.list()[0].sharing.Store(sharing)
			finishes := map[wire.FinishReason]int{}
			for _, p := range want {
				finishes[p.Finish]++
			}
			if finishes[wire.Stop] == 0 || finishes[wire.Length] == 0 || finishes[wire.ContextTooLong] == 0 || finishes[wire.Rejected] == 0 {
				t.Errorf("the stock answers end as %v", finishes)
			}
			compare := func(how string, each func()) {
				for i, got := range answersOf(pool, all, each) {
					if !reflect.DeepEqual(got, want[i]) {
						t.Errorf("%s, %.80s gives\n%+v, and with stock events\n%+v", how, all[i].Prompt, got, want[i])
					}
				}
			}
			compare("shared", func() {})
			if c.last < uint32(len(all))*3/4 || !c.retiredAt().IsZero() {
				t.Errorf("%d of %d requests were shared, and the connection ended at %v", c.last, len(all), c.retiredAt())
			}
			var pieces atomic.Int64
			compare("after a break", func() {
				if pieces.Add(1) == 3*int64(len(all)) {
					go c.conn.Close()
				}
			})
			if c.retiredAt().IsZero() {
				t.Error("it has not broken")
			}

			events := chatOn(t, awaitShared(t, pool), s.ownHeader(), `"stream":true`)
			if text := map[bool]string{false: `","",-`, true: `,"","`}[name == "reasoning"]; bytes.Count(events, []byte(text)) < 5 {
				t.Errorf("the events are not compact:\n%s", events)
			}
			if whole := chatOn(t, awaitShared(t, pool), s.ownHeader(), `"stream":false`); !bytes.Contains(whole, []byte(`"token":"token_id:`)) {
				t.Errorf("an unstreamed answer is %s", whole)
			}
			if refusal := chatOn(t, awaitShared(t, pool), nil, `"stream":true`); !bytes.Contains(refusal, []byte("Unauthorized")) {
				t.Errorf("without a key of its own, a stream gets %s", refusal)
			}
			if _, err := mustServer(t, server.URL, Options{}).share(t.Context(), slog.Default()); err != declined(http.StatusUnauthorized) {
				t.Errorf("without the key: %v", err)
			}
		})
	}
}

// installNewestVLLM has the test's servers run the newest release that the plugin knows.
func installNewestVLLM(t *testing.T) {
	venv, dir := enginetest.VLLMDir(t)+"/venv", t.TempDir()
	for _, args := range [][]string{
		{venv + "/bin/python", "-m", "pip", "install", "--no-cache-dir", "--no-deps", "--target", dir, "triton==3.9.0"},
		{checkout.Path("test/gpu/testdata/newest-vllm.sh"), venv, dir},
	} {
		if out, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	t.Setenv("PYTHONPATH", dir)
	t.Setenv("TRITON_HOME", dir)
	t.Setenv("TRITON_INTERPRET", "1")
}

// chatOn returns the body of the response to a short chat.
func chatOn(t *testing.T, c *sharedConn, header http.Header, members string) []byte {
	t.Helper()
	response, err := c.post(t.Context(), chatPath, header, fmt.Appendf(nil,
		`{"max_tokens":16,"seed":1,"ignore_eos":true,"logprobs":true,"top_logprobs":1,"return_tokens_as_token_ids":true,%s,%s`, members, plainPrompts[0][1:]))
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	return body
}

func TestVLLMSharesNothingThroughAProxyCancelsAndStillStops(t *testing.T) {
	longtest.Only(t)
	server := enginetest.Start(t, enginetest.Config{VLLM: true})
	s, log := mustServer(t, server.URL, Options{}), slog.New(slog.DiscardHandler)
	behind, _ := url.Parse(server.URL)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.NewResponseController(w).EnableFullDuplex()
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	if c, err := mustServer(t, proxy.URL, Options{}).share(t.Context(), log); err == nil {
		c.retire()
		t.Error("a connection is shared through a proxy")
	}

	c, err := s.share(t.Context(), log)
	if err != nil {
		t.Fatal(err)
	}
	var bodies []io.Closer
	for range 4 {
		response, err := c.post(t.Context(), chatPath, nil, []byte(`{"stream":true,"ignore_eos":true,"max_tokens":2000,`+plainPrompts[0][1:]))
		if err != nil {
			t.Fatal(err)
		}
		bodies = append(bodies, response.Body)
	}
	metricsHave := func(pattern string) func() bool {
		return func() bool {
			response, err := s.send(t.Context(), http.MethodGet, "/metrics", nil, nil)
			if err != nil {
				return false
			}
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return bytes.Contains(text, []byte(pattern))
		}
	}
	running := func(n int) func() bool {
		return metricsHave(fmt.Sprintf(`vllm:num_requests_running{engine="0",model_name="wordnet"} %d.0`, n))
	}
	nodetest.Eventually(t, "four are running", running(4))
	bodies[0].Close()
	nodetest.Eventually(t, "one is cancelled", running(3))
	c.conn.Close()
	chatOn(t, mustShare(t, s), nil, `"stream":true`) // The gauge changes only with a step.
	nodetest.Eventually(t, "a break cancels the rest", running(0))
	if !metricsHave(`finished_reason="length",model_name="wordnet"} 1.0`)() {
		t.Error("the long answers have run to their end")
	}

	server.Signal(syscall.SIGTERM)
	nodetest.Eventually(t, "it stops, though a connection is open", func() bool { return server.Ended() != nil })
}

func mustShare(t *testing.T, s *Server) *sharedConn {
	t.Helper()
	c, err := s.share(t.Context(), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return c
}
