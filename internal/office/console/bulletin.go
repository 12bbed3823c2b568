package console

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tapseal/tapseal/core/parallel"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/office/recount"
	"github.com/tapseal/tapseal/standing"
)

// postBulletins gives every replica a [wire.Bulletin] at a fixed pace, while the console's reading is whole.
func (c *console) postBulletins(ctx context.Context) {
	for sleep.Beat(ctx, wire.BulletinEvery) {
		s, a := c.snapshot.Load(), c.self.Accord()
		if s.Read.IsZero() || s.Range.Skip > 0 || s.Lacks() != nil {
			continue
		}
		b := bulletinOf(a, s.Reading, c.self.Machine.Now())
		c.self.Sign(b)
		request := &pb.Data{Data: wire.Marshal(b)}
		call, cancel := context.WithTimeout(ctx, wire.BulletinEvery/2)
		parallel.Each(a.Replicas(), func(_ int, replica string) {
			_, _ = pb.NewReplicaClient(c.self.RPC.Dial(replica)).Bulletin(call, request) // Another follows soon.
		})
		cancel()
	}
}

// bulletinOf leaves out whatever could help the operator to recognise a probe:
//
//   - A finding shows only once a later epoch than its own is published, so its coming dates no probe within an epoch.
//   - It has its kind, and not its cause, which would say whether probes had failed.
//   - No finding about a checker shows. The customers who fell silent while that checker was absent would be its probes.
func bulletinOf(a *wire.Accord, r *recount.Reading, now time.Time) *wire.Bulletin {
	b := &wire.Bulletin{Time: now.Truncate(wire.BulletinEvery).Unix(), Epoch: r.Last()}
	for _, e := range r.Epochs {
		v := e.Verdicts()
		b.Match, b.Mismatch, b.Missed = b.Match+uint64(v.Match), b.Mismatch+uint64(v.Mismatch), b.Missed+uint64(v.Missed)
		if v.Mismatch+v.Missed > 0 {
			b.LastFailed = e.Epoch
		}
		if e.Reveals > v.Challenges-v.Pending() {
			b.Unjudged = cmp.Or(b.Unjudged, e.Epoch)
		}
	}
	counts, checkers := map[[2]string]uint64{}, a.Directory().NamesSince(wire.Checker, 0)
	shows := func(f *evidence.Finding) bool {
		epoch, _ := f.Date()
		return !f.Undated() && epoch < b.Epoch && !slices.Contains(checkers, f.Subject)
	}
	for _, f := range r.Findings {
		if explained := f.Cause == evidence.TapSilent && f.SettledBy != nil && shows(f.SettledBy); shows(f) && !explained {
			counts[[2]string{f.Kind(), f.Subject}]++
		}
	}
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
