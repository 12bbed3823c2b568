package evidence

import "github.com/tapseal/tapseal/core/wire"

// NeedsSpare reports whether the offices and the checkers keep a copy of a recent fact, in case the replicas are restored
// to before it. Nobody would make such a fact again.
func NeedsSpare(f wire.Fact) bool {
	switch f := f.(type) {
	case *wire.Order, *Note, CaseFact, *Probe, *Incident, *Exhibit, *Withdrawal:
		return true
	case *ProbeReport:
		return len(f.Doubts) > 0
	case *Certificate:
		return f.Slot.Matter == Time
	}
	return false
}

// AuditedEpoch returns the epoch of a draw, a batch of reveals or a vote, and otherwise 0. Only the operator's vaults
// could have those made again, so they need spares while that epoch has a failure and is not settled.
func AuditedEpoch(f wire.Fact) uint64 {
	switch f := f.(type) {
	case *wire.Draw:
		return f.Epoch
	case *Vote:
		return f.Epoch
	case *Certificate:
		if f.Slot.Matter == Reveals {
			return f.Slot.Epoch
		}
	}
	return 0
}
