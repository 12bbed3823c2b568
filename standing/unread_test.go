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

// without returns what a reader has, if it leaves out the first epochs and their observations.
func (in *inspection) without(epochs, observed uint64) *inspection {
	part := *in
	part.Skipped, part.Epochs = observed, in.Epochs[epochs:]
	part.Watches = slices.DeleteFunc(slices.Clone(in.Watches), func(w *evidence.Watch) bool { return w.Epoch <= observed })
	part.Reports = slices.DeleteFunc(slices.Clone(in.Reports), func(r *evidence.ProbeReport) bool { return r.Epoch <= observed })
	part.Epochs = standing.TimeEpochs(in.accord, part.CoverageEvidence)
	return &part
}

// However much a reader leaves out, it either gets the very standing that the whole history gives, or sees no claim hold (P10).
// And what EpochsNeeded asks for is enough.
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
					w.Start, w.End = w.Start.Add(time.Minute), w.End.Add(time.Minute)
				}
			case 5:
				in.serve(1)
				in.mismatch()
			}
			in.serve(1 + random.IntN(3))
		}
		from := in.Now.Add(-time.Duration(15+random.IntN(150)) * time.Second)
		whole := in.without(0, 0).standing(from, time.Time{})
		for skipped := range uint64(len(in.Epochs)) {
			part := in.without(skipped, skipped)
			part.From = from
			first, _, enough := standing.EpochsNeeded(in.accord, part.CoverageEvidence)
			if enough {
				part = in.without(first-1, skipped)
			}
			got := part.standing(from, time.Time{})
			switch holds := slices.ContainsFunc(got.Claims.All(), func(c standing.NamedClaim) bool { return c.State == standing.Holds }); {
			case !enough && (holds || got.UnreadThrough == 0):
				t.Fatalf("seed %d: without %d epochs, which is too many, the standing is %+v", seed, skipped, got)
			case !enough:
				refused++
			case string(must(json.Marshal(got))) != string(must(json.Marshal(whole))):
				t.Fatalf("seed %d: without %d epochs the standing is\n%+v\nand with them\n%+v", seed, skipped, got, whole)
			case got.Overall == standing.Compliant:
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
