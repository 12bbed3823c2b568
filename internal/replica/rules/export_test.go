package rules

import (
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/replica/kv"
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

func (s State) MayDate(e *evidence.Exhibit) bool { return s.mayDate(e) }

// NoteOldWait returns what data format 6 noted of a wait that kept an epoch in service up to some age, and opened some lanes.
func NoteOldWait(epoch uint64, age time.Duration, lanes ...wire.LaneID) kv.Txn {
	notes := []kv.Entry{extendedTo.at(epoch).entry(age)}
	for _, id := range lanes {
		notes = append(notes, reopened.at(id).entry(""))
	}
	return kv.Txn{Put: notes}
}
