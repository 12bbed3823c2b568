package model

import (
	"bytes"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAResumedAnswerRetracesTheBatchesOfItsStart(t *testing.T) {
	for _, choices := range []uint32{1, 3} {
		x := &link.Exchange{Request: link.Request{Model: "nano", MaxTokens: 900, Temperature: 1, Stream: true}}
		x.Prompt = (&link.Task{N: choices, MaxTokens: 300}).Prompt([]byte(`{"messages":[]}`))
		x.IgnoreEOS = true
		batches := make([]byte, 200*choices)
		for i := range batches {
			batches[i] = byte(i/7%depthClasses) << hashBits
		}
		var first link.Piece
		_, err := Named("nano").Replay(t.Context(), x, batches, func(p *link.Piece) bool { first.Extend(p); return true })
		if err != nil {
			t.Fatal(err)
		}
		again := *x
		again.Retrace = first.Metadata
		c := start(t, newEngine(t, Options{}), &again)
		<-c.done
		c.x = x
		c.wantReplay(t, wire.Length)
		if !bytes.HasPrefix(c.whole.Text, first.Text) {
			t.Errorf("with %d choices, the answer begins otherwise", choices)
		}
	}
}
