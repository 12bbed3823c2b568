package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/standing"
)

// This file keeps the accelerators supplied with idle work, if the accord accounts for compute. Taps send seeds, each of
// which stands for many units of work and soon expires. All of a gateway's workers take their units from one seed at a
// time, for [standing.IdleHold], so that it returns few answers, with many results in each.

// The stages of a seed's life, as shares of the accord's expiry.
const (
	// tooOld is the age from which no unit is begun, since it might not be done in time.
	tooOld = 0.4
	// answerBy is the age at which a seed is answered with whatever is done. The rest of its life is for the way back.
	answerBy = 0.7
)

// An Idler is an [inference.Engine] for seeds, which it answers with the results of its workers.
type Idler struct {
	self    *node.Self
	arrived chan struct{} // has a value if a seed may be waiting
	workers []*watchedWorker

	done atomic.Uint64 // units whose results were returned

	// mu guards the fields below, and those of every seed.
	mu      sync.Mutex
	waiting []*seed // newest last
	current *seed   // nil if no seed is in use
}

// A seed is the state of a seed from its arrival until it is answered. That happens when its context ends, for whatever reason.
type seed struct {
	inference.IdleWork
	ctx    context.Context
	answer context.CancelFunc

	stopAt  time.Time // when it hands out no more units
	next    int       // the first unit that it has not handed out
	running int       // units that workers have
	results link.IdleResults
}

// NewIdler returns an idler that keeps one unit in progress on each of the workers, until ctx ends. List a worker several
// times in a row to give it several. With no workers, the idler answers every seed with nothing, and reports that as a failure.
func NewIdler(ctx context.Context, self *node.Self, workers []idle.Worker) *Idler {
	d := &Idler{self: self, arrived: make(chan struct{}, 1)}
	self.Counter("gateway_idle_units_total", "Units of idle work whose results have been returned.", func() float64 { return float64(d.done.Load()) })
	var watched *watchedWorker
	for i, w := range workers {
		if _, served := w.(idle.Pinger); i == 0 || !served || w != workers[i-1] { // A server is watched only once.
			watched = &watchedWorker{Worker: w}
			d.workers = append(d.workers, watched)
			go d.watch(ctx, watched)
		}
		go d.keepBusy(ctx, watched)
	}
	self.Gauge("gateway_idle_workers_failing", "Idle workers that fail, or do not answer.", func() float64 { return float64(d.failing()) })
	if len(workers) == 0 { // An amendment may declare a capacity at any time.
		go d.keepBusy(ctx, noWorker{})
	}
	return d
}

// Fails reports whether the accord accounts for compute, and a worker is failing or there is none.
func (d *Idler) Fails() bool {
	return d.needed() && (len(d.workers) == 0 || d.failing() > 0)
}

// needed reports whether the terms account for compute, now or after an amendment that is pending.
func (d *Idler) needed() bool {
	for terms := range d.self.Accord().Since(d.self.Epoch()) {
		if terms.Own().Policy.Compute.Declared() {
			return true
		}
	}
	return false
}

func (d *Idler) failing() (n int) {
	for _, w := range d.workers {
		if w.failing.Load() {
			n++
		}
	}
	return n
}

type noWorker struct{}

func (noWorker) Work(context.Context, idle.Task) ([]byte, error) {
	return nil, errors.New("the accord accounts for compute, but this gateway has nothing to do idle work; " +
		"give it --idle-worker")
}

// age returns how old a seed is at a stage of its life, such as tooOld.
func (d *Idler) age(stage float64) time.Duration {
	return time.Duration(stage * float64(d.self.Policy().Compute.Expiry.Duration))
}

// Start implements [inference.Engine].
func (d *Idler) Start(x *link.Exchange, emit func(*link.Piece)) (cancel func()) {
	work, err := inference.IdleWorkOf(x)
	if err != nil {
		emit(inference.IdleAnswer(nil, x.Number))
		return func() {}
	}
	s := &seed{IdleWork: work, stopAt: time.Now().Add(d.age(tooOld))}
	s.ctx, s.answer = context.WithTimeout(context.Background(), d.age(answerBy))
	d.mu.Lock()
	d.waiting = append(d.waiting, s)
	d.mu.Unlock()
	sleep.Wake(d.arrived)

	context.AfterFunc(s.ctx, func() {
		d.mu.Lock()
		d.waiting = slices.DeleteFunc(d.waiting, func(other *seed) bool { return other == s })
		results := s.results
		s.results = nil // a unit that ends later must not change what is emitted
		d.mu.Unlock()
		d.done.Add(uint64(len(results.Done())))
		emit(inference.IdleAnswer(results, x.Number))
	})
	return s.answer
}

// keepBusy gives a worker one unit after another, until ctx ends.
func (d *Idler) keepBusy(ctx context.Context, w idle.Worker) {
	for ctx.Err() == nil {
		s, unit := d.take()
		if s == nil {
			select {
			case <-d.arrived:
			case <-ctx.Done():
			}
			continue
		}
		result, err := w.Work(s.ctx, idle.Task{IdleShape: s.Shape, Seed: s.Seed(unit)})
		failed := err != nil && s.ctx.Err() == nil
		d.finish(s, unit, result, err)
		if failed {
			d.self.Log.Warn("idle work failed, so that capacity is unexplained; check the idle worker", "error", err)
			sleep.For(ctx, sleep.AfterFailure)
		}
	}
}

// take returns the next unit to work on, or a nil seed if there is none. It moves on to the newest seed when the current
// one is used up. It gives back any that it finds too old, so that their taps send new ones.
func (d *Idler) take() (s *seed, unit int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.current == nil || !d.current.hasUnits() {
		if d.current != nil && d.current.running == 0 {
			d.current.answer()
		}
		d.current = nil
		if len(d.waiting) == 0 {
			return nil, 0
		}
		d.current, d.waiting = d.waiting[len(d.waiting)-1], d.waiting[:len(d.waiting)-1]
		if end := time.Now().Add(standing.IdleHold(d.self.Policy())); end.Before(d.current.stopAt) {
			d.current.stopAt = end
		}
	}
	sleep.Wake(d.arrived) // other workers may be waiting too
	s = d.current
	s.next++
	s.running++
	return s, s.next - 1
}

func (s *seed) hasUnits() bool {
	return s.next < s.Units && time.Now().Before(s.stopAt) && s.ctx.Err() == nil
}

// finish stores a unit's result, unless it failed. It answers the seed if that was the last unit that it will have.
func (d *Idler) finish(s *seed, unit int, result []byte, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err == nil {
		s.Store(&s.results, unit, result)
	}
	s.running--
	if s.running == 0 && !s.hasUnits() {
		s.answer()
	}
}
