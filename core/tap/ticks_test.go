package tap

import (
	"net/http"
	"strings"
	"testing"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/tap/schedule"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/openaitest"
)

func TestAScheduleBuffersNoMoreThanTheServerHasMemoryFor(t *testing.T) {
	calls, x := make(chan *api.Call), new(exchange)
	address := openaitest.Serve(t, func(c *api.Call) (func(wire.FinishReason), error) {
		x.response.Init(c)
		calls <- c
		return func(wire.FinishReason) {}, nil
	}, api.Options{MaxBytes: 1 << 20})
	go func() {
		if response, err := http.Post("http://"+address+"/v1/responses", "application/json", strings.NewReader(`{"model":"nano","input":"hi","stream":true}`)); err == nil {
			response.Body.Close()
		}
	}()
	call, clock := <-calls, &schedule.Clock{Schedule: wire.Schedule{Bytes: 4}, Choices: new(wire.Choices)}
	defer x.response.Fail(nil)
	x.call, x.scheduled = call, &scheduled{answer: clock.NewAnswer(&call.Request, &wire.Profile{MetadataPerToken: 1})}
	for range 8 {
		x.buffer(&link.Piece{Text: []byte(strings.Repeat("x", 256<<10))})
	}
	x.buffer(&link.Piece{Text: []byte("x"), Finish: wire.Stop})
	for due := false; !due; clock.Now++ {
		var p link.Piece
		p, due = x.scheduled.answer.Tick()
		if due && (len(p.Text) > 0 || p.Finish != wire.Uncommitted || clock.Choices.Errors != 1) {
			t.Errorf("the client gets %q and %v, and the counts are %+v", p.Text, p.Finish, clock.Choices)
		}
	}
}
