package inference_test

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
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
