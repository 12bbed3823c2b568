package tap

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file looks after answers that wait: for an engine, for the vaults, or for a majority of the replicas.
//
// Without a majority nothing is released. A connection then takes frames until it has maxCommitting, or maxWaiting
// bytes. After that its gateway joins each answer's further text into one piece, so no engine has to wait.

const (
	// keepAliveEvery is well within the timeouts of proxies, and long enough for most refusals to keep their status.
	keepAliveEvery = 15 * time.Second
	stalledEvery   = 500 * time.Millisecond // how often a connection looks for streams that are due a keep-alive
)

// attend looks after the connection's answers while they wait, until its end has been released.
func (c *conn) attend(ctx context.Context) {
	look := sleep.NextBeat(stalledEvery)
	if c.session.ticker != nil { // Clients must then get nothing between ticks.
		look = nil
	}
	for {
		select {
		case <-c.released:
			return
		case <-c.troubled:
			c.awaitMajority(ctx)
		case <-look:
			look = sleep.NextBeat(stalledEvery)
			c.releasing.Lock()
			attendToStalled(c.unreleased())
			c.releasing.Unlock()
		case <-c.stranded:
			c.releasing.Lock()
			for _, x := range c.cancelLatecomers() {
				x.abandon()
			}
			c.releasing.Unlock()
		}
	}
}

// awaitMajority returns once the lane can commit again, or it has failed the frames that should wait no longer.
func (c *conn) awaitMajority(ctx context.Context) {
	const steps = 25 // for each look
	s := c.session
	for i := 0; s.writer.Err() != nil && c.oldestRecorded() != nil; i++ {
		if err := s.writer.Err(); ctx.Err() != nil || !s.writer.WorthWaiting() {
			c.releaseFrames(cmp.Or(ctx.Err(), err))
			return
		}
		if i%steps == 0 && s.ticker == nil {
			c.releasing.Lock()
			waiting := c.unreleased()
			s.refuseLatecomers(waiting)
			attendToStalled(waiting)
			c.releasing.Unlock()
		}
		sleep.Beat(ctx, stalledEvery/steps)
	}
}

// refuseLatecomers fails those exchanges that were admitted before the tap had noticed that its majority was gone, and
// those that it had turned away. Their clients have got nothing, so they get a prompt refusal, and can try elsewhere.
func (s *session) refuseLatecomers(exchanges []*exchange) {
	last := s.writer.LastCommit()
	for _, x := range exchanges {
		if x.releases == 0 && !x.admitted.Before(last) || x.scheduled != nil && x.scheduled.refusal != nil {
			x.fail()
		}
	}
}

// wakeStranded has the connections whose vaults are too few look at their latest calls. It is called whenever a gateway
// says that, or begins to refuse, since those calls may have been waiting to move to it.
func (s *session) wakeStranded() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.conns {
		if c.saysStuck.Load() {
			sleep.Wake(c.stranded)
		}
	}
}

// cancelLatecomers returns the exchanges that crossed the news of the vaults' failure, unless another gateway will take them.
// They end as the operator's refusals, since only its word shows that failure. Older ones wait for the vaults.
func (c *conn) cancelLatecomers() (late []*exchange) {
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	if c.canMoveCalls() {
		return nil
	}
	for _, x := range c.open {
		if x.size == 0 && !x.isSeed() && time.Since(x.admitted) < 2*link.HeartbeatInterval {
			x.cancelLocked(wire.Unavailable)
			late = append(late, x)
		}
	}
	return late
}

// unreleased returns the exchanges that are open, and those whose last piece waits for the replicas.
func (c *conn) unreleased() []*exchange {
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	return c.unreleasedLocked()
}

func (c *conn) unreleasedLocked() []*exchange {
	all := slices.Collect(maps.Values(c.open))
	for _, m := range c.recorded {
		for _, x := range m.exchanges {
			if x.inOpen == nil {
				all = append(all, x)
			}
		}
	}
	return all
}

// attendToStalled sends keep-alives, at times that follow from a stream's admission alone, unless it has had text since
// the last call. Only whoever may hand over these exchanges' text may call it, and without session.mu.
func attendToStalled(exchanges []*exchange) {
	now := time.Now()
	for _, x := range exchanges {
		due := uint16(now.Sub(x.admitted) / keepAliveEvery)
		if due != x.keptAlive && x.releases == x.attended && x.hasReceipts() {
			x.response.KeepAlive()
		}
		if x.owed && x.releases == x.attended && !x.call.Behind() { // No release may come to bring its receipt.
			x.owed = false
			x.response.SendInterim()
		}
		if x.streamed && x.releases == x.attended {
			x.response.Locked(x.soFar.unshare)
		}
		x.keptAlive, x.attended = due, x.releases
	}
}
