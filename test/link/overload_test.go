package link

import (
	"fmt"
	"testing"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/node/nodetest"
	"github.com/tapseal/tapseal/test/bubble"
)

// An overloaded tap limits the streams that wait for their first piece. If it lost count of one, that would take a place
// under the limit for ever. Package tap tests how the limit is found.
func TestEveryWayOutOfTheQueueIsCounted(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		wantWaiting := func(n float64) {
			t.Helper()
			nodetest.Eventually(t, fmt.Sprint(n, " streams to be waiting"), func() bool {
				families, _ := r.nodes["tap-0"].Metrics.Gather()
				for _, f := range families {
					if f.GetName() == "tapseal_tap_waiting_streams" {
						return f.Metric[0].GetGauge().GetValue() == n
					}
				}
				return false
			})
		}
		_, answered := r.ask(true)
		_, refused := r.ask(true)
		_, disconnected := r.ask(true)
		r.ask(false)
		wantWaiting(3)
		answered.answer("one", audit.Open)
		answered.answer("two", audit.Stop)
		wantWaiting(2)
		refused.answer("", audit.Overloaded)
		wantWaiting(1)
		_ = disconnected.conn.send([]byte("not a frame"))
		wantWaiting(0)
	})
}
