package vault

import (
	"context"
	"sync"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
)

// A vault works through one tap at a time, and takes its word for what is drawn and revealed. A tap's key could
// swallow the openings or call them recorded. The reveals would then be overdue, which stops every link.
// So the vault is done with an epoch only once a majority of the replicas has signed that it is settled.

// runUntilProved calls run. Whenever the oldest unsettled epoch makes no progress, it turns to the next tap. If the
// vault is not at work on that epoch, it also begins again from there.
func (r *revealer) runUntilProved(ctx context.Context, memory *quorum.Memory) {
	for ctx.Err() == nil {
		var running sync.WaitGroup
		attempt, stop := context.WithCancel(ctx)
		running.Go(func() { r.run(attempt, memory.Reminder().Reach().Settled+1) })
		tap := r.awaitNeglect(ctx, memory)
		stop()
		running.Wait()
		r.draws.clear()
		r.courier.Preferred.Store(tap)
		r.ledger.Preferred.Store(tap)
	}
}

// awaitNeglect returns the next tap to prefer, once the vault has long done nothing about an unsettled epoch.
func (r *revealer) awaitNeglect(ctx context.Context, memory *quorum.Memory) (tap uint32) {
	type progress struct {
		epoch uint64
		tasks int
	}
	// The pause leaves time for the proof to come.
	for last := (progress{}); sleep.For(ctx, max(r.self.Policy().Deadline.Duration/4, 2*askTapsEvery)); {
		proved, now := memory.Reminder().Reach(), progress{}
		if proved.Settled < proved.Sealed {
			now = progress{proved.Settled + 1, r.draws.left(proved.Settled + 1)}
		}
		if now == last && now.epoch > 0 {
			r.doubted.Store(proved.Sealed)
			tap = r.courier.Preferred.Add(1)
			if now.tasks == 0 && r.reading.Load() != now.epoch { // A large draw may take a busy vault long to read.
				break
			}
		}
		last = now
	}
	return tap
}

// left returns how many of an epoch's tasks are not known to have a reveal. It is 0 if the work must begin again.
func (o *openDraws) left(epoch uint64) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, d := range o.draws {
		if d.epoch == epoch && !d.undone {
			return len(d.tasks)
		}
	}
	return 0
}

// clear forgets the draws, whose work must have ended.
func (o *openDraws) clear() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.draws = nil
}
