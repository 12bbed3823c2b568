package checker

import (
	"context"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/internal/ledger"
)

// An archiveWatch ends the replays of epochs that the other two checkers have closed. They wait for slots in order. So
// a checker that is a little too slow would otherwise spend all its time on those, and never check the other two again.
type archiveWatch struct{ replays sync.Map } // the set of *watchedReplay

type watchedReplay struct {
	epoch uint64
	end   context.CancelCauseFunc
}

// until returns a context that ends with [quorum.ErrFrozen] once an epoch is archived. The caller must call done.
func (w *archiveWatch) until(ctx context.Context, epoch uint64) (_ context.Context, done func()) {
	ctx, end := context.WithCancelCause(ctx)
	r := &watchedReplay{epoch, end}
	w.replays.Store(r, nil)
	return ctx, func() { w.replays.Delete(r); end(nil) }
}

// watchArchive does that until ctx ends. It goes by certificates, so that no liar can keep the checker from a replay.
func (c *checker) watchArchive(ctx context.Context) {
	for replicas := ledger.NewWary(c.self); sleep.Beat(ctx, time.Second); replicas.AskAnother() {
		if c.waiting.Load() <= c.pool.busy.Load() {
			continue
		}
		archived, _ := replicas.LastArchived(ctx) // The next round tries again.
		for key := range c.archived.replays.Range {
			if r := key.(*watchedReplay); r.epoch <= archived {
				r.end(quorum.ErrFrozen)
			}
		}
	}
}
