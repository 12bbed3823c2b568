package followup

import (
	"testing"

	"github.com/tapseal/tapseal/evidence"
)

func TestTheOfficeLeavesAtLeastHalfOfAnyQuotaToTheInspectors(t *testing.T) {
	failed := &evidence.Summary{Where: evidence.Breakdown{Failed: []evidence.Failure{{Tap: "tap-0"}}}}
	w := &watcher{counted: map[uint64]*evidence.Summary{9: failed}}
	for quota, want := range map[int]int{1: 0, 2: 1, 3: 1, 7: 3, 8: 4} {
		l := &Listing{Quota: quota}
		for epoch := range uint64(9) {
			l.Reserves = append(l.Reserves, Reserve{Epoch: epoch + 1, Link: "tap-0", State: Held})
		}
		if got := len(w.choose(l)); got != want {
			t.Errorf("it takes %d of %d", got, quota)
		}
	}
}
