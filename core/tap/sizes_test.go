package tap

import (
	"bytes"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/openai"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAScheduleBillsNeitherNotesNorEchoes(t *testing.T) {
	pace := wire.Schedule{Tick: wire.Duration{Duration: time.Second}, Bytes: 4, Pace: 1}
	token := []byte("word")
	noted := append(link.AppendNote(nil, link.LogprobsNote(make([]link.Logprob, 21))), token...)
	for name, c := range map[string]struct {
		text  []byte
		shape openai.Shape
	}{
		"log-probabilities": {bytes.Repeat(noted, 10), openai.Shape{MaxTokens: 200}},
		"an echo":           {bytes.Repeat(token, 110), openai.Shape{MaxTokens: 200, Echoes: []uint32{400}}},
		"long tokens":       {bytes.Repeat(token, 50), openai.Shape{MaxTokens: 10}},
	} {
		if got := new(counts).atPace(c.text, c.shape, pace); got != 10 {
			t.Errorf("with %s, 10 tokens count as %d", name, got)
		}
	}
}

func TestCountersShowOnlyAPromptsClassAndStillKeepTheBudget(t *testing.T) {
	for size, class := range map[uint32]uint64{256: 16 << 10, 9000: 16 << 10, 17000: 32 << 10} {
		s, x := new(session), &exchange{input: size}
		for range 10_000 {
			before := s.counters.Unanswered[wire.ByOperator]
			s.countUnanswered(x, wire.ByOperator)
			if step := s.counters.Unanswered[wire.ByOperator] - before; step != 0 && step != class || x.shownInput() != class {
				t.Fatalf("a prompt of %d bytes shows as %d, and adds %d", size, x.shownInput(), step)
			}
		}
		if ratio := float64(s.counters.Unanswered[wire.ByOperator]) / float64(10_000*size); ratio < 0.95 || ratio > 1.05 {
			t.Errorf("prompts of %d bytes count for %.2f of their size", size, ratio)
		}
	}
}

func TestAnOpenRequestCountsOnItsDeclaredWidthUpToWhatItCanCost(t *testing.T) {
	for terms, want := range map[wire.Compute]uint64{
		{Accelerators: 1000, Rate: 1e6}:                    1000e6,
		{Accelerators: 1000, Rate: 1e6, RequestWidth: 256}: 256e6,
		{Accelerators: 1024, Rate: 1e6, Imitated: true}:    32768,
	} {
		x := &exchange{call: new(api.Call), counts: counts{model: &wire.Profile{TokenWork: 1}}}
		if got := x.unearned(terms, time.Second, false); got != want {
			t.Errorf("under %+v, a second counts as %d µs", terms, got)
		}
	}
}
