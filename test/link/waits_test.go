package link

import (
	"sync"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAMoveWaitsForAGatewayThatIsStillCheckingItsEngine(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newPair(t)
		client, x := r.ask(true)
		x.answer("ab", wire.Open)
		r.lacks.Store(x.Profile[:])
		time.Sleep(time.Second)
		x.lose()
		if len(r.started) > 0 {
			t.Fatal("the move was spent on a gateway that cannot serve it")
		}
		r.lacks.Store([]byte(nil))
		time.Sleep(time.Second)
		r.resumed(x).answer("abcd", wire.Stop)
		r.wantText(client, "abcd", false)
	})
}

// The streams begin one by one, so they were first answered in batches of other sizes than after their move.
func TestBegunStreamsOutliveTheirGatewayAfterTheirProfileIsReplaced(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := bubble.Start(t, "--taps=1", "--vaults=3", "--epoch=1s", "--samples=4", "--pace=6", "--policy=probe=1000h")
		var clients sync.WaitGroup
		for range 6 {
			clients.Go(func() {
				if !c.Post("tap-0", bubble.Request("Hello", 130, true)).Whole() {
					t.Error("a stream was cut")
				}
			})
			time.Sleep(300 * time.Millisecond)
		}
		c.WaitSealed(c.Amend(func(terms *wire.Terms) { terms.Models[0].Hardware = "newer" }) + 2)
		c.Kill("gateway-0")
		clients.Wait()
		if moved := c.Metric("tap-0", "tap_resumed_total"); moved != 6 {
			t.Errorf("%v streams moved", moved)
		}
		c.WantClean()
	})
}
