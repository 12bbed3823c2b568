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
		if got := gcPercent(c.rate, 0, c.inUse); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}

func TestOnlyANodeThatAllocatesManyObjectsGetsMoreHeadroom(t *testing.T) {
	const mb = 1 << 20
	for name, c := range map[string]struct {
		rate, objects float64
		want          int
	}{
		"slow streams": {10 * mb, 50_000, 50},
		"large bodies": {1000 * mb, 50_000, 175},
		"a busy tap":   {100 * mb, 360_000, 661},
		"a flood":      {1000 * mb, 1e7, 800},
	} {
		if got := gcPercent(c.rate, c.objects, 64*mb); got != c.want {
			t.Errorf("%s: got %d, want %d", name, got, c.want)
		}
	}
}
