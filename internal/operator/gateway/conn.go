package gateway

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/proto/linkpb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/operator/retention"
)

const (
	// To flush a frame is to stop adding pieces to it, and pass it to the vaults. A frame with fewer than smallFrame
	// pieces, none of which begins or ends an answer, waits up to smallFrameDelay for more. Without this, a quiet
	// link at a real model's pace would make frames of a few tokens each, and their overhead would take more space in
	// the vaults than the text does.
	smallFrame      = 96
	smallFrameDelay = 10 * time.Millisecond

	// maxRetaining is how many frames of a connection may wait for the vaults at once. The frames of one flush count
	// as one. While that many are waiting, the next frame keeps growing.
	maxRetaining = 3

	// maxFrame is the size in bytes at which a frame is full. If one flush has more than that, the remaining pieces
	// go in further frames.
	maxFrame = 16 << 20

	// maxPieces likewise limits a frame's pieces. The opening of a sample by byte has a Merkle leaf for each of them.
	maxPieces = 2048

	// unusedAfter is how long a connection keeps its frequent heartbeats after a frame: see [link.UnusedPause].
	unusedAfter = 10 * time.Second

	// renewalRetry is the time between the steps of a renewal (see [retention.Writer.Renew]).
	renewalRetry = 250 * time.Millisecond
)

// A conn is one connection from a tap. Three goroutines form its pipeline:
//
//   - receive (receive.go) retains each request and starts it on the engine, which calls add with the output;
//   - flushFrames turns the pieces that add has gathered into a frame, and passes the frame to the vaults;
//   - send waits for the vaults to confirm each frame, and then sends it to the tap.
type conn struct {
	*gateway
	stream     linkpb.Link_ConnectServer
	writer     *retention.Writer
	frameDue   chan struct{}            // has a value when the next frame should be flushed
	flushTimer *time.Timer              // makes a small frame due after smallFrameDelay
	frames     chan pendingFrame        // from flushFrames to send
	slots      chan struct{}            // a semaphore for maxRetaining; flushFrames acquires it and send releases it
	renew      atomic.Uint64            // the renewal that the tap has asked for and flushFrames has yet to finish, or 0
	padded     atomic.Pointer[[]uint64] // the answers that have ended, and that it wants renewed too
	begun      atomic.Uint64            // calls of start, from which the tap predicts how long a request would wait
	shedding   atomic.Bool              // the tap has said that the link is overloaded
	round      atomic.Int64             // the length of the latest

	// Owned by receive.
	last     uint64 // the highest exchange number so far
	arriving Arriving

	// mu guards the fields below, and the fields of every exchange.
	mu      sync.Mutex
	open    map[uint64]*exchange
	next    []link.Piece // the next frame's pieces
	arena   arena        // has their text and metadata
	due     time.Time    // the earliest that one of those was due at the schedule's pace, or zero
	closed  bool
	holds   map[uint64]*hold // see hold.go
	putBack int              // how many of next are left from the last flush

	accepted []uint64 // see accepted.go
}

// An exchange is the gateway's state for one exchange that has not had its last piece.
type exchange struct {
	pieceIndex int    // where its piece is in conn.next; stale unless the piece there has this exchange's number
	cancel     func() // nil until the engine has started the exchange
	cancelled  bool
	whole      bool // all of its request has arrived
	ended      bool // it has had its last piece
	isSeed     bool // nobody is waiting for its answer
	divided    bool // see divide.go

	beforeOutput func() // nil unless its request has yet to be retained; owned by the engine once that has started it

	waiting []link.Piece // for later frames; see addByPrompt

	// These are for a stream that a release schedule holds to its pace.
	perMetadata time.Duration // how long each byte of its metadata may take; 0 for any other exchange
	due         time.Time     // when its next piece is; zero until it has begun
}

// stop cancels the exchange, either now or as soon as the engine has started it. The caller holds conn.mu.
func (e *exchange) stop() {
	e.cancelled = true
	if e.cancel != nil {
		e.cancel()
	}
}

// A pendingFrame is a frame that waits for the vaults' confirmation.
type pendingFrame struct {
	data      []byte    // encoded for the tap
	prompts   []uint32  // see [link.Frame.PromptTokens]
	flushed   time.Time // when its flush began
	due       time.Time // as in conn
	confirmed *retention.Confirmation
	terms     uint64   // how many amendments the gateway had before it chose the vaults
	endsRound bool     // it is the last frame of its flush, and so releases the slot
	renewed   uint64   // if it is not 0, there is no data, and confirmed is that of this renewal
	stalled   []uint64 // with renewed, the exchanges of the frame that ended the renewal
}

func newConn(g *gateway, stream linkpb.Link_ConnectServer, w *retention.Writer) *conn {
	c := &conn{
		gateway: g, stream: stream, writer: w,
		frameDue: make(chan struct{}, 1), frames: make(chan pendingFrame, maxRetaining), slots: make(chan struct{}, maxRetaining),
		open: map[uint64]*exchange{}, holds: map[uint64]*hold{},
	}
	c.flushTimer = time.AfterFunc(smallFrameDelay, c.markDue)
	return c
}

func (c *conn) markDue() { sleep.Wake(c.frameDue) }

// paceOf returns how long each byte of an answer's metadata may take, or 0 if no pace is promised. Taps count tokens by that.
func (c *conn) paceOf(x *link.Exchange) time.Duration {
	a := c.self.Accord()
	if !a.Limits().Schedule.On() || !x.Stream || !link.PlainPrompt(x.Prompt) || c.engines.HideDelays {
		return 0
	}
	m := a.Profile(x.Profile)
	if m == nil {
		return 0
	}
	return time.Second / time.Duration(a.Limits().Schedule.Pace) / time.Duration(m.MetadataPerToken)
}

// start runs an exchange on the engine, or refuses it if its request could not be retained.
func (c *conn) start(x *link.Exchange, e *exchange, retainErr error) {
	c.begun.Add(1)
	engine := c.engines.Requests
	if e.isSeed {
		engine = c.engines.Seeds
	}
	if retainErr != nil || engine == nil {
		c.add(e, &link.Piece{Exchange: x.Number, Finish: refusalFor(retainErr)})
		return
	}
	if !x.Stream && !e.isSeed {
		x = new(*x) // A large request is still being retained.
		x.Accepted = func() { c.noteAccepted(x.Number) }
	}
	embeds, unstreamed := link.Embeds(x.Prompt), !x.Stream && !e.isSeed
	scheduledTask := x.Stream && link.HasTask(x.Prompt) && c.self.Accord().Limits().Schedule.On()
	cancel := engine.Start(x, func(p *link.Piece) {
		if e.beforeOutput != nil && retention.MayBeDrawn(p) {
			e.beforeOutput()
			e.beforeOutput = nil
		}
		if embeds && len(p.Text) > vectorsInRound {
			c.addDivided(e, p, divideVectors, 1)
		} else if unstreamed && len(p.Text) > vectorsInRound {
			c.addDivided(e, p, divideLogprobs, logprobsRounds)
		} else if scheduledTask {
			c.addByPrompt(e, p)
		} else {
			c.add(e, p)
		}
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	e.cancel = cancel
	if e.cancelled {
		cancel()
	}
}

// refusalFor returns the reason for refusing an exchange after an error. Clients can fill the vaults, or their queues,
// so that is overload, and no fault of the operator's.
func refusalFor(err error) wire.FinishReason {
	if errors.Is(err, retention.ErrBacklog) || errors.Is(err, retention.ErrNearlyFull) || errors.Is(err, retention.ErrShare) {
		return wire.Overloaded
	}
	return wire.Unavailable
}

func (c *conn) cancel(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.open[number]; e != nil {
		e.stop()
	}
}

// add puts an exchange's new output into the next frame. A frame has one piece for each exchange, so the output
// extends the exchange's piece if there is one already.
func (c *conn) add(e *exchange, p *link.Piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addLocked(e, p)
}

// endAll ends the clients' exchanges that are on an engine, because the vaults have no space for more of them. Otherwise they would
// fill the vaults, whose failure counts against the operator.
func (c *conn) endAll() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for number, e := range c.open {
		if e.cancel == nil || e.isSeed {
			continue
		}
		e.stop()
		c.addLocked(e, &link.Piece{Exchange: number, Finish: wire.Overloaded})
	}
}

func (c *conn) addLocked(e *exchange, p *link.Piece) {
	if e.ended {
		return
	}
	e.ended = p.Finish != wire.Open
	if p.Finish != wire.Open {
		delete(c.open, p.Exchange)
		if !e.isSeed {
			c.running.Add(-1)
		}
	}
	if c.closed {
		return
	}
	if c.pieceOf(p.Exchange, e) == nil {
		e.pieceIndex = len(c.next)
		if e.pieceIndex == c.putBack {
			c.flushTimer.Reset(smallFrameDelay)
		}
		c.next = append(c.next, link.Piece{Exchange: p.Exchange})
	}
	if e.divided && e.ended && !p.Finish.Complete() { // Taps let no unstreamed output end so, and no client needs it.
		c.next[e.pieceIndex] = link.Piece{Exchange: p.Exchange}
	}
	if p.Profile != (wire.Hash{}) || p.Finish == wire.Worked {
		c.next[e.pieceIndex].Server = c.self.Name
	}
	c.arena.extend(&c.next[e.pieceIndex], p)
	if e.perMetadata > 0 {
		if e.due.IsZero() {
			e.due = time.Now()
		}
		if c.due.IsZero() || e.due.Before(c.due) {
			c.due = e.due
		}
		e.due = e.due.Add(time.Duration(len(p.Metadata)) * e.perMetadata)
	}
	beginsAnswer, endsAnswer := p.Profile != (wire.Hash{}), p.Finish != wire.Open && !e.isSeed
	if beginsAnswer || endsAnswer || len(c.next) == smallFrame {
		c.markDue()
	}
}

// flushFrames turns the gathered pieces into frames and retains them, until ctx ends. It flushes at most once in each
// round, which is a few milliseconds (see rounds.go).
func (c *conn) flushFrames(ctx context.Context) {
	var reused []link.Piece
	var reusedArena arena
	var sorter pieceSorter
	var triedRenewal time.Time
	rounds := rounds{links: len(c.self.Accord().Directory().StayingNames(wire.Tap))}
	for number := uint64(0); ; {
		select {
		case <-c.frameDue:
		case <-ctx.Done():
			return
		}
		if below := c.renew.Load(); below > 0 && time.Since(triedRenewal) >= renewalRetry {
			triedRenewal = time.Now()
			number = c.tryRenewal(ctx, below, number)
		}
		select {
		case c.slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		start := time.Now()
		c.mu.Lock()
		pieces, due := c.next, c.due
		c.next, c.due, reused = reused[:0], time.Time{}, pieces
		c.arena, reusedArena = reusedArena[:0], c.arena
		pieces = c.putBackHeld(pieces)
		c.putBack = len(c.next)
		if c.putBack > 0 {
			c.due = due
		}
		c.flushTimer.Stop()
		c.mu.Unlock()
		if len(pieces) == 0 {
			<-c.slots
			continue
		}
		pieces = sorter.sorted(pieces)

		for len(pieces) > 0 {
			n, size := nextFrame(c.self.Accord(), c.self.Epoch(), pieces)
			number++
			f := link.Frame{Number: number, Pieces: pieces[:n]}
			pieces = pieces[n:]
			terms := c.self.Accord().AmendmentCount()
			confirmed := c.writer.Frame(&f)
			c.observeEncoded(start)
			data := canon.Append(make([]byte, 0, size+12), f.Code)
			select {
			case c.frames <- pendingFrame{
				data: data, prompts: f.PromptTokens(), flushed: start, due: due, confirmed: confirmed, terms: terms,
				endsRound: len(pieces) == 0,
			}:
				c.retaining.Add(1)
			case <-ctx.Done():
				return
			}
		}
		round := c.congestion.stretch(rounds.next(c.running.Load()), rounds.links)
		c.round.Store(int64(round))
		round = max(round, shortRound*time.Duration(link.FrameWeight(c.self.Accord().Limits().Schedule)))
		sleep.Precisely(time.Until(nextRound(start, round)))
	}
}

// tryRenewal goes on with the renewal that the tap has asked for. Once all of it is written, the word of that follows the frames so far
// to the tap. It takes and returns the number of the last frame, since it may add one. Only flushFrames calls it.
func (c *conn) tryRenewal(ctx context.Context, below, frames uint64) uint64 {
	terms := c.self.Accord().AmendmentCount()
	c.writer.Reopen(below, *c.padded.Load())
	begun, confirmed := c.writer.Renew(below)
	for number, write := range begun {
		c.holdUntil(ctx, number, write, false)
	}
	if confirmed == nil {
		time.AfterFunc(renewalRetry, c.markDue)
		return frames
	}
	c.renew.CompareAndSwap(below, 0)
	done := pendingFrame{terms: terms, confirmed: confirmed, renewed: below}
	stalled, framed := c.writer.FrameStalled(frames + 1)
	if framed != nil {
		frames, done.stalled, done.confirmed = frames+1, stalled, framed
	}
	select {
	case c.frames <- done:
		c.retaining.Add(1)
	case <-ctx.Done():
	}
	return frames
}

// nextFrame returns how many of the pieces go in the next frame, which is at least one, and their encoded size. A tap
// cannot divide a frame among epochs, so the frame must stay well within the least quota that a link can have,
// in the open epoch or the next few.
func nextFrame(a *wire.Accord, open uint64, pieces []link.Piece) (n, size int) {
	maxSize, maxEndings := math.Inf(1), math.Inf(1)
	for terms := range a.At(open + 3).Since(open) {
		if p := &terms.Own().Policy; p.DeclaresVolume() {
			parts := 4 * float64(len(terms.Own().Names(wire.Tap))) // The least [wire.Accord.LinkQuota] is half an equal share.
			maxSize, maxEndings = min(maxSize, p.Covered(wire.ByByte)/parts), min(maxEndings, p.Covered(wire.ByRequest)/parts)
		}
	}
	for endings := 0; n < min(len(pieces), maxPieces) && size < maxFrame; n++ {
		p := &pieces[n]
		grown := size + len(p.Text) + len(p.Metadata) + inference.PieceOverhead
		if p.Finish != wire.Open {
			endings++
		}
		if n > 0 && (float64(grown) > maxSize || float64(endings) > maxEndings) {
			break
		}
		size = grown
	}
	return n, size
}

// send passes confirmed frames to the tap in order, and sends heartbeats between them. A heartbeat is a message with
// no data. Like every message, it says whether the gateway is refusing new exchanges.
//
// Sending a frame is the operator's commit point. If the gateway dies before it, the tap never records the frame,
// so the frame can never be drawn and its shards are only wasted space. If the gateway dies after it, the vaults
// already hold the frame, all earlier frames and their requests.
func (c *conn) send(ctx context.Context) error {
	heartbeat, skip := sleep.NextBeat(link.HeartbeatInterval), 0 // skip counts the looks that need send nothing
	var used, gatherUntil time.Time
	var gather time.Duration
	var unused bool
	var refusing bool // as last sent
	var lacks []byte
	var noteTold sync.Once
	key := retention.RecordKey(c.self.Secrets.Retention)
	for m := (&linkpb.Message{RecordKey: key[:]}); ; {
		if m != nil {
			refusing, lacks, skip, unused = c.ready() != nil, c.engines.lacks(), 1, m.Unused
			if unused {
				skip += int(link.UnusedPause / link.HeartbeatInterval)
			}
			m.Refusing, m.Capacity, m.Lacks, m.Begun = refusing, c.capacity, lacks, c.begun.Load()
			m.TakesSeeds = c.takesSeeds()
			if round := time.Duration(c.round.Load()); round > longRound && len(m.Data) > 0 {
				gather, gatherUntil = round/2, time.Now().Add(time.Second)
				c.retention.CompressFast()
			}
			if time.Now().Before(gatherUntil) { // Requests cost much less in a bunch than one by one.
				m.GatherMs = uint32(gather.Milliseconds())
			}
			if err := c.stream.Send(m); err != nil {
				return err
			}
		}
		if !refusing {
			noteTold.Do(func() { c.told.Store(rpc.Caller(c.stream.Context()).Name, nil) })
		}
		select {
		case f := <-c.frames:
			err := c.awaitVaults(ctx, f.confirmed)
			c.retaining.Add(-1)
			used = time.Now()
			if err != nil {
				return err
			}
			if f.renewed > 0 {
				m = &linkpb.Message{Renew: f.renewed, Amendments: f.terms, Stalled: f.stalled}
				if len(f.stalled) > 0 {
					m.Stored, m.Checkpoint = c.writer.Stored()
				}
				continue
			}
			c.observeRetained(f.flushed)
			c.congestion.note(time.Since(f.flushed))
			if f.endsRound {
				<-c.slots
			}
			m = &linkpb.Message{Data: f.data, Behind: c.tooLate(f.due), Amendments: f.terms}
			m.PromptTokens = f.prompts
			m.Stored, m.Checkpoint = c.writer.Stored()
		case <-heartbeat:
			if c.retention.OutOfSpace() {
				c.endAll()
			}
			m = &linkpb.Message{Unused: time.Since(used) > unusedAfter && c.isIdleFallback()}
			m.Accepted = c.takeAccepted()
			if len(m.Accepted) == 0 && skip > 0 &&
				unused == m.Unused && refusing == (c.ready() != nil) && bytes.Equal(lacks, c.engines.lacks()) {
				m = nil
			}
			heartbeat, skip = sleep.NextBeat(link.HeartbeatInterval), skip-1
		case <-c.writer.Lost():
			return errors.New("the vaults have lost some of what it stored, so nothing more of its answers could be revealed")
		case <-ctx.Done():
			return nil
		}
	}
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

// awaitVaults waits for the outcome of a frame's write. Meanwhile it sends heartbeats just often enough that
// the tap keeps the connection, and so seldom that the tap finds it quiet, and prefers another gateway for new requests.
// If the vaults are too few it says so at once, and the tap then turns new requests away itself.
func (c *conn) awaitVaults(ctx context.Context, write *retention.Confirmation) error {
	for sent, wasStuck := time.Now(), false; ; {
		select {
		case <-write.Done():
			return write.Wait(ctx)
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(link.HeartbeatInterval):
		}
		stuck := c.retention.Err() == retention.ErrTooFewVaults
		if stuck != wasStuck || time.Since(sent) >= link.SilenceLimit/3 {
			sent, wasStuck = time.Now(), stuck
			m := &linkpb.Message{Refusing: c.ready() != nil, Stuck: stuck, Capacity: c.capacity, Lacks: c.engines.lacks()}
			if err := c.stream.Send(m); err != nil {
				return err
			}
		}
	}
}

// close cancels the exchanges that are still running, and closes the writer. flushFrames must have returned.
func (c *conn) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for number, e := range c.open {
		e.stop()
		if !e.whole { // No engine will end it.
			c.addLocked(e, &link.Piece{Exchange: number, Finish: wire.Cancelled})
		}
	}
	for {
		select {
		case <-c.frames:
			c.retaining.Add(-1)
		default:
			c.writer.Close()
			return
		}
	}
}
