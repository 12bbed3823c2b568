package tap

import (
	"context"
	"time"

	pb "github.com/tapseal/tapseal/core/proto/replicapb"
	"github.com/tapseal/tapseal/core/sleep"
	"github.com/tapseal/tapseal/core/wire"
)

// This file makes the report that the operator's nodes may ask for. The tap does that on its own clock, whether or not they
// ask, so no question of theirs leaves the site, or shows a moment more finely than [wire.BulletinEvery].

// reportedCodes are the refusals of sound requests, which the operator would otherwise have seen whole. Other errors, and
// other paths, would show it traffic that it cannot see.
var reportedCodes = []string{"overloaded", "unavailable", "model_not_attested"}

func (t *tap) keepReport(ctx context.Context) {
	var bulletin heldBulletin
	var peaks [3][]time.Duration // so that a single pause of the tap's is not held against the replicas
	for turn := 0; ; turn++ {
		r := &pb.TapReport{Bulletin: bulletin.encoded, Refusals: map[string]float64{}, LagSeconds: map[string]float64{}}
		if cause, err := t.whyNotReady(); err != nil {
			r.Refusing = string(cause)
		}
		r.Awaited, _ = t.relay.Extended()
		for _, code := range reportedCodes {
			r.Refusals[code] = t.self.Read(`http_errors_total{code="` + code + `"}`)
		}
		replicas := t.self.Accord().Replicas()
		peaks[turn%len(peaks)] = make([]time.Duration, len(replicas))
		if s := t.session.Load(); s != nil {
			peaks[turn%len(peaks)] = s.writer.TakePeakLags()
		}
		for i := range min(len(peaks[0]), len(peaks[1]), len(peaks[2])) {
			r.LagSeconds[replicas[i]] = min(peaks[0][i], peaks[1][i], peaks[2][i]).Round(time.Millisecond).Seconds()
		}
		t.relay.Report.Store(r)
		if !sleep.Beat(ctx, wire.BulletinEvery) {
			return
		}
		t.fetchBulletin(ctx, replicas[turn%len(replicas)], &bulletin)
	}
}

type heldBulletin struct {
	encoded []byte
	made    int64
	fetched time.Time
}

// fetchBulletin takes only an office's bulletin, so a replica can say nothing by it. It takes an older one only after a minute,
// in case an office's clock has been wrong.
func (t *tap) fetchBulletin(ctx context.Context, replica string, held *heldBulletin) {
	ctx, cancel := context.WithTimeout(ctx, wire.BulletinEvery/2)
	defer cancel()
	reply, _ := pb.NewReplicaClient(t.self.RPC.Dial(replica)).Bulletin(ctx, new(pb.Data))
	var b wire.Bulletin
	if wire.Unmarshal(reply.GetData(), &b) == nil && b.Verify(t.self.Accord()) == nil &&
		(b.Time > held.made || time.Since(held.fetched) > time.Minute) {
		*held = heldBulletin{reply.Data, b.Time, time.Now()}
	}
}
