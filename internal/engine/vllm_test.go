package engine

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

func TestVLLMShowsThatItReadsTheTapsLine(t *testing.T) {
	longtest.Only(t)
	s := mustServer(t, enginetest.Start(t, enginetest.Config{VLLM: true}).URL, Options{})
	m := describe(t, s)
	if err := s.DeclareWork(t.Context(), m, 1000, 0); err != nil || !slices.Contains(m.Accepts, wire.CheckedNonce) {
		t.Errorf("it accepts %s: %v", m.Accepts, err)
	}
}

func TestAnAnswerToWhatVLLMRejectsConvicts(t *testing.T) {
	longtest.Only(t)
	template := filepath.Join(t.TempDir(), "chat.jinja")
	rest, _ := os.ReadFile("../../lab/engine/vllm/chat.jinja")
	if err := os.WriteFile(template, append([]byte(raising), rest...), 0o600); err != nil {
		t.Fatal(err)
	}
	config := enginetest.Config{VLLM: true, Flags: []string{"--chat-template", template}}
	s, x := mustServer(t, enginetest.Start(t, config).URL, Options{}), exchange(true)
	m := describe(t, s)
	for _, x.Prompt = range [][]byte{
		link.UserPrompt("!No system message"), link.UserPrompt("!MemoryError"), []byte(withSchema(`{"$ref":"#"}`)),
		[]byte(withSchema(`{"type":"std::bad_alloc"}`)),
	} {
		if err := replayError(t, s, m, x); !errors.Is(err, inference.ErrImpossible) {
			t.Errorf("%s gives %v", x.Prompt, Explain(err))
		} else {
			t.Log(Explain(err))
		}
	}
}

func TestVLLMsLogProbabilitiesEndWithTheirRoom(t *testing.T) {
	longtest.Only(t)
	s := mustServer(t, enginetest.Start(t, enginetest.Config{VLLM: true}).URL, Options{})
	wantRoomKept(t, s, s)
	if _, err := traceTask(t, s, describe(t, s), link.Count, "{"+probeChat); err != nil {
		t.Errorf("a count has no trace: %v", err)
	}
}
