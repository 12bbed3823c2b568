package drill

import (
	"math"
	"testing"
)

func TestIntervalsMatchPublishedValues(t *testing.T) {
	low, high := interval(5, 20, 0.95)
	for _, c := range []struct {
		name            string
		got, want, give float64
	}{
		{"5 of 20, low", low, 0.0866, 1e-4},
		{"5 of 20, high", high, 0.4910, 1e-4},
	} {
		if !(math.Abs(c.got-c.want) <= c.give) {
			t.Errorf("%s: got %v, want %v", c.name, c.got, c.want)
		}
	}
}
