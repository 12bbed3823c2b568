package checker

import (
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
)

// The replicas take only so many reports from one checker in an epoch, and each process begins one. This file lets a
// process whose first report is refused go on with an earlier process's.

// versionLeap passes any version that the earlier process gave to only a minority of the replicas.
const versionLeap = 1 << 12

// resumeReport makes the open report a continuation of one that this checker has saved, if there is one. No probe may
// have been sent yet.
func (p *prober) resumeReport(ctx context.Context, epoch uint64) error {
	lists, err := quorum.FromMajority(ctx, p.ledger.Client,
		func(ctx context.Context, replica *quorum.Client) ([]*evidence.ProbeReport, error) {
			o, _, err := (&ledger.Client{Client: replica}).Observations(ctx, ledger.EpochRange{Skip: epoch - 1, Through: epoch}, 0)
			return o.Reports, err
		})
	var latest *evidence.ProbeReport // The highest version of all is the highest of its own process.
	for _, r := range slices.Concat(lists...) {
		if r.Signer == p.self.Name && r.Epoch == epoch && (latest == nil || r.Version > latest.Version) {
			latest = r
		}
	}
	if err == nil && latest != nil {
		p.counters.resume(latest, time.Now())
	}
	return err
}

// resume replaces the open report with the next version of an earlier process's, if that is of the same epoch. The time
// between the two processes does not count towards its length.
func (c *probeCounters) resume(earlier *evidence.ProbeReport, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open.Epoch != earlier.Epoch {
		return
	}
	c.run, c.open.began = earlier.Run, now.Add(-earlier.Length)
	c.open.ProbeReport = evidence.ProbeReport{
		Epoch: earlier.Epoch, Run: earlier.Run, Version: earlier.Version + versionLeap, Delivered: earlier.Delivered,
		Links: slices.Clone(earlier.Links), Failures: earlier.Failures, Doubts: earlier.Doubts,
	}
	c.changed(now)
}
