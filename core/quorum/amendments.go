package quorum

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// AccordWith returns self's accord. If that has fewer than the given number of amendments, it first fetches them from r.
// One replica's word for them is not enough, so it then asks the others too, and fails if they do not bear r out.
func (c *Client) AccordWith(ctx context.Context, r replicapb.ReplicaClient, amendments uint64) (*wire.Accord, error) {
	if a := c.Self.Accord(); a.AmendmentCount() >= amendments {
		return a, nil
	}
	offered, err := c.accordOf(ctx, r)
	if err != nil {
		return nil, err
	}
	if c.Replicas == nil {
		return c.Self.Adopt(offered.Amendments())
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asked []wire.Node
	if !c.Self.Accord().Includes(offered.Version()) {
		asked = slices.DeleteFunc(slices.Clone(offered.Nodes), func(n wire.Node) bool { return n.Role != wire.Replica })
	}
	heard := make(chan error, len(asked))
	for _, replica := range asked {
		go func() {
			held, err := c.accordOf(ctx, replicapb.NewReplicaClient(c.Self.RPC.Dial(replica.Name)))
			if err == nil {
				err = c.Self.RPC.Hear(replica, held)
			}
			heard <- err
		}()
	}
	for answers := 0; !c.Self.Accord().Includes(offered.Version()); answers++ {
		if answers == len(asked) {
			return nil, fmt.Errorf("no second replica vouches for amendment %d", offered.AmendmentCount())
		}
		<-heard
	}
	return c.Self.Accord(), nil
}

// accordOf returns a copy of self's accord with r's amendments applied.
func (c *Client) accordOf(ctx context.Context, r replicapb.ReplicaClient) (*wire.Accord, error) {
	reply, err := r.Amendments(ctx, &replicapb.Empty{})
	if err != nil {
		return nil, err
	}
	amendments, err := parseAmendments(reply.Facts)
	if err != nil {
		return nil, err
	}
	return c.Self.Accord().Merge(amendments)
}

func parseAmendments(facts [][]byte) ([]wire.Amendment, error) {
	amendments := make([]wire.Amendment, len(facts))
	for i, data := range facts {
		if err := wire.Unmarshal(data, &amendments[i]); err != nil {
			return nil, err
		}
	}
	return amendments, nil
}

// Adopt is [node.Self.Adopt] for amendments as the ledger stores them.
func Adopt(self *node.Self, facts [][]byte) (*wire.Accord, error) {
	amendments, err := parseAmendments(facts)
	if err != nil {
		return nil, err
	}
	return self.Adopt(amendments)
}

// Amendments brings self's accord up to date, and returns all its amendments.
func (c *Client) Amendments(ctx context.Context) ([]wire.Amendment, error) {
	return Call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]wire.Amendment, error) {
		a, err := c.AccordWith(ctx, r, math.MaxUint64)
		if err != nil {
			return nil, err
		}
		return a.Amendments(), nil
	})
}
