package ledger

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/internal/node"
)

// rememberedFile is the amended accord in a node's data folder. Without it, a
// node that restarts could not find replicas that have moved since its own
// accord.toml was written. Losing it costs nothing else.
const rememberedFile = "amended.toml"

// Remembered returns a with the amendments that [Follow] left in a data folder.
// They are signed, so a file that is old, damaged or foreign adds nothing.
func Remembered(a *audit.Accord, data string) *audit.Accord {
	if saved, err := accord.Load(filepath.Join(data, rememberedFile)); err == nil {
		if merged, err := a.Merge(saved.Amendments()); err == nil {
			return merged
		}
	}
	return a
}

// Follow keeps self up with the ledger's amendments and its open epoch, until ctx
// ends. It returns sooner if an amendment gives the node another key or
// address, since only a new process can take those up.
func Follow(ctx context.Context, self *node.Self) error {
	started, saved := self.Node(), self.Accord()
	var replaced error
	_, err := New(self).Await(ctx, func(status Status) bool {
		self.SetSealed(status.Sealed)
		if a := self.Accord(); a != saved {
			saved = a
			self.Log.Info("the accord was amended", "amendments", len(a.Amendments()))
			if err := remember(a, self.Dir); err != nil {
				self.Log.Warn("cannot save the amended accord", "error", err)
			}
			if now := self.Node(); now.Key != started.Key || now.Addr != started.Addr || now.Public != started.Public {
				replaced = fmt.Errorf("an amendment changed the key or address of %s; start it again as the accord now says", self.Name)
			}
		}
		return replaced != nil
	})
	if replaced != nil {
		return replaced
	}
	return err
}

func remember(a *audit.Accord, data string) error {
	if err := os.MkdirAll(data, 0o700); err != nil {
		return err
	}
	return accord.Update(filepath.Join(data, rememberedFile), a)
}
