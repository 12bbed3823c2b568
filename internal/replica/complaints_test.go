package replica

import (
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/test/support/nodetest"
	"github.com/tapseal/tapseal/test/support/sim"
)

func TestAComplaintThatKeepsFailingHoldsUpNoOther(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newCluster(t, nodetest.Counts{wire.Replica: 4, wire.Tap: 2}, nil)
		c.awaitReady()
		first, second := c.tap("tap-0"), c.tap("tap-1")
		first.serve(1)
		second.serve(1)
		unprovable, sound := first.release(0, wire.Hash{1}), second.release(0, wire.Hash{1})
		unprovable.Signature[0]++
		for _, release := range []*wire.Release{&unprovable, &sound} {
			for _, r := range c.replicas {
				r.change(func(state rules.State) kv.Txn { return state.SaveComplaint(release) })
			}
		}
		c.finding(evidence.ReceiptMissing, "tap-1")
	})
}
