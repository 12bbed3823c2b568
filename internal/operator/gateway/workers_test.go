package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// A served worker is an echo behind a server, which answers nothing while frozen is set.
type served struct {
	echo
	frozen atomic.Bool
}

func (s *served) Ping(ctx context.Context) error {
	if s.frozen.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func TestAWorkerThatIsBackStopsFailingThoughNoSeedComes(t *testing.T) {
	self := gatewayNode(t)
	synctest.Test(t, func(t *testing.T) {
		w := new(served)
		w.broken.Store(true)
		d := NewIdler(t.Context(), self, []idle.Worker{w, w})
		d.Start(&link.Exchange{Request: link.SeedRequest(terms.Idle)}, func(*link.Piece) {})
		time.Sleep(time.Minute)
		if !d.Fails() {
			t.Error("a broken worker is not named")
		}
		w.broken.Store(false)
		time.Sleep(3 * time.Second)
		if d.Fails() {
			t.Error("a mended worker is still named")
		}
	})
}

func TestAFrozenWorkerFailsAndABusyOneDoesNot(t *testing.T) {
	self := gatewayNode(t)
	synctest.Test(t, func(t *testing.T) {
		w := new(served)
		w.busy.Store(true)
		d := NewIdler(t.Context(), self, []idle.Worker{w, w})
		new(sower).sow(t, d)
		for _, frozen := range []bool{false, true, false} {
			w.frozen.Store(frozen)
			time.Sleep(15 * time.Second)
			if d.Fails() != frozen {
				t.Errorf("frozen is %v, and Fails says %v", frozen, d.Fails())
			}
		}
	})
}

func TestAMissingWorkerIsNamedUntilComputeIsNoLongerAccountedFor(t *testing.T) {
	c := nodetest.New(t, nil, func(agreed *wire.Terms) { agreed.Policy.Compute = terms })
	d := &Idler{self: c.Self("gateway-0")}
	amended := c.Amend(func(agreed *wire.Terms) { agreed.Policy.Compute = wire.Compute{} })
	d.self.SetAccord(amended)
	if !d.Fails() {
		t.Error("it is not named while the amendment is pending")
	}
	d.self.SetSealed(amended.LastAmendment().From)
	if d.Fails() {
		t.Error("it is still named afterwards")
	}
}
