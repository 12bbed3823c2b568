package engine

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tapseal/tapseal/core/wire"
)

func TestNothingOfARequestGoesWithOurKeyBeforeItIsAdmitted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := declared(LlamaCpp)
		m.TokenWork, m.Accepts = 1000, []wire.Feature{wire.LateNonce, wire.CheckedNonce}
		s := completing(t, func(w http.ResponseWriter, r *http.Request, _ bool) {
			if r.URL.Path != chatPath {
				t.Errorf("a stranger's request went to %s", r.URL.Path)
			}
			w.WriteHeader(http.StatusUnauthorized)
		})
		serve(t, m, asking("a stranger", "Hello"), nil, s)
	})
}

func TestAChatsCallThatAStopStringCutIsNotWhole(t *testing.T) {
	for arguments, want := range map[string]wire.FinishReason{`{"city":"O`: wire.Length, `{}`: wire.Stop} {
		stream := call(0, "f", arguments) + strings.Replace(ending("tool_calls", 1), `"delta"`, `"stop_reason":"slo","delta"`, 1)
		x := exchange(true)
		x.Prompt = []byte(`{` + oneTool + `"stop":["slo"],` + probeChat)
		if got := serve(t, declared(VLLM), x, nil, scripted(t, Options{}, respond(200, stream))).Finish; got != want {
			t.Errorf("with %s it ends as %v", arguments, got)
		}
	}
}

func TestAnAnswerThatIsWholeJSONIsNotComputedAgain(t *testing.T) {
	var requests atomic.Int64
	s, x := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		respond(200, event(`"content":"{}"`, 1)+ending("stop", 4))(w, r)
	}), exchange(true)
	x.Prompt = []byte(withSchema(`{}`))
	if got := serve(t, declared(LlamaCpp), x, nil, s).Finish; got != wire.Stop || requests.Load() != 1 {
		t.Errorf("it ends as %v, after %d requests", got, requests.Load())
	}
}
