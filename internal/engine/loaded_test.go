package engine

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

// Every poll and known answer reaches the right server.
func TestABalancerCanSendAClientOnlyToAnEqualServer(t *testing.T) {
	t.Parallel()
	right := enginetest.Start(t, enginetest.Config{}).URL
	var clients atomic.Value
	balancer := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		to, _ := url.Parse(right)
		if r.In.Header.Get("X-Request-Id") != "" {
			to, _ = url.Parse(clients.Load().(string))
		}
		r.SetURL(to)
	}, Transport: &http.Transport{DisableKeepAlives: true}})
	t.Cleanup(balancer.Close)
	s := mustServer(t, balancer.URL, Options{})
	pool := newPool(t, describe(t, s), 0, s)
	for name, config := range map[string]enginetest.Config{
		"equal":            {Slots: 1},
		"other weights":    {Weights: enginetest.Nudged(t)},
		"another template": withTemplate(t, "Hello. "),
	} {
		clients.Store(enginetest.Start(t, config).URL)
		if got := serveOn(t, pool, exchange(true), nil); len(got.Text) > 0 != (name == "equal") {
			t.Errorf("%s: got %q, and %v", name, got.Text, got.Finish)
		}
	}
}

func TestAServerOfSeveralModelsMustKnowTheNameThatIsDeclared(t *testing.T) {
	s := withAdapter(t, wire.Hash{1}, wire.Hash{2})
	if _, err := s.Describe(t.Context(), "acme/tuned"); err == nil || !strings.Contains(err.Error(), `"tuned"`) {
		t.Errorf("got %v", err)
	}
	if names, err := s.Models(t.Context(), ""); !slices.Equal(names, []string{"base", "tuned"}) {
		t.Errorf("a check would try %q: %v", names, err)
	}
}

func takingFourStops(w http.ResponseWriter, r *http.Request) {
	if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"#4"`)) {
		respond(400, `{"error":{"message":"1 validation error:\n {'type': 'too_long'}"}}`)(w, r)
	} else {
		answering(w, r)
	}
}

func TestALimitOnStopStringsConvictsOnlyIfTheProfileRulesItOut(t *testing.T) {
	s, m, x := scripted(t, Options{}, takingFourStops), declared(VLLM), exchange(true)
	if err := s.addChats(t.Context(), declared(VLLM)); err == nil || !strings.Contains(err.Error(), "VLLM_MAX_STOP_STRINGS") {
		t.Errorf("a new profile gives %v", err)
	}
	for _, x.Prompt = range [][]byte{[]byte(mostStopsPrompt), (&link.Task{MaxTokens: 4, N: 2}).Prompt([]byte(mostStopsPrompt))} {
		if err := replayError(t, s, m, x); err == nil || errors.Is(err, inference.ErrImpossible) {
			t.Errorf("under an earlier profile, a replay gives %v", err)
		}
	}
	// A cheat has answered requests that are invalid for some other reason.
	x.Prompt = []byte(`{"stop":["#4"],` + probeChat)
	if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
		t.Errorf("with one stop string, a replay gives %v", err)
	}
	x.Prompt, m.KnownAnswers = []byte(mostStopsPrompt), []wire.KnownAnswer{{Prompt: mostStopsPrompt}}
	if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
		t.Errorf("with that known answer, a replay gives %v", err)
	}
}

func TestARegularExpressionThatTookTooLongConvictsNobody(t *testing.T) {
	slow := respond(400, `{"error":{"message":"Failed to transform regex into a grammar: Regex compilation timed out after 5s."}}`)
	if err := replayError(t, scripted(t, Options{}, slow), declared(VLLM), exchange(true)); errors.Is(err, inference.ErrImpossible) {
		t.Error(err)
	}
}
