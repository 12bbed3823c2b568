package tap

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/tap/schedule"
	"github.com/tapseal/tapseal/core/wire"
)

// This file releases answers on the tap's own clock, if the accord sets a release schedule. Package [schedule] has the
// rules for one answer. Frames are committed as always, but their text then waits here, and not in conn.release.
//
// Shortly before each tick, the tap takes what is due from every answer, and appends a tick record to the lane. That
// record follows the records of all the frames whose text it releases, and a lane commits in order. So once it is
// committed, so is the text, and so are the counts of the waits, stalls and errors that the clients are about to see.
//
// Receipts are for the tick record. One for a frame would show how many pieces the frame had, and who shared it.

const (
	// Reading prompts takes an engine's time too. So when the tap compares a link's load with [wire.Schedule.Streams], it
	// counts every promptPerStream bytes of the prompts that came in the last tick as one more stream.
	promptPerStream = 1024
	// maxCatchUp is the most ticks that a tap which has fallen behind releases at once.
	maxCatchUp = 8
)

// A ticker is a session's state under a schedule. It is guarded by session.mu.
type ticker struct {
	schedule.Clock
	mask          wire.Hash   // of the lane's receipts; never changes
	stop          func()      // ends runTicks, and waits for that; never changes, and is called without session.mu
	answers       []*exchange // whose clients have more to get, oldest first
	lingering     int         // how many of those have ended, and are only being padded
	admittedBytes uint64      // of the prompts since the latest tick
	stopped       bool

	unread atomic.Bool // a frame has waited long for the tap, since the latest tick
	waited bool        // owned by runTicks; see waitsForFrames
}

// scheduled is an exchange's state under a schedule.
type scheduled struct {
	// Guarded by session.mu.
	answer  *schedule.Answer
	gone    bool // its client needs nothing more
	lingers bool // see [schedule.Answer.Linger]

	refusal error // why the tap turned the request away, if it did; set before the exchange is shared
}

// enqueue puts an exchange on the schedule. profile is nil for a request that is turned away.
// The caller holds s.mu.
func (s *session) enqueue(x *exchange, r *link.Request, profile *wire.Profile) {
	x.scheduled.answer = s.ticker.NewAnswer(r, profile)
	x.scheduled.answer.Echoed = int(x.call.Shape.Echoed)
	s.ticker.answers = append(s.ticker.answers, x)
}

// buffer keeps a piece until it is due. If there is no room for it, the answer ends with an error. The caller holds session.mu.
func (x *exchange) buffer(p *link.Piece) {
	if len(p.Text) > 0 && !x.response.Hold(len(p.Text)) {
		x.scheduled.answer.Cut()
		x.cancelLocked(wire.Uncommitted)
	}
	if p.Profile != (wire.Hash{}) { // All is counted at the first piece, so as not to show when a padded answer ends.
		x.session.counters.Choices.SteeringBits += x.freeBits()
	}
	x.scheduled.answer.Add(p)
	if x.length.padded {
		x.scheduled.answer.Pad(x.paddedTokens())
	} else if x.beganQuiet && p.Finish == wire.Open {
		x.scheduled.answer.PadSteering(x.paddedTokens())
	}
}

// bufferNew is like buffer, but leaves out what a resumed exchange has buffered before.
func (x *exchange) bufferNew(p link.Piece, had repeated) {
	if had.broken {
		x.scheduled.answer.Add(&link.Piece{Finish: wire.Disconnected})
		x.cancelLocked(wire.Uncommitted)
	} else if !had.withheld {
		p.Text = p.Text[had.bytes:]
		x.buffer(&p)
	}
}

// refuseOnSchedule turns a request away at a tick, and counts that. The operator can make the tap refuse requests from any
// moment on, for example by saying that it is full. So a refusal that came at once would be a way to signal.
func (s *session) refuseOnSchedule(call *api.Call, refusal error) (cancel func(wire.FinishReason), err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticker.stopped {
		return nil, refusal
	}
	x := &exchange{session: s, scheduled: &scheduled{refusal: refusal}}
	x.bind(call)
	call.Request.Prompt = nil
	s.enqueue(x, &call.Request, nil)
	x.scheduled.answer.Add(&link.Piece{Finish: wire.Unavailable})
	return x.cancel, nil
}

// excuseStreams frees the open streams from the pace, because a gateway says that load has slowed it. A tap cannot check
// that, since it sees neither the other links nor what a request costs.
func (s *session) excuseStreams() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticker != nil {
		s.ticker.Crowded = s.ticker.Now + 1
	}
}

// noteLate frees the open streams from the pace if the tap has kept a frame or a tick waiting for long, and reports
// whether it has. A gateway allows half a tick for a piece's way to the tap. One that keeps the tap busy gains nothing,
// since it can say that it is slowed.
func (s *session) noteLate(by time.Duration) bool {
	late := s.ticker != nil && by > s.ticker.Tick.Duration/4
	if late {
		s.excuseStreams()
	}
	return late
}

// waitsForFrames reports whether to leave out a tick, because the tap has been late in reading frames. Many streams would
// stall for text that has already come, and the link stalls once instead. No two ticks in a row are left out.
func (s *session) waitsForFrames() bool {
	t := s.ticker
	t.waited = t.unread.Swap(false) && !t.waited
	if t.waited {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.counters.Choices.Stalls++
	}
	return t.waited
}

// tickAfter returns the first tick after a moment. Ticks are counted from the tap's start, so they go on between lanes.
func (t *tap) tickAfter(moment time.Time) time.Time {
	period := t.self.Accord().Limits().Schedule.Tick.Duration
	return moment.Add(period - moment.Sub(t.firstTick)%period)
}

func (t *tap) untilTick() time.Duration { return time.Until(t.tickAfter(time.Now())) }

// runTicks releases answers on the schedule until ctx ends, and at the next tick fails those that are left.
func (s *session) runTicks(ctx context.Context) {
	period, lead := s.ticker.Tick.Duration, s.ticker.Lead.Duration
	var committing []*commit
	var open []*exchange
	previous := s.tickAfter(s.started)
	for at := previous.Add(period); sleep.For(ctx, time.Until(at)-lead); at = s.nextTick(at.Add(period), lead) {
		s.noteLate(time.Since(at) + lead)
		// Make up for ticks that were skipped, or every stream would stay behind by that much.
		ticks := min(int(at.Sub(previous)/period), maxCatchUp)
		if s.waitsForFrames() {
			ticks = 0
		}
		for range ticks {
			if len(committing) > 0 && s.writer.Err() != nil { // The schedule stands still until there is a majority.
				s.excuseStreams()
				break
			}
			if m := s.tick(); m != nil {
				committing = append(committing, m)
			}
		}
		previous = at
		if len(committing) > 0 {
			at = s.nextTick(at, 0)
			sleep.Precisely(time.Until(at))
			committing = s.releaseCommitted(committing)
			s.mu.Lock()
			open = append(open[:0], s.ticker.answers...)
			s.mu.Unlock()
			if s.writer.Err() != nil {
				for _, m := range committing { // These have the answers whose last tick is waiting.
					open = append(open, m.exchanges...)
				}
				s.refuseLatecomers(open)
			}
			attendToStalled(open)
			clear(open)
		}
	}
	time.Sleep(s.untilTick())
	for _, m := range committing {
		s.handOver(m, ctx.Err())
	}
	s.mu.Lock()
	left := s.ticker.answers
	s.ticker.answers, s.ticker.stopped = nil, true
	s.mu.Unlock()
	for _, x := range left {
		x.fail()
	}
}

// releaseCommitted hands over the ticks whose records are committed, and returns the others, which must wait for the next
// tick. The operator might have made them late, by keeping the replicas busy, so each counts as a stall,
// unless it waits only for the tap's own disk.
func (s *session) releaseCommitted(committing []*commit) []*commit {
	for err := s.writer.Err(); len(committing) > 0; committing = committing[1:] {
		if m := committing[0]; s.writer.IsSafe(m.end) {
			s.handOver(m, nil)
		} else if err != nil && !s.writer.WorthWaiting() {
			s.handOver(m, err)
		} else {
			break
		}
		committing[0].recycle()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	_, committed := s.writer.Sizes()
	late := len(slices.DeleteFunc(slices.Clone(committing), func(m *commit) bool { return m.end <= committed }))
	if s.writer.Err() != nil { // All that anybody can still choose is whether the wait ends at this tick.
		late = min(late, 1)
	}
	s.counters.Choices.Stalls += uint64(late)
	return committing
}

// nextTick returns at, which is a tick, if that is still more than lead away. Otherwise it returns the first later tick
// that is. The operator might have kept the tap busy, so each tick that is skipped counts as a stall.
func (s *session) nextTick(at time.Time, lead time.Duration) time.Time {
	late, period := lead-time.Until(at), s.ticker.Tick.Duration
	if late <= 0 {
		return at
	}
	skipped := late/period + 1
	s.noteLate(late)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.counters.Choices.Stalls += uint64(skipped)
	return at.Add(skipped * period)
}

// tick takes what is due from each answer, and appends the tick's record. It returns nil if no answer is open.
func (s *session) tick() *commit {
	m := s.takeDue()
	if m == nil {
		return nil
	}
	record := wire.Record{Kind: wire.TickRecord, Nonce: s.encode(m, nil)}
	record.Number = uint64(len(m.order))

	defer s.writer.Flush()
	s.mu.Lock()
	defer s.mu.Unlock()
	m.place(s.append([]wire.Record{record}))
	return m
}

// takeDue advances the clock, and returns a commit with the pieces that are due. It returns nil if no answer is open.
func (s *session) takeDue() *commit {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.ticker
	t.Now++
	load := uint64(len(t.answers)-t.lingering) + t.admittedBytes/promptPerStream
	t.admittedBytes = 0
	if load > uint64(t.Streams) || s.writer.Err() != nil {
		t.Crowded = t.Now
	}
	if len(t.answers) == 0 {
		return nil
	}
	t.Choices.OnTime++ // for the tick as a whole; see releaseCommitted
	m := commits.Get().(*commit)
	t.answers = slices.DeleteFunc(t.answers, func(x *exchange) bool {
		if x.scheduled.lingers {
			if x.scheduled.answer.Linger() {
				return false
			}
			t.lingering--
			x.scheduled.lingers = false
			s.settle(x)
			return true
		}
		if x.scheduled.gone {
			x.scheduled.answer.Cut() // Its gateway may keep the exchange open for much longer.
			return true
		}
		// An HTTP/2 connection carries one window a tick, which may be too little for all its streams. They go slower then.
		if x.call.Backlogged() && time.Since(x.admitted) < s.self.Accord().Limits().MaxAge.Duration {
			return false
		}
		p, due := x.scheduled.answer.Tick()
		if due {
			m.frame.Pieces, m.exchanges = append(m.frame.Pieces, p), append(m.exchanges, x)
			m.pieces = append(m.pieces, hashedPiece{})
		}
		if p.Finish != wire.Open && x.scheduled.answer.Padded() {
			x.scheduled.lingers = true
			t.lingering++
			return false
		}
		return p.Finish != wire.Open
	})
	return m
}
