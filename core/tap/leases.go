package tap

import (
	"context"
	"time"

	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file keeps the leases by which the tap shows its clients that its key is still in force: see [wire.Lease].

const (
	renewLeasesEvery = wire.LeaseTerm / 60
	// showLeasesFor leaves the rest of the term for the errors of the clients' and the replicas' clocks.
	showLeasesFor = wire.LeaseTerm / 2
)

// heldLeases are each replica's latest lease.
type heldLeases struct {
	header string
	asked  time.Time // before a majority of them were dated
}

// leaseHeader returns the leases for a response, or "" if its client might find them too old. That can be so only just after a long
// outage of the replicas. The tap must then refuse that client, which would otherwise take a true answer for a thief's.
func (s *session) leaseHeader() string {
	if held := s.leases.Load(); held != nil && time.Since(held.asked) < showLeasesFor {
		return held.header
	}
	return ""
}

// keepLeases renews the leases until ctx ends. It also does so after an amendment, which may have replaced a replica's key, and at
// once, since the lane opened with only the first majority's.
func (s *session) keepLeases(ctx context.Context) {
	client, failing := quorum.New(s.self), false
	var known *wire.Accord
	var latest wire.Leases
	for alive := true; alive; alive = sleep.Beat(ctx, sleep.AfterFailure) {
		a, asked := s.self.Accord(), time.Now()
		if a == known && asked.Sub(s.leases.Load().asked) < renewLeasesEvery {
			continue
		}
		err := client.Leases(ctx, func(leases wire.Leases) bool {
			latest = latest.With(leases...)
			s.leases.Store(&heldLeases{latest.Header(), asked})
			return true
		})
		if err == nil {
			known = a
		} else if !failing && ctx.Err() == nil {
			s.self.Log.Warn("cannot renew the leases, without which clients that check receipts will be refused", "err", err)
		}
		failing = err != nil
	}
}
