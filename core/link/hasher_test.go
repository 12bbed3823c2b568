package link_test

import (
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAHasherGivesWhatEachExchangeWouldByItself(t *testing.T) {
	noise := make([]byte, 20_000)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		some := func() []byte { return noise[r.IntN(1000):][:r.IntN([]int{1, 8, 200, 10_000}[r.IntN(4)])] }
		type exchange struct {
			transcript           link.Transcript
			sent                 link.Sent
			digest, ending, leaf wire.Hash
		}
		n, a := 1+r.IntN(40), new(wire.Accord)
		got, want := make([]exchange, n), make([]exchange, n)
		h := link.NewHasher()
		for i := range got {
			x, body := &link.Exchange{Request: link.Request{Model: "m", Prompt: some()}}, some()
			h.Begin(&got[i].transcript, a, x)
			h.BeginSent(&got[i].sent, body)
			want[i].transcript, want[i].sent = *link.NewTranscript(a, x), link.NewSent(body)
		}
		h.Close()
		for _, finish := range []wire.FinishReason{wire.Open, wire.Open, wire.Stop} {
			h := link.NewHasher()
			for i := range got {
				p := &link.Piece{Text: some(), Metadata: some(), Profile: wire.Hash{1}, Finish: finish, Usage: wire.Usage{Prompt: r.Uint32()}}
				g, w, event := &got[i], &want[i], some()
				h.AddSent(&g.sent, event)
				coverage := &wire.Coverage{Finish: finish, Usage: p.Usage, Length: g.sent.Length}
				h.Leaf(&g.leaf, &g.sent, &wire.Hash{2}, coverage)
				h.Add(&g.transcript, p)
				h.Digest(&g.digest, &g.transcript, wire.Nonce{3})
				h.Digest(&g.ending, &g.transcript, wire.Nonce{4})
				w.sent.Add(event)
				w.transcript.Add(p)
				w.leaf, w.digest, w.ending = w.sent.Leaf(&wire.Hash{2}, coverage), w.transcript.Digest(wire.Nonce{3}), w.transcript.Digest(wire.Nonce{4})
			}
			h.Close()
			for i := range got {
				if got[i] != want[i] {
					t.Fatalf("seed %d: exchange %d differs", seed, i)
				}
			}
		}
	}
}
