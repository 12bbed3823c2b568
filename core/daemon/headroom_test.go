package daemon

import "testing"

func TestHeadroomFollowsTheRateOfAllocationWithinLimits(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		rate, inUse float64
		want        int
	}{
		"before the first collection": {0, 0, 50},
		"many slow streams":           {10 * mb, 24 * mb, 50},
		"a moderate load":             {24 * mb, 8 * mb, 300},
		"flat out":                    {1000 * mb, 8 * mb, 700},
		"flat out, with a large heap": {9000 * mb, 480 * mb, 110},
	} {
		if got := gcPercent(c.rate, c.inUse); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
