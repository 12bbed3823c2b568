package standing_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tapseal/tapseal/standing"
)

func TestOddsAndBoundsMatchPublishedValues(t *testing.T) {
	for _, c := range []struct {
		name            string
		got, want, give float64
	}{
		{"3,000 samples against 0.1%", standing.Odds(0.001, 3000), 0.9503, 1e-4},
		{"3,000 samples against 0.01%", standing.Odds(0.0001, 3000), 0.2592, 1e-4},
		{"no samples", standing.Odds(1, 0), 0, 0},
		{"all bad", standing.Odds(1, 1), 1, 0},
		{"samples for 0.1% at 95%", float64(standing.SamplesFor(0.001, 0.95)), 2995, 0},
		{"samples for everything", float64(standing.SamplesFor(1, 0.95)), 1, 0},
		{"no failure in 3,000", standing.UpperBound(0, 3000, 0.95), 1 - math.Pow(0.05, 1.0/3000), 1e-12},
		{"one failure in a million", standing.UpperBound(1, 1e6, 0.95), 4.744e-6, 1e-9},
		{"all failed", standing.UpperBound(7, 7, 0.95), 1, 0},
		{"5 of 20", standing.UpperBound(5, 20, 0.975), 0.4910, 1e-4},
	} {
		if !(math.Abs(c.got-c.want) <= c.give) {
			t.Errorf("%s: got %v, want %v", c.name, c.got, c.want)
		}
	}
}

func TestAssuranceOfEqualEpochsIsThePooledBound(t *testing.T) {
	hour := standing.Sampled{Population: 144e6, Samples: 1500, Failures: 1}
	got := standing.Assure(0.99, hour, hour, hour, standing.Sampled{})
	want := standing.UpperBound(3, 4500, 0.99)
	if math.Abs(got.Share-want) > 1e-12 || math.Abs(float64(got.Amount)-want*432e6) > 1 {
		t.Errorf("got %+v, want a share of %v", got, want)
	}
}

func TestAnUndrawnEpochIsNotAssured(t *testing.T) {
	got := standing.Assure(0.95, standing.Sampled{Population: 500}, standing.Sampled{Population: 500, Samples: 1e6})
	if got.Amount < 500 {
		t.Errorf("got %+v, want all of the undrawn epoch's 500", got)
	}
}

// A cheat that hides in one busy epoch among quiet ones beats the pooled bound
// every time. It must beat Assure no more often than the confidence allows.
func TestAssuranceHoldsAgainstACheatInTheBusiestEpoch(t *testing.T) {
	const trials, share, busy, quiet, samples = 4000, 0.031, 1_000_000, 1000, 100
	random := rand.New(rand.NewPCG(1, 2))
	var beaten, pooledBeaten uint64
	for range trials {
		epochs := []standing.Sampled{{Population: busy, Samples: samples}}
		for range samples {
			if random.Float64() < share {
				epochs[0].Failures++
			}
		}
		for range 9 {
			epochs = append(epochs, standing.Sampled{Population: quiet, Samples: samples})
		}
		if standing.Assure(0.95, epochs...).Amount < share*busy {
			beaten++
		}
		if standing.UpperBound(epochs[0].Failures, 10*samples, 0.95)*(busy+9*quiet) < share*busy {
			pooledBeaten++
		}
	}
	if low := 1 - standing.UpperBound(trials-beaten, trials, 0.995); low > 0.05 || beaten == 0 {
		t.Errorf("the bound was beaten %d times in %d, want just under 5%%", beaten, trials)
	}
	if pooledBeaten < trials*9/10 {
		t.Errorf("the pooled bound was beaten only %d times: the cheat is too weak to test with", pooledBeaten)
	}
}
