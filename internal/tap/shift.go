package tap

import (
	"container/list"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/openai"
	"github.com/tapseal/tapseal/internal/replica/lanes"
	"github.com/tapseal/tapseal/link"
)

const (
	heartbeat = 250 * time.Millisecond
	maxOpen   = audit.MaxPieces // exchanges on a connection, cancelled ones included, whatever its gateway offers

	// A gateway that misses this many pulses gets new exchanges only as a last resort, and then none.
	quietAfter = 4 * link.Pulse
	deadAfter  = 40 * link.Pulse
)

// A shift is one lane, with the connections and exchanges that it records. None outlives it.
type shift struct {
	*tap
	id          audit.LaneID
	writer      *lanes.Writer
	started     time.Time
	connections sync.WaitGroup

	// mu orders admissions and appends, so that each tally is true of the records before it.
	mu       sync.Mutex
	tally    audit.Tally
	open     list.List // of *exchange, oldest first
	conns    []*conn   // in the accord's order of preference
	lastConn uint32
	ended    []link.Ended // the latest connections that carried anything and are over
	appended bool         // since the last heartbeat
}

// An exchange lives from its admission until its record is in the lane, whatever its client does.
type exchange struct {
	call     *openai.Call
	number   uint64
	conn     *conn
	salt     audit.Salt
	input    int
	stream   bool
	admitted time.Time

	// Guarded by shift.mu.
	inOpen    *list.Element // nil once it has its record
	cancelled audit.Ending

	// Owned by the connection's receiver.
	transcript  *link.Transcript
	tokensLeft  int
	size        uint32
	first, last uint64 // frames
	checked     uint64 // the last frame found to name it

	// Owned by the connection's releaser.
	failed bool // a piece was held back, so no later one may be released
}

func (t *tap) newShift(ctx context.Context, id audit.LaneID) *shift {
	s := &shift{tap: t, id: id, writer: lanes.NewWriter(ctx, t.self, id), started: time.Now()}
	for rank, gateway := range t.self.Node().Gateways {
		s.connections.Go(func() {
			for ctx.Err() == nil {
				s.connect(ctx, gateway, rank)
			}
		})
	}
	return s
}

// admit numbers an exchange and queues its request for a gateway.
func (s *shift) admit(x *exchange, order *link.Exchange) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.pick()
	if c == nil {
		return openai.ErrUnavailable
	}
	if len(c.open) >= int(c.capacity.Load()) || c.queued > maxQueued {
		return openai.ErrOverloaded
	}
	s.tally.Admitted++
	s.tally.AdmittedBytes += uint64(x.input)
	x.number, x.conn, x.inOpen = s.tally.Admitted, c, s.open.PushBack(x)
	order.Number = x.number
	c.open[x.number] = x
	c.orders.Start = append(c.orders.Start, order)
	c.queued += x.input + len(order.Authorization)
	c.wake()
	return nil
}

// pick returns the connection for a new exchange, or nil. Staying with one gateway
// while it is well makes frames, and so every batch after them, as large as they can be.
func (s *shift) pick() *conn {
	var fallback *conn
	now := time.Since(s.started)
	for _, c := range s.conns {
		quiet := now - time.Duration(c.heard.Load())
		if quiet < quietAfter && !c.refusing.Load() {
			return c
		}
		if quiet < deadAfter && (fallback == nil || fallback.refusing.Load()) {
			fallback = c
		}
	}
	return fallback
}

// cancel asks the gateway to end the exchange, and notes why for its record.
func (x *exchange) cancel(why audit.Ending) {
	x.conn.shift.mu.Lock()
	defer x.conn.shift.mu.Unlock()
	x.cancelLocked(why)
}

func (x *exchange) cancelLocked(why audit.Ending) {
	if x.inOpen != nil && x.cancelled == audit.Open {
		x.cancelled = why
		x.conn.orders.Cancel = append(x.conn.orders.Cancel, x.number)
		x.conn.wake()
	}
}

var errNoGateway = errors.New("no gateway is serving")

func (s *shift) ready() error {
	if err := s.writer.Err(); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.pick(); c == nil || c.refusing.Load() {
		return errNoGateway
	}
	return nil
}

// beat shows that the tap is alive, and ends over-age exchanges, until the lane is fenced or ctx ends.
func (s *shift) beat(ctx context.Context) error {
	tick := time.NewTicker(heartbeat)
	defer tick.Stop()
	refusing := errNoGateway
	for first := true; ; first = false {
		err := s.writer.Err()
		if errors.Is(err, lanes.ErrFenced) {
			return err
		}
		if now := s.ready(); now != refusing {
			if refusing = now; now != nil {
				s.self.Log.Warn("refusing requests", "reason", now)
			} else {
				s.self.Log.Info("serving", "lane", s.id)
			}
		}
		s.mu.Lock()
		if first || err == nil && !s.appended { // without a majority, the writer has enough to resend
			s.append([]audit.Record{{Kind: audit.HeartbeatRecord}})
		}
		s.appended = false
		s.expire()
		s.mu.Unlock()
		select {
		case <-tick.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *shift) expire() {
	limit := s.self.Accord().Policy.MaxAge.Duration
	for e := s.open.Front(); e != nil; e = e.Next() {
		x := e.Value.(*exchange)
		age := time.Since(x.admitted)
		if age < limit {
			return
		}
		if x.cancelLocked(audit.OverAge); age > limit+audit.CancelTime {
			x.conn.drop(errors.New("the gateway did not end an over-age exchange"))
		}
	}
}

func (s *shift) add(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.conns = append(s.conns, c)
	slices.SortFunc(s.conns, func(x, y *conn) int { return x.rank - y.rank })
	c.tell(s.ended...)
}

// announce tells every gateway that a connection is over, and those that connect later, so that
// the operator can drop the last of it even if the lane stays idle. The caller holds s.mu.
func (s *shift) announce(over *conn) {
	const remembered = 16
	e := link.Ended{Conn: over.number, Limit: s.tally.Admitted + 1}
	s.ended = append(s.ended[max(0, len(s.ended)+1-remembered):], e)
	for _, c := range s.conns {
		c.tell(e)
	}
}

// tell is called under shift.mu.
func (c *conn) tell(ended ...link.Ended) {
	if c.orders.Ended = append(c.orders.Ended, ended...); len(ended) > 0 {
		c.wake()
	}
}
