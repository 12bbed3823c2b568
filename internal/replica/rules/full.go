package rules

import (
	"time"

	"github.com/tapseal/tapseal/internal/replica/kv"
)

// A draw's proofs and the vaults' openings are stored as blobs. Replicas whose disks are nearly full take only the
// blobs of the oldest epoch that is not archived, and when fuller still they refuse those too.
//
// Ledger time must keep running meanwhile, because archiving an epoch and expiring its records both free space, and
// both may have to wait for a period of ledger time (see archive.go). But neither the vaults nor the office may be
// called late for what the replicas refused. So each tick of ledger time records the epochs for which there is no
// room, and those epochs' deadlines start again from the last such record.

// noRoomAt returns the last ledger time at which the replicas had no room for an epoch's blobs, or 0.
func (s State) noRoomAt(epoch uint64) time.Duration { return noRoomTimes.at(epoch).get(s) }

// NoRoomFor reports whether the replicas have no room for an epoch's blobs at present.
func (s State) NoRoomFor(epoch uint64) bool { return s.NoRoomWithin(epoch, 0) }

// NoRoomWithin reports whether the replicas have recently had no room for an epoch's blobs. ago is how far back to
// look, in ledger time.
func (s State) NoRoomWithin(epoch uint64, ago time.Duration) bool {
	at, ever := noRoomTimes.at(epoch).lookup(s)
	return ever && s.Now()-at <= ago
}

// RecordNoRoom records that, at the ledger time at, there is no room for the blobs of any epoch numbered from or
// higher. It writes this only where it matters: for the epochs that await openings, and for the next to be drawn.
func (s State) RecordNoRoom(from uint64, at time.Duration) (txns []kv.Txn) {
	for epoch, drawn := max(from, s.LastFrozen()+1), s.LastDrawn(); epoch <= drawn+1; epoch++ {
		if epoch > drawn || s.awaitsOpenings(epoch) {
			entry := noRoomTimes.at(epoch).entry(max(at, s.noRoomAt(epoch)))
			txns = append(txns, s.duringThisTick(unlessFrozen(epoch, put(entry))))
		}
	}
	return txns
}
