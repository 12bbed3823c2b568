package schedule

import (
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
)

func TestAnEchoTakesNoTime(t *testing.T) {
	clock := Clock{Schedule: wire.Schedule{Bytes: 20}, Choices: new(wire.Choices)}
	a := clock.NewAnswer(new(link.Request), &wire.Profile{MetadataPerToken: 1})
	a.Echoed = 4000
	a.Add(&link.Piece{Text: make([]byte, 4010), Finish: wire.Stop})
	clock.Now = FirstDue
	if _, released := a.Tick(); !released {
		t.Error("the answer waits for its own echo")
	}
}
