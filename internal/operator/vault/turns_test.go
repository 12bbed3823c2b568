package vault

import (
	"fmt"
	"testing"
	"time"

	"github.com/tapseal/tapseal/audit"
)

func TestWhoseTurnItIs(t *testing.T) {
	const window, samples = 16 * time.Second, 900
	var vaults []string
	for i := range 9 {
		vaults = append(vaults, fmt.Sprint(i))
	}
	for _, c := range []struct {
		name       string
		elapsed    time.Duration
		alive      int  // the vaults numbered below this
		busy       bool // they are still posting
		most, left int  // openings by any one vault; samples that nobody takes
	}{
		{"at first each takes a ninth", 0, 9, true, 100, 0},
		{"busy vaults leave each other alone", window / 4, 9, true, 100, 0},
		{"a dead one's share waits a step", window / 17, 8, true, 100, 100},
		{"and is then spread over the rest", window / 16, 8, true, 125, 0},
		{"the last one alive takes all by half time", window / 2, 1, false, samples, 0},
	} {
		quiet := func(v string) bool { return !c.busy || v >= fmt.Sprint(c.alive) }
		taken, most := map[int]bool{}, 0
		for _, self := range vaults[:c.alive] {
			n := 0
			for i := range samples {
				if (turns{vaults, self, window}).mine(audit.Sample{Epoch: 7, Index: uint32(i)}, c.elapsed, quiet) {
					taken[i] = true
					n++
				}
			}
			most = max(most, n)
		}
		if left := samples - len(taken); most > c.most || left != c.left {
			t.Errorf("%s: one vault took %d, and %d were left", c.name, most, left)
		}
	}
}

func TestAVaultThatOnlySeemsBusyIsCoveredInTime(t *testing.T) {
	second := turns{[]string{"slow", "second"}, "second", 9 * time.Second}
	never := func(string) bool { return false }
	if second.mine(audit.Sample{}, 2*time.Second, never) || !second.mine(audit.Sample{}, 3*time.Second, never) {
		t.Error("the second in line should start when a third of the time is gone")
	}
}
