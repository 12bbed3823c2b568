package quorum

import (
	"context"
	"errors"
	"fmt"

	"github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/wire"
)

// Leases asks every replica to lease self, which must be a tap, its key. Once a majority has, and after each later answer, it passes
// all the leases so far to got, until that returns false. It fails if no majority answers.
//
// The tap judges no date, since its own clock may be the wrong one. The more leases a client gets, the more wrong clocks it bears.
func (c *Client) Leases(ctx context.Context, got func(wire.Leases) (more bool)) error {
	ctx, cancel := context.WithTimeout(ctx, GiveUpAfter)
	defer cancel()
	answers := AskEach(ctx, c.Replicas, func(name string) (wire.Lease, error) {
		return Call(ctx, c.Pinned(name), func(ctx context.Context, r replicapb.ReplicaClient) (l wire.Lease, _ error) {
			reply, err := r.Lease(ctx, new(replicapb.Empty))
			if err != nil {
				return l, err
			}
			err = wire.Unmarshal(reply.Data, &l)
			if err != nil || l.Tap != c.Self.Name || l.TapKey != c.Self.Secrets.Public() || l.Signer != name {
				return l, fmt.Errorf("%s leases something else", name)
			}
			return l, l.Verify(c.Self.Accord())
		})
	})
	var leases wire.Leases
	var errs []error
	majority := len(c.Replicas)/2 + 1
	for range c.Replicas {
		a := <-answers
		if a.Err != nil {
			errs = append(errs, a.Err)
			continue
		}
		leases = leases.With(a.Value)
		if len(leases) >= majority && !got(leases) {
			break
		}
	}
	if len(leases) < majority {
		return fmt.Errorf("too few replicas lease the tap its key: %v", errors.Join(errs...))
	}
	return nil
}
