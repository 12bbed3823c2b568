package checker

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
)

func TestWaitsInVainAreAddedUpUntilALinkHasLongBeenWithoutOne(t *testing.T) {
	var policy wire.Policy
	policy.GapBudget.Duration, policy.Probe.Duration = 30*time.Second, time.Second
	counters, began := newProbeCounters(), time.Now()
	for _, c := range []struct {
		from, to time.Duration // in seconds
		tooLong  bool
	}{
		{10, 25, false}, {0, 25, false}, {5, 25, false}, // one fault
		{70, 81, true},    // Another comes soon.
		{120, 131, true},  // So does the next.
		{200, 229, false}, // A minute has passed without any.
		{190, 231, false}, // The same fault ends a very long probe.
		{230, 235, true},
	} {
		wait := period{began.Add(c.from * time.Second), began.Add(c.to * time.Second)}
		if got := counters.waitedInVain("tap-0", wait, &policy); got != c.tooLong {
			t.Errorf("after a wait from %d to %d s: %v", c.from, c.to, got)
		}
	}
}

func TestFrequentProbesDoNotRenewTheBudgetForWaitsSooner(t *testing.T) {
	var p wire.Policy
	p.GapBudget.Duration, p.Probe.Duration, p.BudgetWindow.Duration = time.Minute, 5*time.Second, time.Hour
	for later, want := range map[time.Duration]bool{20 * time.Minute: true, 22 * time.Minute: false} {
		counters, from, to := newProbeCounters(), time.Unix(0, 0), time.Unix(40, 0)
		counters.waitedInVain("tap-0", period{from, to}, &p)
		if got := counters.waitedInVain("tap-0", period{from.Add(later), to.Add(later)}, &p); got != want {
			t.Errorf("a second wait after %v is too long: %v", later, got)
		}
	}
}
