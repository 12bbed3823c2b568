package wire

import (
	"errors"
	"slices"

	"github.com/tapseal/tapseal/core/canon"
)

// Replicas whose disks were all restored from old copies cannot tell so themselves. So every other node that has a
// disk keeps a [Reminder], which proves how far the ledger had come.

// A Reach says how far the ledger has come.
type Reach struct {
	Sealed     uint64 // the last epoch that is published
	Settled    uint64 // the last epoch up to which every challenge has a reveal, so that the vaults may prune it
	Amendments uint64 // how many are certified
}

// Covers reports whether r has come at least as far as other in every way.
func (r Reach) Covers(other Reach) bool {
	return r.Sealed >= other.Sealed && r.Settled >= other.Settled && r.Amendments >= other.Amendments
}

// A Milestone is one replica's statement of how far the ledger has come. An honest replica signs only what a majority
// has saved. So no liar can come by a majority's milestones for anything that the replicas might lack.
type Milestone struct {
	Reach
	Released uint64 // see [Progress]
	Root     Hash   // of epoch Sealed, or zero if that is 0
	Version  Hash   // of the accord with so many amendments
	// Origins has the random number that the signer's disk drew when it helped to found the history, or none if it was filled
	// later. Data formats 4 and 5 added the other founders' numbers.
	Origins []uint64
	Signed
}

// maxOrigins is the most that those formats listed.
const maxOrigins = 63

func (*Milestone) Kind() string             { return "milestone" }
func (m *Milestone) KeyEpoch() uint64       { return m.Sealed }
func (m *Milestone) Verify(a *Accord) error { return a.CheckSigned(m) }

func (m *Milestone) Body(c *canon.Coder) {
	c.U64(&m.Sealed)
	c.U64(&m.Settled)
	c.U64(&m.Amendments)
	c.U64(&m.Released)
	m.Root.Code(c)
	m.Version.Code(c)
	canon.List(c, &m.Origins, func(id *uint64, c *canon.Coder) { c.U64(id) })
	c.Require(len(m.Origins) <= maxOrigins, "too many origins")
	c.Require(m.Settled <= m.Sealed, "an epoch is settled before it is sealed")
}

// A Reminder holds a majority's milestones, a published seal, or both. Before the first seal it holds every replica's
// milestone that it can. Once shared it is never changed. The zero value is that of a node which remembers nothing.
type Reminder struct {
	Milestones []Milestone // in the order of their signers
	Seal       *Published
	Amendments []Amendment // oldest first, for a node that may have lost the signers' keys too
	// Permit stands in for the milestones in a vault that was upgraded from data format 3.
	Permit *PrunePermit
}

// A PrunePermit is a tap's word that an epoch is settled. It counts only beside an earlier release's seal.
type PrunePermit struct {
	Epoch uint64
	Signed
}

func (*PrunePermit) Kind() string             { return "prune-permit" }
func (p *PrunePermit) KeyEpoch() uint64       { return p.Epoch }
func (p *PrunePermit) Verify(a *Accord) error { return a.CheckSigned(p) }
func (p *PrunePermit) Body(c *canon.Coder)    { c.U64(&p.Epoch) }

func (r *Reminder) Code(c *canon.Coder) {
	canon.List(c, &r.Milestones, CodeSigned)
	canon.Optional(c, &r.Seal, (*Published).Code)
	canon.List(c, &r.Amendments, CodeSigned)
	if r.Permit != nil || c.Reading() && c.More() {
		canon.Optional(c, &r.Permit, CodeSigned)
		old := r.Seal != nil && !r.Seal.Seal.Rules.Since(Format5Rules) && len(r.Milestones) == 0
		c.Require(old && r.Permit != nil && r.Permit.Epoch <= r.Seal.Seal.Epoch, "a permit is out of place")
	}
}

// IsEmpty reports whether the reminder proves nothing, not even that the ledger had no seal.
func (r *Reminder) IsEmpty() bool { return len(r.Milestones) == 0 && r.Seal == nil }

// Reach returns what a verified reminder proves: the least of its milestones, and its seal.
func (r *Reminder) Reach() (least Reach) {
	for i, m := range r.Milestones {
		if i == 0 {
			least = m.Reach
		}
		least = Reach{min(least.Sealed, m.Sealed), min(least.Settled, m.Settled), min(least.Amendments, m.Amendments)}
	}
	if r.Seal != nil {
		least.Sealed = max(least.Sealed, r.Seal.Seal.Epoch)
	}
	if r.Permit != nil {
		least.Settled = r.Permit.Epoch
	}
	return least
}

// IsUnder reports whether a has every version of the accord that the reminder names.
func (r *Reminder) IsUnder(a *Accord) bool {
	strange := slices.ContainsFunc(r.Milestones, func(m Milestone) bool { return !a.Includes(m.Version) })
	return !strange && (r.Seal == nil || a.Includes(r.Seal.Seal.Version))
}

// IsForeignTo reports whether two verified reminders are of different foundings. That is so if two replicas have each
// named different origins in them, since one of two is honest. Majorities of three or five may share only one.
func (r *Reminder) IsForeignTo(other *Reminder) bool {
	shared, differing := 0, 0
	for _, m := range r.Milestones {
		if i := slices.IndexFunc(other.Milestones, func(o Milestone) bool { return o.Signer == m.Signer }); i >= 0 {
			shared++
			if m.Disowns(other.Milestones[i].Origins...) {
				differing++
			}
		}
	}
	return differing > 0 && differing >= min(2, shared)
}

// Disowns reports whether the milestone names another founding than some origins of its signer's do.
func (m *Milestone) Disowns(origins ...uint64) bool {
	same := func(origin uint64) bool { return slices.Contains(origins, origin) }
	return len(m.Origins) > 0 && len(origins) > 0 && !slices.ContainsFunc(m.Origins, same)
}

// Verify checks the signatures, and returns a with those of the reminder's amendments that they needed.
func (r *Reminder) Verify(a *Accord) (needed *Accord, _ error) {
	if n := len(r.Milestones); n > 0 && n < a.Majority() {
		return nil, errors.New("a reminder needs the milestones of a majority")
	}
	needed = a
	verify := func(s Statement, version Hash) error {
		terms, amending := r.termsOf(a, version)
		if terms.AmendmentCount() > needed.AmendmentCount() {
			needed = terms
		}
		if err := s.Verify(terms); err != nil {
			return errors.Join(err, amending)
		}
		return nil
	}
	for i, m := range r.Milestones {
		if i > 0 && r.Milestones[i-1].Signer >= m.Signer {
			return nil, errors.New("the milestones are repeated or out of order")
		}
		if err := verify(&m, m.Version); err != nil {
			return nil, err
		}
	}
	if r.Seal != nil {
		if err := verify(r.Seal, r.Seal.Seal.Version); err != nil {
			return nil, err
		}
	}
	if r.Permit != nil {
		return needed, r.Permit.Verify(needed)
	}
	return needed, nil
}

// termsOf returns a with the amendments that lead to a version, or a itself if they do not lead there. Later ones are
// ignored, since the ledger may never have taken them, and their keys must not count.
func (r *Reminder) termsOf(a *Accord, version Hash) (*Accord, error) {
	terms := a
	for _, m := range r.Amendments {
		if m.Number <= terms.AmendmentCount() || terms.Includes(version) {
			continue
		}
		var err error
		if terms, err = terms.Amend(&m); err != nil {
			return a, err
		}
	}
	if !terms.Includes(version) {
		return a, nil
	}
	return terms, nil
}
