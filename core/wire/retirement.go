package wire

import "slices"

// An amendment retires a node by leaving it out of the terms. The node is not cut off at once, as a
// replaced key is, because it still has work to do: a tap's link must be recorded until the stated epoch, a gateway may be
// that link's only one, and a vault holds shards that a draw may need. This file says how long that lasts.

// Retired is the role of a caller whose key is dead: see [LiveKeys]. It may learn just enough to know that it should exit.
const Retired Role = "retired"

// A Retirement is a node's removal from the accord.
type Retirement struct {
	Node        // as the last terms that had it listed it
	From uint64 // the first epoch whose terms lack it
}

// Progress is how far the audit has got.
type Progress struct {
	Sealed uint64 // the last epoch that is sealed
	// Released says that the vaults which were retired from this epoch, or an earlier one, hold nothing that a draw may need:
	// the settled epochs since their retirement add up to the longest time that an exchange can take.
	Released uint64
}

// Done reports whether the node should take no more work, and exit.
func (r Retirement) Done(p Progress) bool {
	if r.Role == Vault {
		return p.Released >= r.From
	}
	return p.Sealed+1 >= r.From
}

// Admitted reports whether the other nodes still work with the node. A tap or a gateway has the whole of the stated epoch
// in which to finish the answers that are under way.
func (r Retirement) Admitted(p Progress) bool { return !r.Done(p) || p.Sealed < r.From }

// retire fills in the retirements of an accord that has just been amended: the earlier ones, and those of the amendment.
// A node that the amendment lists again is no longer retired.
func (a *Accord) retire() {
	all := slices.Clone(a.previous.retirements)
	for _, n := range a.previous.terms.Nodes {
		all = append(all, Retirement{Node: n, From: a.amendment.From})
	}
	for _, r := range all {
		_, listed := a.byName[r.Name]
		_, keyTaken := a.byKey[r.Key]
		if !listed && !keyTaken {
			a.retirements, a.byKey[r.Key] = append(a.retirements, r), r.Node
		}
	}
}

// Retirements returns the nodes that amendments have retired, oldest first. The caller must not change the list.
func (a *Accord) Retirements() []Retirement { return a.retirements }

// Retirement returns the named node's retirement, if an amendment has retired it, from whatever epoch.
func (a *Accord) Retirement(name string) (Retirement, bool) {
	for _, r := range a.retirements {
		if r.Name == name {
			return r, true
		}
	}
	return Retirement{}, false
}
