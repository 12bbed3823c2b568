package soak

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"testing"

	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

var longConversation = kind{conversation, nil, func(b *builder) { b.conversation(); b.lengthen() }}

func soakAt(t *testing.T, c Config, serve, replay string) Report {
	t.Helper()
	c.Serve, _ = engine.NewServer(serve, engine.Options{})
	c.Replay, _ = engine.NewServer(replay, engine.Options{})
	var err error
	c.Model, err = c.Replay.Describe(t.Context(), "wordnet")
	if err != nil {
		t.Fatal(err)
	}
	report, _, err := Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	return report
}

// With more conversations than slots, each one's state is saved and restored between its turns.
func TestCachedConversationsReplayThoughTheModelHasASlidingWindow(t *testing.T) {
	t.Parallel()
	serve := enginetest.Config{Weights: enginetest.Windowed(t, 128), Context: smallContext, Slots: 2}
	replay := serve
	replay.Slots, replay.Flags = 1, []string{"--ubatch-size", "96"}
	c := Config{cases: longConversation.newCase, Requests: 6, Concurrency: 6}
	report := soakAt(t, c, enginetest.Start(t, serve).URL, enginetest.Start(t, replay).URL)
	if !report.Passed() || report.Cached() < 128 {
		t.Errorf("got %v, with %d cached tokens", report.Count(""), report.Cached())
	}
}

func TestAServerThatIsToldToCacheNothingCachesNothing(t *testing.T) {
	t.Parallel()
	s := enginetest.Start(t, enginetest.Config{Context: smallContext, Flags: []string{"--no-cache-prompt"}})
	report := soakAt(t, Config{cases: longConversation.newCase, Requests: 2, Concurrency: 2}, s.URL, s.URL)
	if !report.Passed() || report.Cached() > 0 {
		t.Errorf("got %v, with %d cached tokens", report.Count(""), report.Cached())
	}
}

func TestASoakFindsAServerThatDiffersOnlyAfterACachedPrefix(t *testing.T) {
	t.Parallel()
	s := enginetest.Start(t, enginetest.Config{Context: smallContext})
	proxy, cached := enginetest.Proxy(t, s.URL), regexp.MustCompile(`"cache_n":\d\d`)
	proxy.ModifyResponse = func(r *http.Response) error {
		body, err := io.ReadAll(r.Body)
		if cached.Match(body) {
			body = bytes.ReplaceAll(body, []byte(`"logprob":-`), []byte(`"logprob": `))
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		return err
	}
	front := httptest.NewServer(proxy)
	defer front.Close()
	report := soakAt(t, Config{Requests: 8, Concurrency: 1}, front.URL, s.URL)
	if report.Count(conversation)[Differed] == 0 {
		t.Errorf("got %v", report.Count(""))
	}
}
