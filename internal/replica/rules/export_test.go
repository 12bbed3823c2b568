package rules

import (
	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

const (
	MaxDarkProbes   = maxDarkProbes
	MaxProbeReports = maxProbeReports
)

var (
	Successor = successor
	FactEntry = factEntry
	Create    = create
)

// Remembers reports whether the cache holds a count for an epoch.
func (c *VoteCountCache) Remembers(epoch uint64) bool { return c.byEpoch[epoch] != nil }

// ForceSeal returns a transaction that writes a seal without checking it, as a faulty replica might.
func (s State) ForceSeal(seal *audit.Seal) kv.Txn {
	return create(s.signed(seal), sealTimes.at(seal.Epoch).entry(s.Now()))
}

// DeadlinePassed reports whether an epoch is drawn, and takes no more openings.
func (s State) DeadlinePassed(epoch uint64) bool {
	return s.Draw(epoch) != nil && s.progress(epoch).closed()
}
