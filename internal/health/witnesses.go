package health

import (
	"context"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/internal/office/epochlog"
)

// AskAboutWitnesses reports whether any office says that a witness has seen another history. It also returns the
// offices that did not answer, since their witnesses may have.
func AskAboutWitnesses(ctx context.Context, self *node.Self) (conflict bool, unasked []string) {
	for _, n := range self.Accord().Directory().StayingNodes() {
		if n.Role != wire.Office {
			continue
		}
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
