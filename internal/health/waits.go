package health

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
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
	if awaited := awaitedBy(ctx, self, replica); len(awaited) > 0 {
		line.Detail, line.Advice = "it is sound, but waits to hear from "+evidence.ListNames(awaited), awaitedAdvice
	}
}

const awaitedAdvice = "start each, on an empty folder if its disk is lost; if its key is gone too, replace that or retire the node " +
	`with "tapseal accord enact"; an office must also reach its witnesses`

// awaitedBy returns the nodes from which a replica must hear before it seals.
func awaitedBy(ctx context.Context, self *node.Self, replica wire.Node) (awaited []string) {
	for _, n := range self.Accord().Directory().StayingNodes() {
		if n.Role != wire.Gateway && ask(ctx, self, replica, wire.AwaitsQuestion+n.Name) == OK {
			awaited = append(awaited, n.Name)
		}
	}
	return awaited
}

// heardWithin is ample for the replicas to hear from a node that has just become ready.
const heardWithin = 3 * time.Second

// awaitedForSeals returns the nodes without which nothing is sealed.
func awaitedForSeals(ctx context.Context, self *node.Self) []string {
	ctx, cancel := context.WithTimeout(ctx, heardWithin+2*rpc.AnswerTimeout)
	defer cancel()
	for began := time.Now(); ; sleep.For(ctx, heardWithin/20) {
		waiting, free := poll(ctx, self, wire.Replica, wire.AwaitsQuestion)
		if len(waiting) == 0 || len(free) >= self.Accord().Majority() {
			return nil
		}
		if time.Since(began) >= heardWithin {
			return awaitedBy(ctx, self, wire.Node{Name: waiting[0]})
		}
	}
}
