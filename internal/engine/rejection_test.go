package engine

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

// rejecting returns a server that rejects every request in the given words, and may sign that as our builds do.
func rejecting(t *testing.T, ours bool, words string) *Server {
	return scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		if ours {
			w.Header().Set(runHeader, "loaded=1")
		}
		respond(400, fmt.Sprintf(`{"error":{"message":%q}}`, words))(w, r)
	})
}

func TestAnAnswerToWhatEveryServerRejectsInUnknownWordsConvicts(t *testing.T) {
	for _, ours := range []bool{true, false} {
		s := rejecting(t, ours, "This template takes no system message")
		if err := replayError(t, s, declared(VLLM), exchange(true)); errors.Is(err, inference.ErrImpossible) != ours {
			t.Errorf("if the engine's own words are %t, a replay gives %v", ours, err)
		}
	}
}

func TestThePluginsPortablePartVouchesForNoUnknownWords(t *testing.T) {
	s := scripted(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(runHeader, "0123 portable loaded=1")
		respond(500, `{"error":{"message":"CUDA error: an illegal memory access was encountered"}}`)(w, r)
	})
	if err := replayError(t, s, declared(VLLM), exchange(true)); err == nil || errors.Is(err, inference.ErrImpossible) {
		t.Errorf("a replay gives %v", err)
	}
}

// The words are those of vLLM 0.33 to 0.36.
func TestALaterVLLMsDeathIsNoRejection(t *testing.T) {
	s := scripted(t, Options{}, respond(500, `{"error":{"message":"The server had an error while processing your request."}}`))
	if err := replayError(t, s, declared(VLLM), exchange(true)); err == nil || IsRejection(err) {
		t.Errorf("a replay gives %v", err)
	}
}

// A client that would frame the operator puts the same words in its prompt.
func TestAShortageOfOurOwnBuildConvictsNobody(t *testing.T) {
	for _, words := range []string{
		"", "Failed to transform json schema into a grammar: ", "MemoryError", "Some new wrapper: std::bad_alloc",
		"can't start new thread", "[Errno 24] Too many open files", "Chat template rendering timed out after 30.0s.",
		"Failed to load image or audio file", "Internal server error",
	} {
		x := exchange(true)
		x.Prompt = link.UserPrompt("Say " + words)
		if err := replayError(t, rejecting(t, true, words), declared(VLLM), x); errors.Is(err, inference.ErrImpossible) {
			t.Errorf("%q convicts", words)
		}
	}
}

// raising begins a chat template that rejects a message with an exclamation mark, in that message's words.
const raising = `{%- if "!" in messages[0].content %}{{ raise_exception(messages[0].content[1:]) }}{%- endif %}`

func TestNoWordsThatACheatHasLlamaServerQuoteSaveItsAnswer(t *testing.T) {
	t.Parallel()
	s := startLlama(t, withTemplate(t, raising))
	m, x := describe(t, s), exchange(true)
	for _, words := range []string{"std::bad_alloc", `std::b\u0061d_alloc`, "input (9 tokens) is too large to process. increase the physical batch size"} {
		x.Prompt = []byte(`{"messages":[{"role":"user","content":"!` + words + `"}]}`)
		if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
			t.Errorf("with %q, a replay gives %v", words, Explain(err))
		}
	}
}

func TestAProfileFixesTheLongestInputToRerank(t *testing.T) {
	t.Parallel()
	start := func(batch string) *Server {
		return startLlama(t, enginetest.Config{Slots: 1, Flags: []string{"--reranking", "--ubatch-size", batch}})
	}
	s, larger, x := start("256"), start("512"), exchange(false)
	m := describe(t, s)
	x.Prompt = []byte(`{"task":{"kind":"rerank"},"query":"a","inputs":["` + strings.Repeat("a ", 300) + `"]}`)
	if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
		t.Errorf("a replay of a longer one gives %v", err)
	}
	for server, want := range map[*Server]error{s: nil, larger: inference.ErrWrongAnswer} {
		if err := inference.Vet(t.Context(), server.Replayer(m), m); !errors.Is(err, want) {
			t.Errorf("a check gives %v, want %v", err, want)
		}
	}
	m.Accepts = slices.Delete(m.Accepts, len(m.Accepts)-1, len(m.Accepts))
	if err := replayError(t, s, m, x); errors.Is(err, inference.ErrImpossible) {
		t.Error("it convicts under an earlier profile, which lets the operator have the larger server")
	}
}
