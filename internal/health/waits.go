package health

import (
	"context"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// explainWait rewrites the line of a replica that is not ready, if that is the doing of other nodes.
func explainWait(ctx context.Context, self *node.Self, replica wire.Node, line *Line) {
	ctx, cancel := context.WithTimeout(ctx, 2*rpc.AnswerTimeout)
	defer cancel()
	if ask(ctx, self, replica, ledger.AskAwaitsReveals) == OK {
		line.Detail, line.Advice = "it is sound, but takes no records while reveals are overdue", "see to the vaults and the taps"
	}
	var awaited []string
	for _, n := range self.Accord().Nodes {
		if n.Role != wire.Replica && n.Role != wire.Gateway && ask(ctx, self, replica, ledger.AskAwaits+n.Name) == OK {
			awaited = append(awaited, n.Name)
		}
	}
	if len(awaited) > 0 {
		line.Detail = "most replicas restarted together, so it waits to hear from " + evidence.ListNames(awaited)
		line.Advice = "start each, on an empty folder if its disk is lost; an office must also reach its witnesses"
	}
}
