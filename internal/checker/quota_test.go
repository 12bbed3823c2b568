package checker

import (
	"testing"
	"time"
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
