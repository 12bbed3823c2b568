package drill

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/tapseal/tapseal/internal/ledger"
)

// lyingReplica keeps a link busy until a finding names the replica that lies about it. A lie leaves signed evidence,
// so no chance is involved. To fit a [Result], the run counts as one epoch with one challenge, which must be caught.
// It is an error if the liar gets anybody else accused.
func (d Drill) lyingReplica(ctx context.Context, link string, client *ledger.Client) (*Result, error) {
	var traffic sync.WaitGroup
	defer traffic.Wait()
	sending, stop := context.WithCancel(ctx)
	defer stop()
	d.Share = 1
	traffic.Go(func() { d.send(sending, link, func(string) {}) })

	r := &Result{Kind: d.Kind, Share: 1, Epochs: 1, Predicted: 1, Challenges: 1, PredictedFailed: 1, Reasons: map[string]int{}}
	for began := time.Now(); r.Caught == 0 && time.Since(began) < auditTimeout; time.Sleep(200 * time.Millisecond) {
		findings, err := client.Findings(ctx)
		if err != nil {
			return nil, err
		}
		for _, f := range findings {
			switch {
			case f.Kind() == "lying-replica" && f.Subject == "replica-0":
				r.Caught, r.Failed, r.Reasons[f.Cause.String()] = 1, 1, 1
			case f.Kind() == "lying-replica" || f.Kind() == "concealment":
				return nil, fmt.Errorf("%s is accused falsely: %s", f.Subject, f.Detail())
			}
		}
	}
	if r.Caught == 0 {
		return nil, fmt.Errorf("no finding named the liar within %v", auditTimeout)
	}
	return r, nil
}
