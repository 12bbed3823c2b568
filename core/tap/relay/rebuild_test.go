package relay

import (
	"bytes"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// The challenges of the example's draw. All but one fall in the same exchange, which was answered in two pieces.
const (
	inFirstPiece = iota
	inNeighbour  // in the same frame, but in another exchange's piece
	alsoInFirstPiece
	byRequest
	alsoByRequest
)

// An example is a draw of epoch 1, with the true openings of its exchange.
type example struct {
	*draw
	accord       *wire.Accord
	first, whole *link.Opening
}

func newExample(a *wire.Accord) example {
	x := link.Exchange{Number: 7, TextSalt: wire.Salt{1}, MetaSalt: wire.Salt{2}, Request: link.Request{
		Model: "nano", MaxTokens: 9, TopP: 1, Seed: new(uint64), Stream: true, Prompt: link.UserPrompt("Hi"),
	}}
	answer := link.Piece{
		Exchange: x.Number, Profile: wire.Hash{3}, Text: []byte("one two."), Metadata: []byte{4, 5},
		Finish: wire.Stop, Usage: wire.Usage{Prompt: 1, Completion: 2},
	}
	e := example{accord: a, whole: &link.Opening{Exchange: x, Answer: answer}}
	e.first = &link.Opening{Exchange: x, Answer: answer.Prefix(link.Extent{Text: 3, Metadata: 1})}
	nonce := wire.Nonce{6}
	e.first.Leaves = []wire.Leaf{{Digest: e.first.Transcript(a).Digest(nonce), Size: 3}, {Digest: wire.Hash{9}, Size: 29}}
	frame := wire.Proof{Index: 0, Record: wire.Record{
		Kind: wire.FrameRecord, Number: 2, Size: 32, Nonce: nonce, Totals: wire.Totals{Bytes: 32},
		Digest: wire.FrameTree(nonce, e.first.Leaves).Root(),
	}}
	ended := wire.Proof{Index: 2, Record: wire.Record{Kind: wire.ExchangeRecord, Nonce: nonce, Digest: e.whole.Transcript(a).Digest(nonce)}}
	e.draw = newDraw(&quorum.Challenges{
		Accord: a,
		Draw:   &wire.Draw{Epoch: 1},
		Proofs: []wire.Proof{frame, frame, frame, ended, ended},
		Samples: []wire.Sample{
			{Index: inFirstPiece, By: wire.ByByte, Position: 0},
			{Index: inNeighbour, By: wire.ByByte, Position: 3},
			{Index: alsoInFirstPiece, By: wire.ByByte, Position: 2},
			{Index: byRequest},
			{Index: alsoByRequest},
		},
	})
	return e
}

func encode(openings map[uint32]*link.Opening) []byte { return canon.Encode(link.Join(openings).Code) }

// honest returns the opening as an honest vault hands it in.
func (e example) honest() []byte {
	return encode(map[uint32]*link.Opening{inFirstPiece: e.first, byRequest: e.whole})
}

// rebuilt returns the encoding of what the tap would post, or nil.
func (e example) rebuilt(data []byte, answered ...uint32) ([]byte, []uint32) {
	fresh, indexes, _ := e.rebuild(e.accord, data, func(index uint32) bool { return slices.Contains(answered, index) })
	if fresh == nil {
		return nil, nil
	}
	return canon.Encode(fresh.Code), indexes
}

// Whichever bit a vault flips, the tap either refuses the opening or posts the very same bytes.
func TestNoChangeToAnOpeningSurvivesRebuilding(t *testing.T) {
	e := newExample(nodetest.New(t, nil).Accord)
	want, _ := e.rebuilt(e.honest())
	if want == nil {
		t.Fatal("the honest opening was refused")
	}
	tolerated := 0
	for bit := range 8 * len(e.honest()) {
		changed := e.honest()
		changed[bit/8] ^= 1 << (bit % 8)
		if got, _ := e.rebuilt(changed); got != nil {
			tolerated++
			if !bytes.Equal(got, want) {
				t.Errorf("bit %d of byte %d would leave the site", bit%8, bit/8)
			}
		}
	}
	if tolerated < 128 {
		t.Errorf("only %d changes were sound, so the test missed the exchange's numbers", tolerated)
	}
}

func TestAVaultCannotChooseWhichChallengesAnOpeningNamesOrAnswers(t *testing.T) {
	e := newExample(nodetest.New(t, nil).Accord)
	want, _ := e.rebuilt(e.honest())
	for name, openings := range map[string]map[uint32]*link.Opening{
		"the first of each":  {inFirstPiece: e.first, byRequest: e.whole},
		"the second of each": {alsoInFirstPiece: e.first, alsoByRequest: e.whole},
		"all of them":        {inFirstPiece: e.first, alsoInFirstPiece: e.first, byRequest: e.whole, alsoByRequest: e.whole},
	} {
		got, indexes := e.rebuilt(encode(openings))
		if !bytes.Equal(got, want) || !slices.Equal(indexes, []uint32{inFirstPiece, alsoInFirstPiece, byRequest, alsoByRequest}) {
			t.Errorf("naming %s changed the opening, or made it answer %v", name, indexes)
		}
	}
}

func TestWhatWasAnsweredBeforeIsLeftOut(t *testing.T) {
	e := newExample(nodetest.New(t, nil).Accord)
	want, _ := e.rebuilt(encode(map[uint32]*link.Opening{inFirstPiece: e.first}))
	if got, indexes := e.rebuilt(e.honest(), byRequest, alsoByRequest); want == nil || !bytes.Equal(got, want) || len(indexes) != 2 {
		t.Errorf("the whole answer would be posted again, for %v", indexes)
	}
	if got, _ := e.rebuilt(e.honest(), inFirstPiece, alsoInFirstPiece, byRequest, alsoByRequest); got != nil {
		t.Error("an opening that answers nothing new would be posted")
	}
}

// FuzzRebuild lets a vault send anything. The draw has two commitments that it can open, so there are only three things
// that the tap may post: the opening of one, of the other, or of both.
func FuzzRebuild(f *testing.F) {
	e := newExample(nodetest.New(f, nil).Accord)
	allowed := map[string]bool{"": true}
	for _, data := range [][]byte{e.honest(), encode(map[uint32]*link.Opening{inFirstPiece: e.first}), encode(map[uint32]*link.Opening{byRequest: e.whole})} {
		f.Add(data)
		rebuilt, _ := e.rebuilt(data)
		allowed[string(rebuilt)] = true
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if rebuilt, _ := e.rebuilt(data); !allowed[string(rebuilt)] {
			t.Errorf("the tap would post %x", rebuilt)
		}
	})
}
