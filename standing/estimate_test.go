package standing

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
)

func sampledByRequest(requests uint64, v evidence.Verdicts) *evidence.Summary {
	return &evidence.Summary{Totals: wire.Totals{Exchanges: requests}, ByRequest: v}
}

func TestAnEstimateWeighsEpochsBySizeAndAccusesOnlyWithViolations(t *testing.T) {
	bad := sampledByRequest(1000, evidence.Verdicts{Challenges: 200, Match: 190, Mismatch: 9, Missed: 1})
	busy := sampledByRequest(9000, evidence.Verdicts{Challenges: 200, Match: 200})
	doubtful := sampledByRequest(1000, evidence.Verdicts{Challenges: 200, Match: 100, Unreplayed: 50})
	small := sampledByRequest(100, bad.ByRequest)
	small.Where.Failed = slices.Repeat([]evidence.Failure{{InAnswer: true, NewAnswer: true}}, 4)
	for _, c := range []struct {
		epochs []*evidence.Summary
		want   Estimate
	}{
		{[]*evidence.Summary{bad}, Estimate{200, 10, 0.05, 0.016725}},
		{[]*evidence.Summary{busy, bad}, Estimate{400, 10, 0.005, 0.016725 / 10}},
		{[]*evidence.Summary{small}, Estimate{200, 10, 0.05, 0.04}},
		{[]*evidence.Summary{doubtful}, Estimate{Checked: 100}},
	} {
		got := EstimateIn(c.epochs, wire.ByRequest)
		off := math.Abs(got.About-c.want.About) + math.Abs(got.AtLeast-c.want.AtLeast)
		if got.Checked != c.want.Checked || got.Failed != c.want.Failed || off > 1e-5 {
			t.Errorf("got %+v, want %+v", got, c.want)
		}
	}
}

func TestTheLowerBoundHoldsAtEveryLook(t *testing.T) {
	const months, epochs, samples = 2000, 200, 50
	least := make([]float64, epochs*samples+1)
	for failures := range least {
		least[failures] = leastExpected(uint64(failures))
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, share := range []float64{0.0005, 0.01, 0.2} {
		wrong := 0
		for range months {
			for drawn, failures := 1, 0; drawn <= epochs*samples; drawn++ {
				if random.Float64() < share {
					failures++
				}
				if drawn%samples == 0 && least[failures] > share*float64(drawn) {
					wrong++
					break
				}
			}
		}
		t.Logf("a share of %v: too high at some look in %d of %d periods", share, wrong, months)
		if wrong > months/20 {
			t.Fail()
		}
	}
}

func TestFailedBytesAddAnAnswerOnlyWhereTheyMustBeAnother(t *testing.T) {
	epochs := []*evidence.Summary{
		{Where: evidence.Breakdown{Failed: []evidence.Failure{byteOn("tap-0"), byteOn("tap-1")}}},
		{Where: evidence.Breakdown{Failed: []evidence.Failure{wholeAnswer, wholeAnswer, wholeAnswer, byteOn("tap-1")}}},
	}
	if n := failedAnswers(epochs); n != 4 {
		t.Errorf("%d answers, want 4", n)
	}
}

var wholeAnswer = evidence.Failure{Tap: "tap-0", InAnswer: true, NewAnswer: true}

func byteOn(tap string) evidence.Failure {
	return evidence.Failure{Tap: tap, By: wire.ByByte, InAnswer: true}
}
