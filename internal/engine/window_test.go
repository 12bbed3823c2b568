package engine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// The counts are those of llama.cpp 0.4.0 without our third change, for a prompt of 20 tokens.
func TestALlamaServerThatDropsTokensOutsideItsWindowIsNotUsed(t *testing.T) {
	for name, c := range map[string]struct {
		computed []int // at each repeat
		want     error
	}{
		"no window":                {[]int{20, 1}, nil},
		"no window, and busy":      {[]int{20, 20, 20, 1}, nil},
		"a window":                 {[]int{20, 4}, inference.ErrWrongAnswer},
		"a window, no checkpoints": {[]int{20}, inference.ErrWrongAnswer},
	} {
		var repeats atomic.Int64
		s, m := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
			n := 20
			if body, _ := io.ReadAll(r.Body); bytes.Contains(body, []byte(`"cache_prompt":true`)) {
				n = c.computed[min(int(repeats.Add(1)), len(c.computed))-1]
			}
			fmt.Fprintf(w, "%sdata: {\"timings\":{\"cache_n\":%d,\"prompt_n\":%d}}\n\n%s", hello, 20-n, n, ending("stop", 1))
		}), declared(LlamaCpp)
		if err := s.addKnownAnswer(t.Context(), m, wire.KnownAnswer{Prompt: plainPrompts[0]}); err != nil {
			t.Fatal(err)
		}
		if err := inference.Vet(t.Context(), s.Replayer(m), m); !errors.Is(err, c.want) {
			t.Errorf("with %s, got %v", name, err)
		}
	}
}

func TestAProxyThatRepeatsStoredAnswersIsNotTakenForAWindow(t *testing.T) {
	var stored sync.Map
	var cached atomic.Bool
	s, m := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		n := 20
		if bytes.Contains(body, []byte(`"cache_prompt":true`)) && cached.Swap(true) {
			n = 1
		}
		first, _ := stored.LoadOrStore(string(body), n)
		fmt.Fprintf(w, "%sdata: {\"timings\":{\"prompt_n\":%d}}\n\n%s", hello, first, ending("stop", 1))
	}), declared(LlamaCpp)
	if err := s.addKnownAnswer(t.Context(), m, wire.KnownAnswer{Prompt: plainPrompts[0]}); err != nil {
		t.Fatal(err)
	}
	if err := inference.Vet(t.Context(), s.Replayer(m), m); err != nil {
		t.Error(err)
	}
}

func TestAnotherBuildOfLlamaServerGetsNoCache(t *testing.T) {
	s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if !bytes.Contains(body, []byte(`"cache_prompt":false`)) || bytes.Contains(body, []byte("cache_salt")) {
			t.Errorf("it got %s", body)
		}
		answering(w, r)
	})
	serve(t, declared(LlamaCpp), exchange(true), nil, s)
	replay(t, s, declared(LlamaCpp), exchange(true))
}
