package drill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/lab/bench"
	"github.com/tapseal/tapseal/lab/cluster"
)

// lyingReplica keeps a link busy until an honest replica has refused a proposal by the one that lies about it, and the audit
// has then gone on to report a mismatch. No chance is involved. To fit a [Result], the run counts as one epoch with one
// challenge, which must be caught. It is an error if the liar gets anybody accused of concealment.
func (d Drill) lyingReplica(ctx context.Context, c *bench.Cluster, client *ledger.Client) (*Result, error) {
	var traffic sync.WaitGroup
	defer traffic.Wait()
	sending, stop := context.WithCancel(ctx)
	defer stop()
	d.Share = 1
	traffic.Go(func() { d.send(sending, c.Links[1], func(string) {}) })

	honest, refusedIn := client.Pinned("replica-1"), uint64(0)
	for began := time.Now(); time.Since(began) < auditTimeout && sleep.For(ctx, 200*time.Millisecond); {
		epochs, err := honest.Epochs(ctx, 1, 0)
		findings, err2 := honest.Findings(ctx)
		log, err3 := os.ReadFile(cluster.LogFile(c.Dir, "replica-1"))
		if err := errors.Join(err, err2, err3); err != nil {
			return nil, err
		}
		if i := slices.IndexFunc(findings, func(f *evidence.Finding) bool { return f.Kind() == "concealment" }); i >= 0 {
			return nil, fmt.Errorf("%s is accused falsely: %s", findings[i].Subject, findings[i].Detail())
		}
		if refusedIn == 0 && refusal.Match(log) {
			refusedIn = uint64(len(epochs)) + 1
		}
		if refusedIn > 0 && slices.ContainsFunc(epochs, func(e evidence.Summary) bool { return e.Epoch >= refusedIn && e.Verdicts().Mismatch > 0 }) {
			return &Result{
				Kind: d.Kind, Share: 1, Epochs: 1, Predicted: 1, Challenges: 1, PredictedFailed: 1,
				Caught: 1, Failed: 1, Reasons: map[string]int{"proposal-refused": 1},
			}, nil
		}
	}
	return nil, cmp.Or(ctx.Err(), fmt.Errorf("within %v, the liar was not refused, or the audit did not go on", auditTimeout))
}

var refusal = regexp.MustCompile(`refusing to endorse a proposal.*replica-0`)
