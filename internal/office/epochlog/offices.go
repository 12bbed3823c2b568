package epochlog

import (
	"context"
	"net/http"
	"slices"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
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
// except, if any. It asks them all at once, or those that hang could let the caller's reading go stale.
func AskOffices(ctx context.Context, self *node.Self, epoch uint64, except string) (w Witnessed) {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	directory := self.Accord().Directory()
	names := slices.DeleteFunc(slices.Clone(directory.NamesSince(wire.Office, epoch)), func(name string) bool { return name == except })
	responses := make([]*http.Response, len(names))
	parallel.Each(names, func(i int, name string) {
		n, _ := directory.Node(name)
		responses[i], _ = ledger.AskConsole(ctx, self, n) // nil if it does not answer
	})
	for i, name := range names {
		if responses[i] == nil {
			w.Unasked = append(w.Unasked, name)
		} else if responses[i].Header.Get(ConflictHeader) != "" {
			w.Conflicts = append(w.Conflicts, "A witness of "+name)
		}
	}
	return w
}
