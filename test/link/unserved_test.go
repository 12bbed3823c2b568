package link

import (
	"net/http"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

// Unserved time can excuse compute. So a gateway must not collect it and still serve, whenever it says what.
func TestAGatewayCannotServeInTimeThatCountsAsUnserved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t, withCompute, func(terms *wire.Terms) { terms.Policy.Epoch.Duration = 10 * time.Second }) // No draw is late.
		_, x := r.ask(false)
		x.answer("text", wire.Stop)

		const rounds, out = 25, 20 * time.Millisecond
		for range rounds { // It says that it can store nothing only across each of the tap's heartbeats.
			time.Sleep(time.Until(time.Now().Add(out).Truncate(250 * time.Millisecond).Add(250*time.Millisecond - out/2)))
			r.refusing.Store(true)
			_ = x.conn.send(nil)
			time.Sleep(out)
			if status := r.status(); status != http.StatusServiceUnavailable {
				t.Fatalf("a request got %d", status)
			}
			r.refusing.Store(false)
			_ = x.conn.send(nil)
		}
		after := r.sealedHead(func(c wire.Counters) bool {
			return c.TurnedAway[wire.ByOperator] == rounds
		})
		if got := after.Counters.Unserved; got != rounds*out {
			t.Errorf("%d times %v count as %v", rounds, out, got)
		}
	})
}
