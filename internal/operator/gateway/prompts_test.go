package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

type piecesAtOnce []link.Piece

func (pieces piecesAtOnce) Start(x *link.Exchange, emit func(*link.Piece)) func() {
	for _, p := range pieces {
		p.Exchange = x.Number
		emit(&p)
	}
	return func() {}
}

func TestUnderAScheduleNoPieceHasTheAnswersToTwoPrompts(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		g := &gateway{self: nodetest.New(t, nil, func(terms *wire.Terms) {
			terms.Policy.Schedule = accord.DefaultSchedule(100*time.Millisecond, 50, time.Second)
		}).Self("gateway-0")}
		g.engines.Requests = piecesAtOnce{
			{Text: []byte("a"), PromptTokens: 3}, {Text: []byte("a"), PromptTokens: 3},
			{Text: []byte("b"), PromptTokens: 40}, {Text: []byte("b"), PromptTokens: 40},
			{Text: []byte("c"), Finish: wire.Stop, Usage: wire.Usage{Prompt: 500}},
		}
		for cancelled, want := range map[bool]string{false: "aa:3 bb:40 c:500 ", true: "aa:3 :0 "} {
			c, e, got := newConn(g, nil, nil), new(exchange), ""
			c.open[1] = e
			c.start(&link.Exchange{Number: 1, Request: link.Request{Stream: true, Prompt: []byte(link.TaskStart)}}, e, nil)
			if cancelled {
				c.cancel(1)
			}
			for range 10 {
				c.mu.Lock()
				for _, p := range c.next {
					got += fmt.Sprintf("%s:%d ", p.Text, max(p.PromptTokens, p.Usage.Prompt))
				}
				c.next = nil
				c.mu.Unlock()
				time.Sleep(3 * shortRound)
			}
			if got != want || !e.ended {
				t.Errorf("the frames have %q, want %q; ended: %v", got, want, e.ended)
			}
		}
	})
}
