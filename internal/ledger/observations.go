package ledger

import (
	"context"
	"fmt"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/proto/replicapb"
)

// Observations are the evidence for coverage, which is the share of real time in which each link's tap was recording.
// A watch is a replica's statement of which taps it saw recording, and for how long. A probe report is a checker's
// count of the test requests that it sent to each link, and of those that got a receipt. Each list is in the order in
// which its facts were written.
type Observations struct {
	Watches []*audit.Watch
	Reports []*audit.ProbeReport
}

// Observations returns the observations that were written or replaced after a cursor, and the cursor
// for the next call. Start with a cursor of 0. A cursor is good for one process of one replica, and any other
// lists everything again. An observation that is replaced during the call may be listed twice.
func (c *Client) Observations(ctx context.Context, after uint64) (o Observations, cursor uint64, _ error) {
	for {
		p, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (page[audit.Fact], error) {
			return c.observationsPage(ctx, r, after)
		})
		if err != nil {
			return Observations{}, 0, err
		}
		for _, f := range p.facts {
			switch f := f.(type) {
			case *audit.Watch:
				o.Watches = append(o.Watches, f)
			case *audit.ProbeReport:
				o.Reports = append(o.Reports, f)
			default:
				return Observations{}, 0, fmt.Errorf("%s is not an observation", f.Key())
			}
		}
		after = p.cursor
		if len(p.facts) == 0 {
			return o, after, nil
		}
	}
}

func (c *Client) observationsPage(ctx context.Context, r replicapb.ReplicaClient, after uint64) (p page[audit.Fact], _ error) {
	reply, err := r.Observations(ctx, &replicapb.Cursor{After: after})
	if err != nil {
		return p, err
	}
	a, err := c.accord(ctx, r, reply.Amendments)
	if err != nil {
		return p, err
	}
	for _, data := range reply.Facts {
		f, err := audit.ParseFact(data)
		if err != nil {
			return p, err
		}
		if err := c.verify(a, data, f.Verify); err != nil {
			return p, err
		}
		p.facts = append(p.facts, f)
	}
	p.cursor = reply.Cursor
	return p, nil
}

// ProbeReports returns the latest probe report of each checker that has made one. The operator's nodes may not ask.
func (c *Client) ProbeReports(ctx context.Context) ([]audit.ProbeReport, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]audit.ProbeReport, error) {
		reply, err := r.ProbeReports(ctx, &replicapb.Empty{})
		if err != nil {
			return nil, err
		}
		return verified[audit.ProbeReport](ctx, c, r, reply)
	})
}
