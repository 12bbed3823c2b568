package tap

import (
	"bytes"
	"context"
	"errors"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/tapseal/tapseal/core/backlog"
	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/nonblock"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

const (
	// batchInterval is the least time between messages to a gateway. Without it, a busy link would wake
	// the gateway for every request. On a quiet link, requests are further apart and are not delayed.
	batchInterval = time.Millisecond
	maxGather     = 64 * time.Millisecond // the most to which a gateway may raise that

	maxQueued     = 32 << 20 // bytes of requests waiting to go down one connection, besides those in slices
	maxCommitting = 256      // frames waiting for the replicas; beyond it the gateway has to wait
	maxWaiting    = 64 << 20 // and the bytes that they hold
	pieceSize     = 400      // about what each piece adds to those, besides its text
)

// A conn is one connection to a gateway. The gateway answers in frames, each of which holds the next
// piece of several answers. Three goroutines form the connection's pipeline:
//
//   - send writes batches of requests to the gateway;
//   - receive reads frames, and appends their records to the lane (commit.go);
//   - releaseAll waits until those records are committed, and releases the text to clients (release.go).
type conn struct {
	session    *session
	number     uint32 // among the lane's connections, counting from 1
	gateway    string
	stream     *rpc.Stream
	drop       context.CancelCauseFunc // closes the connection
	pending    chan struct{}           // signalled when batch has something to send
	stranded   chan struct{}           // see wakeStranded
	committing chan *commit            // frames that wait for the replicas, in order
	room       *semaphore.Weighted     // of maxWaiting

	heard     atomic.Int64           // when the gateway last spoke, as time since the session started
	awaited   atomic.Int64           // for how long receive has waited for it to speak again, or notListening; see dropIfSilent
	gather    atomic.Int64           // the time that the gateway would like between batches, or 0
	refusing  atomic.Bool            // the gateway says that it cannot take requests now
	saysStuck atomic.Bool            // and that even a refusal would wait for its vaults
	seedless  atomic.Bool            // nor seeds
	lacks     atomic.Pointer[[]byte] // the digests of the profiles for which it says that it has no engine; nil if there are none
	awaits    atomic.Pointer[[]byte] // those of them whose engines are being restarted

	// capacity is how many open exchanges the gateway can take. Only its first message counts, so that it cannot
	// claim to be full whenever it likes.
	capacity int

	// Guarded by session.mu.
	open     map[uint64]*exchange // by exchange number
	seeds    []*exchange          // those of the open exchanges that are idle work
	recorded []*commit            // frames that have yet to be released
	batch    link.RequestBatch    // what send has yet to send
	backlog  backlog.Queue        // the exchanges that the gateway has yet to begin
	answered uint64               // how many have had a piece, and so have begun whatever it says
	shedding bool                 // the last batch said that the link is overloaded; only send writes it
	sliced   slicing
	slow     bool          // at the last heartbeat; see mostlyWaiting
	stuck    time.Duration // for how long it has held calls that another gateway could serve; see dropIfStuck
	queued   int           // bytes in batch
	// The exchanges below a number are renewed (renew.go). These are that number for the renewal that send has yet to ask for, the
	// one that the gateway has yet to finish, and the last that it has finished. Each is 0 if there is none.
	renew, renewing, renewed uint64
	padding                  padding

	// Owned by receive.
	limiter *rate.Limiter // of frames
	serving time.Time     // when the gateway last said that it was
	frames  uint64        // the number of frames accepted so far
}

// connect waits until it can reach a gateway, and then runs one connection to it. It returns once the
// connection has ended, and each of its exchanges has been released, failed or left to resume.
func (s *session) connect(ctx context.Context, gateway string, limiter *rate.Limiter, refusals *rate.Sometimes) {
	defer time.Sleep(link.HeartbeatInterval) // so that a gateway which hangs up at once cannot make the tap spin
	live, drop := context.WithCancelCause(ctx)
	defer drop(nil)
	stream, err := s.self.RPC.Stream(live, gateway, linkpb.Link_Connect_FullMethodName)
	if err != nil {
		return
	}
	stream.Socket().LimitUnsent(4 * link.SliceSize)
	c := &conn{
		session: s, gateway: gateway, stream: stream, drop: drop, limiter: limiter, open: map[uint64]*exchange{},
		pending: make(chan struct{}, 1), committing: make(chan *commit, maxCommitting), room: semaphore.NewWeighted(maxWaiting),
		backlog: backlog.Queue{Link: &s.backlog}, stranded: make(chan struct{}, 1),
	}
	s.mu.Lock()
	s.lastConn++
	c.number = s.connBase + s.lastConn
	s.mu.Unlock()

	go func() { drop(c.send(live)) }()
	go func() {
		drop(c.receive(live))
		end := c.disconnect()
		if c.heard.Load() != 0 {
			s.self.Log.Info("connection ended", "gateway", gateway, "conn", c.number, "why", context.Cause(live))
		}
		c.committing <- end
		close(c.committing)
	}()
	c.releaseAll(ctx)
	if c.heard.Load() == 0 && ctx.Err() == nil {
		refusals.Do(func() { // not every time, since the tap tries again several times a second
			s.self.Log.Warn("a gateway hangs up before it says anything; if this goes on, its accord may lack this tap's key", "gateway", gateway)
		})
	}
}

// wake tells send that the batch has something in it.
func (c *conn) wake() {
	sleep.Wake(c.pending)
}

// send tells the gateway which connection this is, and then sends it batches of requests until ctx ends.
func (c *conn) send(ctx context.Context) error {
	id := link.ConnID{Lane: c.session.id, Conn: c.number}
	msg := &linkpb.Message{Data: canon.Encode(id.Code)}
	for more := false; ; {
		// Slices must not pile up in front of the next batch.
		if c.stream.SendMsg(msg) != nil || len(msg.Slice) > 0 && c.stream.Socket().Flush() != nil {
			return errGone
		}
		if sent := time.Now(); !more {
			select {
			case <-c.pending:
			case <-ctx.Done():
				return nil
			}
			if gather := time.Duration(c.gather.Load()); gather > 0 {
				sleep.Beat(ctx, min(gather, maxGather))
			}
			sleep.Precisely(batchInterval - time.Since(sent))
		} else {
			runtime.Gosched() // The tap may have only one thread.
		}
		select {
		case <-c.pending: // It is about what came meanwhile, which goes with this batch.
		default:
		}
		c.session.mu.Lock()
		batch, slice, renew := c.batch, c.sliced.next(), c.renew
		c.batch, c.queued, c.renew, more = link.RequestBatch{}, 0, 0, c.sliced.bytes > 0
		c.shedding = c.session.backlog.Overloaded(time.Now())
		c.session.mu.Unlock()
		msg = &linkpb.Message{Data: canon.Append(nonblock.Emptied(msg.Data), batch.Code), Slice: msg.Slice[:0], Renew: renew}
		msg.Refusing = c.shedding
		if len(slice.Text) > 0 {
			msg.Slice = canon.Append(msg.Slice, slice.Code)
		}
	}
}

var errDisplaced = errors.New("a frame was stored in vaults that amendments have since displaced")

// receive passes each frame to commit and queues the result for release, until the connection fails or
// a frame breaks the protocol. A message without data is the gateway's heartbeat. The connection gets
// no exchanges until its first message has told the tap the gateway's capacity.
func (c *conn) receive(ctx context.Context) error {
	for first := true; ; first = false {
		msg := new(linkpb.Message)
		c.awaited.Store(0)
		if c.stream.RecvMsg(msg) != nil {
			return errGone
		}
		c.awaited.Store(notListening)
		heard := time.Since(c.session.started)
		if msg.Stuck { // Like a dead gateway, it then gets no new exchanges. But it keeps those that it has.
			heard -= deadAfter
		} else if msg.Unused {
			heard += link.UnusedPause
		}
		c.heard.Store(int64(heard))
		began := !c.refusing.Swap(msg.Refusing) && msg.Refusing
		c.saysStuck.Store(msg.Stuck)
		if msg.Stuck || began {
			c.session.wakeStranded()
		}
		c.seedless.Store(msg.Refusing && !msg.TakesSeeds)
		c.gather.Store(int64(msg.GatherMs) * int64(time.Millisecond))
		c.setLacks(c.session.self.Accord(), msg.Lacks)
		if first {
			c.capacity = int(min(msg.Capacity, maxOpen))
			c.padding.setKey(msg.RecordKey)
			c.session.add(c)
		}
		if !msg.Refusing {
			c.session.offered.Store(true)
			c.serving = time.Now()
		}
		if len(msg.Data) == 0 {
			c.session.mu.Lock()
			for _, number := range msg.Accepted {
				if x := c.open[number]; x != nil {
					x.accepted = true
				}
			}
			c.backlog.Advance(time.Now(), msg.Begun)
			c.session.mu.Unlock()
			if msg.Renew > 0 {
				if vaultsLeftSince(c.session.self.Accord(), msg.Amendments) > 1 {
					return errDisplaced
				}
				c.noteRenewed(msg)
			}
			continue
		}
		if msg.Behind {
			c.session.excuseStreams()
		}
		weight := link.FrameWeight(c.session.self.Accord().Limits().Schedule)
		if len(msg.Data) >= 16<<10 { // It may be full, and then others follow in the same round.
			weight = 1
		}
		if c.limiter.WaitN(ctx, weight) != nil {
			return errGone
		}
		if vaultsLeftSince(c.session.self.Accord(), msg.Amendments) > 1 {
			return errDisplaced
		}
		m, err := c.commit(ctx, msg)
		if err != nil {
			return err
		}
		c.session.relay.NoteStored(link.ConnID{Lane: c.session.id, Conn: c.number}, m.admitted, msg.Stored, msg.Checkpoint)
		m.size = int64(min(len(msg.Data)+len(m.pieces)*pieceSize, maxWaiting))
		_ = c.room.Acquire(context.Background(), m.size) // It waits only for release, which a recorded frame must reach.
		c.committing <- m
	}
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

// notListening is conn.awaited while receive is busy with a message. It never adds up to [link.SilenceLimit].
const notListening = math.MinInt64

// dropIfSilent closes the connection if clients are waiting on a gateway that has stopped speaking.
//
// It is called every heartbeatInterval, with session.mu held. Counting the calls, and not the time, keeps a pause of the
// tap's own from being held against the gateway.
func (c *conn) dropIfSilent() {
	if time.Duration(c.awaited.Add(int64(heartbeatInterval))) > link.SilenceLimit && len(c.open) > len(c.seeds) {
		c.drop(errors.New("the gateway has gone silent"))
	}
}

// dropIfStuck closes the connection if its gateway cannot store anything, while another can, and could resume all its
// calls. It is called like dropIfSilent.
func (c *conn) dropIfStuck() {
	c.stuck += heartbeatInterval
	if !c.seedless.Load() || !c.canMoveCalls() {
		c.stuck = 0
	} else if c.stuck > link.SilenceLimit {
		c.drop(errors.New("the gateway cannot reach its vaults"))
	}
}

// canMoveCalls reports whether clients are waiting on this connection, and other gateways could resume all their calls.
// A cancelled exchange has no client. It stays open only because its gateway cannot store its end. The caller holds session.mu.
func (c *conn) canMoveCalls() (waiting bool) {
	for _, x := range c.open {
		if x.isSeed() || x.cancelled != wire.Open {
			continue
		}
		other := c.session.pickFor(x)
		if x.request == nil || other == nil || other.refusing.Load() || other.lacksAll(x.profiles) {
			return false
		}
		waiting = true
	}
	return waiting
}

// mostlyWaiting reports whether most of the clients' exchanges, by a sample, have had no output for a second. The
// caller holds session.mu.
func (c *conn) mostlyWaiting() bool {
	const sample = 64
	seen, waiting := 0, 0
	for _, x := range c.open {
		if seen == sample {
			break
		} else if x.unitWork > 0 {
			continue
		}
		seen++
		if x.size == 0 && time.Since(x.admitted) > time.Second {
			waiting++
		}
	}
	return 2*waiting > seen
}

// awaitQuota waits until the link's quota has room for a frame, and charges the frame to it.
func (c *conn) awaitQuota(ctx context.Context, m *commit) error {
	var t wire.Totals
	var size uint32
	for i, x := range m.exchanges {
		p := &m.frame.Pieces[i]
		size += p.Size()
		if p.Finish != wire.Open && x.size+p.Size() > 0 {
			t.Exchanges++
		}
	}
	t.Bytes = uint64(wire.Padded(size))
	for !c.session.quota.takeFrame(time.Now(), t) {
		if !sleep.For(ctx, quotaRecheck) {
			return errGone
		}
		c.heard.Store(int64(time.Since(c.session.started))) // it is the tap that is not listening
	}
	return nil
}

// setLacks keeps the digests of the profiles for which the gateway has no engine. Every admission searches them, so it
// keeps at most two for each model that the accord has ever declared.
func (c *conn) setLacks(a *wire.Accord, digests []byte) {
	if len(digests) == 0 {
		c.lacks.Store(nil)
		return
	}
	digests, restarting := link.SplitLacks(digests)
	room := 0
	for profile := range a.ModelsSince(0) {
		room += 2 * len(profile)
		if room >= len(digests) {
			break
		}
	}
	c.awaits.Store(new(restarting[:min(len(restarting), room)]))
	c.lacks.Store(new(digests[:min(len(digests), room)]))
}

// restarts reports whether the gateway says that its engine for a profile is being restarted.
func (c *conn) restarts(profile wire.Hash) bool {
	awaits := c.awaits.Load()
	return awaits != nil && bytes.Contains(*awaits, profile[:])
}
