package gateway

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/canon"
	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/inference"
)

// One loop flushes all of a gateway's connections, once in a round (see rounds.go). So it wakes once, and each vault gets
// one message, however many links there are.

const (
	// To flush a frame is to stop adding pieces to it, and pass it to the vaults. A frame is due at once if one of its pieces
	// begins or ends an answer, or if it has manyPieces. Otherwise it waits up to gatherDelay for more. That saves messages,
	// and leaves the next first token free to go at once. And on a quiet link at a real model's pace, frames of a few tokens
	// would take more space in the vaults for their overhead than for their text.
	manyPieces  = maxPieces / 2
	gatherDelay = 10 * time.Millisecond

	// maxRetaining is how many frames of a connection may wait for the vaults at once. The frames of one flush count
	// as one. While that many are waiting, the next frame keeps growing.
	maxRetaining = 3

	// maxFrame is the size in bytes at which a frame is full. If one flush has more than that, the remaining pieces
	// go in further frames.
	maxFrame = 16 << 20

	// maxPieces likewise limits a frame's pieces. The opening of a sample by byte has a Merkle leaf for each of them.
	maxPieces = 2048

	// A flush of more than largeFlush bytes takes several times as long as waking a thread. It gets a goroutine of its own, so
	// that other links do not wait for it. A piece is about as much work as pieceWeight bytes.
	// One that is alone in its round needs none, unless it has more than loneFlush, and might last into the next.
	largeFlush  = 8 << 10
	loneFlush   = 512 << 10
	pieceWeight = 128

	// A frame of more than earlyFrame bytes goes to the tap before it is confirmed. That costs both ends a wake-up, and the
	// tap a copy of each answer's state. It saves the time in which the tap hashes the frame.
	earlyFrame = 2 * largeFlush

	// renewalRetry is the time between the steps of a renewal (see [retention.Writer.Renew]).
	renewalRetry = 250 * time.Millisecond
)

// A flusher is a connection's state between flushes. It belongs to the gateway's loop, which only reads it while aside is set.
type flusher struct {
	aside atomic.Bool // a goroutine of its own is flushing the connection

	frames       uint64 // the number of the latest
	pace         pace
	length       time.Duration // of its latest rest, but for a release schedule
	tapQueue     time.Duration // a moving average of what its tap has said
	triedRenewal time.Time

	// These are of the flush that is under way. The conn gets the memory back at the next one.
	taken   []link.Piece
	arena   arena
	sorter  pieceSorter
	last    link.Frame // the writer has begun it, unless it has no pieces
	pending []pendingFrame
}

// flushRounds flushes the connections until ctx ends.
func (g *gateway) flushRounds(ctx context.Context) {
	var due []*conn
	gathered := time.NewTimer(gatherDelay)
	defer gathered.Stop()
	for waiting := false; ctx.Err() == nil; {
		if !waiting {
			select {
			case <-g.framesDue:
			case <-gathered.C:
			case <-ctx.Done():
			}
		}
		g.line.rounds.begin(g.rounds.next)
		r := g.awaitRound(waiting)
		g.engines.read()
		var later time.Time
		due, waiting, later = g.findDue(due[:0], r)
		r.frames = len(due)
		if r.frames > 0 {
			waiting = g.pay(due, r) || waiting
			g.flush(due, r)
			clear(due)
		}
		g.line.rounds.end()
		if waiting || later.IsZero() {
			gathered.Stop()
		} else {
			gathered.Reset(time.Until(later))
		}
	}
}

// findDue appends the connections to flush now. again says that the loop must look at the next round too, whatever
// happens. Otherwise later is when it must, or zero.
func (g *gateway) findDue(due []*conn, r round) (_ []*conn, again bool, later time.Time) {
	select {
	case <-g.framesDue: // This is the look that it asks for.
	default:
	}
	for key := range g.conns.Range {
		c := key.(*conn)
		f := &c.flusher
		at, wanted := c.dueAt(r)
		switch {
		case !wanted:
		case at.After(r.start):
			if later.IsZero() || at.Before(later) {
				later = at
			}
		case f.aside.Load() || r.start.Before(f.pace.next) || c.outbox.full() || c.window.full():
			again = true
		default:
			due = append(due, c)
			again = again || c.renew.Load() > 0 // Nothing will ask for its next step.
		}
	}
	return due, again, later
}

// pay sets the rests that follow a round, and reports whether a link must wait for its next flush.
func (g *gateway) pay(due []*conn, r round) (resting bool) {
	g.rounds.pay(r.start, r.rest(), shortRound)
	g.retention.SetLargeRound(r.forLargeRequests())
	for _, c := range due {
		f := &c.flusher
		f.tapQueue = smoothed(f.tapQueue, c.lag.excess(r.start))
		f.length = r.lengthFor(f.tapQueue)
		rest := max(f.length, r.least)
		f.pace.pay(r.start, rest, rest)
		resting = resting || f.pace.next.After(r.start)
	}
	return resting
}

// dueAt returns when the connection should be flushed, if it has anything for that.
func (c *conn) dueAt(r round) (at time.Time, wanted bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.urgent {
		return r.start, true
	}
	if len(c.next) > c.putBack {
		at, wanted = c.since.Add(gatherDelay-max(c.flusher.length-shortRound, 0)), true // A long round would add too much to the wait.
	}
	if retry := c.flusher.triedRenewal.Add(renewalRetry); c.renew.Load() > 0 && (!wanted || retry.Before(at)) {
		return retry, true
	}
	return at, wanted
}

// flush passes the frames of some connections to the vaults, and then to their own goroutines for the taps.
func (g *gateway) flush(due []*conn, r round) {
	sendShards, light := g.retention.Gather(), due[:0]
	heaviest := largeFlush
	if len(due) == 1 {
		heaviest = loneFlush
	}
	for _, c := range due {
		renews := c.renewalDue(r.start)
		if renews {
			c.flusher.triedRenewal = r.start
		}
		if renews || c.weight() > heaviest {
			c.flusher.aside.Store(true)
			go c.flushAside(r, renews, g.retention.Gather())
		} else {
			light = append(light, c)
		}
	}
	for _, c := range light {
		c.beginFlush(r)
	}
	sendShards()
	for _, c := range light {
		c.endFlush(r)
	}
}

func (c *conn) weight() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size + pieceWeight*len(c.next)
}

func (c *conn) flushAside(r round, renews bool, sendShards func()) {
	defer c.flusher.aside.Store(false)
	if renews {
		c.tryRenewal(r.start)
	}
	c.beginFlush(r)
	sendShards()
	c.endFlush(r)
}

// beginFlush turns the gathered pieces into frames, and queues their shards.
func (c *conn) beginFlush(r round) {
	f := &c.flusher
	c.mu.Lock()
	pieces, due := c.next, c.due
	c.next, f.taken = f.taken[:0], pieces
	c.arena, f.arena = f.arena[:0], c.arena
	c.urgent, c.size = false, 0
	pieces = c.putBackHeld(pieces)
	c.trace.Flushed(f.frames+1, len(pieces), c.next)
	c.putBack = len(c.next)
	if c.putBack == 0 {
		c.due = time.Time{}
	}
	c.mu.Unlock()

	for pieces = f.sorter.sorted(pieces); len(pieces) > 0; {
		c.endFrame()
		n, size := nextFrame(c.self.Accord(), c.self.Epoch(), pieces)
		f.frames, c.window.flushed = f.frames+1, c.window.flushed+uint64(n)
		f.last, pieces = link.Frame{Number: f.frames, Pieces: pieces[:n]}, pieces[n:]
		c.offered.Add(uint64(size))
		p := pendingFrame{number: f.frames, flushed: r.start, mark: c.mark(), due: due, terms: c.self.Accord().AmendmentCount()}
		p.early = size+pieceWeight*n > earlyFrame
		p.confirmed = c.writer.BeginFrame(&f.last)
		p.stored, p.size, p.queued = p.confirmed.Pending(), size, time.Now()
		f.pending = append(f.pending, p)
		if len(pieces) > 0 {
			c.retention.Flush() // The vaults can work on this one meanwhile.
			c.encodeLast()
		}
	}
}

// encodeLast encodes the latest frame for the tap.
func (c *conn) encodeLast() {
	f := &c.flusher
	p := &f.pending[len(f.pending)-1]
	p.data, p.prompts = canon.Append(make([]byte, 0, p.size+12), f.last.Code), f.last.PromptTokens()
	c.observeEncoded(p.flushed)
}

// endFrame lets the writer finish with the latest frame, if it has yet to.
func (c *conn) endFrame() {
	if f := &c.flusher; len(f.last.Pieces) > 0 {
		c.writer.EndFrame(&f.last)
		f.last.Pieces = nil
	}
}

// endFlush does the rest, once the shards are on their way.
func (c *conn) endFlush(r round) {
	f := &c.flusher
	if len(f.last.Pieces) > 0 {
		c.encodeLast()
		if r.links > mostLinks && f.length > longRound {
			f.pending[len(f.pending)-1].gather = f.length / 2
		}
	}
	c.outbox.add(f.pending)
	clear(f.pending)
	f.pending = f.pending[:0]
	c.endFrame()
}

func (c *conn) renewalDue(now time.Time) bool {
	return c.renew.Load() > 0 && now.Sub(c.flusher.triedRenewal) >= renewalRetry
}

// tryRenewal goes on with the renewal that the tap has asked for. Once all of it is written, the word of that follows the
// frames so far to the tap. It may add a frame.
func (c *conn) tryRenewal(now time.Time) {
	f, below, terms := &c.flusher, c.renew.Load(), c.self.Accord().AmendmentCount()
	c.writer.Reopen(below, *c.padded.Load())
	begun, confirmed := c.writer.Renew(below)
	c.cut(c.writer.Unrenewable())
	for number, write := range begun {
		c.holdUntil(number, write, false)
	}
	if confirmed == nil {
		return
	}
	c.renew.CompareAndSwap(below, 0)
	done := pendingFrame{terms: terms, flushed: now, confirmed: confirmed, renewed: below}
	stalled, framed := c.writer.FrameStalled(f.frames + 1)
	if framed != nil {
		f.frames, done.stalled, done.confirmed = f.frames+1, stalled, framed
	}
	f.pending = append(f.pending, done)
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
