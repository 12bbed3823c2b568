package engine

import (
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

func replayError(t *testing.T, s *Server, m *wire.Model, x *link.Exchange) error {
	_, err := s.Replayer(m).Replay(t.Context(), x, nil, func(*link.Piece) bool { return true })
	return err
}

func awaitInService(t *testing.T, pool *Pool, want int) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); pool.InService() != want; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d servers are in service, want %d", pool.InService(), want)
		}
	}
}

// The server gives the same answers throughout, and is never seen down.
func TestAServerThatReportsAnotherTemplateOrBuildIsNotUsed(t *testing.T) {
	for name, other := range map[string]string{
		"template": `{"build_info":"b12","chat_template":"new"}`,
		"build":    `{"build_info":"b1","chat_template":"old"}`,
	} {
		t.Run(name, func(t *testing.T) {
			var props atomic.Value
			props.Store(`{"build_info":"b12","chat_template":"old"}`)
			mux := http.NewServeMux()
			mux.Handle("/v1/models", respond(200, `{"data":[{"id":"m","owned_by":"llamacpp","meta":{"n_ctx":100}}]}`))
			mux.Handle("/v1/chat/completions", answering)
			mux.HandleFunc("/props", func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, props.Load().(string)) })
			server := httptest.NewServer(mux)
			t.Cleanup(server.Close)
			s := mustServer(t, server.URL, Options{})
			m := describe(t, s)
			m.Build, m.Template = DescribeBuild(m.Build, "with AVX2"), sha256.Sum256([]byte("old\n")) // as the flags of "engine profile" give them
			pool := newPool(t, m, 0, s)
			awaitInService(t, pool, 1)

			props.Store(other)
			if err := replayError(t, s, m, exchange(true)); !errors.Is(err, inference.ErrWrongAnswer) || !strings.Contains(err.Error(), name) {
				t.Fatalf("a replay gives %v", err)
			}
			awaitInService(t, pool, 0)
		})
	}
}

func TestAVLLMThatJoinsTokensIsNotUsedAndItsJoinedTextIsNotServed(t *testing.T) {
	joining := respond(200, hello+event(`"content":" there"`, 2, 3)+ending("stop", 3))
	s, m := withKnownAnswer(t, VLLM, Options{}, joining, answering)
	pool := newPool(t, m, 0, s)
	if got := serveOn(t, pool, exchange(true), nil); string(got.Text) != "Hello" || got.Finish.Complete() {
		t.Errorf("got %q and %v", got.Text, got.Finish)
	}
	if got := serveOn(t, pool, exchange(true), nil); got.Finish != wire.Unavailable {
		t.Errorf("the next request ends as %v", got.Finish)
	}
	if err := replayError(t, scripted(t, Options{}, joining), m, exchange(true)); !errors.Is(err, inference.ErrWrongAnswer) {
		t.Errorf("a replay gives %v", err)
	}
}

func TestProfilesThatNoCheckTellsApartAreConfusable(t *testing.T) {
	for name, c := range map[string]struct {
		engine     string
		change     func(*wire.Profile)
		confusable bool
	}{
		"other weights":                   {LlamaCpp, func(p *wire.Profile) { p.Weights[0]++ }, true},
		"other flags":                     {LlamaCpp, func(p *wire.Profile) { p.Flags = "-b" }, true},
		"compiled otherwise":              {LlamaCpp, func(p *wire.Profile) { p.Build = "b1, AVX-512" }, true},
		"a template that is not told":     {VLLM, func(p *wire.Profile) { p.Template[0]++ }, true},
		"a template that is told":         {LlamaCpp, func(p *wire.Profile) { p.Template[0]++ }, false},
		"a template that one leaves out":  {VLLM, func(p *wire.Profile) { p.Template = wire.Hash{} }, true},
		"flags, and perhaps one template": {firstLlamaCpp, func(p *wire.Profile) { p.Engine, p.Flags, p.Template = LlamaCpp, "-b", wire.Hash{2} }, true},
		"another version":                 {LlamaCpp, func(p *wire.Profile) { p.Build = "b2, AVX2" }, false},
		"weights that show":               {LlamaCpp, func(p *wire.Profile) { p.Weights[0]++; p.KnownAnswers = []wire.KnownAnswer{{Answer: wire.Hash{2}}} }, false},
		"the same server, less offered":   {LlamaCpp, func(p *wire.Profile) { p.Accepts = nil }, false},
		"the same server, later rules":    {firstLlamaCpp, func(p *wire.Profile) { p.Engine = LlamaCpp }, false},
	} {
		p := wire.Profile{
			Engine: c.engine, Weights: wire.Hash{1}, Template: wire.Hash{1}, Build: "b1, AVX2", Flags: "-a", Accepts: wire.Features,
			KnownAnswers: []wire.KnownAnswer{{Answer: wire.Hash{1}}},
		}
		q := p
		c.change(&q)
		if confusable(&p, &q) != c.confusable || confusable(&q, &p) != c.confusable {
			t.Errorf("%s: want %v", name, c.confusable)
		}
	}
}

// Before profiles had to name their server's version, --build took its place.
func TestAnEarlierProfileWhoseBuildIsInAPersonsWordsStillReplays(t *testing.T) {
	mux := http.NewServeMux()
	mux.Handle("/v1/models", respond(200, `{"data":[{"id":"m","owned_by":"llamacpp","meta":{"n_ctx":100}}]}`))
	mux.Handle("/v1/chat/completions", answering)
	mux.Handle("/props", respond(200, `{"build_info":"b12-0a1b2c3"}`))
	server := httptest.NewServer(mux)
	defer server.Close()
	for _, c := range []struct {
		engine, build string
		replays       bool
	}{
		{firstLlamaCpp, "v0.4.0 with AVX2", true},
		{firstLlamaCpp, "v0.4.0", true},
		{firstLlamaCpp, "b12-0a1b2c3", true},
		{firstLlamaCpp, "b12, with AVX2", true},
		{firstLlamaCpp, "b6500", true}, // a release's tag; a build from its archive reports another number
		{firstLlamaCpp, "b11-9f8e7d6", false},
		{firstLlamaCpp, "b11-9f8e7d6, with AVX2", false},
		{LlamaCpp, "v0.4.0 with AVX2", false},
	} {
		m := declared(c.engine)
		m.Build = c.build
		if err := replayError(t, mustServer(t, server.URL, Options{}), m, exchange(true)); (err == nil) != c.replays {
			t.Errorf("%s of the build %q gives %v", c.engine, c.build, err)
		}
	}
	old := wire.Profile{Engine: firstLlamaCpp, Build: "v0.4.0 with AVX2"}
	if !confusable(&old, &wire.Profile{Engine: LlamaCpp, Build: "b13-1b2c3d4"}) {
		t.Error("nodes would take the new build's server for the old one's")
	}
}

// An earlier profile has the version as a person wrote it, and the hash of the template's file.
func TestAnEarlierProfileIsNotRefusedForHowItsServerWritesTheSameThing(t *testing.T) {
	for name, c := range map[string]struct {
		engine, build, template, about string
		replays                        bool
	}{
		"a version without its suffix":  {firstVLLM, "0.32.0, CPU", "", `{"version":"0.32.0+cpu"}`, true},
		"another suffix":                {firstVLLM, "0.32.0+cu129", "", `{"version":"0.32.0+cpu"}`, false},
		"another version":               {firstVLLM, "0.32.0", "", `{"version":"0.32.01+cpu"}`, false},
		"a later profile's version":     {VLLM, "0.32.0", "", `{"version":"0.32.0+cpu"}`, false},
		"CRLF":                          {firstLlamaCpp, "", "a\r\nb\r\n", `{"chat_template":"a\nb"}`, true},
		"CRLF, but not at the end":      {firstLlamaCpp, "", "a\r\nb", `{"chat_template":"a\nb"}`, true},
		"a template that it has edited": {firstLlamaCpp, "", "if a", `{"chat_template":"if false"}`, false},
		"a later profile's template":    {LlamaCpp, "", "if a", `{"chat_template":"if false"}`, false},
	} {
		mux := http.NewServeMux()
		mux.Handle("/v1/models", respond(200, `{"data":[{"id":"m","owned_by":"`+dialects[c.engine].owner+`","max_model_len":100}]}`))
		mux.Handle("/v1/chat/completions", answering)
		mux.Handle(dialects[c.engine].aboutPath, respond(200, c.about))
		server := httptest.NewServer(mux)
		m := declared(c.engine)
		m.Build, m.Template = c.build, sha256.Sum256([]byte(c.template))
		servers, err := Connect([]Address{{"m", server.URL}}, "", Options{})
		if err != nil {
			t.Fatal(err)
		}
		if err := replayError(t, servers[0], m, exchange(true)); (err == nil) != c.replays {
			t.Errorf("%s: got %v", name, err)
		}
		server.Close()
	}
	if !confusable(&wire.Profile{Engine: firstVLLM, Build: "0.32.0"}, &wire.Profile{Engine: VLLM, Build: "0.32.0+cpu"}) {
		t.Error("nodes would take the new build's server for the old one's")
	}
}
