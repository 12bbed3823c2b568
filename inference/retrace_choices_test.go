package inference_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/test/support/knownbug"
)

func TestEachChoiceOfAnUnstreamedAnswerRetracesItsOwnBatches(t *testing.T) {
	task := link.Task{N: 3, MaxTokens: 2}
	x := &link.Exchange{Retrace: []byte("aabbcc")}
	x.MaxTokens, x.Prompt = 6, task.Prompt([]byte(`{"messages":[{"role":"user","content":"hi"}]}`))
	var got []string
	ended := make(chan wire.FinishReason, 1)
	inference.StartTask(x, func(p *link.Piece) { ended <- p.Finish }, func(x *link.Exchange, emit func(*link.Piece)) func() {
		got = append(got, string(x.Retrace))
		emit(&link.Piece{Text: []byte("hi"), Metadata: make([]byte, 2+len(wire.Hash{})), Finish: wire.Length})
		return func() {}
	})
	finish := <-ended
	if finish != wire.Length || !slices.Equal(got, []string{"aabbcc", "bbcc", "cc"}) {
		t.Errorf("the choices retrace %q, and the answer ends as %v", got, finish)
	}
}

func TestChoicesAreRetracedAsFastAsTheyWereGenerated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		x := &link.Exchange{Retrace: make([]byte, 16)}
		x.MaxTokens, x.Prompt = 16, (&link.Task{N: 8, MaxTokens: 2}).Prompt(link.UserPrompt("hi"))
		began, ended := time.Now(), make(chan struct{})
		inference.StartTask(x, func(*link.Piece) { close(ended) }, func(_ *link.Exchange, emit func(*link.Piece)) func() {
			time.AfterFunc(time.Second, func() {
				emit(&link.Piece{Text: []byte("hi"), Metadata: make([]byte, 2+len(wire.Hash{})), Finish: wire.Length})
			})
			return func() {}
		})
		<-ended
		var err error
		if took := time.Since(began); took > 2*time.Second {
			err = fmt.Errorf("choices of a second took %v", took)
		}
		knownbug.Shows(t, err, "choices of a second took")
	})
}
