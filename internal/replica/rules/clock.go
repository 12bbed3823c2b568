package rules

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/internal/replica/kv"
)

// Ledger time is the clock that deadlines use. It is one number in the ledger, which replicas advance in small steps
// called ticks. Any replica may write a tick, on three conditions:
//
//   - The replica has caught up with the others.
//   - A majority has just synced a write, and has room to store an epoch's evidence bundle.
//   - No other tick has been written since the one from which the replica measured the step.
//
// The transaction itself checks only the last of these. The caller, keepTime in package replica, sees to the others.
//
// So ledger time never runs faster than real time, and it stands still while the replicas are down.
// It also slows down when the replicas do, because replicas that can barely write a tick cannot take
// a vault's openings either.
//
// The replica that wrote the last tick is the coordinator. It does the work that only one replica need
// do, such as sealing. This is not a lease: every write is conditional, so two replicas that both
// believe that they coordinate only waste work.
const (
	// TickEvery is how often the coordinator writes a tick.
	TickEvery = 200 * time.Millisecond
	// LongestTick is the most that one tick adds, even after an outage of a day.
	LongestTick = 2 * TickEvery
	// takeOverAfter is how long the coordinator must fail to tick before the first other replica does.
	takeOverAfter = 3 * TickEvery
)

// A tick is the present value of ledger time, and the replica that wrote it.
type tick struct {
	at          time.Duration
	coordinator string
}

func (t *tick) code(c *canon.Coder) {
	canon.I64(c, &t.at)
	c.Name(&t.coordinator)
}

// Now returns ledger time.
func (s State) Now() time.Duration { return clockKey.get(s).at }

// Coordinator returns the name of the replica that wrote the last tick.
func (s State) Coordinator() string { return clockKey.get(s).coordinator }

// TickWait returns how long the named replica waits, after it sees a tick, before it writes the next.
// Replicas other than the coordinator wait for different times, so that they rarely race to take over.
func (s State) TickWait(name string) time.Duration {
	if s.Coordinator() == name {
		return TickEvery
	}
	return takeOverAfter + TickEvery*time.Duration(slices.Index(s.Accord.Names(audit.Replica), name))
}

// NextTick returns the transaction of the named replica's next tick, which adds elapsed, but at most [LongestTick].
// elapsed is the time since the replica saw the state's tick, as reduced by [TickLength].
func (s State) NextTick(name string, elapsed time.Duration) kv.Txn {
	return s.TickTo(name, s.Now()+min(elapsed, LongestTick))
}

// TickTo returns a tick that sets ledger time. Replicas use [State.NextTick], which limits the step.
func (s State) TickTo(name string, at time.Duration) kv.Txn {
	return s.duringThisTick(put(clockKey.entry(tick{at, name})))
}

// duringThisTick makes t fail once another tick has been written.
func (s State) duringThisTick(t kv.Txn) kv.Txn {
	t.Unchanged = append(t.Unchanged, clockKey.unchanged(s))
	return t
}

// TickLength returns how much of the real time since the last tick counts as ledger time. latency is how long
// the replicas take to sync on a majority and to commit. Once that exceeds [LongestTick], the step shrinks in
// proportion: with a latency of 4 s, a tick counts for 40 ms. The step is never zero, so every tick is visible.
func TickLength(elapsed, latency time.Duration) time.Duration {
	return max(1, min(elapsed, LongestTick)*LongestTick/max(latency, LongestTick))
}
