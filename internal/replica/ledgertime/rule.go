// Package ledgertime keeps ledger time, the clock by which replicas measure waits and line up their watches. It never runs
// faster than real time, and it stands still unless a majority of the replicas can sync a write and reach each other. So an
// outage of the replicas makes nobody late.
//
// Each replica counts ticks, syncs its count, and tells the others. Nobody coordinates, and nothing is signed: a
// replica believes each peer about that peer's own count only. It follows two rules, which are those of Srikanth and
// Toueg's clock synchronisation:
//
//  1. It counts one more tick once a majority has reached its count, and a tick has passed since it did so itself.
//  2. It catches up with any count that two others have reached.
//
// The first honest replica to reach a count must have used rule 1, so one liar cannot hurry time. Nor can it stop time or
// leave one replica behind, since the others are a majority without it.
//
// If disks are lost, only one replica may still have the highest count. So a replica also catches up with what its copy of
// the ledger proves to have been reached, and counts towards no majority until it has.
//
// rule.go has the rules, with no I/O. clock.go runs them.
package ledgertime

import (
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/internal/replica/rules"
)

const (
	// Stall is the longest wait for a tick that does not count as an outage.
	Stall = 10 * rules.TickEvery
)

// A counter is one replica's state. Its times are real ones, since the process started.
type counter struct {
	replicas int
	told     map[string]uint64 // the highest count that each replica has told of, this one included

	proved  uint64        // by the ledger, to have been reached by an honest replica
	count   uint64        // synced, or about to be
	reached time.Duration // when count last rose
	level   bool          // since the start or the last stall, it has been level with a majority's
	steady  bool          // and has risen after that
}

func (c *counter) hear(replica string, count uint64) { c.told[replica] = max(c.told[replica], count) }

// advance applies the two rules. The caller must sync the count before it uses it, or tells of it.
func (c *counter) advance(now time.Duration) {
	told, majority := slices.Sorted(maps.Values(c.told)), c.replicas/2+1
	if len(told) < majority {
		if c.proved > c.count {
			c.count, c.reached, c.level, c.steady = c.proved, now, false, false
		}
		return
	}
	reachedBy := func(replicas int) uint64 { return told[len(told)-replicas] }
	// Two majorities share two replicas of four or six. So an old or empty disk catches up with whatever a majority had reached.
	next := max(c.count, c.proved, reachedBy(2*majority-c.replicas))
	if next == c.count && reachedBy(majority) >= c.count {
		c.level = true
		if now >= c.due() {
			next++
		}
	}
	if next == c.count {
		return
	}
	c.level = c.level && now-c.reached <= Stall && next-c.count <= uint64(Stall/rules.TickEvery)
	c.count, c.reached, c.steady = next, now, c.level
}

// due returns the earliest time at which rule 1 applies.
func (c *counter) due() time.Duration { return c.reached + rules.TickEvery }

// running reports whether the count is of the present. To be level with a majority is not enough after a stall, since
// some other replica may have stood one tick further on.
func (c *counter) running(now time.Duration) bool { return c.steady && now-c.reached <= Stall }
