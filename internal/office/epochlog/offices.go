package epochlog

import (
	"context"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/ledger"
)

// Witnessed is what a reader has heard about a site's witnesses.
type Witnessed struct {
	Conflicts []string // the words that name each witness that has seen another history, to begin a sentence
	Unasked   []string // the offices that did not answer, whose witnesses may have
}

// AskOffices asks about the witnesses of the offices that work in the given epoch, or later. It leaves out the one named
// except, if any.
func AskOffices(ctx context.Context, self *node.Self, epoch uint64, except string) (w Witnessed) {
	directory := self.Accord().Directory()
	for _, name := range directory.NamesSince(wire.Office, epoch) {
		if name == except {
			continue
		}
		n, _ := directory.Node(name)
		asking, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
		response, err := ledger.AskConsole(asking, self, n)
		cancel()
		if err != nil {
			w.Unasked = append(w.Unasked, name)
		} else if response.Header.Get(ConflictHeader) != "" {
			w.Conflicts = append(w.Conflicts, "A witness of "+name)
		}
	}
	return w
}
