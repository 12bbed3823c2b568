package tap

import (
	"context"
	"encoding/base64"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file checks that what the tap has released gets sealed. The tap is the only node that knows for certain what it
// released, so it is the last defence against replicas that hide records. It believes only seals that a majority has cosigned.

// sealCheckInterval is the pause between two checks.
const sealCheckInterval = time.Second

// sealCheckTimeout is the most that one check may take.
const sealCheckTimeout = 2 * sealCheckInterval

// A sealCheck follows the published seals. Its fields belong to the goroutine that calls round, except as noted.
type sealCheck struct {
	stop atomic.Pointer[error] // why the tap must refuse requests; nil if there is no reason

	mu    sync.Mutex
	lanes []*releasedLane // those that no seal has closed yet; guarded by mu

	next    uint64     // the next epoch to check
	last    *wire.Seal // the latest that was checked, or nil
	seen    sightings
	asking  slowCall[quorum.Status]
	askedAt time.Time
	reading slowCall[*wire.Published]

	unsealed func(epoch uint64) (time.Time, bool) // as [relay.Relay.Unsealed], or nil to ask in every round
}

// A slowCall lets a call outlast the check that began it. Otherwise a tap would never hear from slow replicas.
type slowCall[T any] struct{ answer chan quorum.Answer[T] } // nil between calls

// await begins a call, unless one is under way, and waits for its result until ctx ends.
func (s *slowCall[T]) await(ctx context.Context, call func(context.Context) (T, error)) (none T, _ error) {
	if s.answer == nil {
		s.answer = make(chan quorum.Answer[T], 1)
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), quorum.GiveUpAfter)
			defer cancel()
			value, err := call(ctx)
			s.answer <- quorum.Answer[T]{Value: value, Err: err}
		}()
	}
	select {
	case a := <-s.answer:
		s.answer = nil
		return a.Value, a.Err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

// A releasedLane is one of this process's lanes. The tap keeps at most one "promise" about it: that the records which it
// had released at some moment will be sealed by a certain epoch. Once a seal has kept that, the tap makes the next.
type releasedLane struct {
	id        wire.LaneID
	committed func() uint64 // how many of its records may have been released
	end       func()        // ends its session

	promised uint64         // this many records must be sealed...
	by       uint64         // ...by this epoch; 0 if nothing is promised
	served   time.Duration  // for how long the lane has grown since the promise
	seen     uint64         // what committed returned at the last check
	asked    uint64         // likewise, before the status was last asked for
	broken   *unsealedError // by the first seal that left records out, until one covers them
}

// An unsealedError says that a published seal leaves out released records. The seal is the evidence.
type unsealedError struct {
	lane     wire.LaneID
	released uint64
	seal     *wire.Seal
}

func (e *unsealedError) Error() string {
	return fmt.Sprintf(`lane %s released %d records, and the seal of epoch %d, with the root %s, still leaves some out; see "A lying replica" in docs/operate/replicas.md`,
		e.lane, e.released, e.seal.Epoch, e.seal.Root())
}

func (c *sealCheck) add(l *releasedLane) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lanes = append(c.lanes, l)
}

// abandon ends a lane whose records the replicas have admitted to losing, and expects no seal to cover them.
func (c *sealCheck) abandon(lane uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.IndexFunc(c.lanes, func(l *releasedLane) bool { return l.id.Number == lane }); i >= 0 {
		c.lanes[i].end()
		c.lanes = slices.Delete(c.lanes, i, i+1)
	}
}

// err returns why the tap must refuse requests, or nil.
func (c *sealCheck) err() error {
	if stop := c.stop.Load(); stop != nil {
		return *stop
	}
	return nil
}

// checkSeals checks the seals until ctx ends. One that leaves out released records stops the tap until they are sealed.
func (t *tap) checkSeals(ctx context.Context) {
	client := quorum.New(t.self)
	var logged *unsealedError
	for sleep.Beat(ctx, sealCheckInterval) {
		t.seals.unsealed = t.relay.Unsealed
		if len(t.models().changes) > 0 { // Such a model needs more recent sightings.
			t.seals.unsealed = nil
		}
		policy := t.self.Accord().InForce(t.self.Epoch()).Policy
		round, cancel := context.WithTimeout(ctx, sealCheckTimeout)
		published, inTouch := t.relay.Published()
		unsealed := t.seals.round(round, agreedSource{client}, 2*policy.Epoch.Duration+policy.Overdue.Duration)
		cancel()
		t.lastSeal.Store(t.seals.last)
		t.memory.unsealed.Forget(t.seals.last)
		t.terms.Store(provedTerms(t.self.Accord(), t.seals.last, t.terms.Load(), published, inTouch))
		t.sightings.Store(new(t.seals.seen))
		t.sizeQuota()
		if unsealed != nil && unsealed != logged {
			t.self.Log.Error("serving no more", "reason", unsealed, "seal", base64.StdEncoding.EncodeToString(wire.Marshal(unsealed.seal)))
			logged = unsealed
		}
	}
}

// sealSource is the part of a [quorum.Client] that the check uses.
type sealSource interface {
	Status(context.Context) (quorum.Status, error)
	Seal(ctx context.Context, epoch uint64) (*wire.Published, error)
}

// An agreedSource asks a majority how far the seals have come. One liar could otherwise hide that an epoch has begun, and so keep a
// withdrawn model in service.
type agreedSource struct{ *quorum.Client }

func (s agreedSource) Status(ctx context.Context) (quorum.Status, error) { return s.AgreedStatus(ctx) }

func (s agreedSource) Seal(ctx context.Context, epoch uint64) (*wire.Published, error) {
	p, err := s.Client.Seal(ctx, epoch)
	if err != nil {
		s.AskAnother() // This replica may be holding it back.
	}
	return p, err
}

// round makes new promises, and checks the old ones against any new seals.
//
// If epoch n is the last one sealed when a record has been released, then the seal of epoch n+2 must cover it. The head
// reports for n+1 may be older than the record, but those for n+2 cannot be.
//
// The replicas could hide every seal from the tap. So the tap also refuses requests while it has served for longer
// than limit with a promise that no seal has kept.
func (c *sealCheck) round(ctx context.Context, source sealSource, limit time.Duration) *unsealedError {
	c.mu.Lock()
	lanes := slices.Clone(c.lanes)
	c.mu.Unlock()
	for _, l := range lanes {
		if committed := l.committed(); committed > l.seen {
			l.seen, l.served = committed, l.served+sealCheckInterval
		}
	}
	status, began, err := c.status(ctx, source, lanes)
	c.seen = c.seen.with(sighting{status.Sealed, began}, time.Since(began), err == nil)
	if err == nil {
		if c.next == 0 {
			c.next = max(status.Published, 1)
		}
		for ; c.next <= status.Published; c.next++ {
			next := func(ctx context.Context) (*wire.Published, error) { return source.Seal(ctx, c.next) }
			published, err := c.reading.await(ctx, next)
			if err != nil {
				break
			}
			c.check(lanes, &published.Seal)
			c.last = &published.Seal
		}
		for _, l := range lanes {
			if l.by == 0 {
				l.promised, l.by = l.asked, max(status.Sealed+2, c.next)
			}
		}
	}
	var stop *error
	for _, l := range lanes {
		if l.broken != nil {
			c.stop.Store(new(error(l.broken)))
			return l.broken
		} else if l.served > limit {
			stop = new(fmt.Errorf("no published seal covers the last %v of service: see to the replicas", limit))
		}
	}
	c.stop.Store(stop)
	return nil
}

// status returns how far the seals had come at some time. It asks only for a new seal or a new promise.
func (c *sealCheck) status(ctx context.Context, s sealSource, lanes []*releasedLane) (quorum.Status, time.Time, error) {
	if c.unsealed != nil && c.next > 0 && !slices.ContainsFunc(lanes, func(l *releasedLane) bool { return l.by == 0 }) {
		if at, ok := c.unsealed(c.next); ok {
			return quorum.Status{Sealed: c.next - 1, Published: c.next - 1}, at, nil
		}
	}
	began := time.Now()
	if c.asking.answer == nil {
		c.askedAt = began
		for _, l := range lanes {
			l.asked = l.seen
		}
	}
	status, err := c.asking.await(ctx, s.Status)
	if c.asking.answer == nil { // It has ended, and may be from before a pause.
		began = c.askedAt
	}
	return status, began, err
}

// check compares the lanes with one published seal, and forgets those that it closes.
func (c *sealCheck) check(lanes []*releasedLane, seal *wire.Seal) {
	for _, l := range lanes {
		var sealed uint64
		e := seal.Entry(l.id)
		if e != nil {
			sealed = e.Head.Size
		}
		switch {
		case l.broken != nil && sealed < l.broken.released: // Restored replicas may yet get them back from the tap.
		case e != nil && e.Closed && sealed < l.committed():
			l.broken = &unsealedError{l.id, l.committed(), seal}
		case e != nil && e.Closed || seal.ClosedEarlier(l.id): // the latter only if the lane ended before the first check
			l.by, l.served, l.broken = 0, 0, nil
			c.mu.Lock()
			c.lanes = slices.DeleteFunc(c.lanes, func(other *releasedLane) bool { return other == l })
			c.mu.Unlock()
		case l.by > 0 && sealed >= l.promised:
			l.by, l.served, l.broken = 0, 0, nil
		case l.by > 0 && seal.Epoch >= l.by:
			l.broken = &unsealedError{l.id, l.promised, seal}
		}
	}
}
