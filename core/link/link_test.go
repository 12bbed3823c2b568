package link

import (
	"testing"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func exampleAccord(t testing.TB) *wire.Accord { return nodetest.New(t, nil).Accord }

func example() (Exchange, []Piece) {
	x := Exchange{Number: 1, TextSalt: wire.Salt{1}, MetaSalt: wire.Salt{2}, Request: Request{Model: "nano", MaxTokens: 9, Prompt: UserPrompt("hi"), Stream: true}}
	return x, []Piece{
		{Profile: wire.Hash{3}, Text: []byte("one"), Metadata: []byte{4}},
		{Text: []byte(" two."), Metadata: []byte{5, 6, 7}, Finish: wire.Stop, Usage: wire.Usage{Prompt: 2, Completion: 3}},
	}
}

func exampleOpening() *Opening {
	x, pieces := example()
	o := &Opening{Exchange: x}
	for i := range pieces {
		o.Answer.Extend(&pieces[i])
	}
	return o
}

func TestOnlyTheCommittedExchangeOpens(t *testing.T) {
	t.Run("current", func(t *testing.T) { onlyTheCommittedExchangeOpens(t, false) })
	t.Run("legacy", func(t *testing.T) { onlyTheCommittedExchangeOpens(t, true) })
}

func onlyTheCommittedExchangeOpens(t *testing.T, legacy bool) {
	a := exampleAccord(t)
	x, pieces := example()
	x.Legacy = legacy
	exampleOpening := func() *Opening {
		o := exampleOpening()
		o.Exchange.Legacy = legacy
		return o
	}
	transcript, resumed := NewTranscript(a, &x), new(Transcript)
	transcript.Add(&pieces[0])
	if err := canon.Decode(canon.Encode(transcript.Code), resumed.Code); err != nil {
		t.Fatal(err)
	}
	resumed.Add(&pieces[1])

	nonce := wire.Nonce{8}
	digest := resumed.Digest(nonce)
	leaves := []wire.Leaf{{Digest: wire.Hash{9}, Size: 2}, {Digest: digest, Size: 30}}
	frame := &wire.Record{
		Kind: wire.FrameRecord, Number: 2, Size: 32, Nonce: nonce, Digest: wire.FrameTree(nonce, leaves).Root(), Totals: wire.Totals{Bytes: 132},
	}
	byByte := wire.Sample{By: wire.ByByte, Position: 102}
	for name, forge := range map[string]func(*Opening){
		"":              func(*Opening) {},
		"prompt":        func(o *Opening) { o.Exchange.Prompt[5]++ },
		"seed":          func(o *Opening) { o.Exchange.Seed = new(uint64) },
		"salt":          func(o *Opening) { o.Exchange.MetaSalt[0]++ },
		"text":          func(o *Opening) { o.Answer.Text[0]++ },
		"date":          func(o *Opening) { o.Exchange.Date++ },
		"format":        func(o *Opening) { o.Exchange.Legacy = !legacy },
		"top_p":         func(o *Opening) { o.Exchange.TopP = 0.5 },
		"penalty":       func(o *Opening) { o.Exchange.PresencePenalty = 1 },
		"metadata":      func(o *Opening) { o.Answer.Metadata[1]++ },
		"profile":       func(o *Opening) { o.Answer.Profile[0]++ },
		"usage":         func(o *Opening) { o.Answer.Usage.Reasoning++ },
		"kind":          func(o *Opening) { o.Answer.Text = append([]byte{Reasoning.Marker()}, o.Answer.Text...) },
		"finish reason": func(o *Opening) { o.Answer.Finish = wire.Length },
		"ending as text": func(o *Opening) { // the same bytes are hashed, but the answer seems not to have ended
			o.Answer.Text = appendEnding(o.Answer.Text, o.Answer.Finish, o.Answer.Usage)
			o.Answer.Finish, o.Answer.Usage = wire.Open, wire.Usage{}
		},
	} {
		o := exampleOpening()
		forge(o)
		byRequest := o.Opens(a, wire.Sample{}, &wire.Record{Nonce: nonce, Digest: digest})
		o.Leaves = leaves
		if want := name == ""; byRequest != want || o.Opens(a, byByte, frame) != want {
			t.Errorf("%q: opens by request %t, by byte %t", name, byRequest, o.Opens(a, byByte, frame))
		}
	}

	// An honest neighbour in the frame cannot stand in for the sampled piece.
	o := exampleOpening()
	byByte.Position = 101
	for _, o.Leaves = range [][]wire.Leaf{leaves, {leaves[1], leaves[0]}, {{Digest: leaves[0].Digest}, leaves[1]}, nil} {
		if o.Opens(a, byByte, frame) {
			t.Errorf("leaves %v open a byte of another exchange", o.Leaves)
		}
	}
}

func TestAFrameOfTooManyPiecesIsRefusedUnread(t *testing.T) {
	f := Frame{Pieces: make([]Piece, wire.MaxPieces+1)}
	var got Frame
	if canon.Decode(canon.Encode(f.Code), got.Code) == nil || len(got.Pieces) > 0 {
		t.Errorf("%d pieces were decoded", len(got.Pieces))
	}
	f.Pieces = f.Pieces[1:]
	if err := canon.Decode(canon.Encode(f.Code), got.Code); err != nil {
		t.Error(err)
	}
}

func FuzzEveryByteOfAFrameIsInOnePiece(f *testing.F) {
	f.Add([]byte("nonce"), []byte{3, 0, 200, 1, 0})
	f.Add([]byte{}, []byte{0})
	f.Fuzz(func(t *testing.T, seed, sizes []byte) {
		var nonce wire.Nonce
		copy(nonce[:], seed)
		var slots []Slot
		var output, total uint32
		for i, size := range sizes {
			slots, output = append(slots, Slot{uint32(i), uint32(size)}), output+uint32(size)
		}
		size, seen, padded := Arrange(nonce, slots), map[uint32]bool{}, 0
		for _, s := range slots {
			own := uint32(sizes[s.Piece])
			if seen[s.Piece] || s.Size < own || own == 0 && s.Size > 0 {
				t.Fatalf("%v became %v", sizes, slots)
			}
			seen[s.Piece], total, padded = true, total+s.Size, padded+int(min(s.Size-own, 1))
		}
		if size != wire.Padded(output) || total != size || padded > 1 {
			t.Fatalf("%v became %v, of size %d", sizes, slots, size)
		}
	})
}

func TestTheNonceDecidesTheOrderEvenly(t *testing.T) {
	counts := map[[3]Slot]int{}
	for i := range 6000 {
		slots := [3]Slot{{0, 1}, {1, 1}, {2, 1}}
		Arrange(wire.Nonce{byte(i), byte(i >> 8)}, slots[:])
		counts[slots]++
	}
	for order, n := range counts {
		if len(counts) != 6 || n < 880 || n > 1120 { // four standard deviations
			t.Errorf("the order %v came %d times in 6000, among %d orders", order, n, len(counts))
		}
	}
}

func TestABlobsSizeIsPadded(t *testing.T) {
	a := nodetest.New(t, nil).Accord
	for _, c := range []struct{ shortest, longest, padded int }{{0, 16 << 10, 17 << 10}, {16<<10 + 1, 32 << 10, 33 << 10}, {1<<20 + 1, 2 << 20, 2<<20 + 1<<10}} {
		for _, prompt := range []int{c.shortest, c.longest} {
			o := exampleOpening()
			o.Exchange.Prompt = make([]byte, prompt)
			if blob, err := Join(map[uint32]*Opening{0: o}).Encrypt(a, 1); err != nil || len(blob) != c.padded+sealOverhead {
				t.Errorf("a prompt of %d bytes gave a blob of %d: %v", prompt, len(blob), err)
			}
		}
	}
}
