package tap

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/internal/canon"
	"github.com/tapseal/tapseal/internal/rpc"
	"github.com/tapseal/tapseal/internal/sleep"
	"github.com/tapseal/tapseal/link"
	"github.com/tapseal/tapseal/proto/linkpb"
)

const (
	// orderGap is the least time between messages to a gateway. A quiet link never
	// notices it; a busy one would otherwise wake the gateway for every request.
	orderGap = 500 * time.Microsecond

	maxQueued     = 32 << 20 // bytes of requests waiting to go down one connection
	maxCommitting = 256      // frames waiting for the replicas; beyond it the gateway has to wait
)

// A conn is one connection to a gateway. Three goroutines form its pipeline:
// send passes on orders, receive commits frames, and release hands them to clients.
type conn struct {
	shift      *shift
	number     uint32
	rank       int
	stream     *rpc.Stream
	drop       context.CancelCauseFunc
	ordered    chan struct{}
	committing chan *commit

	heard    atomic.Int64 // when the gateway last spoke, as time since the shift started
	refusing atomic.Bool
	capacity atomic.Uint32

	// Guarded by shift.mu.
	open   map[uint64]*exchange
	orders link.Orders
	queued int // bytes in orders

	// Owned by receive.
	frames uint64 // how many were accepted
}

// connect runs one connection to a gateway, from waiting for it to recording its end.
func (s *shift) connect(ctx context.Context, gateway string, rank int) {
	defer time.Sleep(link.Pulse) // so that a gateway which hangs up at once cannot make the tap spin
	live, drop := context.WithCancelCause(ctx)
	defer drop(nil)
	stream, err := s.self.RPC.Stream(live, gateway, linkpb.Link_Connect_FullMethodName)
	if err != nil {
		return
	}
	c := &conn{
		shift: s, rank: rank, stream: stream, drop: drop, open: map[uint64]*exchange{},
		ordered: make(chan struct{}, 1), committing: make(chan *commit, maxCommitting),
	}
	s.mu.Lock()
	s.lastConn++
	c.number = s.lastConn
	s.mu.Unlock()

	go func() { drop(c.send(live)) }()
	go func() {
		drop(c.receive())
		c.committing <- c.disconnect()
		close(c.committing)
	}()
	for m := range c.committing {
		c.release(ctx, m)
		m.recycle()
	}
	s.self.Log.Info("connection ended", "gateway", gateway, "conn", c.number, "why", context.Cause(live))
}

func (c *conn) wake() {
	select {
	case c.ordered <- struct{}{}:
	default:
	}
}

func (c *conn) send(ctx context.Context) error {
	id := link.ConnID{Lane: c.shift.id, Conn: c.number}
	for data := canon.Encode(id.Code); ; {
		if c.stream.SendMsg(&linkpb.Message{Data: data}) != nil {
			return errGone
		}
		sleep.Precisely(orderGap)
		select {
		case <-c.ordered:
		case <-ctx.Done():
			return nil
		}
		c.shift.mu.Lock()
		orders, size := c.orders, c.queued
		c.orders, c.queued = link.Orders{}, 0
		c.shift.mu.Unlock()
		data = canon.Append(make([]byte, 0, size+256*len(orders.Start)), orders.Code)
	}
}

// receive commits frames until the connection breaks or one breaks the protocol.
func (c *conn) receive() error {
	for first := true; ; first = false {
		msg := new(linkpb.Message)
		if c.stream.RecvMsg(msg) != nil {
			return errGone
		}
		c.heard.Store(int64(time.Since(c.shift.started)))
		c.refusing.Store(msg.Refusing)
		c.capacity.Store(min(msg.Capacity, maxOpen))
		if first {
			c.shift.add(c)
		}
		if len(msg.Data) == 0 {
			continue
		}
		m, err := c.commit(msg.Data)
		if err != nil {
			return err
		}
		c.committing <- m
	}
}
