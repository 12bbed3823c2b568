package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/operator/retention"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/link"
	"github.com/tapseal/tapseal/proto/linkpb"
)

const (
	// A frame of fewer than thinFrame pieces, none of which begins or ends an answer, may wait
	// thinPatience for more. On a quiet link at a real model's pace, frames of a few tokens
	// would otherwise cost the vaults more than all the text does.
	smallFrame      = 96
	smallFrameDelay = 10 * time.Millisecond

	// maxRetaining is how many frames may wait for the vaults. Beyond it the next frame grows instead.
	maxRetaining = 2

	maxFrame = 16 << 20 // bytes of pieces, after which the rest wait for the next frame
)

// A conn is one connection from a tap. Three goroutines form its pipeline:
// receive starts exchanges, cut makes frames of their pieces, and send passes on those that are retained.
type conn struct {
	*gateway
	stream     linkpb.Link_ConnectServer
	writer     *retention.Writer
	frameDue   chan struct{} // the next frame is due
	flushTimer *time.Timer   // makes it due at last
	frames     chan pendingFrame
	slots      chan struct{} // one for each frame that waits for the vaults

	mu     sync.Mutex
	open   map[uint64]*exchange
	next   []link.Piece // of the next frame; spare capacity keeps old buffers for reuse
	closed bool
}

type exchange struct {
	pieceIndex int    // of its piece in conn.next, if it has one there
	cancel     func() // nil until the engine has it
	cancelled  bool
}

// stop cancels the exchange, now or once the engine has it. The caller holds conn.mu.
func (e *exchange) stop() {
	e.cancelled = true
	if e.cancel != nil {
		e.cancel()
	}
}

type pendingFrame struct {
	data          []byte
	flushed, sent time.Time // to the vaults
	confirmed     *retention.Confirmation
	endsRound     bool // of its round
}

func newConn(g *gateway, stream linkpb.Link_ConnectServer, w *retention.Writer) *conn {
	c := &conn{
		gateway: g, stream: stream, writer: w,
		frameDue: make(chan struct{}, 1), frames: make(chan pendingFrame, maxRetaining), slots: make(chan struct{}, maxRetaining),
		open: map[uint64]*exchange{},
	}
	c.flushTimer = time.AfterFunc(smallFrameDelay, c.markDue)
	return c
}

func (c *conn) markDue() {
	select {
	case c.frameDue <- struct{}{}:
	default:
	}
}

func (c *conn) receive(ctx context.Context) error {
	for last := uint64(0); ; {
		msg, err := c.stream.Recv()
		if err != nil {
			return err
		}
		var batch link.RequestBatch
		if err := canon.Decode(msg.Data, batch.Code); err != nil {
			return err
		}
		for _, x := range batch.Start {
			if x.Number <= last {
				return errors.New("the tap repeated an exchange number")
			}
			last = x.Number
			c.admit(ctx, x)
		}
		for _, number := range batch.Cancel {
			c.cancel(number)
		}
		for _, e := range batch.Closed {
			c.writer.ConnClosed(e)
		}
	}
}

// admit retains a request and starts it. A large one starts only once it is
// retained, so that the frames it shares with others never wait for it.
func (c *conn) admit(ctx context.Context, x *link.Exchange) {
	e := new(exchange)
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return
	}
	c.open[x.Number] = e
	c.running.Add(1)
	c.mu.Unlock()

	if retained := c.writer.Request(x); retained != nil {
		go func() { c.start(x, e, retained.Wait(ctx)) }()
	} else {
		c.start(x, e, c.retention.Err())
	}
}

func (c *conn) start(x *link.Exchange, e *exchange, retainErr error) {
	if retainErr != nil {
		c.add(e, &link.Piece{Exchange: x.Number, Finish: audit.Unavailable})
		return
	}
	cancel := c.engine.Start(x, func(p *link.Piece) { c.add(e, p) })
	c.mu.Lock()
	defer c.mu.Unlock()
	e.cancel = cancel
	if e.cancelled {
		cancel()
	}
}

func (c *conn) cancel(number uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.open[number]; e != nil {
		e.stop()
	}
}

// add puts what an exchange produced into the next frame.
func (c *conn) add(e *exchange, p *link.Piece) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if p.Finish != audit.Open {
		delete(c.open, p.Exchange)
		c.running.Add(-1)
	}
	if c.closed {
		return
	}
	if e.pieceIndex >= len(c.next) || c.next[e.pieceIndex].Exchange != p.Exchange {
		e.pieceIndex = len(c.next)
		if e.pieceIndex == 0 {
			c.flushTimer.Reset(smallFrameDelay)
		}
		c.next = slices.Grow(c.next, 1)[:e.pieceIndex+1]
		old := &c.next[e.pieceIndex]
		*old = link.Piece{Exchange: p.Exchange, Text: old.Text[:0], Steps: old.Steps[:0]}
	}
	c.next[e.pieceIndex].Extend(p)
	if p.Model != (audit.Hash{}) || p.Finish != audit.Open || len(c.next) == smallFrame {
		c.markDue()
	}
}

func (c *conn) flushFrames(ctx context.Context) {
	var spare []link.Piece
	for number := uint64(0); ; {
		select {
		case <-c.frameDue:
		case <-ctx.Done():
			return
		}
		select {
		case c.slots <- struct{}{}:
		case <-ctx.Done():
			return
		}
		start := time.Now()
		c.mu.Lock()
		pieces := c.next
		c.next, spare = spare[:0], pieces
		c.flushTimer.Stop()
		c.mu.Unlock()
		if len(pieces) == 0 {
			<-c.slots
			continue
		}

		for len(pieces) > 0 {
			n, size := 0, 0
			for ; n < len(pieces) && size < maxFrame; n++ {
				size += len(pieces[n].Text) + len(pieces[n].Steps) + link.PieceOverhead
			}
			number++
			f := link.Frame{Number: number, Pieces: pieces[:n]}
			pieces = pieces[n:]
			confirmed, sent := c.writer.Frame(&f), time.Now()
			c.observeEncoded(start)
			select {
			case c.frames <- pendingFrame{canon.Append(make([]byte, 0, size+12), f.Code), start, sent, confirmed, len(pieces) == 0}:
				c.retaining.Add(1)
			case <-ctx.Done():
				return
			}
		}
		sleep.Precisely(time.Until(c.rounds.after(start)))
	}
}

// send is the commit point for the operator: a frame that was never sent can never be drawn,
// and one that was sent is in the vaults, with every frame before it.
func (c *conn) send(ctx context.Context) error {
	heartbeat := time.NewTicker(link.HeartbeatInterval)
	defer heartbeat.Stop()
	for data := []byte(nil); ; {
		if err := c.stream.Send(&linkpb.Message{Data: data, Refusing: c.ready() != nil, Capacity: c.capacity}); err != nil {
			return err
		}
		select {
		case f := <-c.frames:
			err := f.confirmed.Wait(ctx)
			c.retaining.Add(-1)
			if err != nil {
				return err
			}
			c.rounds.observe(time.Since(f.sent), c.running.Load())
			c.observeRetained(f.flushed)
			if f.endsRound {
				<-c.slots
			}
			data = f.data
		case <-heartbeat.C:
			data = nil
		case <-ctx.Done():
			return nil
		}
	}
}

// close cancels what is still running. It follows the end of cut.
func (c *conn) close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	for _, e := range c.open {
		e.stop()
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
