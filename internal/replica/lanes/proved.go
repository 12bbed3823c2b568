package lanes

import (
	"math"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/replica/lanes/logstore"
)

// Replicas tell each other which lanes are closed and which records and blobs have expired. A replica that believed a liar
// about that would give up records that the audit still needs, and then sign that it does not have them. This file limits
// what is believed to what this replica has verified for itself. An honest peer is only ever a moment ahead.

// Proved is what a replica has verified from published seals and evidence bundles. The zero value proves nothing.
type Proved struct {
	Ends       map[wire.LaneID]wire.Head // the heads at which lanes were closed; it may lack those that have wholly expired
	Last       *wire.Seal                // nil if there is none
	OldestKept *wire.Seal                // the records of all earlier epochs have expired; nil if none have
	Archived   uint64                    // the last epoch whose blobs are no longer needed
}

// Expired returns how many of a lane's records have expired, or math.MaxUint64 if the lane is closed and all have.
func (p *Proved) Expired(id wire.LaneID) uint64 {
	if p.OldestKept == nil {
		return 0
	}
	if e := p.OldestKept.Entry(id); e != nil {
		return e.FromSize
	}
	if p.OldestKept.ClosedEarlier(id) {
		return math.MaxUint64
	}
	return 0
}

// believePruned returns how far to believe a peer which says that a lane's first records have expired.
func (inc *incarnation) believePruned(id wire.LaneID, pruned uint64) uint64 {
	if inc.Proved == nil {
		return pruned
	}
	return min(pruned, inc.Proved().Expired(id))
}

// believeDropped returns how far to believe a peer which says that the blobs up to an epoch are deleted.
func (inc *incarnation) believeDropped(epoch uint64) uint64 {
	if inc.Proved == nil {
		return epoch
	}
	return min(epoch, inc.Proved().Archived)
}

// believeRetired reports whether to believe a peer which says that a lane, and all earlier ones of its tap, have wholly expired.
func (inc *incarnation) believeRetired(last wire.LaneID) bool {
	if inc.Proved == nil {
		return true
	}
	kept := inc.Proved().OldestKept
	if kept == nil || !kept.ClosedEarlier(last) {
		return false
	}
	for _, e := range kept.Cut {
		if id := e.Head.Lane; id.Tap == last.Tap && id.Number < last.Number {
			return false
		}
	}
	return true
}

// believeFlags returns as much of a peer's flags for a lane as is proved. A replica that needs its own grounds
// for a fence (fence.go) takes none from here, except by way of a lane's proved end.
func (inc *incarnation) believeFlags(id wire.LaneID, flags logstore.Flags) logstore.Flags {
	if inc.Proved == nil {
		return flags
	}
	flags.Fenced = flags.Fenced && !inc.checksGrounds()
	proved := inc.Proved()
	expired := proved.Expired(id)
	if end, closed := proved.Ends[id]; flags.End != nil && expired != math.MaxUint64 && (!closed || end != *flags.End) {
		flags.End = nil
	}
	flags.Pruned = min(flags.Pruned, expired)
	return flags
}
