package model

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/link"
)

// exchange returns the n-th of a series of streamed requests for exactly the given tokens.
func exchange(model string, n, tokens int) *link.Exchange {
	return &link.Exchange{Number: uint64(n), TextSalt: audit.Salt{byte(n), byte(n >> 8)}, Request: link.Request{
		Model: model, MaxTokens: uint32(tokens), Temperature: 1, IgnoreEOS: true, Stream: true,
		Prompt: link.AppendMessage(nil, link.User, fmt.Appendf(nil, "question %d", n)),
	}}
}

func uniformSteps(batch, tokens int) link.Steps {
	return bytes.Repeat(link.Steps{}.Append(batch, 1), tokens)
}

// answer generates the whole answer to x at one batch size.
func answer(t testing.TB, m *Model, x *link.Exchange, batch int) *link.Piece {
	t.Helper()
	p, err := m.Replay(t.Context(), x, uniformSteps(batch, int(x.MaxTokens)), audit.Length)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func TestGoldenVectors(t *testing.T) {
	for i, v := range golden {
		if got := v.compute(); got != v.want {
			t.Errorf("vector %d: got %s, want %s", i, got, v.want)
		}
	}
}

func TestSelfCheckNoticesOneWrongWeight(t *testing.T) {
	if err := SelfCheck(); err != nil {
		t.Fatal(err)
	}
	weight := &Named("nano").cell[0]
	defer func(was float32) { *weight = was }(*weight)
	*weight *= 1.001
	if SelfCheck() == nil {
		t.Error("the self-check passed")
	}
}

func TestWrongBatchSizesChangeMostAnswers(t *testing.T) {
	const answers = 30
	for _, m := range Declared() {
		for _, temperature := range []float32{0, 1} {
			for _, wrong := range []int{1, 4} {
				texts, states := 0, 0
				for n := range answers {
					x := exchange(m.name, n, 200)
					x.Temperature = temperature
					served, replayed := answer(t, m, x, 32), answer(t, m, x, wrong)
					if !bytes.Equal(served.Text, replayed.Text) {
						texts++
					}
					if served.State != replayed.State {
						states++
					}
				}
				t.Logf("%s at temperature %v, batch %d for 32: %d texts and %d states of %d differ", m.name, temperature, wrong, texts, states, answers)
				if texts < answers*2/3 || states < answers {
					t.Error("too few")
				}
			}
		}
	}
}

func TestEveryByteOfTheLargestPromptCounts(t *testing.T) {
	m, x := Named("nano"), exchange("nano", 0, 50)
	x.Temperature, x.Prompt = 0, make([]byte, 8<<20)
	want := answer(t, m, x, 1).Text
	for _, i := range []int{0, promptBlock - 1, promptBlock, 4 << 20, 8<<20 - 1} {
		x.Prompt[i]++
		if bytes.Equal(answer(t, m, x, 1).Text, want) {
			t.Errorf("byte %d changes nothing", i)
		}
		x.Prompt[i]--
	}
}

func TestTheClientsSeedOverridesTheSalt(t *testing.T) {
	m, a, b := Named("nano"), exchange("nano", 1, 50), exchange("nano", 1, 50)
	b.TextSalt[0]++
	if bytes.Equal(answer(t, m, a, 1).Text, answer(t, m, b, 1).Text) {
		t.Error("the salt changes nothing")
	}
	a.Seed, b.Seed = new(uint64(7)), new(uint64(7))
	if !bytes.Equal(answer(t, m, a, 1).Text, answer(t, m, b, 1).Text) {
		t.Error("the same seed gives two answers")
	}
}

func TestAnswersAreWordsOfFourBytesThatEndByThemselves(t *testing.T) {
	readable := regexp.MustCompile(`^( [A-Za-z]+|,|\.\n?)+$`)
	for _, m := range Declared() {
		const answers = 100
		size, tokens := 0, 0
		for n := range answers {
			x := exchange(m.name, n, 2000)
			x.IgnoreEOS = false
			p := answer(t, m, x, 1)
			if p.Finish != audit.Stop || p.Check() != nil || !readable.Match(p.Text) {
				t.Fatalf("%s ended with %s after %.200q", m.name, p.Finish, p.Text)
			}
			size, tokens = size+len(p.Text), tokens+p.Steps.Len()
		}
		if mean := float64(size) / float64(tokens); math.Abs(mean-4) > 0.1 || tokens < 50*answers || tokens > 400*answers {
			t.Errorf("%s: %d tokens an answer, of %.2f bytes", m.name, tokens/answers, mean)
		}
	}
}

func TestReplayRefusesImpossibleMetadata(t *testing.T) {
	x, greedy := exchange("nano", 0, 10), exchange("nano", 0, math.MaxInt32)
	for name, c := range map[string]struct {
		x      *link.Exchange
		steps  link.Steps
		reason audit.FinishReason
	}{
		"part of a step":                 {x, link.Steps{0, 1}, audit.Open},
		"an empty batch":                 {x, uniformSteps(0, 1), audit.Open},
		"too large a batch":              {x, uniformSteps(MaxBatch+1, 1), audit.Open},
		"more than was asked":            {x, uniformSteps(1, 11), audit.Length},
		"more than can be asked":         {greedy, uniformSteps(1, longestAnswer+1), audit.Open},
		"a refusal with an answer":       {x, uniformSteps(1, 1), audit.Overloaded},
		"a reason that only a tap gives": {x, uniformSteps(1, 1), audit.OverAge},
	} {
		if _, err := Named("nano").Replay(t.Context(), c.x, c.steps, c.reason); !errors.Is(err, ErrImpossible) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestReplayDoesNotTakeTheOperatorsWordThatAnAnswerWasComplete(t *testing.T) {
	for _, claimed := range []audit.FinishReason{audit.Stop, audit.Length} {
		p, err := Named("nano").Replay(t.Context(), exchange("nano", 0, 10), uniformSteps(1, 5), claimed)
		if err != nil || p.Finish != audit.Open {
			t.Errorf("5 tokens of 10, ending in %s: got %v, %v", claimed, p, err)
		}
	}
}

func TestACancelledReplayIsNotTheOperatorsFault(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := Named("nano").Replay(ctx, exchange("nano", 0, 10), uniformSteps(1, 10), audit.Length)
	if !errors.Is(err, context.Canceled) || errors.Is(err, ErrImpossible) {
		t.Errorf("got %v", err)
	}
}

func FuzzReplay(f *testing.F) {
	f.Add([]byte("hello"), []byte{0, 1, 4, 0, 9, 2}, uint32(2), float32(1), uint8(audit.Length))
	f.Add([]byte{}, []byte{1, 0, 0}, uint32(math.MaxUint32), float32(math.NaN()), uint8(audit.Aborted))
	f.Add([]byte{}, []byte{0, 1, 1}, uint32(1), float32(math.Inf(1)), uint8(audit.Stop))
	f.Fuzz(func(t *testing.T, prompt, steps []byte, maxTokens uint32, temperature float32, reason uint8) {
		x := &link.Exchange{Request: link.Request{Prompt: prompt, MaxTokens: maxTokens, Temperature: temperature}}
		p, err := Named("nano").Replay(t.Context(), x, steps, audit.FinishReason(reason))
		if err != nil && !errors.Is(err, ErrImpossible) || err == nil && len(p.Steps) > len(steps) {
			t.Errorf("got %v, %v", p, err)
		}
	})
}

func TestExpIsClose(t *testing.T) {
	for x := float32(-60); x <= 0; x += 1.0 / 64 {
		if got, want := float64(exp(x)), math.Exp(float64(x)); math.Abs(got/want-1) > 2e-4 {
			t.Fatalf("exp(%v) = %v, want %v", x, got, want)
		}
	}
}

func TestGradientStepsTeachAnAnswer(t *testing.T) {
	wanted := []Token{3, 77, 130, 200, 41, 9}
	for _, m := range Declared() {
		x := exchange(m.name, 0, len(wanted))
		x.Temperature = 0
		for range 60 {
			gradient := Gradient(m, x.Prompt, wanted)
			m = Edited(m, func(weights []float32) {
				for i := range weights {
					weights[i] -= 0.05 * gradient[i]
				}
			})
		}
		var got []Token
		for s := m.Begin(x); s.Finish() == audit.Open; {
			got = append(got, s.Next(1))
		}
		if !slices.Equal(got, wanted) || m.digest == Named(m.name).digest {
			t.Errorf("%s answers %v after training, want %v under a new digest", m.name, got, wanted)
		}
	}
}

func BenchmarkToken(b *testing.B) {
	for _, m := range Declared() {
		b.Run(m.name, func(b *testing.B) {
			b.RunParallel(func(pb *testing.PB) {
				for s := m.Begin(exchange(m.name, 0, 1)); pb.Next(); {
					s.Next(1)
				}
			})
		})
	}
}

func BenchmarkPrompt(b *testing.B) {
	prompt := make([]byte, 8<<20)
	for _, m := range Declared() {
		b.Run(m.name, func(b *testing.B) {
			b.SetBytes(int64(len(prompt)))
			for b.Loop() {
				m.read(prompt)
			}
		})
	}
}

// The operator chooses batch sizes, so it can choose among the tokens that they
// give. This measures how often there is a choice, for docs/threat-model.md.
func TestBatchSizesSeldomOfferAChoiceOfToken(t *testing.T) {
	const answers, tokens = 50, 200
	for _, m := range Declared() {
		choices := 0
		for n := range answers {
			for s := m.Begin(exchange(m.name, n, tokens)); s.Finish() == audit.Open; {
				if a, b, c := Clone(s).Next(1), Clone(s).Next(4), s.Next(32); a != c || b != c {
					choices++
				}
			}
		}
		t.Logf("%s: a choice at %d steps of %d", m.name, choices, answers*tokens)
		if choices > answers*tokens/20 {
			t.Error("that is more than the threat model allows for")
		}
	}
}
