package checker

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

func TestEachReceiptLetsOnlySoManyRefusalsCount(t *testing.T) {
	c := newProbeCounters()
	for receipts, want := range []int{0, refusalsPerReceipt, refusalsPerReceipt} {
		for range receipts {
			c.gotReceipt("tap-0", time.Now())
		}
		c.gotReceipt("tap-1", time.Now())
		for i := range 3 * refusalsPerReceipt {
			if counts := c.spendRefusal("tap-0"); counts != (i < want) {
				t.Fatalf("after %d receipts, refusal %d counts: %v", receipts, i, counts)
			}
		}
	}
}

func TestEveryKindOf429InAHeadBearsARefusalOut(t *testing.T) {
	for name, counters := range map[string]wire.Counters{
		"at the ration":           {Shed: 30},
		"at a gateway's capacity": {TurnedAway: [wire.Parties]uint64{wire.ByInput: 30}},
		"by an overloaded engine": {Refused: [wire.Parties]uint64{wire.ByInput: 30}},
	} {
		counters.AdmittedBytes, counters.Begun = 1, 10
		if share, _ := newProbeCounters().refusedShare(wire.Head{Counters: counters}); share != 0.75 {
			t.Errorf("%s, the share is %v", name, share)
		}
	}
}
