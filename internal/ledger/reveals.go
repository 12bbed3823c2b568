package ledger

import (
	"context"
	"iter"
	"sync"
	"time"

	"github.com/tapseal/tapseal/audit"
	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
)

// This file asks each replica which reveals it has seen for itself. A lying replica can show any node a ledger of its own
// making, so a vote or a lapse must rest on the answers of a majority.

// askRevealsEvery is the pause between two questions to one replica.
const askRevealsEvery = 100 * time.Millisecond

// WatchReveals keeps asking all the replicas, other than self, which reveals they have seen. It yields each answer with the
// replica's name, until ctx ends. It asks nothing before the caller begins to range over it.
func (c *Client) WatchReveals(ctx context.Context) iter.Seq2[string, audit.Revealed] {
	type answer struct {
		replica string
		audit.Revealed
	}
	return func(yield func(string, audit.Revealed) bool) {
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan answer)
		ask := func(replica string) {
			call, cancel := context.WithTimeout(ctx, quorum.StuckAfter)
			defer cancel()
			r, err := replicapb.NewReplicaClient(c.Self.RPC.Dial(replica)).Reveals(call, new(replicapb.Empty))
			if err != nil {
				return
			}
			select {
			case answers <- answer{replica, audit.Revealed{Archived: r.Archived, Settled: r.Settled, Later: r.Later, Missed: r.Missed}}:
			case <-ctx.Done():
			}
		}
		for _, replica := range c.Replicas {
			asking.Go(func() {
				for more := replica != c.Self.Name; more; more = sleep.For(ctx, askRevealsEvery) {
					ask(replica)
				}
			})
		}
		for {
			select {
			case a := <-answers:
				if !yield(a.replica, a.Revealed) {
					return
				}
			case <-ctx.Done():
				return
			}
		}
	}
}

// Confirm finds out, for each vote, whether it is on the reveal that a majority of the replicas saw first for its challenge.
// A checker must send no vote without that: see [audit.Revealed]. Confirm waits through any outage, and fails only when ctx ends.
//
// A vote's result is nil if it is confirmed. If it never can be, the result is ErrFrozen for an epoch that is archived, and
// otherwise ErrConflict, which means that some replica has lied.
func (c *Client) Confirm(ctx context.Context, votes ...*audit.Vote) ([]error, error) {
	latest, majority := map[string]audit.Revealed{}, c.Self.Accord().Majority()
	decide := func(v *audit.Vote) (result error, decided bool) {
		confirm, refuse := 0, 0
		result = ErrFrozen
		for _, r := range latest {
			switch {
			case r.Confirms(v):
				confirm++
			case v.Epoch <= r.Archived:
				refuse++
			case r.Has(v.Epoch, v.Index):
				refuse, result = refuse+1, ErrConflict
			}
		}
		if confirm >= majority {
			return nil, true
		}
		return result, refuse > len(c.Replicas)-majority
	}
	var results []error
	for replica, revealed := range c.WatchReveals(ctx) {
		latest[replica] = revealed
		for len(results) < len(votes) {
			result, decided := decide(votes[len(results)])
			if !decided {
				break
			}
			results = append(results, result)
		}
		if len(results) == len(votes) {
			return results, nil
		}
	}
	return nil, ctx.Err()
}
