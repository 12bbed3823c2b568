package model

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// exchange returns the n-th of a series of streamed requests for exactly the given tokens.
func exchange(model string, n, tokens int) *link.Exchange {
	return &link.Exchange{Number: uint64(n), TextSalt: wire.Salt{byte(n), byte(n >> 8)}, Request: link.Request{
		Model: model, MaxTokens: uint32(tokens), Temperature: 1, TopP: 1, IgnoreEOS: true, Stream: true,
		Prompt: link.UserPrompt(fmt.Sprint("question ", n)),
	}}
}

// longestAnswer is the most tokens that any accord allows.
const longestAnswer = 32768

// matches reports whether a checker would find that an answer matches, at each of the extents and at its end.
func matches(t testing.TB, x *link.Exchange, answer *link.Piece, extents ...link.Extent) bool {
	t.Helper()
	extents = append(slices.Clip(extents), answer.Extent())
	declaration, accord := Named(x.Model).Declaration(), new(wire.Accord)
	job := &inference.Job{Exchange: *x, Profile: declaration.Digest(), Metadata: answer.Metadata, Finish: answer.Finish, Extents: extents}
	replayed, _, err := job.Run(t.Context(), accord, Replayer(&declaration))
	if err != nil && !errors.Is(err, inference.ErrImpossible) {
		t.Fatal(err)
	}
	return slices.Equal(replayed, link.HashPrefixes(accord, x, answer, extents))
}

// state returns the hash that ends the metadata of a complete answer.
func state(p *link.Piece) wire.Hash { return wire.Hash(p.Metadata[p.Usage.Completion:]) }

func TestWrongBatchSizesChangeMostAnswers(t *testing.T) {
	const answers = 30
	for _, m := range Declared() {
		for _, temperature := range []float32{0, 1} {
			for _, wrong := range []int{1, 4} {
				texts, states := 0, 0
				for n := range answers {
					x := exchange(m.name, n, 200)
					x.Temperature = temperature
					served, replayed := Answer(m, x, 32), Answer(m, x, wrong)
					if !bytes.Equal(served.Text, replayed.Text) {
						texts++
					}
					if state(served) != state(replayed) {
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
	want := Answer(m, x, 1).Text
	for _, i := range []int{0, promptBlock - 1, promptBlock, 4 << 20, 8<<20 - 1} {
		x.Prompt[i]++
		if bytes.Equal(Answer(m, x, 1).Text, want) {
			t.Errorf("byte %d changes nothing", i)
		}
		x.Prompt[i]--
	}
}

func TestTheClientsSeedOverridesTheSalt(t *testing.T) {
	m, a, b := Named("nano"), exchange("nano", 1, 50), exchange("nano", 1, 50)
	b.TextSalt[0]++
	if bytes.Equal(Answer(m, a, 1).Text, Answer(m, b, 1).Text) {
		t.Error("the salt changes nothing")
	}
	a.Seed, b.Seed = new(uint64(7)), new(uint64(7))
	if !bytes.Equal(Answer(m, a, 1).Text, Answer(m, b, 1).Text) {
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
			p := Answer(m, x, 1)
			if p.Finish != wire.Stop || !readable.Match(p.Text) {
				t.Fatalf("%s ended with %s after %.200q", m.name, p.Finish, p.Text)
			}
			size, tokens = size+len(p.Text), tokens+int(p.Usage.Completion)
		}
		if mean := float64(size) / float64(tokens); math.Abs(mean-4) > 0.1 || tokens < 50*answers || tokens > 400*answers {
			t.Errorf("%s: %d tokens an answer, of %.2f bytes", m.name, tokens/answers, mean)
		}
	}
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
		for s := m.Begin(x); s.Finish() == wire.Open; {
			got = append(got, s.next(classOf(1)))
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
					s.next(classOf(1))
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
				m.read(prompt, wire.Salt{})
			}
		})
	}
}

// The operator chooses batch sizes, so it can choose among the tokens that they
// give. This measures how often there is a choice, for docs/inspect/signalling.md.
func TestBatchSizesSeldomOfferAChoiceOfToken(t *testing.T) {
	const answers, tokens = 50, 200
	for _, m := range Declared() {
		choices := 0
		for n := range answers {
			for s := m.Begin(exchange(m.name, n, tokens)); s.Finish() == wire.Open; {
				if a, b, c := Clone(s).next(0), Clone(s).next(1), s.next(2); a != c || b != c {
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
