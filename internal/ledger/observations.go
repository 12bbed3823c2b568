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
// Each list is in the order in which its facts were written.
type Observations struct {
	Timesheets []*evidence.Timesheet // all certified
	Reports    []*evidence.ProbeReport
	Watches    []*evidence.Watch // the answering replica's own, of the later epochs, unless the range has an end
}

// Add appends a fact to its list, if it is an observation.
func (o *Observations) Add(f wire.Fact) {
	switch f := f.(type) {
	case *evidence.Watch:
		o.Watches = append(o.Watches, f)
	case *evidence.Certificate:
		if sheet := f.Timesheet(); sheet != nil {
			o.Timesheets = append(o.Timesheets, sheet)
		}
	case *evidence.ProbeReport:
		o.Reports = append(o.Reports, f)
	}
}

// An EpochRange leaves out the first Skip epochs, and those after Through unless that is 0. The zero value has every epoch.
type EpochRange struct{ Skip, Through uint64 }

// Has reports whether an epoch is in the range.
func (r EpochRange) Has(epoch uint64) bool {
	return epoch > r.Skip && (r.Through == 0 || epoch <= r.Through)
}

// hasObservation reports whether f belongs in a listing of the range's observations.
func (r EpochRange) hasObservation(f wire.Fact) bool {
	switch f := f.(type) {
	case *evidence.Watch:
		return r.Through == 0
	case *evidence.Certificate:
		return f.Timesheet() != nil && r.Has(f.Slot.Epoch)
	case *evidence.ProbeReport:
		return r.Has(f.Epoch)
	}
	return false
}

// Observations returns some epochs' observations that were written or replaced after a cursor, and the cursor
// for the next call. Start with a cursor of 0. A cursor is good for one process of one replica, and any other
// lists everything again. An observation that is replaced during the call may be listed twice.
func (c *Client) Observations(ctx context.Context, epochs EpochRange, after uint64) (o Observations, cursor uint64, _ error) {
	cursor, _, err := c.AddObservations(ctx, &o, epochs, after, always)
	return o, cursor, err
}

// AddObservations is like [Client.Observations], but adds them to o, and stops after any page at which more returns
// false. It reports whether it reached the end.
func (c *Client) AddObservations(ctx context.Context, o *Observations, epochs EpochRange, after uint64,
	more func() bool) (cursor uint64, whole bool, _ error) {
	all, err := c.list(ctx, replicapb.ReplicaClient.Observations, epochs, after, epochs.hasObservation, more)
	for _, f := range all.Facts {
		o.Add(f)
	}
	return all.Cursor, all.Last, err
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

// TimesheetsBy returns the last certified timesheet that starts by a date, and the last whose
// [evidence.Timesheet.Earliest] is by then, if there are any. A liar may give others.
func (c *Client) TimesheetsBy(ctx context.Context, date time.Time) (o Observations, _ error) {
	cursor, wanted := &replicapb.Cursor{Date: new(date.UnixMicro())}, EpochRange{}.hasObservation
	page, err := call(ctx, c, func(ctx context.Context, r replicapb.ReplicaClient) (quorum.Page[wire.Fact], error) {
		return c.factsPage(ctx, r, replicapb.ReplicaClient.Observations, cursor, wanted)
	})
	for _, f := range page.Facts {
		o.Add(f)
	}
	return o, err
}
