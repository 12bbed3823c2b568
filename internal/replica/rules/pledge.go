package rules

import (
	"slices"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A node that is cut off from the replicas cannot tell that from their outage, so it cannot say that they sealed
// nothing. A replica therefore pledges itself to a seal on its disk, and shows nobody its cosignature until an office
// or a checker holds that pledge, or else every tap does. They keep it in memory, and hand it back in each reminder.
//
// So if all offices and checkers and one tap have kept running, and none holds a higher pledge than the disk, the
// replica has forgotten no cosignature of a seal.

// Pledge counts the seals and amendments for which this replica can no longer cosign a rival.
func (s State) Pledge() uint64 {
	decided := s.LastSealed() + s.AmendmentCount()
	if s.IsPledging() {
		return decided + 1
	}
	return decided
}

// IsPledging reports whether the last of those has no certificate yet.
func (s State) IsPledging() bool {
	return cosigned.named(s.NextSlot(evidence.Chain, 0).String()).exists(s)
}

// PledgeTo returns the part of [State.Cosign]'s change that no other replica can read.
func (s State) PledgeTo(chosen *evidence.Certificate) (kv.Txn, error) {
	_, change, err := s.Cosign(chosen.Slot, chosen)
	change.Put = slices.DeleteFunc(change.Put, func(e kv.Entry) bool { return !cosigned.contains(e.Key) })
	return change, err
}
