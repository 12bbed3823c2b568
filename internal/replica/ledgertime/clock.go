package ledgertime

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/replica/rules"
	"github.com/tapseal/tapseal/proto/tickpb"
)

// Access lets only replicas call a clock.
var Access = rpc.Access{tickpb.Clock_Tell_FullMethodName: {wire.Replica}}

// A Clock is one replica's ledger time. Its methods may be called from any goroutine, even before Run.
type Clock struct {
	self    *node.Self
	fit     func() error
	proved  func(beyond time.Duration) time.Duration
	started time.Time
	heard   chan struct{} // wakes Run

	mu      sync.Mutex
	counter counter
	synced  counter      // as of the last sync; its field told is not used
	changed sleep.Signal // given at each sync
}

// New returns a replica's clock. While fit returns an error, the replica follows the others' time and does not count
// towards their majority. proved returns a later time than its argument if the ledger proves that that was reached.
func New(self *node.Self, fit func() error, proved func(beyond time.Duration) time.Duration) *Clock {
	return &Clock{
		self: self, fit: fit, proved: proved, started: time.Now(), heard: make(chan struct{}, 1),
		counter: counter{replicas: len(self.Accord().Replicas()), told: map[string]uint64{}},
	}
}

// Now returns ledger time. It goes back only if this replica's disk does. After a start or an outage it is out of date for a
// moment, and then jumps.
func (c *Clock) Now() time.Duration {
	now, _ := c.Running()
	return now
}

// Running is like Now, and also reports whether the time is advancing and up to date. If it is, it is no earlier than where
// any honest replica stood during the last outage.
func (c *Clock) Running() (time.Duration, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Duration(c.synced.count) * rules.TickEvery, c.synced.running(time.Since(c.started))
}

// Changed returns a channel that is closed when the time next advances.
func (c *Clock) Changed() <-chan struct{} {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.changed.Next()
}

// Register adds the clock's service to a server.
func (c *Clock) Register(srv *rpc.Server) { tickpb.RegisterClockServer(srv, service{clock: c}) }

type service struct {
	tickpb.UnimplementedClockServer
	clock *Clock
}

func (s service) Tell(call tickpb.Clock_TellServer) error {
	for range 4 * Stall / rules.TickEvery { // so that the quota of calls bounds the counts too
		tick, err := call.Recv()
		if err == io.EOF {
			break
		} else if err != nil {
			return err
		}
		s.clock.hear(rpc.Caller(call.Context()).Name, tick.Number)
	}
	return call.SendAndClose(new(tickpb.Told))
}

func (c *Clock) hear(replica string, count uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.counter.hear(replica, count)
	sleep.Wake(c.heard)
}

// Run keeps the time until ctx ends. A disk that fails only stops this replica's clock until it works again.
func (c *Clock) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	for _, name := range c.self.Accord().Replicas() {
		wg.Go(func() { c.keepTelling(ctx, name) })
	}
	f := &file{disk: nodedisk.Of(c.self), accord: c.self.Accord().ID()}
	defer f.close()
	for failing := false; ctx.Err() == nil; {
		wait, err := c.step(f)
		if err != nil && !failing {
			c.self.Log.Warn("this replica cannot keep ledger time", "reason", err)
		}
		failing = err != nil
		select {
		case <-c.heard:
		case <-time.After(wait):
		case <-ctx.Done():
		}
	}
}

// step applies the rules, and syncs the count if it has risen. It returns how long to wait if nothing is heard.
func (c *Clock) step(f *file) (wait time.Duration, err error) {
	stored, err := f.load()
	if err != nil {
		return rules.TickEvery, err
	}
	proved, now := c.proved(c.Now()), time.Since(c.started)
	c.mu.Lock()
	c.counter.count, c.counter.proved = max(c.counter.count, stored), uint64(proved/rules.TickEvery)
	c.counter.advance(now)
	next, synced := c.counter, c.synced.count
	c.mu.Unlock()
	if next.count > synced {
		// A count that was only read is synced too, since the last process may have died before it did so.
		if err := f.store(next.count); err != nil {
			return rules.TickEvery, err
		}
		c.mu.Lock()
		c.synced = next
		c.changed.Broadcast()
		c.mu.Unlock()
	}
	if now >= next.due() {
		return rules.TickEvery, nil // The rules await a majority, and hearing from one ends this wait.
	}
	return next.due() - time.Since(c.started), nil
}

// keepTelling tells a replica, which may be this one, of each synced count, until ctx ends.
func (c *Clock) keepTelling(ctx context.Context, name string) {
	for ctx.Err() == nil {
		if err := c.tell(ctx, name); err != nil {
			sleep.For(ctx, rules.TickEvery/2)
		}
	}
}

// tell makes one call, which carries the counts of a short while: an open call counts against the caller's quota.
// It repeats itself, so that it finds out if the other has restarted.
func (c *Clock) tell(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, 2*Stall)
	defer cancel()
	var call tickpb.Clock_TellClient
	for began := time.Now(); time.Since(began) < Stall && ctx.Err() == nil; {
		changed, count := c.Changed(), uint64(c.Now()/rules.TickEvery)
		err := c.checkTellable(count)
		if err == nil && call == nil && name != c.self.Name {
			if call, err = tickpb.NewClockClient(c.self.RPC.Dial(name)).Tell(ctx); err == nil {
				defer call.CloseAndRecv() // To cancel the call could drop the last count.
			}
		}
		if err != nil {
			return err
		} else if call == nil {
			c.hear(name, count)
		} else if err := call.Send(&tickpb.Tick{Number: count}); err != nil {
			return err
		}
		select {
		case <-changed:
		case <-time.After(2 * rules.TickEvery):
		case <-ctx.Done():
		}
	}
	return nil
}

func (c *Clock) checkTellable(count uint64) error {
	if err := c.fit(); err != nil {
		return err
	}
	if near := time.Duration(count)*rules.TickEvery + Stall; c.proved(near) > near {
		return errors.New("the count is behind the ledger")
	}
	return nil
}
