package rpc

import (
	"cmp"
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

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// A quota limits the resources that one caller may use at a node, so that it cannot starve the other
// callers. Each limit is many times what an honest caller needs. Exceeding one costs the caller only time:
// its connections are read more slowly, or it must retry. journal/rations.md explains the design.
type quota struct {
	conns  int // connections open at once; one more closes the oldest, which a dead process may have left
	calls  int // calls open at once, and also calls begun in a second
	in     int // bytes read in a second, and also bytes read since the oldest open call began
	unread int // bytes of replies that the caller has not yet read

	openings bool // its calls carry openings, so bytes count by [wire.Accord.OpeningWeight]
}

// quotaOf returns a caller's quota at a node. It returns false if the caller has no quota there. That is
// so among the operator's gateways and vaults, and for a caller with the node's own
// name, which a checker's replayers have.
func quotaOf(caller, at wire.Node) (quota, bool) {
	switch {
	case caller.Name == at.Name, caller.Role.Inside() && at.Role.Inside():
		return quota{}, false
	case at.Role == wire.Replica && caller.Role == wire.Replica: // these calls carry bundles too, and whole lanes after a loss
		return quota{conns: 32, calls: 32768, in: 256 << 20, unread: 512 << 20, openings: true}, true
	case at.Role == wire.Tap && caller.Role == wire.Vault, at.Role == wire.Replica && caller.Role == wire.Tap:
		return quota{conns: 16, calls: 256, in: UploadQuota, unread: 32 << 20, openings: true}, true
	case at.Role == wire.Replica && (caller.Role == wire.Checker || caller.Role == wire.Office):
		return quota{conns: 256, calls: 8192, in: 32 << 20, unread: 128 << 20}, true // the command line calls with these keys too
	}
	return quota{conns: 16, calls: 256, in: 1 << 20, unread: 16 << 20}, true
}

// reserved is what each of a vault's connections to a tap may use, even while the vault's quota is used up. A miss waits for a vault's
// word, so no other process with its key may be able to drown that out. It is enough for the draws and the polls.
var reserved = quota{calls: 32, in: 256 << 10, unread: 1 << 20}

// An account tracks one caller's use of its quota, over all its connections.
//
// A handler cannot limit a caller's memory, because gRPC reads a whole message before any handler sees
// it, and buffers more for each call that waits. The account therefore meters the connections beneath
// gRPC. Everything that gRPC can be holding for a caller was read after the caller's oldest open call
// began. When that many bytes reach the quota, the caller's connections are not read until a call ends.
type account struct {
	quota
	callRate, byteRate *rate.Limiter
	throttled          func() // reports that the quota held the caller back

	mu    sync.Mutex
	conns []*meteredConn // oldest first
	read  int64          // bytes read so far, over all connections
	open  list.List      // for each open call, oldest first: the value of read when it began
	ended sleep.Signal   // given when a call ends

}

func newAccount(r quota, throttled func()) *account {
	return &account{
		quota: r, throttled: throttled,
		callRate: rate.NewLimiter(rate.Limit(r.calls), r.calls), byteRate: rate.NewLimiter(rate.Limit(r.in), r.in),
	}
}

// meter puts a new connection under its caller's quota. It returns nil if the caller has no quota.
func (e *Endpoint) meter(conn net.Conn, caller wire.Node) *meteredConn {
	r, limited := quotaOf(caller, e.node())
	if !limited {
		return nil
	}
	logSometimes := rate.Sometimes{Interval: time.Minute}
	throttled := func() {
		if caller.Role == wire.Vault {
			e.vaultThrottled.Store(true)
		}
		if caller.Role.Inside() {
			return // A tap's log and metrics may leave the site, so the operator must not be able to write to them.
		}
		e.throttled.Add(1)
		logSometimes.Do(func() { e.config.Log.Warn("a caller is over its quota", "caller", caller.Name) })
	}
	found, _ := e.accounts.LoadOrStore(caller.Name, newAccount(r, throttled))
	a := found.(*account)
	c := &meteredConn{Conn: conn, account: a, accord: e.config.Accord}
	if caller.Role == wire.Vault && e.node().Role == wire.Tap {
		c.own = newAccount(reserved, func() {})
		c.own.callRate.ReserveN(time.Now(), reserved.calls) // It starts with nothing, so that connecting again gains nothing.
		c.own.byteRate.ReserveN(time.Now(), reserved.in)
	}
	c.alive, c.close = context.WithCancel(context.Background())

	a.mu.Lock()
	defer a.mu.Unlock()
	a.conns = append(a.conns, c)
	if len(a.conns) > r.conns {
		a.throttled()
		go a.conns[0].Close() // in the background, since closing may wait for the peer
		a.conns = a.conns[1:]
	}
	return c
}

var errOverQuota = status.Error(codes.ResourceExhausted, "the caller is over its quota")

// charge counts a call against its caller's rate limit, and returns the error with which to refuse the
// call, or nil. If the call is already refused, refusal is that error, and the call still counts against
// the rate. A call that is not refused also counts as open until ctx ends.
func charge(ctx context.Context, refusal error) error {
	c := callerOf(ctx).conn
	if c == nil {
		return refusal
	}
	c.callRate.Reserve() // any debt delays the next read of the connection
	if c.own != nil {
		c.own.callRate.Reserve()
	}
	if refusal != nil {
		return refusal
	}
	withinOwn := c.own != nil && c.own.begin(ctx, true) <= c.own.calls
	if c.begin(ctx, withinOwn) > c.calls && !withinOwn {
		c.throttled()
		return errOverQuota
	}
	return nil
}

// begin returns how many calls are open with this one. It counts the call as open until ctx ends, if there is room or always is set.
func (a *account) begin(ctx context.Context, always bool) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.open.Len() >= a.calls && !always {
		return a.open.Len() + 1
	}
	call := a.open.PushBack(a.read)
	context.AfterFunc(ctx, func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.open.Remove(call)
		a.ended.Broadcast()
	})
	return a.open.Len()
}

// full returns nil if the caller's connections may be read. If the bytes read since its oldest open call
// began have reached the quota, full returns a channel that is closed when one of its calls ends.
func (a *account) full() <-chan struct{} {
	a.mu.Lock()
	defer a.mu.Unlock()
	if oldest := a.open.Front(); oldest == nil || a.read-oldest.Value.(int64) < int64(a.in) {
		return nil
	}
	return a.ended.Next()
}

// A meteredConn is a connection that is read only as its account allows.
// If it stays unread for long, it is closed as silent (alive.go), which ends its calls and so frees the quota.
type meteredConn struct {
	net.Conn
	*account
	own    *account // of what is reserved for this connection, or nil; it is charged too, and either account may let it go on
	accord func() *wire.Accord
	alive  context.Context
	close  context.CancelFunc
	owed   atomic.Int64 // bytes of replies that gRPC has yet to write
}

func (c *meteredConn) Read(b []byte) (int, error) {
	own := cmp.Or(c.own, c.account)
	if pause := min(c.pause(), own.pause()); pause > 0 {
		c.throttled()
		sleep.For(c.alive, pause)
	}
	for c.alive.Err() == nil {
		ended, ownEnded := c.full(), own.full()
		if ended == nil || ownEnded == nil {
			break
		}
		c.throttled()
		select {
		case <-ended:
		case <-ownEnded:
		case <-c.alive.Done():
		}
	}
	if c.alive.Err() != nil {
		return 0, net.ErrClosed
	}
	n, err := c.Conn.Read(b[:min(len(b), c.in)])
	c.countRead(c.weight(n))
	if c.own != nil {
		c.own.countRead(n)
	}
	return n, err
}

// weight returns what some bytes count for against the caller's quota.
func (c *meteredConn) weight(bytes int) int {
	if c.openings {
		return int(c.accord().OpeningWeight(bytes))
	}
	return bytes
}

// pause returns how long reading must wait for the rate limits.
func (a *account) pause() time.Duration { return max(debt(a.callRate), debt(a.byteRate)) }

func (a *account) countRead(n int) {
	a.byteRate.ReserveN(time.Now(), min(n, a.in))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.read += int64(n)
}

// debt returns how long it will take l to refill the tokens that have been reserved beyond its balance.
// It is not positive if there are none.
func debt(l *rate.Limiter) time.Duration {
	return time.Duration(-l.Tokens() / float64(l.Limit()) * float64(time.Second))
}

func (c *meteredConn) Close() error {
	c.leave()
	return c.Conn.Close()
}

// leave takes the connection off its account.
func (c *meteredConn) leave() {
	c.close()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.conns = slices.DeleteFunc(c.conns, func(other *meteredConn) bool { return other == c })
}

// UploadQuota is how many bytes of messages a caller that sends openings may have in a server's memory. By their weight,
// two of the largest openings fit.
const UploadQuota = 42 << 20
