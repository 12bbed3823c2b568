package tap

import (
	"cmp"
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file measures the time that a link loses: for clients, and for idle work. It goes by the state of the gateways,
// whether or not any request comes. Time in which the tap itself was behind is never held against the operator.

// A stopwatch is a session's state for this file.
type stopwatch struct {
	beat     time.Time     // when countTime last ran
	ran      time.Duration // for how long the session had run by then: see running
	looked   time.Duration // and for how long, when countUnserved last ran
	unserved bool          // what countUnserved then found
	wasted   time.Duration // all the time for which that was true
	behind   time.Time     // when the tap last stood still, or kept a frame waiting for the quota
}

// lateBeat is the time between two heartbeats from which the tap is taken to have stood still.
const lateBeat = 2 * heartbeatInterval

// running returns for how long the session has run, without the time for which the tap stood still.
func (w *stopwatch) running(now time.Time) time.Duration {
	return w.ran + min(now.Sub(w.beat), lateBeat)
}

// fallBehind notes that the tap may have left the gateways' messages unread. The caller holds s.mu.
func (s *session) fallBehind() {
	s.behind = time.Now()
	if s.ticker != nil {
		s.ticker.Crowded = s.ticker.Now + 1
	}
}

// dialling reports whether the session is too young to blame the operator for having no gateway. The vaults may have
// started with the tap, and be waiting to hear from it. The caller holds s.mu.
func (s *session) dialling() bool { return !s.offered.Load() && s.running(time.Now()) < deadAfter }

// countTime brings the counters of time up to date, at a heartbeat. The caller holds s.mu.
func (s *session) countTime() {
	terms, now := s.compute(""), time.Now()
	passed := now.Sub(s.beat)
	s.ran, s.beat = s.running(now), now
	if passed > lateBeat {
		s.fallBehind()
	}
	s.countUnserved(now)
	if !terms.Declared() {
		return
	}
	s.countOpenTime(terms, now)
	lacksSeeds := func(gateway string) bool {
		return !slices.ContainsFunc(s.conns, func(c *conn) bool {
			return c.route == route{gateway, true} && !c.seedless.Load() && s.silence(c, now) < quietAfter
		})
	}
	// Any one gateway may have all the workers. Its time counts like open requests, which the operator could have anyway.
	switch lost := slices.ContainsFunc(s.self.Node().Gateways, lacksSeeds); {
	case lost && s.unpruned.Load():
		s.counters.Extra.Undrawn += uint64(passed.Microseconds())
	case lost || passed > lateBeat:
		s.counters.Unearned += uint64(passed.Microseconds()) * uint64(terms.Accelerators)
	}
}

// countUnserved keeps [wire.Counters.Unserved]. It is called at each message from a gateway as well as at each
// heartbeat, so a gateway gains nothing by timing what it says. The caller holds s.mu.
func (s *session) countUnserved(now time.Time) {
	running := max(s.running(now), s.looked)
	if s.unserved {
		s.wasted += running - s.looked
		s.counters.Unserved = s.wasted.Truncate(heartbeatInterval) // The operator could signal with more digits.
	}
	s.looked, s.unserved = running, !s.anyModel(s.servedOrExcused) && !s.dialling() &&
		cmp.Or(s.writer.Err(), s.seals.err(), s.relay.Err()) == nil // Otherwise the tap would refuse requests anyway.
}

// servedOrExcused reports whether some gateway would take a request for a model, or else refuse it for a reason that
// clients or the inspection can cause. The caller holds s.mu.
func (s *session) servedOrExcused(profiles []wire.Hash) bool {
	return slices.ContainsFunc(s.conns, func(c *conn) bool {
		return !c.forSeeds && !c.dead() && c.capacity > 0 && (!c.seedless.Load() || s.unpruned.Load()) &&
			(!c.lacksAll(profiles) || slices.ContainsFunc(profiles, c.restarts))
	})
}

// followDraws keeps t.unpruned, which says that the vaults may be full because a late inspection has kept them from
// pruning. That lasts for an epoch and a deadline after the draws have caught up. Its end is saved, in the ledger's time,
// so that it outlasts a restart.
func (t *tap) followDraws(ctx context.Context) {
	const file = "unpruned"
	saved, _ := t.self.Load(file)
	if t.self.IsDamaged(file) { // Without it the tap only excuses less.
		_ = t.self.Delete(file)
	}
	end, _ := binary.Varint(saved)
	for until := time.Duration(end); sleep.Beat(ctx, sleep.Tick); {
		status, p := t.relay.Status(), t.self.Policy()
		// Slow vaults can hold up draws too, so a wait is the inspection's only if it begins with nothing left to reveal.
		late := status.Published >= status.Drawn+2 && (status.Settled >= status.Drawn || status.Time < until)
		least := status.Time + p.Epoch.Duration + p.Deadline.Duration
		moved := late && least > until
		if moved {
			until = least + p.Epoch.Duration/8 // so that it is saved only so often
		}
		t.unpruned.Store(status.Time < until)
		if moved {
			_ = t.self.Save(file, binary.AppendVarint(nil, int64(until)))
		}
	}
}
