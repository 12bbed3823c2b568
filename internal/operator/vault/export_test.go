package vault

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/node"
)

// Attempts opens a challenge so many times in a row as a revealer would, and returns how many attempts failed.
func Attempts(ctx context.Context, self *node.Self, c Challenge, times int, step, window time.Duration) (failed int64) {
	r := &revealer{self: self, retries: make(chan struct{}, openers)}
	for range times {
		r.open(ctx, &task{Challenge: c, unsettled: ctx}, r.backlog.join(c.Epoch), step, window, make(chan ledger.Opening, 1))
	}
	return r.failed.Load()
}
