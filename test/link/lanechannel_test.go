package link

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
	"github.com/tapseal/tapseal/test/support/longtest"
)

// Each frame's record can carry a signal to whoever reads the lane. A schedule needs only about 50 a second.
func TestAScheduleLimitsTheFramesThatCanSignal(t *testing.T) {
	if longtest.Race() && testing.Short() {
		t.Skip("left to .ci/long")
	}
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withSchedule)
		gone, x := r.ask(true)
		gone.hangUp()
		<-r.cancelled
		c, last := r.ask(false)
		began := time.Now()
		for range link.FrameBurst {
			p := x.piece("x", wire.Open)
			p.Metadata = nil
			_ = x.conn.send(x.conn.frame(p))
		}
		last.answer("done", wire.Stop)
		c.rest()
		if took := time.Since(began); took < 20*time.Second {
			t.Errorf("%d frames took only %v", link.FrameBurst, took)
		}
	})
}
