package checker

import (
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/link"
	"github.com/tapseal/tapseal/core/quorum"
	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/idle"
	"github.com/tapseal/tapseal/inference"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/lab/model"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

// judgeByCredit commits o with ten microseconds of credit for each wanted vote, draws the middle of each ten, and returns
// the decisions.
func (b bench) judgeByCredit(o *link.Opening, samples int, replay replayFunc) (reasons []evidence.Reason, traces []*evidence.Trace) {
	const earlier = 500
	record := b.committed(o)
	record.Credit, record.Totals = 10*uint64(samples), wire.Totals{Exchanges: 1, Credit: earlier + 10*uint64(samples)}
	drawn := &quorum.Challenges{Draw: b.draw(&wire.Seal{Epoch: 1})}
	for i := range samples {
		drawn.Samples = append(drawn.Samples, wire.Sample{Epoch: 1, Index: uint32(i), By: wire.ByCredit, Position: earlier + 10*uint64(i) + 5})
		drawn.Proofs = append(drawn.Proofs, wire.Proof{Record: *record})
	}
	rs, err := judge(b.Accord, b.Secrets["checker-0"].Opening, drawn, b.blob(drawn.Samples[0], o), replay)
	if err != nil {
		b.t.Fatal(err)
	}
	for _, s := range drawn.Samples {
		reasons, traces = append(reasons, rs.on(s).reason), append(traces, rs.on(s).trace)
	}
	return reasons, traces
}

func (b bench) draw(s *wire.Seal) *wire.Draw {
	checkers := accord.CheckersDrawKey(b.Secrets["checker-0"])
	draw, err := evidence.NewDraw(b.Accord, s, b.Secrets["office-0"].Draw, checkers)
	if err != nil {
		b.t.Fatal(err)
	}
	return draw
}

// The cheat is even told each sample's position. It computes the bands that those would fall in under a seal that it
// has seen, and gets every other bit wrong.
func TestASampleChecksOneBandWhichOnlyItsOwnDrawTells(t *testing.T) {
	const samples = 60
	b, shape := newBench(t), wire.IdleShape{Rows: 256, Width: 64, Steps: 1, Bands: 256}
	o := &link.Opening{Exchange: link.Exchange{TextSalt: wire.Salt{1}, Request: link.SeedRequest(shape)}}
	work, _ := inference.IdleWorkOf(&o.Exchange)
	var honest link.IdleResults
	for _, unit := range []int{0, 7, work.Units - 1} {
		bits, _ := idle.CPU{}.Work(t.Context(), idle.Task{IdleShape: shape, Seed: work.Seed(unit)})
		work.Store(&honest, unit, bits)
	}
	foreseeing := func(s *wire.Seal) link.IdleResults {
		draw, _ := b.draw(s).Seed(b.Accord)
		forged, done := slices.Clone(honest), honest.Done()
		for i := range len(done) * link.ResultSize {
			forged[done[i/link.ResultSize]*link.ResultSize+i%link.ResultSize] ^= 0xff
		}
		right := map[int]bool{}
		for i := range samples {
			right[work.DrawnBand(draw, wire.Sample{Position: 505 + 10*uint64(i)}, done[i*len(done)/samples])] = true
		}
		for band := range right {
			forged[band/8] ^= 0x80 >> (band % 8)
		}
		return forged
	}
	matches := func(results link.IdleResults) int {
		o.Answer = *inference.IdleAnswer(results, 0)
		reasons, _ := b.judgeByCredit(o, samples, func(j *inference.Job, _ bool) (result, error) {
			if len(j.Units) > samples {
				t.Errorf("%d samples cost %d bands", samples, len(j.Units))
			}
			return replayIdle(t.Context(), idle.CPU{}, j)
		})
		return len(slices.DeleteFunc(reasons, func(r evidence.Reason) bool { return r != evidence.Replayed }))
	}
	if matches(honest) != samples || matches(foreseeing(&wire.Seal{Epoch: 1})) != samples {
		t.Error("a sample failed, though its own band is right")
	}
	if n := matches(foreseeing(&wire.Seal{Epoch: 2})); n > 12 {
		t.Errorf("%d of %d bands were known before the draw", n, samples)
	}
}

func TestEachSampleOfASeedIsJudgedByItsOwnUnit(t *testing.T) {
	b := newBench(t)
	seed := func(salt byte) (*link.Opening, inference.IdleWork) {
		o := &link.Opening{Exchange: link.Exchange{TextSalt: wire.Salt{salt}, Request: link.SeedRequest(nodetest.Compute().Idle)}}
		work, _ := inference.IdleWorkOf(&o.Exchange)
		return o, work
	}
	o, work := seed(1)
	_, old := seed(2)
	var results link.IdleResults
	inference.SetResult(&results, 0, idle.Compute(work.Shape, work.Seed(0)))
	inference.SetResult(&results, 1, wire.Hash{1})                           // made up
	inference.SetResult(&results, 4, idle.Compute(work.Shape, work.Seed(0))) // claimed twice
	inference.SetResult(&results, 5, idle.Compute(work.Shape, old.Seed(5)))  // from an old seed
	inference.SetResult(&results, 900, idle.Compute(work.Shape, work.Seed(900)))
	o.Answer = *inference.IdleAnswer(results, 0)

	confirmed := 0
	reasons, traces := b.judgeByCredit(o, 5, func(j *inference.Job, confirm bool) (result, error) {
		if len(j.Metadata) > 0 {
			t.Error("the replayer was told the results")
		}
		if confirm {
			confirmed++
		}
		return replayIdle(t.Context(), idle.CPU{}, j)
	})
	want := []evidence.Reason{evidence.Replayed, evidence.WorkDiffers, evidence.WorkDiffers, evidence.WorkDiffers, evidence.Replayed}
	if !slices.Equal(reasons, want) || confirmed != 1 {
		t.Fatalf("the votes are %v, after %d confirmed replays", reasons, confirmed)
	}
	if traces[0].State != idle.Compute(work.Shape, work.Seed(0)) || traces[1] != nil {
		t.Error("a match must have the unit's whole hash as its trace, and a mismatch none")
	}

	reasons, _ = b.judgeByCredit(o, 1, func(j *inference.Job, confirm bool) (result, error) {
		if len(j.Units) != 1 {
			t.Errorf("one sample cost %d units", len(j.Units))
		}
		return replayIdle(t.Context(), idle.CPU{}, j)
	})
	if reasons[0] != evidence.WorkDiffers { // the middle one
		t.Errorf("the vote is %q", reasons[0])
	}
}

// Two salts with the same first eight bytes give the same sampling seed. So only the nonce in the arithmetic can tell an
// answer that was cached under one from a fresh one under the other.
func TestACachedAnswerDoesNotVerifyItsCredit(t *testing.T) {
	b, o := newBench(t), served(model.Named("nano"))
	reasons, _ := b.judgeByCredit(o, 2, b.replay)
	if !slices.Equal(reasons, []evidence.Reason{evidence.Replayed, evidence.Replayed}) {
		t.Errorf("a fresh answer gets %v", reasons)
	}
	o.Exchange.TextSalt[31]++
	reasons, _ = b.judgeByCredit(o, 2, b.replay)
	if !slices.Equal(reasons, []evidence.Reason{evidence.TextDiffers, evidence.TextDiffers}) {
		t.Errorf("a cached answer gets %v", reasons)
	}
}
