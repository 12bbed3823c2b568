package vault

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/internal/nodedisk"
	"github.com/tapseal/tapseal/internal/operator/drawn"
)

// Attempts opens a challenge so many times in a row as a revealer would, and returns how many attempts failed.
func Attempts(ctx context.Context, self *node.Self, c Challenge, times int, step, window time.Duration) (failed int64) {
	r := &revealer{self: self, retries: make(chan struct{}, openers), drawn: drawn.NewStore(nodedisk.Of(self, drawnFolder), self.Secrets, mostDrawn)}
	for range times {
		w := &epochWork{revealer: r, epoch: c.Epoch, step: step, window: window, ready: make(chan posting, 1)}
		w.open(ctx, []*task{newTask(ctx, c)}, r.queue.enqueue(c.Epoch))
	}
	return r.failed.Load()
}
