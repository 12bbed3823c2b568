package ledger

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

// Observations are the evidence for coverage, which is the share of real time in which each link's tap was recording.
// A watch is a replica's statement of which taps it saw recording, and for how long. A probe report is a checker's
// count of the test requests that it sent to each link, and of those that got a receipt. Each list is in the order in
// which its facts were written.
type Observations struct {
	Watches []*evidence.Watch
	Reports []*evidence.ProbeReport
	Time    time.Duration // ledger time, when they were listed
}

// An EpochRange leaves out the first Skip epochs, and those after Through unless that is 0. The zero value has every epoch.
type EpochRange struct{ Skip, Through uint64 }

// Has reports whether an epoch is in the range.
func (r EpochRange) Has(epoch uint64) bool {
	return epoch > r.Skip && (r.Through == 0 || epoch <= r.Through)
}

// HasObservation reports whether f is a watch or a probe report of an epoch in the range.
func (r EpochRange) HasObservation(f wire.Fact) bool {
	switch f := f.(type) {
	case *evidence.Watch:
		return r.Has(f.Epoch)
	case *evidence.ProbeReport:
		return r.Has(f.Epoch)
	}
	return false
}

// Observations returns some epochs' observations that were written or replaced after a cursor, and the cursor
// for the next call. Start with a cursor of 0. A cursor is good for one process of one replica, and any other
// lists everything again. An observation that is replaced during the call may be listed twice.
func (c *Client) Observations(ctx context.Context, epochs EpochRange, after uint64) (o Observations, cursor uint64, _ error) {
	all, err := c.list(ctx, replicapb.ReplicaClient.Observations, epochs, after, epochs.HasObservation)
	for _, f := range all.Facts {
		switch f := f.(type) {
		case *evidence.Watch:
			o.Watches = append(o.Watches, f)
		case *evidence.ProbeReport:
			o.Reports = append(o.Reports, f)
		}
	}
	o.Time = all.Time
	return o, all.Cursor, err
}

// ProbeReports returns the latest probe report of each checker that has made one. The operator's nodes may not ask.
func (c *Client) ProbeReports(ctx context.Context) ([]evidence.ProbeReport, error) {
	return call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) ([]evidence.ProbeReport, error) {
		reply, err := r.ProbeReports(ctx, &replicapb.Empty{})
		if err != nil {
			return nil, err
		}
		return quorum.Verified[evidence.ProbeReport](ctx, c.Client, r, reply)
	})
}
