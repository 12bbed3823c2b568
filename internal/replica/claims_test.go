package replica

import (
	"context"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

// Each replica rations a tap's claims by its own clock, so one may take a claim that the others refuse.
func TestAClaimThatOnlyOneReplicaTookCostsTheTapNoLane(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{wire.Replica: 4, wire.Tap: 64}, func(p *wire.Policy) { p.Epoch.Duration = time.Hour })
		c.pass(2 * time.Second)
		const share = 6
		tap := c.client("tap-0")
		for range share {
			_, err := tap.OpenLane(c.ctx)
			must(t, err)
		}
		time.Sleep(10 * time.Millisecond)
		c.replicas["replica-1"].change(func(rules.State) kv.Txn { return kv.Txn{DeletePrefix: []string{"own/time/claimed/"}} })
		_, err := tap.OpenLane(c.ctx)
		want(t, err, quorum.ErrRejected)
		c.pass(3 * time.Second)
		if id, err := tap.OpenLane(c.ctx); err != nil || id.Number != share+1 {
			t.Errorf("the next lane is %s: %v", id, err)
		}
	})
}

// A claim that reached only one replica before its key was replaced never spreads, so no second replica comes to refuse its rival.
func TestAClaimThatCannotSpreadKeepsNoTapFromItsLaneWhileAReplicaIsDown(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{wire.Replica: 4}, func(p *wire.Policy) { p.Epoch.Duration = time.Hour })
		c.awaitReady()
		c.stops["replica-3"]()
		stale := &wire.LaneClaim{Lane: wire.LaneID{Tap: "tap-0", Number: 1}, Signed: wire.Signed{Signer: "tap-0"}} // The others refuse it, as they would a replaced key's.
		c.replicas["replica-0"].change(func(state rules.State) kv.Txn { return state.Save(stale) })
		ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
		defer cancel()
		if id, err := c.client("tap-0").OpenLane(ctx); err != nil || id.Number != 2 {
			t.Errorf("the tap's lane is %s: %v", id, err)
		}
	})
}

func TestAMaskedReceiptIsLookedUpByTheClaimOfItsOwnKey(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{}, func(p *wire.Policy) { p.Epoch.Duration = time.Hour })
		c.awaitReady()
		id, r := wire.LaneID{Tap: "tap-0", Number: 1}, c.replicas["replica-0"]
		stale := &wire.LaneClaim{Lane: id, Mask: wire.Hash{1}, Signed: wire.Signed{Signer: id.Tap}}
		own, release := &wire.LaneClaim{Lane: id, Nonce: wire.Hash{2}, Mask: wire.Hash{2}}, wire.Release{Lane: id, Index: 7}
		release.MaskIndex(own.Mask)
		c.Sign(own, id.Tap)
		c.Sign(&release, id.Tap)
		for _, claim := range []*wire.LaneClaim{stale, own} {
			r.change(func(state rules.State) kv.Txn { return state.Save(claim) })
		}
		state, err := r.copier.read(c.ctx)
		must(t, err)
		lookups, err := r.receipts.lookUp(c.ctx, state, []wire.Release{release})
		must(t, err)
		if lookups[0].index != 7 {
			t.Errorf("it is looked up at index %d", lookups[0].index)
		}
	})
}
