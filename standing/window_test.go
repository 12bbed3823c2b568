package standing_test

import (
	"testing"
	"time"

	"github.com/tapseal/tapseal/core/wire"
	"github.com/tapseal/tapseal/evidence"
	"github.com/tapseal/tapseal/internal/accord"
	"github.com/tapseal/tapseal/standing"
	"github.com/tapseal/tapseal/test/support/nodetest"
)

func TestTwelveShortEpochsShareTheBudgetsOfAnHour(t *testing.T) {
	a := nodetest.New(t, nodetest.Counts{wire.Tap: 2}, func(terms *wire.Terms) {
		terms.Policy = accord.DefaultPolicy(5*time.Minute, 250, time.Minute)
		terms.Policy.GapBudget.Duration, terms.Policy.BudgetWindow.Duration = time.Minute, time.Hour
	}).Accord
	interrupted := func(how evidence.Interruption) func(*inspection) {
		return func(in *inspection) {
			in.run(300)
			in.Epochs[len(in.Epochs)-1].Interruptions = evidence.Interruptions{how}
		}
	}
	for name, spendAThird := range map[string]func(*inspection){
		"gaps":       func(in *inspection) { in.run(20, "tap-1"); in.run(300) },
		"restarts":   interrupted(evidence.Interruption{Tap: "tap-1", Restarts: 1}),
		"no gateway": interrupted(evidence.Interruption{Tap: "tap-1", Unserved: 20 * time.Second}),
		"refusals":   interrupted(evidence.Interruption{Tap: "tap-1", Refused: 100_000}),
		"input":      interrupted(evidence.Interruption{Tap: "tap-1", RefusedBytes: 100 << 20}),
		"aborts":     interrupted(evidence.Interruption{Tap: "tap-1", Aborted: 10_000}),
		"output":     interrupted(evidence.Interruption{Tap: "tap-1", AbortedBytes: 100 << 20}),
	} {
		for every, want := range map[int]standing.ClaimState{3: standing.Unconfirmed, 4: standing.Holds} {
			in := newInspectionOf(a)
			for range 10 {
				spendAThird(in)
				for range every - 1 {
					in.run(300)
				}
			}
			if c := in.coverage(); c.State != want {
				t.Errorf("with %s in one epoch of %d, coverage is %v: %s", name, every, c.State, c.Because)
			}
		}
	}
}
