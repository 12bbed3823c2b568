package drill

import (
	"math"
	"testing"
)

func TestOddsAndIntervalsMatchPublishedValues(t *testing.T) {
	low, high := interval(5, 20, 0.95)
	for _, c := range []struct {
		name            string
		got, want, give float64
	}{
		{"3,000 samples against 0.1%", Odds(0.001, 3000), 0.9503, 1e-4},
		{"3,000 samples against 0.01%", Odds(0.0001, 3000), 0.2592, 1e-4},
		{"no samples", Odds(1, 0), 0, 0},
		{"all bad", Odds(1, 1), 1, 0},
		{"5 of 20, low", low, 0.0866, 1e-4},
		{"5 of 20, high", high, 0.4910, 1e-4},
	} {
		if !(math.Abs(c.got-c.want) <= c.give) {
			t.Errorf("%s: got %v, want %v", c.name, c.got, c.want)
		}
	}
}
