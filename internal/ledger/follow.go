package ledger

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/node"
	"github.com/tapseal/tapseal/internal/sleep"
)

// rememberedFile is the amended accord in a node's data folder. Without it, a
// node that restarts could not find replicas that have moved since its own
// accord.toml was written. Losing it costs nothing else.
const rememberedFile = "amended.toml"

// WithSavedAmendments returns a with the amendments that [Follow] left in a data folder.
// They are signed, so a file that is old, damaged or foreign adds nothing.
func WithSavedAmendments(a *audit.Accord, data string) *audit.Accord {
	if saved, err := accord.Load(filepath.Join(data, rememberedFile)); err == nil {
		if merged, err := a.Merge(saved.Amendments()); err == nil {
			return merged
		}
	}
	return a
}

// A node that the ledger has not answered for this long asks its peers for amendments.
const outOfTouch = 2 * PollHold

// Follow keeps self up with the ledger's amendments and its open epoch, until ctx
// ends or the node loses its [node.Self.Current], and then says which.
func Follow(ctx context.Context, self *node.Self) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	defer context.AfterFunc(self.Current(), stop)()

	var saving sync.Mutex
	saved := self.Accord()
	save := func() {
		saving.Lock()
		defer saving.Unlock()
		if a := self.Accord(); a != saved {
			saved = a
			self.Log.Info("the accord was amended", "amendments", len(a.Amendments()))
			if err := remember(a, self.Dir); err != nil {
				self.Log.Warn("cannot save the amended accord", "error", err)
			}
		}
	}
	defer save()

	var answered atomic.Pointer[time.Time]
	answered.Store(new(time.Now()))
	var gossip sync.WaitGroup
	gossip.Go(func() {
		for sleep.For(ctx, PollHold) {
			if time.Since(*answered.Load()) >= outOfTouch {
				self.RPC.LearnAmendments(ctx) // which offers this node's as well
			} else if self.Node().Role == audit.Replica {
				self.RPC.OfferAmendments(ctx)
			}
			save()
		}
	})
	_, err := New(self).Await(ctx, func(status Status) bool {
		answered.Store(new(time.Now()))
		self.SetSealed(status.Sealed)
		save()
		return false
	})
	stop()
	gossip.Wait()
	return cmp.Or(context.Cause(self.Current()), err)
}

func remember(a *audit.Accord, data string) error {
	if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	return accord.Update(filepath.Join(data, rememberedFile), a)
}
