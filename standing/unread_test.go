package standing_test

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/standing"
)

// without returns the standing since a date, by a reader that leaves out the first epochs and their observations.
func (in *inspection) without(epochs, observed uint64, from time.Time) standing.Standing {
	part, timeline := *in, in.timeline()[observed:]
	part.Epochs = in.Epochs[epochs:]
	part.Reports = slices.DeleteFunc(slices.Clone(in.Reports), func(r *evidence.ProbeReport) bool { return r.Epoch <= observed })
	return part.judge(timeline, timeline.Between(from, time.Time{}))
}

// However much a reader leaves out, it either gets the very standing that the whole history gives, or sees no claim hold (P10).
// And what Timeline.Needs asks for is enough.
func TestLeavingOutEarlyEpochsNeverImprovesAStanding(t *testing.T) {
	same, holding, refused := 0, 0, 0
	for seed := range uint64(150) {
		random, in := rand.New(rand.NewPCG(seed, 0)), newInspection(t, 4)
		for range 12 {
			switch random.IntN(14) {
			case 0:
				in.down(1 + random.IntN(40))
			case 1:
				in.serve(1+random.IntN(5), "tap-1")
			case 2:
				in.away["checker-0"] = !in.away["checker-0"]
			case 3:
				in.find(evidence.RestartsOverBudget)
			case 4: // by clocks that were a minute fast
				in.serve(1)
				in.find(evidence.GapsOverBudget)
				in.Findings[len(in.Findings)-1].Time = in.Now.Add(time.Minute)
				for _, w := range in.Watches[len(in.Watches)-4:] {
					w.Date = w.Date.Add(time.Minute)
				}
			case 5:
				in.serve(1)
				in.mismatch()
			}
			in.serve(1 + random.IntN(3))
		}
		from := in.Now.Add(-time.Duration(15+random.IntN(150)) * time.Second)
		whole := in.without(0, 0, from)
		for skipped := range uint64(len(in.Epochs)) {
			timeline := in.timeline()[skipped:]
			timesheets, verdicts := timeline.Needs(in.accord, timeline.Between(from, time.Time{}))
			got, enough := in.without(skipped, skipped, from), timesheets > skipped
			if enough {
				got = in.without(verdicts-1, skipped, from)
			}
			switch holds := slices.ContainsFunc(got.Claims.All(), func(c standing.NamedClaim) bool { return c.State == standing.Holds }); {
			case !enough && (holds || got.UnreadThrough == 0):
				t.Fatalf("seed %d: without %d epochs, which is too many, the standing is %+v", seed, skipped, got)
			case !enough:
				refused++
			case string(must(json.Marshal(got))) != string(must(json.Marshal(whole))):
				t.Fatalf("seed %d: without %d epochs the standing is\n%+v\nand with them\n%+v", seed, skipped, got, whole)
			case got.Overall.InOrder():
				holding++
			default:
				same++
			}
		}
	}
	if min(same, holding, refused) < 100 {
		t.Errorf("too few cases of some kind: %d compliant, %d others the same, and %d refused", holding, same, refused)
	}
}
