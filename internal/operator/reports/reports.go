// Package reports reads what the taps tell the operator's site: whether they serve, what they have refused, how the replicas keep
// up, and an office's bulletin. The commands ask with [Ask], and a gateway puts the same in its metrics with [Export].
package reports

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"sync/atomic"

	"github.com/tapseal/tapseal/core/node"
	"github.com/tapseal/tapseal/core/parallel"
	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/rpc"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/standing"
)

// Reports are the answers of some taps.
type Reports struct {
	ByTap    map[string]*pb.TapReport // nil for a tap that did not answer
	Bulletin *wire.Bulletin           // the latest, verified; nil if no tap has one
}

// Ask asks some taps, with a gateway's or a vault's key.
func Ask(ctx context.Context, self *node.Self, taps []string) Reports {
	ctx, cancel := context.WithTimeout(ctx, rpc.AnswerTimeout)
	defer cancel()
	replies := make([]*pb.TapReport, len(taps))
	parallel.Each(taps, func(i int, tap string) {
		replies[i], _ = pb.NewRelayClient(self.RPC.Dial(tap)).Report(ctx, new(pb.Empty))
	})
	r := Reports{ByTap: map[string]*pb.TapReport{}}
	for i, reply := range replies {
		if why := wire.Refusal(reply.GetRefusing()); why == wire.ReplicasRefuse || why == wire.DrawIsUnfetched {
			reply.LagSeconds = nil // A replica that takes no records on purpose is not slow.
		}
		r.ByTap[taps[i]] = reply
		b := new(wire.Bulletin)
		if wire.Unmarshal(reply.GetBulletin(), b) == nil && (r.Bulletin == nil || b.Time > r.Bulletin.Time) && b.Verify(self.Accord()) == nil {
			r.Bulletin = b
		}
	}
	return r
}

// Export keeps the reports of a gateway's own taps in its metrics, until ctx ends. The site's Prometheus cannot reach a tap's.
func Export(ctx context.Context, self *node.Self) {
	var latest atomic.Pointer[Reports]
	latest.Store(new(Reports))
	self.Include(func(w io.Writer) { latest.Load().write(w) })
	for sleep.Beat(ctx, wire.BulletinEvery) {
		var taps []string
		for _, n := range self.Accord().Directory().StayingNodes() {
			if slices.Contains(n.Gateways, self.Name) {
				taps = append(taps, n.Name)
			}
		}
		r := Ask(ctx, self, taps)
		if r.Bulletin == nil { // A tap that has just started has none.
			r.Bulletin = latest.Load().Bulletin
		}
		latest.Store(&r)
	}
}

// write writes the metrics. Their series come and go, which those of package monitor cannot.
func (r *Reports) write(w io.Writer) {
	family := func(kind, name, help string) (add func(value any, labels string, values ...any)) {
		fmt.Fprintf(w, "# HELP tapseal_site_%s %s\n# TYPE tapseal_site_%[1]s %[3]s\n", name, help, kind)
		return func(value any, labels string, values ...any) {
			fmt.Fprintf(w, "tapseal_site_%s%s %v\n", name, fmt.Sprintf(labels, values...), value)
		}
	}
	taps := slices.Sorted(maps.Keys(r.ByTap))
	add := family("gauge", "tap_ready", `1 if a tap is ready. Otherwise the label says why not, and is "silent" if it does not answer.`)
	for _, tap := range taps {
		switch report := r.ByTap[tap]; {
		case report == nil:
			add(0, `{tap=%q,reason="silent"}`, tap)
		case report.Refusing != "":
			add(0, "{tap=%q,reason=%q}", tap, report.Refusing)
		default:
			add(1, "{tap=%q}", tap)
		}
	}
	add = family("counter", "tap_refusals_total", "A tap's responses with status 429 or 503, as it reports them.")
	for _, tap := range taps {
		for code, n := range r.ByTap[tap].GetRefusals() {
			add(n, "{tap=%q,code=%q}", tap, code)
		}
	}
	add = family("gauge", "replica_lag_seconds", "A wait for a replica that a tap has met in each of its last three reports.")
	for _, tap := range taps {
		for replica, lag := range r.ByTap[tap].GetLagSeconds() {
			add(lag, "{tap=%q,replica=%q}", tap, replica)
		}
	}
	add = family("gauge", "awaited", "1 for each node without which, a tap says, the next epoch cannot be sealed.")
	for _, tap := range taps {
		for _, name := range r.ByTap[tap].GetAwaited() {
			add(1, "{tap=%q,node=%q}", tap, name)
		}
	}
	b, findings := cmp.Or(r.Bulletin, new(wire.Bulletin)), uint64(0)
	for _, f := range standing.FindingsIn(b) {
		findings += f.Count
	}
	told := func(name, help string, n uint64) {
		value := float64(n)
		if r.Bulletin == nil {
			value = math.NaN()
		}
		family("gauge", name, help+", by the office's bulletin.")(value, "")
	}
	told("matched_challenges", "Samples that have matched", b.Match)
	told("failed_challenges", "Mismatches and missed reveals", b.Mismatch+b.Missed)
	told("findings", "Other findings", findings)
	told("unjudged_epoch", "The first epoch with a revealed sample that has no verdict, or 0", b.Unjudged)
	var lacking uint64
	if b.LackEngines {
		lacking = 1
	}
	told("checkers_lack_engines", "1 if two checkers say that they cannot replay some model", lacking)
	family("gauge", "bulletin_timestamp_seconds", "When the office made that bulletin, or 0 if there is none.")(b.Time, "")
}
