// Package hardware imitates the accelerators on which the stand-in model runs. They do a fixed number of operations in a
// second, and serving, idle work and any cheat's training all draw on that. The arithmetic itself is done by the CPU,
// which is many times faster. A [Pool] only makes its callers wait for as long as accelerators would have taken.
//
// A pool is a timetable. [Pool.Run] books the next free stretch of it, and waits until that stretch is over. Time that
// passes with nothing booked is spare, and only idle work that was waiting may use it. Idle work claims spare time shortly after it has
// passed, and not as it passes. That saves waking for each step, and means that a pause of the whole machine loses
// nothing. Requests still feel idle work as they would on a real accelerator: one that arrives during a step of it waits
// for that step to end.
package hardware

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/idle"
)

// Rate is how many multiply-adds one of the stand-in's accelerators does in a second. That is about 360 reference
// requests to the model nano, and a thirtieth of what one processor core can do with AVX2.
const Rate = 100_000_000

// Declare returns the accord's term for some such accelerators. A unit of idle work takes one of them 2.6 ms, in steps of
// 0.16 ms. The cap on served credit leaves room for 100 reference requests a second on each, and the engines'
// share for 125.
func Declare(accelerators uint32) wire.Compute {
	return wire.Compute{
		Accelerators: accelerators, Rate: Rate, Idle: wire.IdleShape{Rows: 4, Width: 64, Steps: 16},
		Expiry: wire.Duration{Duration: 3 * time.Second}, Budget: 0.05, ServedCap: 0.3, EnginePercent: 35,
		Imitated: true,
	}
}

const (
	// CatchUp is how long spare time can still be claimed. So in any period, a pool grants at most the work of that
	// period and of CatchUp, give or take a step.
	CatchUp = 2 * time.Second

	// idlePoll is the least time for which idle work sleeps when it finds too little spare time.
	idlePoll = 10 * time.Millisecond
)

// A Pool is some accelerators that work as one. It is safe for concurrent use, and so are several processes' pools that
// were opened from one file. A nil Pool has no limit, and its Run and Continue return at once.
type Pool struct {
	rate  func() float64 // operations in a second; see [Later]
	now   func() time.Duration
	table *timetable
}

// A timetable is the state that a pool's users share. Its times are in nanoseconds. It has no lock, so a process that is
// paused or killed holds up no other. One that dies between two of its writes loses some spare time, and never adds any.
type timetable struct {
	bookedUntil atomic.Int64 // all earlier time has been given to Run, added to spare, or lost
	spare       atomic.Int64 // at most CatchUp
	idleStep    atomic.Int64 // how long a step of the latest idle work takes
	idleUntil   atomic.Int64 // until when that work is taken to be running in spare time
	servedUntil atomic.Int64 // until when the engines have used up their share
}

// New returns a pool that does rate operations in a second, and that no other process shares.
func New(rate float64) *Pool { return Later(func() float64 { return rate }) }

// Later is like [New], for accelerators that may not be there yet. The pool has no limit while rate returns 0, and then keeps
// the first other result.
func Later(rate func() float64) *Pool {
	origin := time.Now()
	var kept atomic.Pointer[float64]
	first := func() float64 {
		if kept.Load() == nil {
			now := rate()
			if now == 0 {
				return 0
			}
			kept.CompareAndSwap(nil, new(now))
		}
		return *kept.Load()
	}
	return &Pool{first, func() time.Duration { return time.Since(origin) }, new(timetable)}
}

// Limited reports whether the pool makes anybody wait.
func (p *Pool) Limited() bool { return p != nil && p.rate() > 0 }

// Rate returns how many operations the pool does in a second.
func (p *Pool) Rate() float64 { return p.rate() }

// duration returns how long the pool takes over some operations, rounded up.
func (p *Pool) duration(operations uint64) int64 {
	return int64(float64(operations)/(p.rate()/float64(time.Second))) + 1
}

// Takes returns how long some operations keep the pool busy.
func (p *Pool) Takes(operations uint64) time.Duration {
	if !p.Limited() {
		return 0
	}
	return time.Duration(p.duration(operations))
}

// Serve is Run, or Continue if continued, for an engine that may have only a percentage of the pool. With 0 it has all.
// An engine that has rested may go ahead of its share by burst, so light traffic is not slowed.
func (p *Pool) Serve(operations uint64, percent int64, continued bool) {
	const burst = 10 * idlePoll
	for operations > 0 && p.Limited() {
		part := operations
		if percent > 0 { // A long prompt is read in parts, with idle work between them.
			part = min(part, max(uint64(p.rate()*idlePoll.Seconds()), 1))
			if wait := p.takeShare(p.duration(part)*100/percent, burst); wait > 0 {
				time.Sleep(wait)
				continued = false
			}
		}
		if continued {
			p.Continue(part)
		} else {
			p.Run(part)
		}
		operations, continued = operations-part, true
	}
}

// takeShare uses up the engines' share for the given time, and returns how long the caller must wait for its turn.
func (p *Pool) takeShare(length int64, burst time.Duration) time.Duration {
	for {
		until, now := p.table.servedUntil.Load(), p.now()
		start := max(until, int64(now-burst))
		if p.table.servedUntil.CompareAndSwap(until, start+length) {
			return time.Duration(start) - now
		}
	}
}

// Run waits until the pool has done some operations. They come after those of earlier calls, and before any idle work
// that has not begun its step.
func (p *Pool) Run(operations uint64) { p.run(operations, 0) }

// Continue is like Run, for a caller that has had work to do ever since its last call. A real engine queues its next step
// while the last is running, whereas the stand-in must wake up first. So these operations may take the time that has passed
// since, unless idle work has claimed it.
func (p *Pool) Continue(operations uint64) { p.run(operations, 2*idlePoll) }

func (p *Pool) run(operations uint64, backdate time.Duration) {
	if operations == 0 || !p.Limited() {
		return
	}
	sleep.Precisely(p.book(p.duration(operations), backdate) - p.now())
}

// book reserves the next free stretch of the given length, and returns when that ends. The stretch follows the last one
// directly if that ended at most backdate ago.
func (p *Pool) book(length int64, backdate time.Duration) time.Duration {
	t := p.table
	for {
		booked, now := t.bookedUntil.Load(), int64(p.now())
		gap, step, idleUntil := now-booked, t.idleStep.Load(), t.idleUntil.Load()
		if gap <= int64(backdate) {
			gap = 0
		} else if length > 0 && step > 0 && now < idleUntil {
			gap = (gap + step - 1) / step * step // idle work finishes its step first
		}
		end := booked + gap + length
		if !t.bookedUntil.CompareAndSwap(booked, end) {
			continue
		}
		if booked < idleUntil { // otherwise no idle work was waiting, and the gap is lost
			t.addSpare(gap)
		}
		return time.Duration(end)
	}
}

// addSpare changes the spare time by n, which may be negative. If there is too little for that, it changes nothing, and
// returns how much is missing.
func (t *timetable) addSpare(n int64) (missing time.Duration) {
	for {
		had := t.spare.Load()
		if had+n < 0 {
			return time.Duration(-(had + n))
		}
		if t.spare.CompareAndSwap(had, min(had+n, max(had, int64(CatchUp)))) {
			return 0
		}
	}
}

// Work implements [idle.Worker]. It computes the unit once the pool has had enough spare time for it.
func (p *Pool) Work(ctx context.Context, t idle.Task) ([]byte, error) {
	err := t.Validate()
	if err != nil {
		return nil, err
	}
	if !p.Limited() {
		return nil, errors.New("the accord declares no imitated accelerators: give the gateway --idle-worker")
	}
	operations := t.Operations()
	if t.Band != nil {
		operations /= uint64(t.Bands)
	}
	for owed := int64(p.Takes(operations)); owed > 0; {
		part := min(owed, int64(CatchUp/2)) // a long unit is paid for in parts
		missing := p.claimSpare(part, p.duration(t.StepOperations()))
		if missing == 0 {
			owed -= part
		} else if !sleep.For(ctx, max(missing, idlePoll)) {
			return nil, ctx.Err()
		}
	}
	return idle.CPU{}.Work(ctx, t)
}

// claimSpare takes spare time for idle work whose steps have the given length. If there is too little, it takes none, and
// returns how much is missing.
func (p *Pool) claimSpare(length, step int64) (missing time.Duration) {
	free := p.book(0, 0)
	p.table.idleStep.Store(step)
	p.table.idleUntil.Store(int64(free + CatchUp))
	return p.table.addSpare(-length)
}
