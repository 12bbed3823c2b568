package soak

import (
	"encoding/json"
	"flag"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/engine"
	"github.com/tapseal/tapseal/test/support/enginetest"
	"github.com/tapseal/tapseal/test/support/longtest"
)

var requests = flag.Int("requests", 0, "the size of the soak of the recipe")

// smallContext keeps the cases that fill a context cheap.
const smallContext = 768

func soak(t *testing.T, serve, replay enginetest.Config, requests int) Report {
	t.Helper()
	serve.Context, replay.Context = smallContext, smallContext
	c := Config{Requests: requests, Concurrency: 16, Seed: 1}
	c.Serve, _ = engine.NewServer(enginetest.Start(t, serve).URL, engine.Options{})
	c.Replay, _ = engine.NewServer(enginetest.Start(t, replay).URL, engine.Options{})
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

func TestEveryAnswerOfTheRecipeReplays(t *testing.T) {
	t.Parallel()
	serve := enginetest.Config{Slots: 16, Flags: []string{"--ubatch-size", "96", "--top-k", "3", "--min-p", "0.4", "--repeat-penalty", "1.5"}}
	report := soak(t, serve, enginetest.Config{Slots: 1}, max(*requests, longtest.Pick(96, 480)))
	for _, r := range report.Problems() {
		t.Errorf("case %d, %s: %s\n%.600s", r.Number, r.Case.Kind, r.Detail, r.Case.Prompt)
	}
	for _, k := range kinds {
		t.Log(k.name, report.Count(k.name))
		if report.Count(k.name)[Replayed] == 0 {
			t.Errorf("no case of the kind %q was replayed", k.name)
		}
	}
}

func TestEveryTaskThatAnEngineHasReplays(t *testing.T) {
	text := []string{"several choices", "log-probabilities", "logit bias", "count of tokens", "completion"}
	for name, c := range map[string]struct {
		engine enginetest.Config
		kinds  []string
	}{
		"llama.cpp": {
			enginetest.Config{Slots: 8, Flags: []string{"--embeddings", "--pooling", "last"}}, append(text, "embeddings"),
		},
		"its reranker": {enginetest.Config{Slots: 1, Flags: []string{"--reranking"}}, []string{"reranking"}},
		"vLLM": {
			enginetest.Config{Slots: 16, VLLM: true, SmolLM2: true},
			append(text, "least tokens", "regular expression", "scored prompt"),
		},
	} {
		t.Run(name, func(t *testing.T) {
			longtest.Only(t)
			t.Parallel()
			replay := c.engine
			replay.Slots = 1
			report := soak(t, c.engine, replay, 140)
			for _, r := range report.Problems() {
				t.Errorf("case %d, %s: %s\n%.600s", r.Number, r.Case.Kind, r.Detail, r.Case.Prompt)
			}
			for _, kind := range c.kinds {
				if report.Count(kind)[Replayed] == 0 {
					t.Errorf("no case of the kind %q was replayed", kind)
				}
			}
		})
	}
}

func TestASoakFindsWeightsThatChangeNoText(t *testing.T) {
	t.Parallel()
	report := soak(t, enginetest.Config{Weights: enginetest.Nudged(t)}, enginetest.Config{}, 16)
	sameText := 0
	for _, r := range report.Problems() {
		if strings.Contains(r.Detail, "the text is the same, but the bits") {
			sameText++
		}
	}
	if report.Passed() || report.Count("")[Replayed] > 0 || sameText < 10 {
		t.Errorf("counts %v, of which %d have the same text", report.Count(""), sameText)
	}
}

func TestCasesAreDistinctAndUseOnlyAcceptedFeatures(t *testing.T) {
	seen := map[string]bool{}
	for _, accepts := range [][]wire.Feature{wire.Features, nil} {
		m := &wire.Model{Name: "m", Profile: wire.Profile{Context: 256, Accepts: accepts}}
		for i := range 500 {
			c := NewCase(m, uint64(len(accepts)), i)
			var members map[string]any
			if err := json.Unmarshal(c.Prompt, &members); err != nil || seen[string(c.Prompt)] {
				t.Fatalf("case %d is repeated or malformed (%v): %s", i, err, c.Prompt)
			}
			seen[string(c.Prompt)] = true
			if accepts == nil && (c.IgnoreEOS || c.TopP != 1 || !strings.HasPrefix(string(c.Prompt), `{"messages"`)) {
				t.Fatalf("case %d uses a feature: %s", i, c.Prompt)
			}
		}
	}
}
