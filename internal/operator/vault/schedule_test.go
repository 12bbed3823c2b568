package vault

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const window, samples = 16 * time.Second, 900

var vaults = strings.Fields("0 1 2 3 4 5 6 7 8")

// draw returns an epoch in which each sample is on a connection of its own, and so is a share.
func draw() (shares []*share) {
	for i := range samples {
		shares = append(shares, &share{epoch: 7, number: i})
	}
	return shares
}

func TestWhichVaultTakesEachShare(t *testing.T) {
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
			mine := revealSchedule{vaults, self, window, 0}.take(draw(), c.elapsed, quiet)
			for _, s := range mine {
				taken[s.number] = true
			}
			most = max(most, len(mine))
		}
		if left := samples - len(taken); most > c.most || left != c.left {
			t.Errorf("%s: one vault took %d, and %d were left", c.name, most, left)
		}
	}
}

func TestAVaultThatOnlySeemsBusyIsCoveredInTime(t *testing.T) {
	second := revealSchedule{[]string{"slow", "second"}, "second", 9 * time.Second, 0}
	never := func(string) bool { return false }
	one := []*share{{}}
	if len(second.take(one, 2*time.Second, never)) != 0 || len(second.take(one, 3*time.Second, never)) != 1 {
		t.Error("the second in line should start when a third of the time is gone")
	}
}

func TestASpreadDrawLeavesTimeToCoverForAnyVault(t *testing.T) {
	for _, window := range []time.Duration{time.Second, 5 * time.Second, 10 * time.Second, time.Minute, time.Hour} {
		for _, samples := range []int{1, 200, 3000} {
			second := revealSchedule{[]string{"slow", "second"}, "second", window, spreadFor(samples, window)}
			takes := func(elapsed time.Duration) bool {
				return len(second.take([]*share{{}}, elapsed, func(string) bool { return false })) == 1
			}
			if takes(second.spread + second.step()) {
				t.Errorf("%d samples in %v: a vault that keeps to the spread has its share taken", samples, window)
			}
			if !takes(window*3/4) || second.spread > 20*time.Second {
				t.Errorf("%d samples in %v: a spread of %v leaves too little time", samples, window, second.spread)
			}
		}
	}
}

// On a starved machine a poll comes late, and finds every vault quiet. Each then takes every sample.
func TestVaultsThatTakeEachOtherForQuietDoNotRepeatEachOthersWork(t *testing.T) {
	begun := map[int]bool{}
	for _, self := range vaults {
		mine := revealSchedule{vaults, self, window, 0}.take(draw(), window, func(string) bool { return true })
		if len(mine) != samples {
			t.Fatalf("vault %s would leave %d samples to the others", self, samples-len(mine))
		}
		for _, s := range mine[:samples/len(vaults)] {
			begun[s.number] = true
		}
	}
	if len(begun) != samples {
		t.Errorf("the vaults' first %d openings are of only %d samples", samples, len(begun))
	}
}
