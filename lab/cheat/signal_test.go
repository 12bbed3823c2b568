package cheat

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/lab/model"
)

func TestASignallerGivesEveryChoice(t *testing.T) {
	engine := model.NewEngine(model.Options{})
	defer engine.Close()
	x := &link.Exchange{Request: link.Request{Model: "nano", MaxTokens: 4, IgnoreEOS: true, Stream: true}}
	x.Prompt = (&link.Task{N: 2, MaxTokens: 2}).Prompt(link.UserPrompt("Hello"))
	ended := make(chan wire.Usage, 1)
	Set{Signal: 1}.Signaller(engine, wire.Schedule{}, 0).Start(x, func(p *link.Piece) {
		if p.Finish != wire.Open {
			ended <- p.Usage
		}
	})
	usage := <-ended
	if usage.Completion != 4 {
		t.Errorf("two choices of two tokens have %d in all", usage.Completion)
	}
}
