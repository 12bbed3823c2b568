package inference

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestEachPieceStatesAllThePromptsThatHaveBegun(t *testing.T) {
	x := &link.Exchange{Request: link.Request{Stream: true, MaxTokens: 100}}
	x.Prompt = []byte(`{"task":{"kind":"complete","n":2,"max_tokens":5},"inputs":["a","b"]}`)
	task, err := ReadTask(x)
	if err != nil {
		t.Fatal(err)
	}
	var stated []uint32
	j := joiner{x: x, task: &task, emit: func(p *link.Piece) bool { stated = append(stated, p.PromptTokens); return true }}
	j.add(&link.Piece{Finish: wire.Stop, Usage: wire.Usage{Prompt: 7}}) // It meets a stop string at once.
	j.add(&link.Piece{Text: []byte("a"), PromptTokens: 7})
	j.add(&link.Piece{Finish: wire.Stop, Usage: wire.Usage{Prompt: 7}})
	j.add(&link.Piece{Text: []byte("a"), PromptTokens: 100})
	if !slices.Equal(stated, []uint32{7, 7, 7, 107}) {
		t.Errorf("the pieces state %v", stated)
	}
}
