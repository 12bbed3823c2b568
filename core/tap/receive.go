package tap

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/api"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file is the loop that reads what a gateway sends.
//
// A frame is hashed as soon as it comes, and recorded once the gateway says that the vaults have retained it. The
// gateway may send it before it knows that, so that the hashing and the vaults' syncs overlap. Only the oldest such frame is
// hashed, and later ones wait. So there is never more than one frame to take back, if the connection ends (undo.go).

// errGone replaces every error from a gateway's stream. The operator chooses the text of
// such an error, and could use it to get plaintext into the tap's log.
var errGone = errors.New("the gateway is gone")

var errDisplaced = errors.New("a frame was stored in vaults that amendments have since displaced")

// A message is the latest from a gateway. Its Data lasts only until the next.
type message struct {
	linkpb.Message
	splitter rpc.Splitter
}

// decode is an [rpc.Borrower], which does not copy the frame.
func (m *message) decode(encoded []byte) (err error) {
	m.Data, err = m.splitter.Split(encoded, dataField, &m.Message)
	return err
}

// receive handles the gateway's messages, until the connection fails or a frame breaks the protocol. The connection gets
// no exchanges until its first message has told the tap the gateway's capacity.
func (c *conn) receive(ctx context.Context) error {
	var in message
	var woke time.Time // when it last had to wait for a message
	for first, decode := true, rpc.Borrower(in.decode); ; first = false {
		c.awaited.Store(0)
		asked := time.Now()
		if c.stream.RecvMsg(decode) != nil {
			return errGone
		}
		c.awaited.Store(notListening)
		now := time.Now()
		if first || now.Sub(asked) > batchInterval/4 {
			woke = now
		}
		c.frameWait.add(now.Sub(woke))
		c.late.Store(!c.forSeeds && now.Sub(woke) > api.LateAnswer)
		if !c.forSeeds && c.session.noteLate(now.Sub(woke)) {
			c.session.ticker.unread.Store(true)
		}
		c.noteState(&in.Message, now, first)
		if err := c.take(ctx, &in.Message); err != nil {
			return err
		}
	}
}

// framesAreLate is [api.Options.Behind]. It is true while a gateway's frames have long been coming faster than the tap takes them.
func (t *tap) framesAreLate() bool {
	s := t.session.Load()
	return s != nil && slices.ContainsFunc(s.liveConns(), func(c *conn) bool { return c.late.Load() && s.silence(c, time.Now()) < api.LateAnswer })
}

// noteState takes in what every message says of the gateway. One that has nothing else is a heartbeat.
func (c *conn) noteState(msg *linkpb.Message, now time.Time, first bool) {
	s := c.session
	heard := now.Sub(s.started)
	if msg.Unused {
		heard += link.UnusedPause
	}
	c.heard.Store(int64(heard))
	began := !c.refusing.Swap(msg.Refusing) && msg.Refusing
	c.saysStuck.Store(msg.Stuck)
	if msg.Stuck || began {
		s.wakeStranded()
	}
	c.seedless.Store(msg.Refusing && !msg.TakesSeeds)
	c.gather.Store(int64(msg.GatherMs) * int64(time.Millisecond))
	c.setLacks(s.self.Accord(), msg.Lacks)
	if first {
		c.capacity = int(min(msg.Capacity, maxOpen))
		c.padding.setKey(msg.RecordKey)
		s.add(c)
	}
	if !msg.Refusing {
		s.offered.Store(true)
		c.serving = now
	}
	if msg.Behind {
		s.excuseStreams()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.countUnserved(now)
	for _, number := range msg.Accepted {
		if x := c.open[number]; x != nil {
			x.accepted = true
		}
	}
	c.backlog.Gather = min(time.Duration(c.gather.Load()), maxGather)
	c.backlog.Advance(now, msg.Begun)
}

// take handles a message's frame, its renewal, and its word of what is retained.
func (c *conn) take(ctx context.Context, msg *linkpb.Message) error {
	hasFrame, retained := len(msg.Data) > 0, msg.Retained
	if hasFrame && !msg.Early || !hasFrame && msg.Renew > 0 {
		retained = math.MaxUint64
	}
	if hasFrame {
		m := commits.Get().(*commit)
		m.data, m.amendments = append(m.data, msg.Data...), msg.Amendments
		if err := canon.Decode(m.data, m.frame.Code); err != nil {
			return err
		}
		m.frame.SetPromptTokens(msg.PromptTokens)
		c.early = append(c.early, m)
	}
	for len(c.early) > 0 {
		m := c.early[0]
		if !m.hashed {
			if err := c.prepare(m); err != nil {
				return err
			}
			c.noteTaken(len(m.frame.Pieces))
		}
		if m.frame.Number > retained {
			break
		}
		if err := c.awaitRoom(ctx, m); err != nil {
			return err
		}
		c.early = slices.Delete(c.early, 0, 1)
		c.commit(m)
		if len(c.early) == 0 || c.early[0].frame.Number > retained {
			c.session.relay.NoteStored(link.ConnID{Lane: c.session.id, Conn: c.number}, m.admitted, msg.Stored, msg.Checkpoint)
		}
		c.letRelease(m)
	}
	if len(c.early) > link.MaxEarly {
		return errors.New("too many frames have come before their confirmation")
	}
	if !hasFrame && msg.Renew > 0 {
		if vaultsLeftSince(c.session.self.Accord(), msg.Amendments) > 1 {
			return errDisplaced
		}
		c.noteRenewed(msg)
	}
	return nil
}

// awaitRoom waits until the link's limits let it record a frame that is retained, and charges the frame to them.
func (c *conn) awaitRoom(ctx context.Context, m *commit) error {
	s := c.session
	m.size = int64(min(max(m.bytes(), maxWaiting/maxCommitting), maxWaiting))
	if c.room.Acquire(ctx, m.size) != nil { // If a later step fails, the room ends with the connection.
		return errGone
	}
	m.retained = time.Now()
	weight := link.FrameWeight(s.self.Accord().Limits().Schedule)
	if len(m.data) >= 16<<10 { // It may be full, and then others follow in the same round.
		weight = 1
	}
	if c.limiter.WaitN(ctx, weight) != nil {
		return errGone
	}
	t := wire.Totals{Bytes: uint64(m.record.Size) + uint64(m.heldNoise)}
	for i, x := range m.exchanges {
		if p := &m.frame.Pieces[i]; p.Finish != wire.Open && x.size+p.Size() > 0 {
			t.Exchanges++
		}
	}
	for !s.quota.takeFrame(time.Now(), t) {
		if !sleep.For(ctx, quotaRecheck) {
			return errGone
		}
		s.mu.Lock()
		s.fallBehind()
		s.mu.Unlock()
	}
	if vaultsLeftSince(s.self.Accord(), m.amendments) > 1 {
		return errDisplaced
	}
	return nil
}

// vaultsLeftSince returns how many vaults have been retired, moved or given a new key since the accord had so many
// amendments. A frame that the vaults have only just confirmed can do without one. A gateway and vaults that were cut off
// together may have missed more, and nobody will read what they stored.
func vaultsLeftSince(a *wire.Accord, amendments uint64) int {
	if amendments >= a.AmendmentCount() {
		return 0
	}
	then := a
	for then.AmendmentCount() > amendments {
		then = then.Previous()
	}
	return len(then.Displaced(*a.Latest(), wire.Vault))
}
