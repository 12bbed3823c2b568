package node

import (
	"container/list"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tapseal/tapseal/audit"
)

// A ration is what one key may take from a node. Each is many times what an honest caller needs,
// and going over costs the caller only time: it is read more slowly, or must call again.
type ration struct {
	conns  int // open at once; a new one closes the oldest, which a dead process may have left
	calls  int // open at once, and begun in a second
	in     int // bytes read in a second, and read since its oldest open call began
	unread int // bytes of answers that it has yet to take
}

// rationOf returns a caller's ration at a node, or false if they are on the same side.
func rationOf(caller, at audit.Node) (ration, bool) {
	operator := func(n audit.Node) bool { return n.Role == audit.Gateway || n.Role == audit.Vault }
	switch {
	case caller.Name == at.Name, operator(caller) && operator(at), caller.Role == audit.Replica && at.Role == audit.Replica:
		return ration{}, false
	case at.Role == audit.Replica && caller.Role == audit.Vault:
		return ration{conns: 16, calls: 1024, in: 128 << 20, unread: 32 << 20}, true // six of the largest openings
	case at.Role == audit.Replica && (caller.Role == audit.Checker || caller.Role == audit.Office):
		return ration{conns: 256, calls: 8192, in: 32 << 20, unread: 128 << 20}, true // replayers and commands hold these keys too
	}
	return ration{conns: 16, calls: 256, in: 1 << 20, unread: 16 << 20}, true
}

// An account is what one key is taking, over all its connections.
//
// gRPC reads a whole message before any handler sees it, and buffers more for each call that waits.
// So the account works underneath: all that gRPC can hold for a key was read since the oldest of its
// open calls began, and when that is a ration's worth, its connections are not read.
type account struct {
	ration
	callRate, byteRate *rate.Limiter
	hold               func() // reports that the ration held the caller back

	mu    sync.Mutex
	conns []*rationedConn // oldest first
	read  int64
	open  list.List     // of int64: what read was when each open call began, oldest first
	ended chan struct{} // closed and replaced when a call ends
}

// connect charges a new connection to its caller. It returns nil if the caller has no ration.
func (s *Self) connect(conn net.Conn, caller audit.Node) *rationedConn {
	r, rationed := rationOf(caller, s.Node())
	if !rationed {
		return nil
	}
	seldom := rate.Sometimes{Interval: time.Minute}
	hold := func() {
		s.rationed.Add(1)
		seldom.Do(func() { s.Log.Warn("a caller is over its ration", "caller", caller.Name) })
	}
	found, _ := s.accounts.LoadOrStore(caller.Name, &account{
		ration: r, hold: hold, ended: make(chan struct{}),
		callRate: rate.NewLimiter(rate.Limit(r.calls), r.calls), byteRate: rate.NewLimiter(rate.Limit(r.in), r.in),
	})
	a := found.(*account)
	c := &rationedConn{Conn: conn, account: a}
	c.alive, c.close = context.WithCancel(context.Background())

	a.mu.Lock()
	defer a.mu.Unlock()
	if a.conns = append(a.conns, c); len(a.conns) > r.conns {
		a.hold()
		go a.conns[0].Close() // which may wait for the peer
		a.conns = a.conns[1:]
	}
	return c
}

var errRation = status.Error(codes.ResourceExhausted, "the caller is over its ration")

// charge counts a call, and unless it is refused, holds it open until ctx ends.
func charge(ctx context.Context, refusal error) error {
	c := callerOf(ctx).conn
	if c == nil {
		return refusal
	}
	if c.callRate.Reserve(); refusal != nil { // the connection pays, before it is read again
		return refusal
	}
	return c.begin(ctx)
}

func (a *account) begin(ctx context.Context) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open.Len() == a.calls {
		a.hold()
		return errRation
	}
	call := a.open.PushBack(a.read)
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.open.Remove(call)
		close(a.ended)
		a.ended = make(chan struct{})
	})
	return nil
}

// full returns nil if more may be read, or else what to wait on.
func (a *account) full() <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if oldest := a.open.Front(); oldest == nil || a.read-oldest.Value.(int64) < int64(a.in) {
		return nil
	}
	return a.ended
}

// A rationedConn is a connection that is read only as its account allows.
// One that is stuck for want of room fails gRPC's keepalive, which ends its calls.
type rationedConn struct {
	net.Conn
	*account
	alive context.Context
	close context.CancelFunc
	owed  atomic.Int64 // bytes of answers that gRPC has yet to write
}

func (c *rationedConn) Read(b []byte) (int, error) {
	if pause := max(debt(c.callRate), debt(c.byteRate)); pause > 0 {
		c.hold()
		Sleep(c.alive, pause)
	}
	for ended := c.full(); ended != nil && c.alive.Err() == nil; ended = c.full() {
		c.hold()
		select {
		case <-ended:
		case <-c.alive.Done():
		}
	}
	if c.alive.Err() != nil {
		return 0, net.ErrClosed
	}
	n, err := c.Conn.Read(b[:min(len(b), c.in)])
	c.byteRate.ReserveN(time.Now(), n)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read += int64(n)
	return n, err
}

// debt returns how long until what has been reserved from l is paid for.
func debt(l *rate.Limiter) time.Duration {
	return time.Duration(-l.Tokens() / float64(l.Limit()) * float64(time.Second))
}

func (c *rationedConn) Close() error {
	c.leave()
	return c.Conn.Close()
}

// leave takes the connection off its account.
func (c *rationedConn) leave() {
	c.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conns = slices.DeleteFunc(c.conns, func(other *rationedConn) bool { return other == c })
}
