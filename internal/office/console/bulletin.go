package console

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tapseal/tapseal/core/parallel"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/ledger"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// postBulletins gives every replica a [wire.Bulletin] at a fixed pace, while the console's reading is current, and
// goes back to the first epoch. Otherwise the last bulletin grows old, which the operator sees. A hole may last for ever,
// so it stops nothing, and the bulletin counts it.
func (c *console) postBulletins(ctx context.Context) {
	for sleep.Beat(ctx, wire.BulletinEvery) {
		s, a := c.snapshot.Load(), c.self.Accord()
		if s.Trouble != nil || time.Since(s.Read) > time.Minute || s.Range.Skip > 0 {
			continue
		}
		b := bulletinOf(a, s.Reading, c.self.Machine.Now())
		b.LackEngines = c.checkersLackEngines(ctx)
		c.self.Sign(b)
		request := &pb.Data{Data: wire.Marshal(b)}
		call, cancel := context.WithTimeout(ctx, wire.BulletinEvery/2)
		parallel.Each(a.Replicas(), func(_ int, replica string) {
			_, _ = pb.NewReplicaClient(c.self.RPC.Dial(replica)).Bulletin(call, request) // Another follows soon.
		})
		cancel()
	}
}

// checkersLackEngines reports whether so many checkers say so that no verdict can come. One that is silent does not count,
// since its probes have stopped too.
func (c *console) checkersLackEngines(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, wire.BulletinEvery/5)
	defer cancel()
	var lacking atomic.Int32
	parallel.Each(c.self.Accord().Directory().StayingNames(wire.Checker), func(_ int, checker string) {
		question := &grpc_health_v1.HealthCheckRequest{Service: ledger.AskLacksEngine}
		reply, _ := grpc_health_v1.NewHealthClient(c.self.RPC.Dial(checker)).Check(ctx, question)
		if reply.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING {
			lacking.Add(1)
		}
	})
	return lacking.Load() >= wire.Checkers-1
}

// bulletinOf returns the same whatever the probes have found, unless that is a proven violation. Otherwise the operator could
// mistreat half of its customers, look for a finding, and so find the probes by halving.
func bulletinOf(a *wire.Accord, r *recount.Reading, now time.Time) *wire.Bulletin {
	b := &wire.Bulletin{Time: now.Truncate(wire.BulletinEvery).Unix(), Epoch: r.Last()}
	standing.CountVerdicts(b, r.Epochs)
	counts := countFindings(a, r)
	for range standing.ComputeFindings(a, r.Epochs) {
		counts[[2]string{standing.UnexplainedCompute, "operator"}]++
	}
	for key, n := range counts {
		b.Findings = append(b.Findings, wire.FindingCount{Kind: key[0], Subject: key[1], Count: n})
	}
	slices.SortFunc(b.Findings, func(x, y wire.FindingCount) int {
		return cmp.Or(cmp.Compare(x.Kind, y.Kind), cmp.Compare(x.Subject, y.Subject))
	})
	return b
}

// countFindings counts by kind and subject. A finding shows only once a later epoch than its own is published.
func countFindings(a *wire.Accord, r *recount.Reading) map[[2]string]uint64 {
	counts, gaps := map[[2]string]uint64{}, map[wire.LaneID]bool{}
	checkers, lastButOne := a.Directory().NamesSince(wire.Checker, 0), r.Epoch(r.Last()-1)
	for _, f := range r.Findings {
		switch {
		case f.Undated() || lastButOne == nil:
		case slices.Contains(checkers, f.Subject): // The customers who fell silent while it was absent would be its probes.
		case f.Cause == evidence.BypassUnproven || f.Cause == evidence.ReceiptUnproven:
		case f.Cause == evidence.TapSilent || f.Cause == evidence.TapReturned || f.Cause == evidence.TapRetired:
			if f.Time.Before(lastButOne.Time) { // The probes decide which of these a gap gets, and when. All have the time of its start.
				gaps[wire.LaneID{Tap: f.Subject, Number: f.Lane}] = true
			}
		case f.Epoch <= lastButOne.Epoch:
			counts[[2]string{f.Kind(), f.Subject}]++
		}
	}
	for lane := range gaps {
		gap := evidence.Finding{Cause: evidence.TapReturned}
		isAway := func(l quorum.Link) bool { return l.Tap == lane.Tap && l.Lane <= lane.Number }
		if slices.ContainsFunc(r.Links, isAway) && !evidence.RetiredBy(a, lane.Tap, r.Last()) {
			gap.Cause = evidence.TapSilent
		}
		counts[[2]string{gap.Kind(), lane.Tap}]++
	}
	return counts
}
