package link

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/lanepb"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/tile"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// This file tests the limits on what a gateway can signal through the lane's records, to someone who watches them leave.

func TestAGatewayCannotSendFramesFasterThanTheStatedRate(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const excess = 4 * time.Second
		r := newRig(t)
		gone, x := r.ask(true)
		gone.hangUp() // its pieces are still recorded, and no client has to keep up with them
		<-r.cancelled
		c, last := r.ask(false)

		began := time.Now()
		for range link.FrameBurst + link.FrameRate*int(excess.Seconds()) {
			p := x.piece("x", wire.Open)
			p.Metadata = nil
			_ = x.conn.send(x.conn.frame(p))
		}
		last.answer("done", wire.Stop)
		if resp, body := c.rest(); resp.StatusCode != http.StatusOK || time.Since(began) < excess {
			t.Errorf("the frame after all those took %v, and gave %s, %s", time.Since(began), resp.Status, body)
		}
	})
}

func TestTheOrderOfAFramesExchangeRecordsIsTheTaps(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		var xs []exchange
		for range 4 {
			_, x := r.ask(false)
			xs = append(xs, x)
		}
		var pieces []link.Piece
		for _, i := range []int{2, 0, 3, 1} {
			pieces = append(pieces, xs[i].piece("x", wire.Stop))
		}
		_ = xs[0].conn.send(xs[0].conn.frame(pieces...))
		head := r.sealedHead(func(c wire.Counters) bool { return c.Exchanges == 4 })

		var numbers []uint64
		replica := lanepb.NewLanesClient(r.nodes["replica-1"].RPC.Dial("replica-0"))
		for k := range head.Counters.Exchanges {
			question := &lanepb.Question{Kind: &lanepb.Question_Prove{Prove: &lanepb.Prove{Head: wire.Marshal(&head), By: lanepb.Prove_EXCHANGE, K: k}}}
			nodetest.Eventually(t, "a record", func() bool {
				answer, err := replica.Ask(t.Context(), question)
				if err != nil || len(answer.Ranges) != 1 {
					return false
				}
				record, err := tile.ParseRecord(answer.Ranges[0].Records)
				numbers = append(numbers, record.Number)
				return err == nil
			})
		}
		if !slices.Equal(numbers, []uint64{1, 2, 3, 4}) {
			t.Errorf("the lane has the exchanges %v", numbers)
		}
	})
}
