package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/failpoint"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/operator/retention"
)

// A tap records a frame only once the gateway has said that the vaults have confirmed it. A small frame is sent then, and is
// that word itself. A large one is sent early, so that the tap can hash it while the vaults sync, and the word follows.
//
// The word is the operator's commit point. If the gateway dies before it, the tap never records the frame, so the frame
// can never be drawn and its shards are only wasted space. If the gateway dies after it, the vaults already hold the frame,
// all earlier frames and their requests.

// unusedAfter is how long a connection keeps its frequent heartbeats after a frame: see [link.UnusedPause].
const unusedAfter = 10 * time.Second

// A pendingFrame is a frame that waits for the vaults' confirmation.
type pendingFrame struct {
	number    uint64
	size      int           // about that of data
	data      []byte        // encoded for the tap
	prompts   []uint32      // see [link.Frame.PromptTokens]
	flushed   time.Time     // when its flush began
	mark      mark          // then
	queued    time.Time     // when its shards were
	due       time.Time     // as in conn
	gather    time.Duration // how seldom the tap should send requests, or 0
	confirmed *retention.Confirmation
	stored    bool     // it needed the vaults, as a frame of refusals does not
	early     bool     // it is worth sending before it is confirmed
	terms     uint64   // how many amendments the gateway had before it chose the vaults
	endsFlush bool     // it is the last frame of its flush
	renewed   uint64   // if it is not 0, there is no data, and confirmed is that of this renewal
	stalled   []uint64 // with renewed, the exchanges of the frame that ended the renewal
}

// An outbox has the frames whose confirmation the tap has yet to get. It is safe for concurrent use.
type outbox struct {
	changed chan struct{} // has a value when something may be ready to send
	begun   atomic.Uint64 // conn.begun, as the tap was last told it
	sent    atomic.Int64  // when, in nanoseconds since 1970

	mu      sync.Mutex
	frames  []pendingFrame // oldest first
	ahead   int            // how many of those have been sent early
	flushes int            // how many flushes they are from
}

// add takes the frames of one flush.
func (o *outbox) add(frames []pendingFrame) {
	if len(frames) == 0 {
		return
	}
	frames[len(frames)-1].endsFlush = true
	o.mu.Lock()
	o.frames, o.flushes = append(o.frames, frames...), o.flushes+1
	o.mu.Unlock()
	if frames[0].early {
		sleep.Wake(o.changed)
	}
	for i := range frames {
		frames[i].confirmed.OnDone(func(error) { sleep.Wake(o.changed) })
	}
}

func (o *outbox) full() bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.flushes >= maxRetaining
}

// waiting returns how many frames it has, and when the oldest was flushed.
func (o *outbox) waiting() (frames int, since time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.frames) > 0 {
		since = o.frames[0].flushed
	}
	return len(o.frames), since
}

// take returns the frame that the next message is about, if there is one, and what that message must have. Frames go in
// order, and so do their confirmations.
func (o *outbox) take() (f pendingFrame, data, word bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.frames) > 0 && !o.frames[0].confirmed.Pending() {
		f, data = o.frames[0], o.ahead == 0
		o.frames, o.ahead = slices.Delete(o.frames, 0, 1), max(o.ahead-1, 0)
		if f.endsFlush {
			o.flushes--
		}
		return f, data, true
	}
	if o.ahead < min(len(o.frames), link.MaxEarly) && o.frames[o.ahead].early {
		o.ahead++
		return o.frames[o.ahead-1], true, false
	}
	return f, false, false
}

// A sender is the state of a connection's loop that sends.
type sender struct {
	*conn
	used      time.Time // when a frame was last confirmed
	sent      time.Time // when any message was last sent
	skip      int       // how many more looks need send no heartbeat
	toldReady bool
	covered   mark // of the frame that was last confirmed
	late      bool // that frame waited for longer than vaultWait

	// These are as last sent.
	refusing, unused, stuck bool
	lacks                   []byte

	gather      time.Duration
	gatherUntil time.Time
}

// send passes frames and their confirmations to the tap, with heartbeats between them, until the connection ends.
func (c *conn) send(ctx context.Context) error {
	s, key := sender{conn: c}, retention.RecordKey(c.self.Secrets.Retention)
	err := s.post(&linkpb.Message{RecordKey: key[:]})
	for beat := sleep.NextBeat(link.HeartbeatInterval); err == nil; {
		select {
		case <-c.outbox.changed:
			err = s.sendFrames(ctx)
		case <-beat:
			err = s.look()
			beat = sleep.NextBeat(link.HeartbeatInterval)
		case <-c.writer.Lost():
			return errors.New("the vaults have lost some of what it stored, so nothing more of its answers could be revealed")
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return err
}

// sendFrames sends all that the outbox has ready.
func (s *sender) sendFrames(ctx context.Context) error {
	for {
		f, data, word := s.outbox.take()
		if !data && !word {
			return s.reportBegun()
		}
		m := new(linkpb.Message)
		if data {
			m.Data, m.PromptTokens, m.Amendments, m.Early = f.data, f.prompts, f.terms, !word
			m.Renew, m.Stalled = f.renewed, f.stalled
		} else {
			m.Retained = f.number
		}
		if word {
			if err := f.confirmed.Wait(ctx); err != nil {
				return err
			}
			s.addWord(m, &f)
		}
		if err := s.post(m); err != nil {
			return err
		} else if m.Early {
			failpoint.At("early")
		}
	}
}

// owesBegun reports whether the tap may soon take the gateway for slow, only because no message has said which requests it
// has begun. That happens if an engine takes long over its first tokens. While frames wait for the vaults, it is slow.
func (c *conn) owesBegun() bool {
	if c.begun.Load()-c.outbox.begun.Load() < 2 || time.Since(time.Unix(0, c.outbox.sent.Load())) < 2*longRound {
		return false
	}
	frames, _ := c.outbox.waiting()
	return frames == 0
}

func (s *sender) reportBegun() error {
	if !s.owesBegun() {
		return nil
	}
	return s.post(new(linkpb.Message))
}

// addWord adds what goes with the word that a frame, or a renewal, has been confirmed.
func (s *sender) addWord(m *linkpb.Message, f *pendingFrame) {
	s.used = time.Now()
	if f.renewed == 0 || len(f.stalled) > 0 {
		m.Stored, m.Checkpoint = s.writer.Stored()
	}
	if f.renewed > 0 {
		return
	}
	m.Behind, s.covered, s.late = s.tooLate(f.due), f.mark, s.used.Sub(f.flushed) > vaultWait
	s.observeRetained(f.flushed)
	s.trace.Retained(f.number)
	if f.stored {
		s.rounds.vaults.note(s.used.Sub(f.queued))
	}
	if f.gather > 0 {
		s.gather, s.gatherUntil = f.gather, s.used.Add(settling)
	}
}

// look sends a heartbeat, which is a message with no data, if one is due or the gateway's state is news.
//
// While a frame waits long for the vaults, it sends them just often enough that the tap keeps the connection, and so seldom
// that the tap finds it quiet, and prefers another gateway for new requests. If the vaults are too few it says so at once,
// and the tap then turns new requests away itself.
func (s *sender) look() error {
	if s.retention.OutOfSpace() {
		s.endAll()
	}
	if frames, since := s.outbox.waiting(); frames > 0 && min(time.Since(since), time.Since(s.used)) >= link.HeartbeatInterval {
		stuck := s.retention.Err() == retention.ErrTooFewVaults
		if stuck == s.stuck && time.Since(s.sent) < link.SilenceLimit/3 {
			return nil
		}
		return s.post(&linkpb.Message{Stuck: stuck})
	}
	unused, accepted := time.Since(s.used) > unusedAfter && s.isIdleFallback(), s.takeAccepted()
	s.skip--
	if len(accepted) == 0 && s.skip >= 0 && !s.owesBegun() &&
		s.unused == unused && s.refusing == (s.ready() != nil) && bytes.Equal(s.lacks, s.engines.lacks()) {
		return nil
	}
	return s.post(&linkpb.Message{Unused: unused, Accepted: accepted})
}

// post sends a message. Every one says whether the gateway is refusing new exchanges.
func (s *sender) post(m *linkpb.Message) error {
	s.refusing, s.lacks, s.unused, s.stuck = s.ready() != nil, s.engines.lacks(), m.Unused, m.Stuck
	s.sent, s.skip = time.Now(), 1
	if s.unused {
		s.skip += int(link.UnusedPause / link.HeartbeatInterval)
	}
	m.Refusing, m.Capacity, m.Lacks, m.Begun, m.TakesSeeds = s.refusing, s.capacity, s.lacks, s.begunToTell(), s.takesSeeds()
	s.outbox.begun.Store(m.Begun)
	s.outbox.sent.Store(s.sent.UnixNano())
	if s.sent.Before(s.gatherUntil) { // Requests cost much less in a bunch than one by one.
		m.GatherMs = uint32(s.gather.Milliseconds())
	}
	if err := s.stream.Send(m); err != nil {
		return err
	}
	if !s.refusing && !s.toldReady {
		s.told.Store(rpc.Caller(s.stream.Context()).Name, nil)
		s.toldReady = true
	}
	return nil
}

// isIdleFallback reports whether the connection has no exchange, and its tap prefers another gateway.
func (c *conn) isIdleFallback() bool {
	tap, _ := c.self.Accord().Directory().StayingNode(rpc.Caller(c.stream.Context()).Name)
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.open) == 0 && slices.Index(tap.Gateways, c.self.Name) > 0
}

// tooLate reports whether a tap could count a stall against the operator for a piece that was due at the given time. Links
// share engines and vaults, so any client may be the cause, and the tap must be told. It allows a whole tick, of which half
// is left for the way there.
func (c *conn) tooLate(due time.Time) bool {
	return !due.IsZero() && time.Since(due) > c.self.Accord().Limits().Schedule.Tick.Duration/2
}
