//go:build !race

// The race detector turns off an optimisation that crypto/sha256 needs to save a state without allocating.

package link_test

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

var token = &link.Piece{Text: []byte("word"), Metadata: []byte{1}}

// A transcript makes a hash.Hash for each step, and relies on the compiler to keep that on the stack.
func TestHashingAPieceAllocatesNothing(t *testing.T) {
	transcript := link.NewTranscript(new(wire.Accord), new(link.Exchange))
	if n := testing.AllocsPerRun(100, func() { transcript.Add(token); transcript.Digest(wire.Nonce{}) }); n > 0 {
		t.Errorf("%v allocations for each piece", n)
	}
}

func BenchmarkHashingAPiece(b *testing.B) {
	transcript := link.NewTranscript(new(wire.Accord), new(link.Exchange))
	for b.Loop() {
		transcript.Add(token)
		d := transcript.Digest(wire.Nonce{})
		wire.NodeHash(d, d) // a tree has one interior node for each leaf
	}
}

// A tap's hashing for one token of each of many streams.
func BenchmarkAllHashingOfAToken(b *testing.B) {
	const streams = 1024
	transcripts, sent, event := make([]link.Transcript, streams), make([]link.Sent, streams), make([]byte, 190)
	for i := range streams {
		prompt := make([]byte, i)
		transcripts[i], sent[i] = *link.NewTranscript(new(wire.Accord), &link.Exchange{Request: link.Request{Prompt: prompt}}), link.NewSent(prompt)
		transcripts[i].Add(&link.Piece{Text: prompt})
	}
	digests, leaves := make([]wire.Hash, streams, 2*streams), make([]wire.Hash, streams, 2*streams)
	for n := 0; n < b.N; n += streams {
		for i := range streams {
			sent[i].Add(event)
			transcripts[i].Add(token)
			leaves[i], digests[i] = sent[i].Leaf(new(wire.Hash), new(wire.Coverage)), transcripts[i].Digest(wire.Nonce{})
		}
		wire.NewTree(digests)
		wire.NewTree(leaves)
	}
}
