package engines

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/enginetest"
)

func TestAVLLMWithNoChosenGrammarLibraryFailsItsCheck(t *testing.T) {
	launched := enginetest.Start(t, enginetest.Config{VLLM: true, Flags: []string{"--structured-outputs-config", `{"backend":"auto"}`}})
	s, _ := engine.NewServer(launched.URL, engine.Options{})
	m, err := s.Describe(t.Context(), "wordnet")
	if err != nil {
		t.Fatal(err)
	}
	if err := inference.Vet(t.Context(), s.Replayer(m), m); !errors.Is(err, inference.ErrWrongAnswer) || !strings.Contains(err.Error(), "grammar library") {
		t.Errorf("got %v", err)
	}
}

// Left to itself, vLLM picks its grammar library by the first schema that it gets, and keeps that for all later ones. On a
// checker's server that has just restarted, the first schema is a client's.
func TestAClientsSchemaCannotChangeHowARestartedVLLMReplays(t *testing.T) {
	var servers [2]*engine.Server
	config := enginetest.Config{VLLM: true}
	for i, launched := range []*enginetest.Server{enginetest.Launch(t, config), enginetest.Launch(t, config)} {
		launched.AwaitHealth()
		servers[i], _ = engine.NewServer(launched.URL, engine.Options{})
	}
	operators, restarted := servers[0], servers[1]
	m, err := operators.Describe(t.Context(), "wordnet")
	if err != nil {
		t.Fatal(err)
	}
	for _, schema := range []string{`{"type":"integer","multipleOf":7}`, `{"type":"object","properties":{"n":{"type":"integer"}},"required":["n"]}`} {
		x := &link.Exchange{Request: link.Request{Model: m.Name, MaxTokens: 12, Temperature: 1, TopP: 1, Stream: true, Prompt: []byte(
			`{"response_format":{"type":"json_schema","json_schema":{"name":"n","schema":` + schema + `}},"messages":[{"role":"user","content":"A number?"}]}`)}}
		var served, replayed link.Piece
		_, servedErr := operators.Replayer(m).Replay(t.Context(), x, nil, func(p *link.Piece) bool { served.Extend(p); return true })
		_, replayErr := restarted.Replayer(m).Replay(t.Context(), x, nil, func(p *link.Piece) bool { replayed.Extend(p); return true })
		if !bytes.Equal(served.Metadata, replayed.Metadata) || (servedErr == nil) != (replayErr == nil) {
			t.Errorf("%s is served as %q (%v), and replayed as %q (%v)", schema, served.Text, servedErr, replayed.Text, replayErr)
		}
	}
	if err := inference.Vet(t.Context(), restarted.Replayer(m), m); err != nil {
		t.Error(err)
	}
}
