package rules

import (
	"slices"

	"github.com/tapseal/tapseal/core/wire"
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

// AwaitedForPledge returns the taps that lack a pledge, or none if an office or a checker holds it. If none of those has
// ever been heard, none could vouch for this replica without first getting the pledge.
func (s State) AwaitedForPledge(pledge uint64, said func(name string) Memory) []string {
	holds := func(name string) bool { return said(name).Pledge >= pledge }
	if slices.ContainsFunc(s.inspectors(), holds) || !slices.ContainsFunc(s.inspectors(), s.HasReminded) {
		return nil
	}
	return slices.DeleteFunc(s.tapsInService(), func(tap string) bool { return holds(tap) || !s.HasReminded(tap) })
}

// forgotNoSeal reports whether the nodes that have kept running show that.
func (s State) forgotNoSeal(said func(name string) Memory) bool {
	ran := func(name string) bool { return said(name).KeptRunning }
	unsure := func(name string) bool { return !ran(name) || said(name).Epoch+1 < s.LastSealed() }
	ahead := func(n wire.Node) bool { return said(n.Name).Pledge > s.Pledge() }
	return slices.ContainsFunc(s.Accord.LatestNames(wire.Tap), ran) && !slices.ContainsFunc(s.inspectors(), unsure) &&
		!slices.ContainsFunc(s.Accord.LatestNodes, ahead)
}

func (s State) inspectors() []string {
	return append(s.Accord.LatestNames(wire.Office), s.Accord.LatestNames(wire.Checker)...)
}
