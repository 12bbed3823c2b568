package rules

import (
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A replica notes only the hash of what it cosigns. The value is in the locks of a majority. But data formats 1 to 3 had no
// locks, and kept the values in a file of their own. If every copy of that is lost in an upgrade, a slot that two replicas
// had cosigned can be decided neither with that value, nor with another.
//
// So a replica looks for the value of each cosignature that it has carried over from an earlier format. If no replica has
// the value or a certificate, it takes the cosignature back. No honest node can then have acted on the value, since a
// certificate is saved before it is shown. Only a liar could hold one, and the lost files are then a second fault.

// CarryCosignatures returns the change that notes those cosignatures, if the store is from before there were bookmarks.
func (s State) CarryCosignatures() (change kv.Txn) {
	if countKey.exists(s) {
		return change
	}
	for e := range cosigned.values(s) {
		change.Put = append(change.Put, carried.named(e.Slot.String()).entry(e))
	}
	return change
}

// CarriedSlots returns the undecided slots whose cosigned values this replica lacks.
func (s State) CarriedSlots() (slots []evidence.Slot) {
	for e := range carried.values(s) {
		now, proposal := cosigned.named(e.Slot.String()).get(s), s.Proposal(e.Slot)
		if now != nil && now.Value == e.Value && !s.IsDecided(e.Slot) && (proposal == nil || !s.Cosigned(proposal)) {
			slots = append(slots, e.Slot)
		}
	}
	return slots
}

// SettleCarried returns the change for one of those slots, given every replica's proposal and lock, unverified. It keeps
// the cosigned value if that is among them, and otherwise takes the cosignature back.
func (s State) SettleCarried(slot evidence.Slot, found []*evidence.Certificate) kv.Txn {
	name := slot.String()
	for _, f := range found {
		if change, err := s.NoteProposal(f); err == nil && f.Slot == slot && s.Cosigned(f) {
			return put(append(change.Put, proposals.named(name).entry(f))...)
		}
	}
	return kv.Txn{DeletePrefix: []string{cosigned.named(name).name}}
}
