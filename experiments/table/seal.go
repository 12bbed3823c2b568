package main

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/bench"
)

// seal times two epochs of 3,000 samples under the highest load. An epoch is due
// one epoch's length after the previous seal appears, to the replicas as to us.
func (t *table) seal(ctx context.Context) error {
	const epoch, epochs = 12 * time.Second, 2
	var published, judged []time.Duration
	verdicts := uint32(math.MaxUint32)
	p := t.plan(1)
	p.Duration = (epochs+1)*epoch + 6*time.Second
	trial, err := t.trial(ctx, "seal", p, func(c *bench.Cluster) error {
		ctx, cancel := context.WithTimeout(ctx, 2*p.Duration)
		defer cancel()
		self, err := c.Dir.As("office-0")
		if err != nil {
			return err
		}
		defer self.Close()
		client := ledger.New(self)
		seen := func(stage func(quorum.Status) uint64, epoch uint64) <-chan time.Time {
			at := make(chan time.Time, 1)
			go func() {
				_, _ = client.Await(ctx, func(s quorum.Status) bool { return stage(s) >= epoch }) // if ctx ends, Epochs says so
				at <- time.Now()
			}()
			return at
		}
		status, err := client.Status(ctx)
		if err != nil {
			return err
		}
		first := status.Sealed + 2
		var opened, cosigned [epochs]<-chan time.Time
		for i := range uint64(epochs) {
			opened[i] = seen(func(s quorum.Status) uint64 { return s.Sealed }, first+i-1)
			cosigned[i] = seen(func(s quorum.Status) uint64 { return s.Published }, first+i)
		}
		for i := range uint64(epochs) {
			due, at := (<-opened[i]).Add(epoch), <-cosigned[i]
			for ; ; time.Sleep(50 * time.Millisecond) {
				summaries, err := client.Epochs(ctx, first+i, 1)
				if err != nil {
					return err
				}
				if len(summaries) > 0 && summaries[0].Closed() {
					verdicts = min(verdicts, summaries[0].Verdicts().Match)
					break
				}
			}
			published, judged = append(published, at.Sub(due)), append(judged, time.Since(at))
		}
		return nil
	}, "--epoch="+epoch.String(), "--samples=3000", "--deadline=1m") // so that a slow reveal is timed, not missed
	if err != nil {
		return err
	}
	t.row("Seal due to root published, at peak", "under 1 s", slices.Max(published) < time.Second,
		"%.0f ms, the worse of %d epochs", ms(slices.Max(published)), epochs)
	t.row("Then to 3,000 verdicts", "under 10 s", slices.Max(judged) < 10*time.Second && verdicts >= 3000,
		"%.1f s for %d or more; meanwhile p99 was %v", slices.Max(judged).Seconds(), verdicts, trial.P99())
	return nil
}
