package health

import (
	"context"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/epochlog"
)

// AskAboutWitnesses reports whether any office says that a witness has seen another history. It also returns the
// offices that did not answer, since their witnesses may have. It asks those that work in the given epoch, or later.
func AskAboutWitnesses(ctx context.Context, self *node.Self, epoch uint64) (conflict bool, unasked []string) {
	directory := self.Accord().Directory()
	for _, name := range directory.NamesSince(wire.Office, epoch) {
		n, _ := directory.Node(name)
		asking, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
		response, err := askConsole(asking, self, n)
		cancel()
		if err != nil {
			unasked = append(unasked, n.Name)
		} else if response.Header.Get(epochlog.ConflictHeader) != "" {
			conflict = true
		}
	}
	return conflict, unasked
}
