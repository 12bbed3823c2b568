package health

import (
	"context"
	"slices"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/inference"
)

const unreachedAdvice = "let the taps through its host's firewall; stop none of their other gateways meanwhile"

// markUnreached changes the line of each well gateway to which one of its ready taps is not connected.
func markUnreached(ctx context.Context, inside *node.Self, nodes []wire.Node, lines []Line) {
	ready := map[string]bool{}
	for i, n := range nodes {
		_, listed := inside.Accord().Directory().StayingNode(n.Name)
		ready[n.Name] = listed && lines[i].State == OK
	}
	parallel.Each(nodes, func(i int, gateway wire.Node) {
		var absent []string
		for _, tap := range nodes {
			if ready[tap.Name] && ready[gateway.Name] && slices.Contains(tap.Gateways, gateway.Name) &&
				askNode(ctx, nil, inside, gateway, inference.AskLacksTap+tap.Name) == OK {
				absent = append(absent, tap.Name)
			}
		}
		if len(absent) > 0 {
			lines[i] = Line{gateway.Name, Degraded, "it has no connection from " + evidence.ListNames(absent), unreachedAdvice}
		}
	})
}
