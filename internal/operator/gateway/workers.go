package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/idle"
)

// This file finds out which idle workers are failing. Their units alone cannot tell: a gateway may get no seeds, and a
// frozen server's units end just like those of one whose accelerators are busy with answers.

const (
	// checkInterval is how long a worker may finish no unit before it is checked.
	checkInterval = 2 * time.Second
	// checkTimeout is how long each step of a check waits.
	checkTimeout = 5 * time.Second
)

// A watchedWorker is an idle worker, with what is known of its health.
type watchedWorker struct {
	idle.Worker
	failing  atomic.Bool
	finished atomic.Bool // it has finished a unit since watch last looked
}

// Work implements [idle.Worker]. A unit that ends with its context says nothing about the worker.
func (w *watchedWorker) Work(ctx context.Context, t idle.Task) ([]byte, error) {
	result, err := w.Worker.Work(ctx, t)
	if err == nil || ctx.Err() == nil {
		w.failing.Store(err != nil)
		w.finished.Store(err == nil)
	}
	return result, err
}

// watch checks a worker whenever it finishes no units, until ctx ends.
func (d *Idler) watch(ctx context.Context, w *watchedWorker) {
	for sleep.For(ctx, checkInterval) {
		if w.finished.Swap(false) || !d.needed() {
			continue
		}
		err := w.check(ctx)
		if w.finished.Load() || ctx.Err() != nil {
			continue
		}
		known := w.failing.Swap(err != nil)
		if err != nil && !known {
			d.self.Log.Warn("an idle worker does not answer, so its capacity is unexplained; restart it", "error", err)
		}
	}
}

// check returns an error if the worker's server does not answer, or if it was failing and fails a trial unit too.
func (w *watchedWorker) check(ctx context.Context) error {
	if server, ok := w.Worker.(idle.Pinger); ok {
		ping, cancel := context.WithTimeout(ctx, checkTimeout)
		defer cancel()
		err := server.Ping(ping)
		if err != nil {
			return err
		}
	}
	if !w.failing.Load() {
		return nil
	}
	trial, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	_, err := w.Worker.Work(trial, idle.KnownAnswers()[0].Task)
	if trial.Err() != nil { // The unit was waiting behind answers.
		return nil
	}
	return err
}
