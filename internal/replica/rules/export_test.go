package rules

import (
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

const (
	MaxDarkProbes   = maxDarkProbes
	MaxProbeReports = maxProbeReports
)

func Successor(id wire.LaneID) wire.LaneID { return wire.LaneID{Tap: id.Tap, Number: id.Number + 1} }

// Remembers reports whether the cache holds a count for an epoch.
func (c *VoteCountCache) Remembers(epoch uint64) bool { return c.byEpoch[epoch] != nil }

func (s State) IsFound(topic evidence.Topic) bool { return s.isFound(topic) }

// GapCount returns how many gaps are not finished with.
func (s State) GapCount() int { return gaps.count(s) }
