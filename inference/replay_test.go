package inference

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A script is a replayer that gives the same pieces for every request.
type script []link.Piece

func (s script) Replay(_ context.Context, _ *link.Exchange, _ []byte, emit func(*link.Piece) bool) (wire.Hash, error) {
	for i := range s {
		if !emit(&s[i]) {
			break
		}
	}
	return wire.Hash{7}, nil
}

var (
	honestUsage = wire.Usage{Prompt: 5, Completion: 4}
	honest      = script{
		{Text: []byte("aa"), Metadata: []byte("1")},
		{Text: []byte("bb"), Metadata: []byte("2")},
		{Text: []byte("cc"), Metadata: []byte("3")},
		{Metadata: []byte("4end"), Finish: wire.Stop, Usage: honestUsage},
	}
)

func piece(text, metadata string, finish wire.FinishReason) link.Piece {
	p := link.Piece{Text: []byte(text), Metadata: []byte(metadata), Finish: finish}
	if finish.Complete() {
		p.Usage = honestUsage
	}
	return p
}

// replay commits the pieces as a tap would, and replays them all as samples. It returns a character for each:
// = for a match, T if the text differs, and M if only the metadata does.
func replay(t testing.TB, a *wire.Accord, r Replayer, pieces []link.Piece) (string, error) {
	x := exampleExchange()
	j, transcript := &link.JointOpening{Exchange: x}, link.NewTranscript(a, &x)
	var committed []link.Hashes
	pieces[0].Profile = wire.Hash{3}
	for i := range pieces {
		transcript.Add(&pieces[i])
		j.Answer.Extend(&pieces[i])
		j.Prefixes, committed = append(j.Prefixes, link.Prefix{Extent: j.Answer.Extent()}), append(committed, transcript.Hashes())
	}
	hashes, _, err := NewJob(j).Run(t.Context(), a, r)
	var verdicts []byte
	for i, h := range hashes {
		switch {
		case h.Text != committed[i].Text:
			verdicts = append(verdicts, 'T')
		case h != committed[i]:
			verdicts = append(verdicts, 'M')
		default:
			verdicts = append(verdicts, '=')
		}
	}
	return string(verdicts), err
}

func TestAReplayMatchesOnlyWhatTheModelSaid(t *testing.T) {
	const open, stop, aborted = wire.Open, wire.Stop, wire.Aborted
	a := nodetest.New(t, nil).Accord
	for name, test := range map[string]struct {
		want   string
		pieces []link.Piece
	}{
		"as it was replayed":          {"====", slices.Clone(honest)},
		"in one piece":                {"=", []link.Piece{piece("aabbcc", "1234end", stop)}},
		"divided inside a token":      {"==", []link.Piece{piece("aab", "1", open), piece("bcc", "234end", stop)}},
		"cut short":                   {"==", []link.Piece{piece("aabb", "12", open), piece("", "", aborted)}},
		"cut with metadata ahead":     {"=", []link.Piece{piece("aabb", "123", aborted)}},
		"other text":                  {"=TT", []link.Piece{piece("aa", "1", open), piece("bx", "2", open), piece("cc", "34end", stop)}},
		"text of another kind":        {"T", []link.Piece{piece("aa\xf9bb", "12", open)}},
		"more text":                   {"=T", []link.Piece{piece("aabbcc", "123", open), piece("d", "", open)}},
		"an early stop":               {"T", []link.Piece{piece("aabb", "12", stop)}},
		"another ending":              {"T", []link.Piece{piece("aabbcc", "1234end", wire.Length)}},
		"other token counts":          {"T", []link.Piece{{Text: []byte("aabbcc"), Metadata: []byte("1234end"), Finish: stop}}},
		"another state":               {"=M", []link.Piece{piece("aa", "1", open), piece("bb", "x", open)}},
		"the state kept back":         {"=MM", []link.Piece{piece("aa", "", open), piece("bb", "", open), piece("", "", aborted)}},
		"the state kept to the end":   {"M=", []link.Piece{piece("aabbcc", "", open), piece("", "1234end", stop)}},
		"the final hash left out":     {"M", []link.Piece{piece("aabbcc", "1234", stop)}},
		"more metadata than the most": {"M", []link.Piece{piece("aabbcc", "1234end!", stop)}},
	} {
		if got, err := replay(t, a, honest, test.pieces); got != test.want || err != nil {
			t.Errorf("%s: got %q and %v, want %q", name, got, err, test.want)
		}
	}
}

// An adapter that serves and replays with the same code might report its engine's failure as an ending.
func TestAReplayThatIsItselfCutShortAccusesNobody(t *testing.T) {
	for _, finish := range []wire.FinishReason{wire.Aborted, wire.Overloaded, wire.Rejected} {
		got, err := replay(t, nodetest.New(t, nil).Accord, script{honest[0], {Finish: finish}}, slices.Clone(honest))
		if err == nil || errors.Is(err, ErrImpossible) {
			t.Errorf("a replay that ended as %v gave %q and %v", finish, got, err)
		}
	}
}

func TestKnownAnswersTellEnginesApart(t *testing.T) {
	m := &wire.Model{Name: "nano", Profile: wire.Profile{KnownAnswers: []wire.KnownAnswer{{MaxTokens: 4}}}}
	m.KnownAnswers[0].Answer, _ = HashKnownAnswer(t.Context(), honest, m.Name, &m.KnownAnswers[0])
	if err := CheckKnownAnswers(t.Context(), script{piece("aabbcc", "1234end", wire.Stop)}, m); err != nil {
		t.Errorf("the same answer in one piece: %v", err)
	}
	for _, p := range []link.Piece{piece("aabbcd", "1234end", wire.Stop), piece("aabbcc", "1234ene", wire.Stop), piece("aabbcc", "1234end", wire.Length)} {
		if err := CheckKnownAnswers(t.Context(), script{p}, m); !errors.Is(err, ErrWrongAnswer) {
			t.Errorf("%+v: %v", p, err)
		}
	}
}

func TestABlobOpensForOneKeyAndOneEpoch(t *testing.T) {
	c, x := nodetest.New(t, nil), exampleExchange()
	o, key := link.Join(map[uint32]*link.Opening{2: {Exchange: x, Answer: piece("one", "a", wire.Stop)}}), c.Secrets["checker-0"].Opening
	blob, err := o.Encrypt(c.Accord, 1)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := DecryptOpening(c.Accord, key, 1, blob); err != nil || !slices.Equal(canon.Encode(got.CodePosted), canon.Encode(o.Posted(c.Accord).CodePosted)) {
		t.Errorf("the opening did not come back: %v", err)
	}
	if _, err := DecryptOpening(c.Accord, key, 2, blob); !errors.Is(err, ErrBadBlob) {
		t.Errorf("for another epoch: %v", err)
	}
	if _, err := DecryptOpening(c.Accord, c.Secrets["office-0"].Draw, 1, blob); err == nil || errors.Is(err, ErrBadBlob) {
		t.Errorf("a wrong key must fail, and not as the operator's fault: %v", err)
	}
}

func exampleExchange() link.Exchange {
	request := link.Request{Model: "nano", MaxTokens: 9, Prompt: link.UserPrompt("hi"), Stream: true}
	return link.Exchange{Number: 1, TextSalt: wire.Salt{1}, MetaSalt: wire.Salt{2}, Request: request}
}
