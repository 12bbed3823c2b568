package link

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/bubble"
)

func TestAStoppingTapServesUntilItIsIdle(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		running, x := r.ask(true)
		x.answer("one", wire.Open)
		running.await(t, "one")
		stopped := r.signalTap()

		later, y := r.ask(false)
		y.answer("meanwhile", wire.Stop)
		if resp, body := later.rest(); resp.StatusCode != http.StatusOK || !strings.Contains(body, "meanwhile") {
			t.Errorf("a request during the drain got status %d and %q", resp.StatusCode, body)
		}
		x.answer("two", wire.Stop)
		if _, body := running.rest(); !strings.Contains(body, "[DONE]") {
			t.Errorf("the running stream ended with %q", body)
		}
		<-stopped
	})
}

func TestAStreamThatOutlastsTheDrainEndsWithAnErrorThatIsNotTheOperators(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		c, x := r.ask(true)
		x.answer("one", wire.Open)
		c.await(t, "one")
		<-r.signalTap()
		if _, body := c.rest(); !strings.Contains(body, `"error"`) {
			t.Errorf("the stream ended with %q", body)
		}
		if cut := r.sealedCounters(x.Number).CutShort; cut != [wire.Parties]uint64{wire.ByTap: 1} {
			t.Errorf("answers cut short, by party: %v", cut)
		}
	})
}

// signalTap tells the tap to stop, and returns a channel that is closed once it has.
func (r *rig) signalTap() <-chan struct{} {
	stopped := make(chan struct{})
	go func() {
		r.stopTap()
		close(stopped)
	}()
	time.Sleep(100 * time.Millisecond) // The tap gives no sign that its drain has begun.
	return stopped
}

func TestRequestsOnAPausedGatewayFailAndAreCountedOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		begun, x := r.ask(true)
		x.answer("one", wire.Open)
		begun.await(t, "one")
		waiting, y := r.ask(false)
		r.paused.Store(true)
		paused := time.Now()

		if _, body := begun.rest(); !strings.Contains(body, `"error"`) {
			t.Errorf("the stream ended with %q", body)
		}
		if resp, _ := waiting.rest(); resp.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("the waiting request got status %d", resp.StatusCode)
		}
		if took := time.Since(paused); took > 2*link.SilenceLimit {
			t.Errorf("the requests failed after %v", took)
		}

		r.paused.Store(false)
		c := r.sealedCounters(y.Number)
		once := [wire.Parties]uint64{wire.ByOperator: 1}
		if c.Admitted != 2 || c.CutShort != once || c.Refused != once {
			t.Errorf("%d requests were admitted; by party, %v were cut short and %v refused", c.Admitted, c.CutShort, c.Refused)
		}
		if _, z := r.ask(false); z.Number != y.Number+1 {
			t.Errorf("the gateway was next sent exchange %d", z.Number)
		}
	})
}

func TestASlowModelOnALiveGatewayIsNotCut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		c, x := r.ask(false)
		time.Sleep(link.SilenceLimit + time.Second)
		x.answer("at last", wire.Stop)
		if resp, body := c.rest(); resp.StatusCode != http.StatusOK {
			t.Errorf("status %d and %q", resp.StatusCode, body)
		}
	})
}
