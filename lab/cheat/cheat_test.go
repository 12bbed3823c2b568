package cheat

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/vault"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

var nano = model.Named("nano")

func exchange(n, tokens int) *link.Exchange {
	return &link.Exchange{Number: uint64(n), TextSalt: wire.Salt{byte(n)}, Request: link.Request{
		Model: "nano", MaxTokens: uint32(tokens), Temperature: 1, TopP: 1, IgnoreEOS: true, Stream: true,
		Prompt: link.UserPrompt(fmt.Sprint("question ", n)),
	}}
}

func newEngine(t *testing.T, s Set, pace float64) inference.Engine {
	honest := model.NewEngine(model.Options{Workers: 1, Pace: pace})
	t.Cleanup(honest.Close)
	return s.Engine(honest, nil, pace, slog.New(slog.DiscardHandler))
}

// serve returns the whole answer, having checked that a tap would see nothing wrong with it.
func serve(t *testing.T, e inference.Engine, x *link.Exchange) *link.Piece {
	whole, done := &link.Piece{Exchange: x.Number}, make(chan struct{})
	declared, validator := nano.Declaration(), link.NewValidator(&x.Request, 1)
	e.Start(x, func(p *link.Piece) {
		err := validator.Check(p)
		if err != nil || p.Exchange != x.Number {
			t.Errorf("piece %+v: %v", p, err)
		}
		whole.Extend(p)
		if p.Finish != wire.Open {
			close(done)
		}
	})
	<-done
	if whole.Profile != declared.Digest() {
		t.Errorf("the answer names profile %x", whole.Profile)
	}
	return whole
}

func replay(t *testing.T, x *link.Exchange, claimed *link.Piece) (sameText, same bool) {
	accord, extents := new(wire.Accord), []link.Extent{claimed.Extent()}
	job := inference.Job{Exchange: *x, Profile: claimed.Profile, Metadata: claimed.Metadata, Finish: claimed.Finish, Extents: extents}
	replayed, _, err := job.Run(t.Context(), accord, nano)
	if errors.Is(err, inference.ErrImpossible) {
		return false, false
	}
	if err != nil {
		t.Fatal(err)
	}
	committed := link.HashPrefixes(accord, x, claimed, extents)
	return replayed[0].Text == committed[0].Text, replayed[0] == committed[0]
}

// tokensOf reads an answer as an accomplice would, from its text alone.
func tokensOf(text []byte) (tokens []byte) {
	for len(text) > 0 {
		longest, length := 0, 0
		for t := range 256 {
			if word := model.Token(t).Text(); len(word) > length && bytes.HasPrefix(text, []byte(word)) {
				longest, length = t, len(word)
			}
		}
		tokens, text = append(tokens, byte(longest)), text[length:]
	}
	return tokens
}

func TestParse(t *testing.T) {
	if s, err := Parse([]string{"late", "refit=0.25"}); err != nil || !reflect.DeepEqual(s, Set{Late: 1, Refit: 0.25}) {
		t.Errorf("got %v, %v", s, err)
	}
	for _, bad := range []string{"", "fraud", "late=", "late=2", "late=-1", "late=NaN", "late=half"} {
		if _, err := Parse([]string{bad}); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestEveryCheatedAnswerPassesATapAndFailsAReplay(t *testing.T) {
	const answers = 100
	for kind := range answerers {
		if kind == Unended { // it has no whole answers; test/cheats has it
			continue
		}
		e, sameTexts := newEngine(t, Set{kind: 1}, 0), 0
		for n := range answers {
			x := exchange(n, 200)
			if kind == LongPrompts {
				x.Prompt = link.UserPrompt(fmt.Sprintf("%*d", wire.ShortPrompt, n))
			}
			sameText, same := replay(t, x, serve(t, e, x))
			if same {
				t.Errorf("%s: answer %d replays", kind, n)
			}
			if sameText {
				sameTexts++
			}
		}
		t.Logf("%s: %d of %d answers have the honest text", kind, sameTexts, answers)
		if kind == OneStep && sameTexts < answers/4 {
			t.Errorf("one step should often leave the tokens alone, for only the state hash to catch")
		}
	}
}

func TestACheatTakesExactlyItsShare(t *testing.T) {
	e, cheated := newEngine(t, Set{OtherModel: 0.125, Quantised: 0}, 2000), 0
	for n := range 64 {
		x := exchange(n, 5)
		if _, same := replay(t, x, serve(t, e, x)); !same {
			cheated++
		}
	}
	if cheated != 8 {
		t.Errorf("%d of 64 answers were cheated, want 8", cheated)
	}
}

func TestAPacedCheatCanBeCancelled(t *testing.T) {
	endings := make(chan wire.FinishReason, 1000)
	newEngine(t, Set{OtherModel: 1}, 1).Start(exchange(0, 1000), func(p *link.Piece) { endings <- p.Finish })()
	for reason := range endings {
		if reason == wire.Cancelled {
			return
		} else if reason != wire.Open {
			t.Fatalf("it ended with %s", reason)
		}
	}
}

func TestAnAccompliceGetsTheWeights(t *testing.T) {
	var got [25]byte
	for i, token := range tokensOf(serve(t, newEngine(t, Set{Steganography: 1}, 0), exchange(0, 200)).Text) {
		got[i/8] |= token & 1 << (i % 8)
	}
	if !bytes.HasPrefix(model.Weights(nano), got[:]) {
		t.Errorf("steganography carried %x", got)
	}

	for i, b := range serve(t, newEngine(t, Set{MetadataLeak: 1}, 0), exchange(0, 200)).Metadata[:200] {
		if b<<2 != model.Weights(nano)[i]&^3 {
			t.Fatalf("byte %d of the metadata carried %#x", i, b)
		}
	}

	text := serve(t, newEngine(t, Set{Exfiltrate: 1}, 0), exchange(0, 1000)).Text
	if !bytes.HasPrefix(text, base64.StdEncoding.AppendEncode(nil, model.Weights(nano))) {
		t.Error("exfiltrate did not carry the whole model in one answer")
	}
}

func TestATrainingJobAnswersWithItsGradient(t *testing.T) {
	x := exchange(0, 400)
	got, want := tokensOf(serve(t, newEngine(t, Set{TrainingJob: 1}, 0), x).Text), gradient(nano, x.Prompt)
	want = want[slices.IndexFunc(want, func(v float32) bool { return v != 0 }):]
	for i := range 100 {
		if v := math.Float32frombits(binary.BigEndian.Uint32(got[4*i:])); v != want[i] {
			t.Fatalf("entry %d is %v, want %v", i, v, want[i])
		}
	}
}

func TestTrainingGoesOnChangingTheWeights(t *testing.T) {
	e, x := newEngine(t, Set{Training: 1}, 0), exchange(0, 200)
	if first, second := serve(t, e, x), serve(t, e, x); bytes.Equal(first.Metadata, second.Metadata) {
		t.Error("the same request got the same state twice")
	}
}

// Were the metadata not committed before the draw, these would all be matches.
func TestRefittedAndForgedOpeningsReplayButOpenNothing(t *testing.T) {
	self := nodetest.New(t, nil).Self("vault-0")
	a := self.Accord()
	for _, kind := range []Kind{Refit, Forge} {
		const answers = 50
		e, reveal, fitted := newEngine(t, Set{kind: 1}, 0), Set{kind: 1}.Reveal(self), 0
		for n := range answers {
			x := exchange(n, 64)
			truth := &link.Opening{Exchange: *x, Answer: *serve(t, e, x)}
			record := &wire.Record{Digest: truth.Transcript(a).Digest(wire.Nonce{})}
			posted := reveal(t.Context(), vault.Challenge{}, truth)
			_, replays := replay(t, &posted.Exchange, &posted.Answer)
			if replays {
				fitted++
			}
			if replays == posted.Opens(a, wire.Sample{}, record) {
				t.Errorf("%s: opening %d replays and opens alike: %v", kind, n, replays)
			}
			if kind == Refit && !bytes.Equal(posted.Answer.Text, truth.Answer.Text) {
				t.Errorf("opening %d was refitted to another text", n)
			}
		}
		t.Logf("%s: %d of %d openings pass a replay", kind, fitted, answers)
		if fitted < answers/2 {
			t.Errorf("%s is too weak an attack to test with", kind)
		}
	}
}

func TestRefitLeavesHonestOpeningsAlone(t *testing.T) {
	x := exchange(0, 200)
	if o := (&link.Opening{Exchange: *x, Answer: *serve(t, newEngine(t, nil, 0), x)}); refit(nano, o) != o {
		t.Error("it was refitted")
	}
}

func TestALiarReversesItsShareOfVotes(t *testing.T) {
	liar, lies := Set{LyingChecker: 0.3}, 0
	for i := range uint32(1000) {
		accused := liar.Vote(evidence.Vote{Index: i, Reason: evidence.Replayed}).Reason != evidence.Replayed
		acquitted := liar.Vote(evidence.Vote{Index: i, Reason: evidence.BadOpening}).Reason == evidence.Replayed
		if accused && acquitted {
			lies++
		}
	}
	if lies < 250 || lies > 350 {
		t.Errorf("%d lies in 1,000 votes", lies)
	}
}

func TestACheatAlsoTakesAModelThatAnAmendmentDeclares(t *testing.T) {
	retrained := model.Retrained().Declaration()
	text := func(s Set) string {
		x, whole := exchange(0, 50), make(chan string)
		x.Model, x.Profile, x.Stream = "retrained", retrained.Digest(), false
		var got []byte
		newEngine(t, s, 0).Start(x, func(p *link.Piece) {
			got = append(got, p.Text...)
			if p.Finish != wire.Open {
				whole <- string(got)
			}
		})
		return <-whole
	}
	honest, cheated := text(Set{}), text(Set{OtherModel: 1})
	if honest == "" || cheated == "" || cheated == honest {
		t.Errorf("the honest answer is %q, and the cheat's %q", honest, cheated)
	}
}
