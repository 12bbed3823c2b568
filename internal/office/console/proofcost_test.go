package console

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/internal/ledger"
)

func TestProofsOfOneEpochShareTheCostOfItsSeal(t *testing.T) {
	sealed := slices.Repeat([]ledger.ReleaseStatus{{State: ledger.Sealed, Epoch: 7}}, maxProofs)
	if perSecond := callerRate * maxProofs / (requestCost + maxProofs + costOfProofs(sealed)); perSecond < 150 {
		t.Errorf("one address gets %d proofs a second", perSecond)
	}
	if cost := costOfProofs([]ledger.ReleaseStatus{{State: ledger.Expired}}); cost != 0 {
		t.Errorf("a proof that is not made costs %d", cost)
	}
}
