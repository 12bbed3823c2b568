package model

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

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

func TestChoicesAreRetracedAsFastAsTheyWereGenerated(t *testing.T) {
	for _, ignoreEOS := range []bool{true, false} { // with choices of one length, and of several
		synctest.Test(t, func(t *testing.T) {
			x := &link.Exchange{Request: link.Request{Model: "nano", MaxTokens: 64 * 300, Temperature: 1, Stream: true, IgnoreEOS: ignoreEOS}}
			x.Prompt = (&link.Task{N: 64, MaxTokens: 300}).Prompt([]byte(`{"messages":[]}`))
			e := newEngine(t, Options{Pace: 50})
			answer := func(x *link.Exchange) (*call, time.Duration) {
				began := time.Now()
				c := start(t, e, x)
				<-c.done
				return c, time.Since(began)
			}
			first, generating := answer(x)
			again := *x
			again.Retrace = first.whole.Metadata
			second, retracing := answer(&again)
			if retracing > generating || !bytes.Equal(second.whole.Text, first.whole.Text) {
				t.Errorf("choices that took %v are repeated in %v, and alike: %t", generating, retracing, bytes.Equal(second.whole.Text, first.whole.Text))
			}
		})
	}
}
