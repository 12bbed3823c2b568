package replica

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/test/support/sim"
)

// A hungLog blocks the line that is written just before the accord is saved, as a hung disk blocks the write.
type hungLog struct{ until <-chan struct{} }

func (l hungLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("was amended")) {
		<-l.until
	}
	return len(line), nil
}

func TestANodeFollowsTheLedgerWhileSavingAnAmendmentHangs(t *testing.T) {
	sim.Test(t, func(t *testing.T) {
		c := newClusterOfFour(t)
		c.tap("tap-0").serve(1)
		ctx, stop := context.WithCancel(c.ctx)
		var following sync.WaitGroup
		defer following.Wait()
		defer stop()
		self, statuses := c.Self("checker-0"), new(atomic.Int32)
		self.Log = slog.New(slog.NewTextHandler(hungLog{ctx.Done()}, nil))
		following.Go(func() {
			quorum.New(self).Follow(ctx, func(context.Context, quorum.Status) { statuses.Add(1) }, func(context.Context, bool) {})
		})
		time.Sleep(time.Second)
		_, err := self.Adopt(c.Amend(func(terms *wire.Terms) { terms.Policy.Samples += 2 }).Amendments())
		must(t, err)
		time.Sleep(3 * time.Second)
		before := statuses.Load()
		time.Sleep(10 * time.Second)
		if statuses.Load() == before {
			t.Error("it has stopped following")
		}
	})
}
