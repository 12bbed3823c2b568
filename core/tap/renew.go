package tap

import (
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
)

// This file keeps long answers from holding up the vaults' pruning.
//
// Vaults keep whatever a lane retained from a certain exchange on, which the lane's counter Oldest names. If that were always the
// oldest open exchange, one long answer would keep all that came after it. So now and then the tap asks each gateway to renew
// the exchanges below a number: to retain them afresh, as if they had that number. Oldest may then move up to it.

// renewEvery returns the time between renewals. An exchange is first renewed when it is from one to two times as old.
func renewEvery(epoch time.Duration) time.Duration { return max(epoch/30, 10*time.Second) }

// renewal is a session's state for renewals. It is guarded by session.mu.
type renewal struct {
	at       time.Time // of the last round
	admitted uint64    // the latest exchange at that time
	oldest   uint64    // the lowest number under which an open exchange is retained, as of the last heartbeat

	drawn   uint64    // the last epoch that is drawn
	drawnAt time.Time // when that last rose, or the session began
}

// renew brings s.renewal up to date, and asks for the renewals that are due. The caller holds s.mu.
func (s *session) renew() {
	r := &s.renewal
	r.oldest = s.counters.Admitted + 1
	for e := s.open.Front(); e != nil && e.Value.(*exchange).number < r.oldest; e = e.Next() {
		x := e.Value.(*exchange)
		r.oldest = min(r.oldest, max(x.number, x.retainedAs))
	}
	epoch := s.self.Policy().Epoch.Duration
	status := s.relay.Status()
	drawn, waiting := status.Drawn, status.Published > status.Drawn
	if drawn > r.drawn || r.drawnAt.IsZero() {
		r.drawn, r.drawnAt = drawn, time.Now()
	}
	// While the draws stand still, nothing is pruned, and renewals would only fill the vaults sooner.
	if time.Since(r.at) < renewEvery(epoch) || waiting && time.Since(r.drawnAt) > epoch {
		return
	}
	for _, c := range s.conns {
		if min(r.oldest, s.oldestHeld()) < r.admitted && c.renewing == 0 && len(c.open)+len(c.padding.held) > 0 {
			c.renewing, c.renew, c.padding.renewing = r.admitted, r.admitted, slices.Clone(c.padding.held)
			for _, h := range c.padding.held {
				c.batch.Padded = append(c.batch.Padded, h.x.number)
			}
			c.wake()
		}
	}
	r.at, r.admitted = time.Now(), s.counters.Admitted
}

// noteRenewed takes the gateway's word that it has done the renewal that was asked for.
//
// An answer that has begun counts as renewed only from its next piece. If the connection ended before that, the answer's
// record would name its last frame so far, and the opening would need what that frame rests on. For an answer that has stalled,
// the gateway stores an empty piece in a frame of its own. That frame has no output, and so gets no record.
func (c *conn) noteRenewed(msg *linkpb.Message) {
	c.session.mu.Lock()
	defer c.session.mu.Unlock()
	below := msg.Renew
	if below != c.renewing {
		return
	}
	padded := c.padding.renewing
	c.renewing, c.renewed, c.padding.renewing = 0, below, nil
	for _, x := range c.open {
		if x.first == 0 {
			x.retainedAs = below
		}
	}
	if len(msg.Stalled) == 0 {
		return
	}
	c.frames++
	c.session.relay.NoteStored(link.ConnID{Lane: c.session.id, Conn: c.number}, c.session.counters.Admitted, msg.Stored, msg.Checkpoint)
	frame := new(repeatable)
	for _, number := range msg.Stalled[:min(len(msg.Stalled), maxOpen)] {
		if x := c.open[number]; x != nil && x.first > 0 {
			x.last, x.retainedAs = c.frames, below
			frame.add(x, 0)
		} else if i := slices.IndexFunc(padded, func(h *heldRecord) bool { return h.x.number == number }); i >= 0 {
			h := padded[i]
			h.frame, h.record.Frame, h.oldest = frame, c.frames, below
			frame.add(h.x, h.lastSize)
		}
	}
}

// oldestOpen returns the lowest number under which an open exchange may be retained. The caller holds s.mu.
func (s *session) oldestOpen() uint64 {
	if e := s.open.Front(); e != nil {
		return max(e.Value.(*exchange).number, s.renewal.oldest)
	}
	return s.counters.Admitted + 1
}
